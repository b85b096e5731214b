package master

import (
	"testing"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// Nor is a gap reported, since the cell goes on drawing the revisions that would be in it.
func TestNoRevisionIsSkippedBelowItsVersion(t *testing.T) {
	st := state.New()
	st.BeginAtLeastAt(state.SkipVersion - 1)
	b := newBatcher(1, st)
	b.skipTo = 1000
	nextSkip := func() uint64 {
		p := &proposal{}
		b.offer(0, p, func([]byte) bool { return true })
		return p.batch.SkipTo
	}
	if to := nextSkip(); to != 0 || pb.Gaps(st.History(b.skipTo).Gaps).Has(500) {
		t.Errorf("an entry skips to %d, and the history is %v", to, st.History(b.skipTo))
	}
	b.raiseVersion(state.SkipVersion)
	if to := nextSkip(); to != 1000 {
		t.Errorf("the entry that raises the version skips to %d", to)
	}
}
