package master

import (
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// entryEffort is that of one entry of a revalidation.
const entryEffort = 4

// revalidate says which of a session's entries are still good (C8). It never
// waits and changes nothing: the client reads the others in the ordinary way.
func (m *Master) revalidate(from caller, sess *state.Session, entries []*pb.Revalidate_Entry) {
	if !m.effort.allows(m.now, sess.Principal(), 1) {
		from.fail(errOverloaded)
		return
	}
	m.effort.charge(m.now, sess.Principal(), entryEffort*len(entries))
	good := make([]bool, len(entries))
	for i, e := range entries {
		good[i] = m.stillGood(sess, e)
	}
	from.reply(&pb.Reply{Revalidated: &pb.Revalidated{Good: good}})
}

// stillGood reports whether a read of the entry would be answered, at this
// moment, "unchanged and cacheable".
func (m *Master) stillGood(sess *state.Session, e *pb.Revalidate_Entry) bool {
	found := m.state.Lookup(e.Name)
	contest, err := m.permitRead(sess, e.Name, found)
	return err == nil && mayCache(sess, e.Interest, found, contest) && found.Version() == e.Version
}
