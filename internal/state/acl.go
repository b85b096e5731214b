package state

import (
	"fmt"
	"iter"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// Each node has three ACL names, and they alone decide who may read it, write
// it and change the names (A1). That a name is absent is no secret, so no
// answer depends on the ACL of any node but its own. list.go has the rest.

// A right is one of the three things that an ACL gives.
type right struct {
	verb string
	list func(*pb.ACL) string
}

var (
	toRead   = right{"read", (*pb.ACL).GetRead}
	toWrite  = right{"write", (*pb.ACL).GetWrite}
	toChange = right{"change the ACL of", (*pb.ACL).GetChange}
)

// allows reports whether a session is among those that an ACL name stands for.
func (s *State) allows(sess *Session, aclName string) bool {
	return sess.Admin() || aclName == pb.Everyone || s.lists[aclName].has(sess.Principal())
}

// permit refuses a session that lacks a right over the node at a path.
func (s *State) permit(sess *Session, r right, path string, n *node) *pb.Error {
	aclName := r.list(n.acl)
	if s.allows(sess, aclName) {
		return nil
	}
	who := "administrators"
	if aclName != "" {
		who = "those in " + listPath(aclName)
	}
	return pb.Errorf(pb.Code_PERMISSION, "%s may not %s %s: only %s may; see 'bastion acl --help'", sess.Principal(), r.verb, path, who)
}

// PermitRead refuses a session that may not read a name. If it may, and only
// thanks to a list, the path of that list is returned.
func (s *State) PermitRead(sess *Session, of Lookup) (list string, err *pb.Error) {
	n := of.node
	if sess.Admin() || n == nil || n.acl.GetRead() == pb.Everyone {
		return "", nil
	}
	if l := s.lists[n.acl.GetRead()]; l.has(sess.Principal()) {
		return l.path, nil
	}
	return "", s.permit(sess, toRead, of.path, n)
}

// PermitInspect refuses a session that may not see who holds the lock of a path.
func (s *State) PermitInspect(sess *Session, path string) *pb.Error {
	if s.locks[path] == nil && s.tree.nodes[path] == nil {
		return nil
	}
	return s.permitLock(sess, toRead, path)
}

// permitLock is permit for the lock of a path. A lock can outlive its node,
// and is then guarded by the nearest node above.
func (s *State) permitLock(sess *Session, r right, path string) *pb.Error {
	for s.tree.nodes[path] == nil {
		path, _ = name.Split(path)
	}
	return s.permit(sess, r, path, s.tree.nodes[path])
}

// Cachers yields the sessions that must be told before a name that Touches
// returned may change. A session that has lost the right to read it was told
// then (A2): it learns nothing more, and holds nobody up.
func (s *State) Cachers(of string) iter.Seq[*Session] {
	if principal, ok := loser(of); ok {
		return s.cachersAmong(principal)
	}
	readers := s.readers(of)
	return func(yield func(*Session) bool) {
		for sess := range s.Interested(of) {
			if s.allows(sess, readers) && !yield(sess) {
				return
			}
		}
	}
}

// readers returns the ACL name of those who may read a name.
func (s *State) readers(of string) string {
	path, _ := name.Parse(of)
	if n := s.tree.nodes[path]; n != nil {
		return n.acl.GetRead()
	}
	return pb.Everyone
}

// permit refuses an operation on a node that is there. Creation is link's to refuse.
func (d *draft) permit(op *pb.Op, n *node) *pb.Error {
	need := toWrite
	switch {
	case n == nil, op.Kind == pb.Op_DELETE && n.owner == d.session.Token:
		return nil
	case op.Kind == pb.Op_SET_ACL:
		need = toChange
	case op.Kind == pb.Op_CHECK:
		if op.IfGeneration == nil && op.IfInstance == 0 && op.IfAclGeneration == 0 {
			return nil // it learns nothing of the node
		}
		need = toRead
	}
	return d.state.permit(d.session, need, op.Path, n)
}

// inherit gives a new node the ACL of its directory, if the session may put it
// there. The directory of lists starts out the administrators' own, or whoever
// could write in the root could take any right.
func (d *draft) inherit(path string, n *node) *pb.Error {
	if path == pb.ListDir {
		return d.state.permit(d.session, toWrite, path, n)
	}
	dir, _ := name.Split(path)
	n.acl = d.at(dir).acl
	return d.state.permit(d.session, toWrite, dir, d.at(dir))
}

// setACL gives both of the node's answers new versions, and so has them invalidated (A2).
func (d *draft) setACL(op *pb.Op, old *node) *pb.Error {
	if old == nil {
		return notFound(op.Path)
	}
	n := *old
	n.acl, n.aclGeneration, n.listing = op.Acl, d.revision, d.revision
	if sameACL(n.acl, nil) {
		n.acl = nil
	}
	d.set(op.Path, &n)
	return nil
}

// administration describes, for the log, what an administrator's change has done
// to anybody's rights. Others' are left out, for they could fill a disk.
func administration(sess *Session, txn *pb.Txn) string {
	if !sess.Admin() {
		return ""
	}
	var deeds []string
	for _, op := range txn.GetOps() {
		switch _, isList := listName(op.Path); {
		case op.Kind == pb.Op_SET_ACL:
			deeds = append(deeds, fmt.Sprintf("set the ACL of %s to read '%s', write '%s', change '%s'", op.Path, op.Acl.GetRead(), op.Acl.GetWrite(), op.Acl.GetChange()))
		case isList && op.Kind == pb.Op_DELETE:
			deeds = append(deeds, "deleted the list "+op.Path)
		case isList && (op.Kind == pb.Op_WRITE || op.Kind == pb.Op_CREATE):
			deeds = append(deeds, "wrote the list "+op.Path)
		}
	}
	if len(deeds) == 0 {
		return ""
	}
	return sess.Principal() + " " + strings.Join(deeds, "; ")
}

func sameACL(a, b *pb.ACL) bool {
	return a.GetRead() == b.GetRead() && a.GetWrite() == b.GetWrite() && a.GetChange() == b.GetChange()
}

// sharedACL returns a node's saved ACL, or its directory's if that says the
// same, so that a restored tree takes no more memory than the one that grew.
func (s *State) sharedACL(path string, saved *pb.ACL) *pb.ACL {
	dir, _ := name.Split(path)
	if parent := s.tree.nodes[dir]; parent != nil && sameACL(parent.acl, saved) {
		return parent.acl
	}
	return saved
}
