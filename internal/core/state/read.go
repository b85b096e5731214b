package state

import (
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Lookup is all that deciding a read needs to know of a name, found once.
// It is good until the next Apply.
type Lookup struct {
	interests *InterestTable

	name     string
	path     string
	listing  bool
	isStaged bool // so it seems absent, and may not be cached
	found    node // zero if the path is absent
}

// Lookup finds a name.
func (s *View) Lookup(of string) Lookup {
	l := Lookup{interests: &s.Interests, name: of}
	l.path, l.listing = name.Parse(of)
	if l.isStaged = s.tree.isStaged(l.path); !l.isStaged {
		s.tree.findInto(l.path, &l.found)
	}
	return l
}

// node returns nil if the path is absent.
func (l *Lookup) node() *node {
	if l.found.writer == nil {
		return nil
	}
	return &l.found
}

// IsListing reports whether the name is that of a directory's listing.
func (l Lookup) IsListing() bool { return l.listing }

// Version returns the version of the name's answer, or 0 if it is absent.
func (l Lookup) Version() uint64 {
	if l.listing {
		return l.node().listingVersion()
	}
	return l.node().version()
}

// Spilled reports whether the name is that of a file whose contents must be fetched to be read.
func (l Lookup) Spilled() bool { return !l.listing && l.node().spilled() }

// HasInterest reports whether the session's interest of that number, or a
// later one, is committed. None counts in a staged subtree, whose publication does not invalidate each name.
func (l Lookup) HasInterest(sess *Session, number uint64) bool {
	if l.isStaged { // mutant:import-uncached
		return false
	}
	i, ok := sess.findTopic(l.interests.topics.find(l.name))
	return ok && l.interests.verifyInterest(sess, sess.interests[i]) && sess.interests[i].number >= number
}

// WouldForget reports whether a Forget of that number would remove an interest of the session's.
func (it *InterestTable) WouldForget(sess *Session, of string, number uint64) bool {
	i, ok := sess.findTopic(it.topics.find(of))
	return ok && sess.interests[i].number <= number
}

// Read answers a read. Whether the answer may be given, or cached, is the master's to say.
// Contents that have spilled must be fetched first.
func (s *View) Read(r *pb.Read) *pb.Answer { return s.Answer(s.Lookup(r.Name), r) }

// Answer is Read for a name that has been looked up.
func (s *View) Answer(l Lookup, r *pb.Read) *pb.Answer {
	a := &pb.Answer{Version: l.Version()}
	switch n := l.node(); {
	case n == nil:
	case l.listing && !n.hasListing():
		a.NotDir = true
	case l.listing:
		a, _ = s.List(l, r, false)
	case n.spilled() && !r.StatOnly:
		panic("state: read of contents that are not in memory")
	default:
		a.Stat = n.stat()
		a.StampsChecksum = a.Stat.ComputeStampsChecksum()
		if !r.StatOnly {
			n.detach()
			s.tree.verifyContents(l.path, n)
			a.Contents = n.sharedContents()
		}
	}
	return a
}
