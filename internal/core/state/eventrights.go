package state

// What the history needs of the state in order to say who may read it. A principal needs no session for that.

import (
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

// A Guard is as much of a node as decides who may read it, and whom it lets read others.
type Guard struct {
	Exists                              bool
	Instance, Generation, ACLGeneration uint64
	Readers                             string // for ListOf
	HasPrincipal                        bool   // the node is a list, and admits the principal
}

// GuardOf returns that of a path, for a principal who is no administrator. It is good for ever.
func (s *View) GuardOf(path, principal string) Guard {
	n := s.tree.findPublished(path, new(node))
	if n == nil {
		return Guard{}
	}
	g := Guard{Exists: true, Instance: n.instance, Generation: n.generation, ACLGeneration: n.aclGeneration, Readers: strings.Clone(n.readers())}
	if aclName, isList := listName(path); isList {
		g.HasPrincipal = s.Access.lists[aclName].has(principal)
	}
	return g
}

// HasIssued reports whether a revision is one of this incarnation's, and was not skipped.
func (s *View) HasIssued(revision uint64) bool { return s.hasIssued(revision) }

// ListOf says whether some readers may include a principal who is no administrator.
// If that depends on a list, it returns the list's path too.
func ListOf(readers, principal string) (list string, mayInclude bool) {
	aclName, acl, isClosed := strings.Cut(readers, zkReadersMark)
	switch {
	case aclName == "", isClosed && !zkACL(acl).letsRead(principal):
		return "", false
	case aclName == pb.Everyone:
		return "", true
	}
	return listPath(aclName), true
}

// ListHas reports whether a list with these contents admits a principal.
func ListHas(contents []byte, principal string) bool {
	return parseList("", &node{contents: asString(contents)}, listMarkVersion).has(principal)
}
