package shard

import (
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// Revalidate says which of a session's entries are still good (C8), and counts the names that are absent.
// It changes nothing: the client reads the others in the ordinary way.
func (fd *Finder) Revalidate(sess *state.Session, entries []*pb.Revalidate_Entry) (reply *pb.Reply, absent int) {
	for _, e := range entries {
		fd.prefetch.Node(e.Name)
		fd.prefetch.Topic(e.Name)
	}
	fd.prefetch.Prefetch(fd.state)
	good := make([]bool, len(entries))
	for i, e := range entries {
		found := fd.state.Lookup(e.Name)
		if found.Version() == 0 {
			absent++
		}
		good[i] = fd.stillGood(sess, e, found)
	}
	return &pb.Reply{Revalidated: &pb.Revalidated{Good: good}}, absent
}

// stillGood reports whether a read of the entry would be answered, at this
// moment, "unchanged and cacheable".
func (fd *Finder) stillGood(sess *state.Session, e *pb.Revalidate_Entry, found state.Lookup) bool {
	f := Finding{Found: found}
	fd.permitRead(sess, e.Name, e.Interest, &f)
	return f.Refusal == nil && mayCache(sess, e.Interest, &f) && found.Version() == e.Version // mutant:C8-stillGood
}
