package consensus

// A witness also keeps the last sum of the state that the replica gave the others, so that
// the next run can be held to it. Consensus makes no use of that: see node/sums.go.

// RecordSum replaces the last sum. It may be called beside any other method but MoveTo.
func (w *Witness) RecordSum(index, sum uint64) {
	at := firstSumAt
	if w.memory.Load(currentSumAt) == firstSumAt {
		at = secondSumAt
	}
	w.memory.Store(at, index)
	w.memory.Store(at+1, sum)
	w.memory.Store(currentSumAt, uint64(at))
}

// LastSum returns what the last run last recorded, or zeros unless the log is as that run left it.
// Call it after New, and before any Write is done.
func (w *Witness) LastSum() (index, sum uint64) {
	if w == nil {
		return 0, 0
	}
	at := int(w.memory.Load(currentSumAt))
	if at != firstSumAt && at != secondSumAt {
		return 0, 0
	}
	return w.memory.Load(at), w.memory.Load(at + 1)
}
