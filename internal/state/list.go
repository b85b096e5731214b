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
	l := &list{path: path, members: map[string]struct{}{}}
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
func (s *State) reloadList(path string, n *node) {
	aclName, ok := listName(path)
	if !ok {
		return
	}
	if l := parseList(path, n); l != nil {
		s.lists[aclName] = l
	} else {
		delete(s.lists, aclName)
	}
}

// losses returns, in no order, those that putting n at a path would bring.
func (s *State) losses(path string, n *node) []string {
	aclName, ok := listName(path)
	if !ok || s.lists[aclName] == nil {
		return nil
	}
	old, next := s.lists[aclName], parseList(path, n)
	var losses []string
	for member := range old.members {
		if !next.has(member) {
			losses = append(losses, Loss(path, member))
		}
	}
	if len(losses) > maxLosses || old.everyone && !next.has(pb.Everyone) {
		return []string{Loss(path, pb.Everyone)}
	}
	return losses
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
