package shard

import (
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Revalidation says which of a session's entries are still good (C8). It waits for
// nothing but its turn, and changes nothing: the client reads the others in the ordinary way.
type Revalidation struct {
	Reply  *pb.Reply
	Absent int // how many of the names were
}

func (fd *Finder) revalidate(sess *state.Session, entries []*pb.Revalidate_Entry) (r Revalidation) {
	good := make([]bool, len(entries))
	for i, e := range entries {
		found := fd.state.Lookup(e.Name)
		if found.Version() == 0 {
			r.Absent++
		}
		good[i] = fd.stillGood(sess, e, found)
	}
	r.Reply = &pb.Reply{Revalidated: &pb.Revalidated{Good: good}}
	return r
}

// stillGood reports whether a read of the entry would be answered, at this
// moment, "unchanged and cacheable".
func (fd *Finder) stillGood(sess *state.Session, e *pb.Revalidate_Entry, found state.Lookup) bool {
	f := Finding{Found: found}
	fd.permitRead(sess, e.Name, &f)
	return f.Refusal == nil && mayCache(sess, e.Interest, &f) && found.Version() == e.Version // mutant:C8-stillGood
}
