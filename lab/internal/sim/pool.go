package sim

// In the seeds above SmallPoolSeeds the cell has memory for only a few sessions, whose lanes can fill
// it for good. Every call must still end, every release take effect, and nothing refused take effect later.

import (
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

// SmallPoolSeeds is the seed after which all have a small pool for sessions, but for those of liveness.go.
const SmallPoolSeeds = 1_000_000_000

// isForSmallPool reports whether the master has refused a change for want of memory for sessions, in a seed that is short of it.
func (l *ledger) isForSmallPool(refusal *pb.Error) bool {
	return l.settings.sessionMemory != 0 && refusal.Code == pb.Code_LIMIT && strings.Contains(refusal.Message, "for sessions")
}

// isBarred reports whether the state has refused a change because it, or a later one, was denied a lane.
func (l *ledger) isBarred(by request, err *pb.Error) bool {
	return by.id <= l.barredThrough[by.session] && strings.Contains(err.GetMessage(), "changes at once")
}

// noteBarred takes a client's word that such a change was refused, which the master may say without the log.
// From then on the model does not apply it, so the run fails if the state does.
func (l *ledger) noteBarred(by request, told result) {
	if _, done := l.results[by]; !done && told.code == pb.Code_LIMIT && by.id <= l.barredThrough[by.session] {
		l.results[by] = told
	}
}
