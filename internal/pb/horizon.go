package pb

import "time"

// WaitWithdrawn takes the place of what is left of a wait, to say that the name may be cached again (F5).
const WaitWithdrawn time.Duration = -1

// LeftOfWait returns what is left of one of the waits in a batch: zero for a whole cache lease, or WaitWithdrawn.
func (b *Batch) LeftOfWait(i int) time.Duration {
	if i >= len(b.WaitingLeft) {
		return 0
	}
	return max(time.Duration(b.WaitingLeft[i]), WaitWithdrawn)
}

// ComputeChecksum covers all of a horizon, with the epoch of the renewal that has it.
func (h *Horizon) ComputeChecksum(epoch uint64) uint32 {
	in := checksumInputs.Get().(*checksumInput)
	in.numbers(epoch, h.TrueEpoch, uint64(h.GrantedAt), uint64(h.ChangedAt))
	in.numbers(h.EarlierEpochs...)
	return in.end()
}

// SoundHorizon returns a renewal's horizon. It returns nil if the renewal has no epoch, or the horizon fails its checksum (S4).
func (r *Renewal) SoundHorizon() *Horizon {
	if r.Epoch == 0 { // mutant:C6-previousAlone
		return nil
	}
	if r.Horizon == nil || r.Horizon.Checksum != r.Horizon.ComputeChecksum(r.Epoch) { // mutant:S4-horizon
		return nil
	}
	return r.Horizon
}

// Salted returns a copy of the horizon of an epoch, for a renewal in which that is salted. It fails its checksum just if h does.
func (h *Horizon) Salted(epoch, salt uint64) *Horizon {
	if h == nil || salt == 0 {
		return h
	}
	salted := &Horizon{GrantedAt: h.GrantedAt, ChangedAt: h.ChangedAt, TrueEpoch: epoch}
	for _, earlier := range h.EarlierEpochs {
		salted.EarlierEpochs = append(salted.EarlierEpochs, earlier^salt) // mutant:C6-previousUnsalted
	}
	salted.Checksum = salted.ComputeChecksum(epoch^salt) ^ h.ComputeChecksum(epoch) ^ h.Checksum
	return salted
}
