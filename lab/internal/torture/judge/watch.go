package judge

import "github.com/tallowmere/bastion/lab/internal/torture/record"

type watcher struct {
	session uint64
	number  int
}

func watcherOf(event *record.Op) watcher { return watcher{event.Session, event.Watcher} }

func isEvent(op *record.Op) bool { return op.Kind == record.FileEvent || op.Kind == record.ListEvent }

// checkWatchers sees that no watcher went back (P9). To the model, each event
// is also a read, made at some time since the watch began.
func (t *checker) checkWatchers(ops []*record.Op) {
	told := map[watcher]uint64{}
	for _, op := range ops {
		if !isEvent(op) || op.Revision == 0 {
			continue
		}
		if last := told[watcherOf(op)]; op.Revision < last {
			t.violate("P9", "a watcher went back from %d: %s", last, op.Describe())
		}
		told[watcherOf(op)] = op.Revision
	}
}
