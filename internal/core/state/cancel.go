package state

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// maxCancellations bounds a session's record, which is saved with each of its changes.
const maxCancellations = 64

var errCancelled = pb.Errorf(pb.Code_STALE, "the claim was released before this request reached the cell; to claim the lock again, use a higher number")

// cancellations are the IDs, in rising order, of claims that a session released
// when they did not exist. Such a release may have overtaken its Acquire, which
// would then take a lock that the client believes it has let go.
//
// Only the highest IDs are kept. Once the list is full, every ID below it counts
// as cancelled too, so that to forget one never lets its Acquire through.
type cancellations []uint64

func (c cancellations) has(id uint64) bool {
	at, found := slices.BinarySearch(c, id)
	return found || at == 0 && len(c) == maxCancellations
}

func (sess *Session) hasCancelled(c *pb.Command) bool {
	return c.Change.GetAcquire() != nil && sess.cancelled.has(c.Request)
}

func (c *cancellations) add(id uint64) {
	if c.has(id) {
		return
	}
	if len(*c) == maxCancellations {
		*c = slices.Delete(*c, 0, 1)
	}
	at, _ := slices.BinarySearch(*c, id)
	*c = slices.Insert(*c, at, id)
}
