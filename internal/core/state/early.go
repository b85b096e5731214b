package state

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// AdaptEarlyEntry prepares to apply an entry that one of the first programs of cell version 1 logged. They
// went on granting locks to an evicted session, so to them an eviction changed nothing that a later entry depends on.
// The state that follows has forgotten who is evicted, and is good only for a backup, from which no session is restored.
func (s *State) AdaptEarlyEntry(batch *pb.Batch) {
	batch.Commands = slices.DeleteFunc(batch.Commands, func(c *pb.Command) bool { return c.Evict != 0 })
	for _, c := range batch.Commands {
		if sess := s.Session(c.Session); sess != nil {
			sess.Evicted = false
		}
	}
}
