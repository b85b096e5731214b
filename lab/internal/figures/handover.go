package figures

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/lab/internal/history"
)

func (r *run) handovers() Handovers {
	terms := map[string][]history.Claim{}
	for _, p := range r.shards {
		for _, c := range p.History.Claims {
			if c.Elected && c.Announced != 0 {
				terms[c.Lock] = append(terms[c.Lock], c)
			}
		}
	}
	var resigned, silent []float64
	for _, holders := range terms {
		slices.SortFunc(holders, func(a, b history.Claim) int { return cmp.Compare(a.Number, b.Number) })
		for i, next := range holders[1:] {
			switch left, wasSilent := r.departure(holders[i], next); {
			case left < r.begin || left >= r.end:
			case wasSilent:
				silent = append(silent, wait(left, next.Announced))
			default:
				resigned = append(resigned, wait(left, next.Announced))
			}
		}
	}
	sum := func(waits []float64) Handover { return Handover{len(waits), quantile(waits, 0.5), quantile(waits, 1)} }
	return Handovers{sum(resigned), sum(silent)}
}

// departure returns when a holder resigned, or fell into the silence that
// cost it the lock.
func (r *run) departure(holder, next history.Claim) (at history.Time, silent bool) {
	if holder.ReleaseEnd != history.Never && holder.ReleaseStart < next.End {
		return holder.ReleaseStart, false
	}
	for _, s := range slices.Backward(r.silences[holder.Session]) {
		if s.From < min(next.End, holder.ReleaseStart) {
			return s.From, true
		}
	}
	return holder.ReleaseStart, false
}
