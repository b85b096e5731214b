package session

import "github.com/tallowmere/bastion/internal/pb"

// A forgetQueue has the removals of interest that are yet to be sent, one batch at a time.
//
// The cell keeps a session's interest in a name until it is told to forget it, and
// allows a session only so many. So removals go in a request, which like any other
// is sent again until it is answered, and not in a frame that a fault could lose.
type forgetQueue struct {
	unsent   []*pb.Forget
	inFlight bool // a batch is
}

// add removes any interest up to lastID in a name without an entry.
// A later entry has a higher number, and is safe from it (C1).
func (q *forgetQueue) add(name string, lastID uint64) {
	q.unsent = append(q.unsent, &pb.Forget{Name: name, Interest: lastID})
}

// ready reports whether there is a batch to take.
func (q *forgetQueue) ready() bool { return !q.inFlight && len(q.unsent) > 0 }

// takeBatch returns the next batch, which is in flight until batchDone.
func (q *forgetQueue) takeBatch() []*pb.Forget {
	n := min(len(q.unsent), pb.MaxForgets)
	batch := q.unsent[:n:n]
	q.unsent, q.inFlight = q.unsent[n:], true
	return batch
}

func (q *forgetQueue) batchDone() { q.inFlight = false }
