package state

import (
	"iter"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

// A slotSet has a bit for each session's slot.
type slotSet []uint64

func newSlotSet(slots []int32, limit int) slotSet {
	set := make(slotSet, limit/64+1)
	for _, slot := range slots {
		set[slot/64] |= 1 << (slot % 64)
	}
	return set
}

// MaxCachers returns a bound on how many Cachers would yield, in constant time.
func (it *InterestTable) MaxCachers(of string) int {
	if principal, ok := RevokedPrincipal(of); ok {
		return len(it.sessionsOf(principal))
	}
	if t := it.topics.find(of); t != noTopic {
		return len(it.topics.bySlot.at(t).sessions)
	}
	return 0
}

// IsCacher reports whether Cachers would yield a session.
func (it *InterestTable) IsCacher(sess *Session, of string) bool {
	if principal, ok := RevokedPrincipal(of); ok {
		return sess.cachesByList() && (principal == pb.Everyone || sess.Principal() == principal) // mutant:A2-IsCacher
	}
	_, isInterested := sess.findTopic(it.topics.find(of))
	return isInterested && it.access.isReader(sess, it.access.readers(of))
}

// A wide invalidation names all the members of a list that is short, or that has so many cachers for each. To go through those would take longer.
const (
	shortList        = 128
	cachersPerMember = 8
)

// WideScope says to which principals Cachers would keep, for proxies that are to find the cachers themselves.
func (it *InterestTable) WideScope(of string) *pb.Wide {
	if principal, ok := RevokedPrincipal(of); ok {
		return &pb.Wide{Principal: principal} // mutant:A2-WideScope
	}
	aclName, acl, isClosed := strings.Cut(it.access.readers(of), zkReadersMark)
	scope := it.scopeByList(of, aclName)
	if !isClosed || it.access.meta.version < ZKReadersVersion {
		return scope
	}
	var both []uint64 // A5
	for scheme, id := range zkACL(acl).readGrants {
		if principal, ok := principalIn(scheme, id); ok && scope.MayTell(&pb.Principal{Name: principal}) {
			both = append(both, pb.ReaderKey(principal))
		}
	}
	slices.Sort(both)
	return &pb.Wide{Restricted: true, Readers: both}
}

// scopeOfCachers names the principal of each of them.
func (it *InterestTable) scopeOfCachers(of, aclName string) *pb.Wide {
	scope := &pb.Wide{Restricted: true}
	judged := map[*account]bool{}
	for sess := range it.Sessions(of) {
		if judged[sess.account] {
			continue
		}
		judged[sess.account] = true
		if it.access.allows(sess, aclName) {
			scope.Readers = append(scope.Readers, pb.ReaderKey(sess.Principal()))
		}
	}
	slices.Sort(scope.Readers)
	return scope
}

// scopeByList is WideScope by the cell's ACL alone.
func (it *InterestTable) scopeByList(of, aclName string) *pb.Wide {
	if aclName == pb.Everyone {
		return &pb.Wide{}
	}
	l := it.access.lists[aclName]
	it.access.verifyList(aclName, l, pb.Everyone, l.has(pb.Everyone))
	switch {
	case l == nil:
		return &pb.Wide{Restricted: true}
	case l.everyone:
		return &pb.Wide{}
	case len(l.members) > max(shortList, it.MaxCachers(of)/cachersPerMember):
		return it.scopeOfCachers(of, aclName)
	}
	scope := &pb.Wide{Restricted: true}
	for member := range l.members {
		if l.hasHashOf(member) {
			scope.Readers = append(scope.Readers, pb.ReaderKey(member))
		}
	}
	if len(scope.Readers) != len(l.hashes) { // S5
		it.access.tree.corruption.report("the list %q is not as its file has it", aclName)
		return &pb.Wide{}
	}
	slices.Sort(scope.Readers)
	return scope
}

// Names yields those in which a session has an interest.
func (it *InterestTable) Names(sess *Session) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, in := range sess.interests {
			if !it.verifyInterest(sess, in) || !yield(it.topic(in).name) {
				return
			}
		}
	}
}

// Cachers yields the sessions that must be told before a name that Touches
// returned may change. A session that has lost the right to read it was told
// then (A2): it learns nothing more, and holds nobody up.
func (it *InterestTable) Cachers(of string) iter.Seq[*Session] {
	if principal, ok := RevokedPrincipal(of); ok {
		return it.cachersAmong(principal)
	}
	readers := it.access.readers(of)
	return func(yield func(*Session) bool) {
		for sess := range it.Sessions(of) {
			if it.access.isReader(sess, readers) && !yield(sess) { // mutant:A2-Cachers
				return
			}
		}
	}
}

// cachersAmong yields a principal's sessions, or everyone's, that may cache something thanks to a list.
func (it *InterestTable) cachersAmong(principal string) iter.Seq[*Session] {
	return func(yield func(*Session) bool) {
		for _, sess := range it.sessionsOf(principal) {
			if sess != nil && sess.cachesByList() && !yield(sess) {
				return
			}
		}
	}
}

func (sess *Session) cachesByList() bool { return !sess.Admin() && len(sess.interests) > 0 }

// sessionsOf returns a principal's sessions, or everyone's, among which may be nils.
func (it *InterestTable) sessionsOf(principal string) []*Session {
	if principal == pb.Everyone {
		return it.sessions.Slots()
	}
	if a := it.accounts.byName[principal]; a != nil {
		return a.sessions
	}
	return nil
}
