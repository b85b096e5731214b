package state

import (
	"fmt"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// Each node has three ACL names, and they alone decide who may read it, write
// it and change the names (A1). That a name is absent is no secret, so no
// answer depends on the ACL of any node but its own. list.go has the rest, and zkreaders.go what ZooKeeper's ACLs add.

// AccessControl decides what a session may do to a node. It keeps the ACL lists, parsed from their files in the tree.
type AccessControl struct {
	meta  *cellMeta
	tree  *tree
	lists map[string]*aclList // by ACL name; one for each file in pb.ListDir
}

func newAccessControl(meta *cellMeta, tree *tree) AccessControl {
	return AccessControl{meta: meta, tree: tree, lists: map[string]*aclList{}}
}

// A permission is one of the three things that an ACL gives.
type permission struct {
	verb string
	list func(*pb.ACL) string
}

var (
	toRead   = permission{"read", (*pb.ACL).GetRead}
	toWrite  = permission{"write", (*pb.ACL).GetWrite}
	toChange = permission{"change the ACL of", (*pb.ACL).GetChange}
)

// allows reports whether a session is among those that an ACL name stands for.
func (ac *AccessControl) allows(sess *Session, aclName string) bool {
	return sess.Admin() || aclName == pb.Everyone || ac.listWith(aclName, sess) != nil
}

// listWith returns the list of an ACL name if it has the session's principal, or nil.
func (ac *AccessControl) listWith(aclName string, sess *Session) *aclList {
	l := ac.lists[aclName]
	isMember := l.has(sess.Principal())
	ac.verifyList(aclName, l, sess.Principal(), isMember) // mutant:S5-list
	if !isMember {
		sess.verify(ac.tree.corruption) // a cacher is found by its slot, and would be told of no change
		return nil
	}
	return l
}

// permit refuses a session that lacks a right over the node at a path.
func (ac *AccessControl) permit(sess *Session, r permission, path string, n *node) *pb.Error {
	aclName := r.list(n.acl)
	if ac.allows(sess, aclName) {
		if r.verb == toRead.verb {
			return ac.permitByZK(sess, path, n)
		}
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
func (ac *AccessControl) PermitRead(sess *Session, of Lookup) (list string, err *pb.Error) {
	n := of.node()
	if sess.Admin() || n == nil {
		return "", nil
	}
	if n.acl.GetRead() == pb.Everyone {
		return "", ac.permitByZK(sess, of.path, n)
	}
	if l := ac.listWith(n.acl.GetRead(), sess); l != nil {
		return l.path, ac.permitByZK(sess, of.path, n)
	}
	return "", ac.permit(sess, toRead, of.path, n)
}

// DescribeUnreadable tells a session that may not read a node what it needs in order
// to name the node as a list, to guard a write of it, or to know that a handle is not on it. Whoever
// may list its directory could also have learnt its instance from a feed.
func (ac *AccessControl) DescribeUnreadable(sess *Session, of Lookup) *pb.Stat {
	stat := &pb.Stat{Dir: of.node().dir}
	dir, _ := name.Split(of.path)
	if ac.allows(sess, of.node().acl.GetWrite()) || ac.MayReadNear(sess, dir) {
		stat.Instance = of.node().instance
	}
	return stat
}

// permitLock is permit for the lock of a path. A lock can outlive its node,
// and is then guarded by the nearest node above.
func (ac *AccessControl) permitLock(sess *Session, r permission, path string) *pb.Error {
	for !ac.tree.has(path) || ac.tree.isStaged(path) {
		path, _ = name.Split(path)
	}
	return ac.permit(sess, r, path, ac.tree.find(path))
}

// readers returns those of a name: see zkReadersMark.
func (ac *AccessControl) readers(of string) string {
	path, _ := name.Parse(of)
	if n := ac.tree.get(path); n != nil {
		ac.tree.verify(path, n)
		return n.readers()
	}
	return pb.Everyone
}

// permit refuses an operation on a node that is there. Creation is link's to refuse.
func (d *draft) permit(op *pb.Op, n *node) *pb.Error {
	need := toWrite
	switch {
	case n.isZK() && op.Kind != pb.Op_CHECK && op.Kind != pb.Op_SET_ACL: // mutant:mount-permit
		return onlyForZK(op.Path)
	case n == nil, op.Kind == pb.Op_DELETE && n.owner == d.session.Token:
		return nil
	case op.Kind == pb.Op_SET_ACL:
		need = toChange // mutant:A1-permit-2
	case op.Kind == pb.Op_CHECK:
		if op.IfGeneration == nil && op.GetIfInstance() == 0 && op.GetIfAclGeneration() == 0 {
			return nil // it learns nothing of the node
		}
		need = toRead
	}
	return d.state.Access.permit(d.session, need, op.Path, n) // mutant:A1-permit
}

// inherit gives a new node the ACL of its directory, if the session may put it
// there. The directory of lists starts out the administrators' own, or whoever
// could write in the root could take any right.
func (d *draft) inherit(path string, n *node) *pb.Error {
	if path == pb.ListDir { // mutant:A1-inherit
		return d.state.Access.permit(d.session, toWrite, path, n)
	}
	dir, _ := name.Split(path)
	n.acl = d.at(dir).acl
	return d.state.Access.permit(d.session, toWrite, dir, d.at(dir))
}

// setACL gives both of the node's answers new versions, and so has them invalidated (A2).
func (d *draft) setACL(op *pb.Op, old *node) *pb.Error {
	if old == nil {
		return notFound(op.Path)
	}
	n := old.clone()
	n.acl, n.aclGeneration, n.listing = op.Acl, d.revision, d.revision // mutant:A2-setACL
	if old.hasNumber() {
		n.listing = old.listing
	}
	if sameACL(n.acl, nil) {
		n.acl = nil
	}
	d.set(op.Path, n)
	d.noteZKReaders(op.Path, old, n)
	return nil
}

// describeAdminChange describes, for the log, what an administrator's change has done
// to anybody's rights. Others' are left out, for they could fill a disk.
func describeAdminChange(sess *Session, txn *pb.Txn) string {
	if !sess.Admin() {
		return ""
	}
	var actions []string
	for _, op := range txn.GetOps() {
		switch _, isList := listName(op.Path); {
		case op.Kind == pb.Op_SET_ACL:
			actions = append(actions, fmt.Sprintf("set the ACL of %s to read '%s', write '%s', change '%s'", op.Path, op.Acl.GetRead(), op.Acl.GetWrite(), op.Acl.GetChange()))
		case isList && op.Kind == pb.Op_DELETE:
			actions = append(actions, "deleted the list "+op.Path)
		case isList && (op.Kind == pb.Op_WRITE || op.Kind == pb.Op_CREATE):
			actions = append(actions, "wrote the list "+op.Path)
		}
	}
	if len(actions) == 0 {
		return ""
	}
	return sess.Principal() + " " + strings.Join(actions, "; ")
}

func sameACL(a, b *pb.ACL) bool {
	return a.GetRead() == b.GetRead() && a.GetWrite() == b.GetWrite() && a.GetChange() == b.GetChange()
}

// MayReadNear reports whether a session may read a name or, if that is absent, the nearest node above it. Nobody may if that is staged.
func (ac *AccessControl) MayReadNear(sess *Session, of string) bool {
	path, _ := name.Parse(of)
	if ac.tree.isStaged(path) {
		return false
	}
	if sess.Admin() {
		return true
	}
	for !ac.tree.has(path) && len(path) > len(name.Root) {
		path, _ = name.Split(path)
	}
	n := ac.tree.get(path)
	return n != nil && ac.isReader(sess, n.readers())
}
