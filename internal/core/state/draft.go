package state

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A draft is a change to the tree that has been worked out but not made.
//
// The master drafts a change to learn which names to invalidate, and every
// replica drafts it again to apply it. The names come from comparing the draft
// with the tree, not from a list kept by each operation, so none can be missed.
//
// A draft only reads the state, and is good until that changes or the next draft is begun. A nil draft changes nothing.
type draft struct {
	state      *View
	drafter    *Drafter
	session    *Session
	revision   uint64
	edits      edits
	copies     int      // how many of the spareNodes it has used
	ephemerals int      // that the session would gain
	results    []string // as in a Reply
	sequential []string // both names of each path that it has chosen
	published  []string // the roots of staged subtrees

	importNumber uint64 // as in a Txn: see staging.go

	keepsWriters bool // see Outcome
	revokes      bool // set by touchedIn
	changesZK    bool // it changes a ZooKeeper node
	hasZKEvents  bool // see noteZKEvent
}

// draft works out what a command does to the tree.
func (dr *Drafter) draft(sess *Session, c *pb.Command) (*draft, *pb.Error) {
	s := dr.state
	dr.fences = nil
	switch {
	case ends(c):
		return dr.draftEnd(sess), nil
	case sess.hasCancelled(c): // mutant:F3-draft
		return nil, errCancelled
	}
	ops := operations(c.Change, dr.has)
	if len(ops) == 0 {
		return nil, nil
	}
	if s.meta.boundsWork() {
		if err := checkWork(ops, dr.has); err != nil {
			return nil, err
		}
	}
	if err := s.Access.checkListLines(sess, ops); err != nil {
		return nil, err
	}
	d := dr.newDraft(sess)
	d.importNumber = c.Change.Txn.GetImportNumber()
	for _, op := range ops {
		if err := d.do(op); err != nil {
			d.verify(true)
			return nil, err
		}
	}
	d.verify(false)
	if err := d.checkQuota(); err != nil {
		d.verify(true)
		return nil, err
	}
	return d, nil
}

// operations returns what a change would do to a tree that has some paths.
func operations(c *pb.Change, has func(path string) bool) []*pb.Op {
	if a := c.GetAcquire(); a.GetCreate() && !has(a.Path) {
		return []*pb.Op{{Kind: pb.Op_CREATE, Path: a.Path, Parents: true, IfInstance: a.IfInstance}}
	}
	return c.GetTxn().GetOps()
}

func (dr *Drafter) draftEnd(sess *Session) *draft {
	d := dr.newDraft(sess)
	for path := range dr.ephemeralsOf(sess).nextToGo {
		d.unlink(path)
	}
	return d
}

func (dr *Drafter) newDraft(sess *Session) *draft {
	d := &dr.lastDraft
	*d = draft{state: dr.state, drafter: dr, session: sess, revision: dr.revision() + 1}
	d.edits.all = d.edits.first[:0]
	return d
}

// spareNodesLen is how many nodes are allocated at once.
const spareNodesLen = 32

// copyOf returns a node for the draft to change. It lasts if the draft is committed, and otherwise its memory is used again.
func (d *draft) copyOf(old *node) *node {
	dr := d.drafter
	if d.copies == len(dr.spareNodes) {
		dr.spareNodes = make([]node, spareNodesLen)
		d.copies = 0
	}
	n := &dr.spareNodes[d.copies]
	d.copies++
	*n = *old
	return n
}

// touchedIn returns, in order, the names whose answers the draft changes, and its revocations. It takes an empty slice with some room.
func (d *draft) touchedIn(names []string) []string {
	if d == nil {
		return nil
	}
	for e := range d.edits.made {
		if e.isUncached {
			continue
		}
		path, old, n := e.path, e.old, e.next
		if n.version() != old.version() {
			names = append(names, path)
		}
		if n.listingVersion() != old.listingVersion() { // mutant:C2-touched
			names = append(names, name.Listing(path))
		}
	}
	revocations := d.revocations()
	d.revokes = len(revocations) > 0
	names = append(names, revocations...) // mutant:A2-touched
	slices.Sort(names)
	return names
}

func (d *draft) at(path string) *node     { return d.edits.at(d.drafter, path).next }
func (d *draft) set(path string, n *node) { d.edits.at(d.drafter, path).next = n }

// peek is at, but leaves no record of the look.
func (d *draft) peek(path string) *node {
	if e := d.edits.find(path); e != nil {
		return e.next
	}
	return d.drafter.find(path, new(node))
}

func (d *draft) do(op *pb.Op) *pb.Error {
	if op.Sequential {
		return d.createSequential(op)
	}
	if op.Kind == pb.Op_DISCARD {
		return d.discard(op)
	}
	if err := d.permitStaged(op); err != nil {
		return err
	}
	if op.Kind == pb.Op_PUBLISH {
		return d.publish(op.Path)
	}
	if op.Kind == pb.Op_IMPORT_ZK {
		return d.importZK(op)
	}
	n := d.at(op.Path)
	if err := d.permit(op, n); err != nil {
		return err
	}
	if err := d.checkPreconditions(op, n); err != nil {
		return err
	}
	switch {
	case op.Kind == pb.Op_CHECK:
		return nil
	case op.Kind == pb.Op_DELETE:
		return d.delete(op.Path, n)
	case op.Kind == pb.Op_SET_ACL:
		return d.setACL(op, n)
	case op.Kind == pb.Op_ADD:
		return d.add(op, n)
	case n == nil && op.Stage:
		return d.stageDirectory(op)
	case n == nil:
		return d.create(op)
	case op.Kind == pb.Op_WRITE:
		return d.overwrite(op, n)
	case op.Kind == pb.Op_MKDIR && op.Parents && n.dir:
		return nil
	}
	return pb.Errorf(pb.Code_EXISTS, "%s already exists", op.Path)
}

func (d *draft) checkPreconditions(op *pb.Op, n *node) *pb.Error {
	if op.IfHeld != nil {
		if err := d.drafter.checkFence(op.IfHeld); err != nil {
			return err
		}
	}
	if err := checkInstance(op.Path, n, op.GetIfInstance()); err != nil {
		return err
	}
	var generation, aclGeneration uint64
	if n != nil {
		generation, aclGeneration = n.generation, n.aclGeneration
	}
	if op.GetIfAclGeneration() != 0 && op.GetIfAclGeneration() != aclGeneration {
		return pb.Errorf(pb.Code_CONFLICT, "%s is at ACL generation %d, not %d", op.Path, aclGeneration, op.GetIfAclGeneration())
	}
	if op.IfGeneration != nil && *op.IfGeneration != generation {
		return pb.Errorf(pb.Code_CONFLICT, "%s is at generation %d, not %d", op.Path, generation, *op.IfGeneration)
	}
	return nil
}

func checkInstance(path string, n *node, want uint64) *pb.Error {
	if want != 0 && (n == nil || n.instance != want) {
		return pb.Errorf(pb.Code_GONE, "%s has been deleted since it was opened", path)
	}
	return nil
}

func (d *draft) create(op *pb.Op) *pb.Error {
	n := newNode(d.revision, d.session.account)
	n.stamps = stamps{created: d.drafter.time, modified: d.drafter.time}
	n.dir = op.Kind == pb.Op_MKDIR
	if !n.dir {
		d.state.Contents.setContents(n, op.Path, op.Contents)
	}
	if op.Ephemeral {
		d.ephemerals++
		if d.ownedEphemerals() > maxEphemerals {
			return pb.Errorf(pb.Code_LIMIT, "%s: a session may have %d ephemeral files at most", op.Path, maxEphemerals)
		}
		n.owner = d.session.Token
	}
	if err := d.link(op.Path, n, op.Parents); err != nil {
		return err
	}
	return d.checkDirACL(op)
}

func (d *draft) ownedEphemerals() int { return d.drafter.ephemeralCount(d.session) + d.ephemerals }

func (d *draft) overwrite(op *pb.Op, old *node) *pb.Error {
	switch {
	case old.dir:
		return pb.Errorf(pb.Code_IS_DIR, "%s is a directory", op.Path)
	case op.Ephemeral && old.owner == 0:
		return pb.Errorf(pb.Code_EXISTS, "%s already exists, and is not ephemeral", op.Path)
	}
	if err := d.checkOwner(op.Path, old); err != nil {
		return err
	}
	n := d.copyOf(old)
	n.generation, n.writer = d.revision, d.session.account
	n.author = nil
	n.modified = d.drafter.time
	d.state.Contents.setContents(n, op.Path, op.Contents)
	d.set(op.Path, n)
	return nil
}

func (d *draft) delete(path string, n *node) *pb.Error {
	switch {
	case n == nil:
		return notFound(path)
	case n.dir && n.count > 0:
		return pb.Errorf(pb.Code_NOT_EMPTY, "%s is not empty", path)
	}
	if err := cmp.Or(d.checkOwner(path, n), d.state.tree.checkNoneStagedBelow(path)); err != nil {
		return err
	}
	if n.owner != 0 {
		d.ephemerals--
	}
	d.unlink(path)
	return nil
}

// checkOwner keeps other sessions' hands off an ephemeral file (P6).
func (d *draft) checkOwner(path string, n *node) *pb.Error {
	if n.owner != 0 && n.owner != d.session.Token {
		return pb.Errorf(pb.Code_PERMISSION, "%s is an ephemeral file of session %d", path, d.state.Session(n.owner).ID)
	}
	return nil
}

// link puts a new node in its parent, which it first makes if asked to.
func (d *draft) link(path string, n *node, parents bool) *pb.Error {
	dir, _ := name.Split(path)
	if d.at(dir) == nil {
		if !parents || dir == name.Root { // only damage hides the root
			return notFound(dir)
		}
		if err := d.create(&pb.Op{Kind: pb.Op_MKDIR, Path: dir, Parents: true}); err != nil {
			return err
		}
	}
	if d.at(dir).isZK() { // mutant:mount-link
		return onlyForZK(dir)
	}
	if err := d.inherit(path, n); err != nil {
		return err
	}
	if !d.at(dir).dir {
		return pb.Errorf(pb.Code_NOT_DIR, "%s is not a directory", dir)
	}
	d.set(path, n)
	d.bumpListing(dir).count++
	return nil
}

func (d *draft) unlink(path string) {
	if e := d.edits.at(d.drafter, path); e.next != e.old && e.old.sameInstance(e.next) && e.old.readers() != e.next.readers() {
		e.last = e.next
	}
	if d.at(path).isZK() {
		d.unlinkZnode(path)
		return
	}
	dir, _ := name.Split(path)
	d.set(path, nil)
	d.bumpListing(dir).count--
}

// bumpListing returns the draft's own copy of a directory, with a new listing version.
func (d *draft) bumpListing(dir string) *node {
	n := *d.at(dir)
	n.listing = d.revision
	d.set(dir, &n)
	return &n
}

func notFound(path string) *pb.Error { return pb.Errorf(pb.Code_NOT_FOUND, "%s does not exist", path) }
