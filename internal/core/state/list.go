package state

import (
	"hash/maphash"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

// A list is a file, but changing it can take away the right to read any number
// of others, which are in caches (A2). We do not look for those. Instead such a
// change touches, beside its own name, one made-up name for each principal that
// it drops: a revocation. Revocations go through C2 and C3 like any name:
//
//   - The cachers of a revocation are all the principal's sessions, and each is told
//     to distrust its whole cache. What it may still read it revalidates.
//   - While a revocation is pending, the principal caches nothing under that list.
//   - A change that at apply would drop somebody else is put off and prepared again.
//
// So the cost follows the sessions that are affected, and a grant costs nothing: a
// refusal is never cached.

// maxRevocations keeps an entry small. To drop more principals is to drop everyone.
const maxRevocations = 1024

// maxRevocationBytes does the same, from cell version 2, for the names of all of one command's revocations.
const maxRevocationBytes = 64 << 10

// An aclList is the principals in a file of pb.ListDir, one to a line. A nil list has none.
type aclList struct {
	path     string
	everyone bool
	hasMarks bool // see listMarkVersion
	members  map[string]struct{}

	// A second opinion, for a list that is in force (S5). It is smaller than a roster, since a list never changes.
	seed   maphash.Seed
	hashes []uint64 // of the members, and of pb.Everyone if it has that; in order
}

func listPath(aclName string) string { return pb.ListDir + "/" + aclName }

// listName returns the ACL name that stands for the node at a path, if one does.
func listName(path string) (string, bool) { return strings.CutPrefix(path, pb.ListDir+"/") }

// From this cell version, a line of a list is read without the byte order mark that an editor may have put before it.
const listMarkVersion = 7

// parseList returns the list in a node, which may be nil.
func parseList(path string, n *node, cellVersion uint32) *aclList {
	if n == nil || n.dir {
		return nil
	}
	l := &aclList{path: path, members: make(map[string]struct{}, min(countLines(n.sharedContents()), maxListLines))}
	for line := range strings.Lines(n.contents) {
		l.add(line) // even with a mark, which may be part of a principal's name
		if rest, isMarked := strings.CutPrefix(line, "\ufeff"); isMarked {
			l.hasMarks = true
			if cellVersion >= listMarkVersion {
				l.add(rest)
			}
		}
	}
	return l
}

// add takes a line of a list's file.
func (l *aclList) add(line string) {
	if member := strings.TrimSpace(line); member == pb.Everyone {
		l.everyone = true
	} else if member != "" && member[0] != '#' {
		l.members[member] = struct{}{}
	}
}

// rereadMarkedLists is for the rise to listMarkVersion. That only grants, so it needs no revocation. But no feed may cross it.
func (s *State) rereadMarkedLists() {
	var revision uint64
	for aclName, before := range s.Access.lists {
		if !before.hasMarks {
			continue
		}
		if revision == 0 {
			revision = s.meta.nextRevision()
		}
		n := s.tree.get(before.path)
		s.tree.verifyContents(before.path, n)
		after := parseList(before.path, n, listMarkVersion)
		after.hashMembers()
		s.Access.lists[aclName] = after
		s.feed.rights.noteList(before, after, revision)
		s.zkRights.noteListAt(before.path, before, after, revision)
	}
}

func (l *aclList) has(principal string) bool {
	if l == nil || l.everyone {
		return l != nil
	}
	_, ok := l.members[principal]
	return ok
}

func (l *aclList) hashMembers() {
	l.seed = maphash.MakeSeed()
	l.hashes = make([]uint64, 0, len(l.members)+1)
	for member := range l.members {
		l.hashes = append(l.hashes, maphash.String(l.seed, member))
	}
	if l.everyone {
		l.hashes = append(l.hashes, maphash.String(l.seed, pb.Everyone))
	}
	slices.Sort(l.hashes)
}

// hasHashOf is has, by the second opinion.
func (l *aclList) hasHashOf(principal string) bool {
	_, isMember := slices.BinarySearch(l.hashes, maphash.String(l.seed, principal))
	_, hasEveryone := slices.BinarySearch(l.hashes, maphash.String(l.seed, pb.Everyone))
	return isMember || hasEveryone
}

// reloadList keeps the lists in step with a node that has been put. It returns the list as it was and as it is, if that has changed.
func (ac *AccessControl) reloadList(path string, old, n *node) (before, after *aclList) {
	aclName, ok := listName(path)
	if !ok || sameContents(old, n) {
		return nil, nil
	}
	before = ac.lists[aclName]
	if l := parseList(path, n, ac.meta.version); l != nil {
		l.hashMembers()
		ac.lists[aclName] = l
	} else {
		delete(ac.lists, aclName)
	}
	return before, ac.lists[aclName]
}

// sameContents reports whether a change left a node's contents alone. Either node may be nil.
func sameContents(old, n *node) bool { return old.sameInstance(n) && old.generation == n.generation }

// revocations returns, in no order, those that the draft brings.
func (d *draft) revocations() []string {
	var exact, everyone []string // the second has one revocation for each list that drops anybody
	size := 0                    // of the names in the first
	for e := range d.edits.made {
		aclName, ok := listName(e.path)
		if !ok || sameContents(e.old, e.next) || d.state.Access.lists[aclName] == nil {
			continue
		}
		old, next := d.state.Access.lists[aclName], parseList(e.path, e.next, d.state.Version())
		if size > d.state.meta.stepLimit(maxRevocationBytes) { // only whether it drops anybody matters now
			if len(old.dropped(next, 0)) > 0 {
				everyone = append(everyone, Revocation(e.path, pb.Everyone))
			}
			continue
		}
		dropped := old.dropped(next, maxRevocations)
		if len(dropped) > 0 {
			everyone = append(everyone, Revocation(e.path, pb.Everyone))
		}
		for _, principal := range dropped {
			exact = append(exact, Revocation(e.path, principal))
			size += len(exact[len(exact)-1])
		}
	}
	if size > d.state.meta.stepLimit(maxRevocationBytes) {
		return everyone // mutant:A2-revocations
	}
	return exact
}

// dropped returns the principals that a list has and the next does not. If they
// are more than the limit, or the wildcard is among them, it returns only pb.Everyone.
func (l *aclList) dropped(next *aclList, limit int) []string {
	switch {
	case next.has(pb.Everyone):
		return nil
	case l.everyone: // mutant:A2-dropped
		return []string{pb.Everyone}
	}
	var dropped []string
	for member := range l.members {
		if next.has(member) {
			continue
		}
		if len(dropped) == limit {
			return []string{pb.Everyone}
		}
		dropped = append(dropped, member)
	}
	return dropped
}

// revocationSeparator is in no other name, for a path has no two slashes in a row. Operators see it.
const revocationSeparator = " // loses "

// Revocation returns the name under which a principal, or pb.Everyone, is dropped
// from the list at a path.
func Revocation(list, principal string) string { return list + revocationSeparator + principal }

// IsRevocation reports whether a name came from Revocation.
func IsRevocation(name string) bool { return strings.Contains(name, revocationSeparator) }

// RevokedPrincipal returns whom a name from Revocation is for.
func RevokedPrincipal(name string) (principal string, isRevocation bool) {
	_, principal, isRevocation = strings.Cut(name, revocationSeparator)
	return principal, isRevocation
}
