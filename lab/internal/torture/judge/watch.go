package judge

import (
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// checkWatchers sees that no watcher went back (P9).
//
// An event is also a read, made at some time since the watch began. To spare the
// search that whole span, its Call is moved up to that of the latest change that
// the watcher has been told of, before which it cannot have been made.
func (t *trial) checkWatchers(ops []*record.Op) {
	called := map[uint64]history.Time{}
	for _, op := range ops {
		if drawsRevision(op) {
			called[op.Revision] = op.Call
		}
	}
	type watcher struct {
		session uint64
		number  int
	}
	type progress struct {
		version uint64
		since   history.Time
	}
	told := map[watcher]progress{}
	for _, op := range ops {
		if op.Kind != record.FileEvent && op.Kind != record.ListEvent {
			continue
		}
		w := watcher{op.Session, op.Watcher}
		last := told[w]
		if op.Revision != 0 && op.Revision < last.version {
			t.violate("P9", "a watcher went back from %d: %s", last.version, op.Describe())
		}
		op.Call = min(max(op.Call, last.since, called[op.Revision]), op.Return)
		told[w] = progress{max(last.version, op.Revision), op.Call}
	}
}
