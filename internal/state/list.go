package state

import (
	"iter"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

// A list is a file, but changing it can take away the right to read any number
// of others, which are in caches (A2). We do not look for those. Instead such a
// change touches, beside its own name, one made-up name for each principal that
// it drops: a loss. Losses go through C2 and C3 like any name:
//
//   - The cachers of a loss are all the principal's sessions, and each is told
//     to distrust its whole cache. What it may still read it revalidates.
//   - While a loss is contested, the principal caches nothing under that list.
//   - A change that at apply would drop somebody else is put off and prepared again.
//
// So the cost follows the sessions that lose, and a grant costs nothing: a
// refusal is never cached.

// maxLosses keeps an entry small. To drop more principals is to drop everyone.
const maxLosses = 1024

// maxLossBytes does the same, from cell version 2, for the names of all of one command's losses.
const maxLossBytes = 64 << 10

// A list is the principals in a file of pb.ListDir, one to a line. A nil list has none.
type list struct {
	path     string
	everyone bool
	members  map[string]struct{}
}

func listPath(aclName string) string { return pb.ListDir + "/" + aclName }

// listName returns the ACL name that stands for the node at a path, if one does.
func listName(path string) (string, bool) { return strings.CutPrefix(path, pb.ListDir+"/") }

// parseList returns the list in a node, which may be nil.
func parseList(path string, n *node) *list {
	if n == nil || n.dir {
		return nil
	}
	l := &list{path: path, members: make(map[string]struct{}, min(countLines(n.contents), maxListLines))}
	for line := range strings.Lines(string(n.contents)) {
		if member := strings.TrimSpace(line); member == pb.Everyone {
			l.everyone = true
		} else if member != "" && member[0] != '#' {
			l.members[member] = struct{}{}
		}
	}
	return l
}

func (l *list) has(principal string) bool {
	if l == nil || l.everyone {
		return l != nil
	}
	_, ok := l.members[principal]
	return ok
}

// reloadList keeps the lists in step with a node that has been put.
func (s *State) reloadList(path string, old, n *node) {
	aclName, ok := listName(path)
	if !ok || sameContents(old, n) {
		return
	}
	if l := parseList(path, n); l != nil {
		s.lists[aclName] = l
	} else {
		delete(s.lists, aclName)
	}
}

// sameContents reports whether a change left a node's contents alone. Either node may be nil.
func sameContents(old, n *node) bool { return old.sameInstance(n) && old.generation == n.generation }

// losses returns, in no order, those that the draft brings.
func (d *draft) losses() []string {
	var exact, everyone []string // the second has one loss for each list that drops anybody
	size := 0                    // of the names in the first
	for e := range d.edits.made {
		aclName, ok := listName(e.path)
		if !ok || sameContents(e.old, e.next) || d.state.lists[aclName] == nil {
			continue
		}
		old, next := d.state.lists[aclName], parseList(e.path, e.next)
		if size > d.state.step(maxLossBytes) { // only whether it drops anybody matters now
			if len(old.dropped(next, 0)) > 0 {
				everyone = append(everyone, Loss(e.path, pb.Everyone))
			}
			continue
		}
		dropped := old.dropped(next, maxLosses)
		if len(dropped) > 0 {
			everyone = append(everyone, Loss(e.path, pb.Everyone))
		}
		for _, principal := range dropped {
			exact = append(exact, Loss(e.path, principal))
			size += len(exact[len(exact)-1])
		}
	}
	if size > d.state.step(maxLossBytes) {
		return everyone
	}
	return exact
}

// dropped returns the principals that a list has and the next does not. If they
// are more than the limit, or the wildcard is among them, it returns only pb.Everyone.
func (l *list) dropped(next *list, limit int) []string {
	switch {
	case next.has(pb.Everyone):
		return nil
	case l.everyone:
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

// lossMark is in no other name, for a path has no two slashes in a row. Operators see it.
const lossMark = " // loses "

// Loss returns the name under which a principal, or pb.Everyone, is dropped
// from the list at a path.
func Loss(list, principal string) string { return list + lossMark + principal }

// IsLoss reports whether a name came from Loss.
func IsLoss(name string) bool { return strings.Contains(name, lossMark) }

func loser(name string) (principal string, isLoss bool) {
	_, principal, isLoss = strings.Cut(name, lossMark)
	return principal, isLoss
}

// cachersAmong yields a principal's sessions, or everyone's, that may cache something thanks to a list.
func (s *State) cachersAmong(principal string) iter.Seq[*Session] {
	return func(yield func(*Session) bool) {
		for _, sess := range s.sessionsOf(principal) {
			if sess != nil && sess.cachesByList() && !yield(sess) {
				return
			}
		}
	}
}

// sessionsOf returns a principal's sessions, or everyone's, among which may be nils.
func (s *State) sessionsOf(principal string) []*Session {
	if principal == pb.Everyone {
		return s.Slots()
	}
	if a := s.accounts[principal]; a != nil {
		return a.sessions
	}
	return nil
}

func (sess *Session) cachesByList() bool { return !sess.Admin() && len(sess.interests) > 0 }
