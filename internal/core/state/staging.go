package state

// An import is all or nothing. It builds a *staged* subtree over any number of entries, and one more publishes it.
//
// The root of such a subtree has the import's number, and is in the tree, but its parent neither counts nor lists it.
// Its nodes are saved, summed, audited and charged like any others. Until it is published:
//
//   - Every read finds each path in it absent. That answer is never cacheable, and an absence that was
//     cached earlier is invalidated as its node is made. So to publish need invalidate only the root and its parent (C2).
//   - Every change at or below the root is refused, unless it has the number, and one that has it is refused elsewhere.
//     The parent cannot be deleted.
//   - Feeds and ZooKeeper's events have nothing of it. At publication a subscriber is told that it has missed some (P14).
//
// To discard a subtree takes many entries too. The first gives its root a number that no import can have.

import (
	"math"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// StagingVersion is the first cell version that has staged subtrees. From it, ZooKeeper's nodes can be imported in no other way.
const StagingVersion = 8

// These decide what an entry does, so they are fixed for each cell version.
const (
	discarding     = math.MaxUint64 // the number of a subtree that can only be discarded
	maxDiscarded   = 512            // nodes, by one DISCARD
	maxStagedRoots = 2 * pb.MaxOps  // a principal that has so many may stage no more
)

// maxListedRootBytes keeps a list of staged subtrees within a frame.
const maxListedRootBytes = 512 << 10

// stagedRootOf is stageTable.rootOf, as the draft has the tree.
func (d *draft) stagedRootOf(path string) string {
	if d.importNumber == 0 { // so it has neither staged nor published any
		return d.state.tree.nodes.stages.rootOf(path)
	}
	for ; path != name.Root; path, _ = name.Split(path) {
		if d.stageOf(path) != 0 {
			return path
		}
	}
	return ""
}

func (d *draft) stageOf(path string) uint64 {
	e := d.edits.find(path)
	switch {
	case e == nil:
		return d.state.tree.nodes.stages.numbers[path]
	case e.next == nil:
		return 0
	}
	return e.next.stage
}

// hides reports whether nobody may be told of what the draft does to a path.
func (d *draft) hides(path string) bool {
	return d.importNumber != 0 && (d.importNumber == discarding || d.stagedRootOf(path) != "")
}

// shownEdits yields the edits that clients can see. One that publishes a root has the node that was staged as its old.
func (d *draft) shownEdits(yield func(edit) bool) {
	for e := range d.edits.made {
		if !d.hides(e.path) && !yield(e) {
			return
		}
	}
}

func errStaged(root string) *pb.Error {
	return pb.Errorf(pb.Code_PERMISSION, "an import to %s has not finished; wait for it, repeat it, or remove it with 'bastion import --abort %[1]s'", root)
}

func errAborted(path string) *pb.Error {
	return pb.Errorf(pb.Code_GONE, "%s is not staged: this import has been aborted, or another has taken its place", path)
}

// permitStaged keeps others out of a staged subtree, and an import inside its own. A run that was
// paused, and whose subtree another has since made and published, could otherwise bring back a queue's finished items.
func (d *draft) permitStaged(op *pb.Op) *pb.Error {
	root := d.stagedRootOf(op.Path)
	switch {
	case root == "" && d.importNumber == 0:
		return nil
	case root == "" && (op.Stage || op.Kind == pb.Op_CHECK || importsMount(op)):
		return nil
	case root == "":
		return errAborted(op.Path) // mutant:import-inside
	case op.Stage, d.importNumber == 0:
		return errStaged(root)
	case d.stageOf(root) != d.importNumber || !d.session.mayManage(d.at(root)): // mutant:import-number
		return errAborted(op.Path)
	}
	return nil
}

func (sess *Session) mayManage(stagedRoot *node) bool {
	return sess.Admin() || stagedRoot.writer == sess.account
}

// stage puts a new node in the tree as the root of a staged subtree.
func (d *draft) stage(path string, n *node) *pb.Error {
	dir, _ := name.Split(path)
	parent := d.at(dir)
	switch {
	case parent == nil:
		return notFound(dir)
	case parent.isZK() && !n.isZK():
		return onlyForZK(dir)
	case !parent.isListedAsDir():
		return pb.Errorf(pb.Code_NOT_DIR, "%s cannot have children", dir)
	case parent.isZK() && (parent.zk.container || parent.zk.ttl != 0):
		return pb.Errorf(pb.Code_INVALID, "%s is a container, or has a TTL, and so could go before the import has finished; import below an ordinary node", dir)
	case d.state.tree.nodes.stages.byWriter[d.session.Principal()] >= maxStagedRoots:
		return pb.Errorf(pb.Code_LIMIT, "%s has %d unfinished imports; see 'bastion import --list /'", d.session.Principal(), maxStagedRoots)
	}
	n.stage = d.importNumber
	d.set(path, n)
	return d.inherit(path, n)
}

// stageDirectory drafts a MKDIR that stages.
func (d *draft) stageDirectory(op *pb.Op) *pb.Error {
	n := newNode(d.revision, d.session.account)
	n.stamps = stamps{created: d.drafter.time, modified: d.drafter.time}
	n.dir = true
	return d.stage(op.Path, n)
}

// publish drafts a PUBLISH. The root gets new versions, as if its ACL had been set.
func (d *draft) publish(path string) *pb.Error {
	old := d.at(path)
	if !old.isStagedRoot() {
		return pb.Errorf(pb.Code_INVALID, "%s is not the root of a staged subtree", path)
	}
	dir, _ := name.Split(path)
	if d.at(dir).aclGeneration > old.instance { // a recursive change could not reach the subtree // mutant:import-parent-acl
		return pb.Errorf(pb.Code_CONFLICT, "the ACL of %s has been set since the import to %s began", dir, path)
	}
	if err := d.state.Access.permit(d.session, toWrite, dir, d.at(dir)); err != nil {
		return err
	}
	n := old.clone()
	n.stage = 0
	n.aclGeneration = d.revision
	n.listing = d.revision
	d.set(path, n)
	d.published = append(d.published, path)
	if !n.isZK() {
		d.bumpListing(dir).count++
		return nil
	}
	parent := d.changeZKChildren(path, +1)
	parent.zk.created++
	d.noteZKEvent(pb.ZKEvent_CREATED, path, n, parent)
	if n.zk.children > 0 {
		d.noteZKEvent(zkSubtreeCame, path, n, parent)
	}
	return nil
}

// discard drafts a DISCARD, which is alone in its transaction. It deletes leaves first, so the tree is whole between steps.
func (d *draft) discard(op *pb.Op) *pb.Error {
	root := d.at(op.Path)
	switch {
	case !root.isStagedRoot() || op.GetIfInstance() != 0 && op.GetIfInstance() != root.instance:
		return pb.Errorf(pb.Code_GONE, "there is no such unfinished import to %s", op.Path)
	case !d.session.mayManage(root):
		return pb.Errorf(pb.Code_PERMISSION, "%s may not abort the import to %s: only %s and administrators may", d.session.Principal(), op.Path, root.writer.name)
	}
	d.importNumber = discarding
	marked := root.clone()
	marked.stage = discarding // mutant:import-discarding
	d.set(op.Path, marked)
	if left := maxDiscarded; d.deleteBelow(op.Path, &left) {
		d.set(op.Path, nil)
	}
	for i := range d.edits.all {
		d.edits.all[i].isUncached = true
	}
	return nil
}

// deleteBelow deletes up to so many of a node's descendants, and reports whether that was all of them.
func (d *draft) deleteBelow(dir string, left *int) (isEmpty bool) {
	for child := range d.state.tree.index.after(dir, "") {
		path := dir + "/" + child.Name
		if child.Dir && !d.deleteBelow(path, left) || *left == 0 {
			return false
		}
		d.unlink(path)
		*left--
	}
	return true
}

// checkNoneStagedBelow refuses to delete a node that seems empty.
func (t *tree) checkNoneStagedBelow(path string) *pb.Error {
	if roots := t.nodes.stages.below(path); len(roots) > 0 { // mutant:import-parent
		return pb.Errorf(pb.Code_NOT_EMPTY, "%s is not empty: %s", path, errStaged(roots[0]).Message)
	}
	return nil
}

// StagedWithin lists the staged subtrees at or below a path that a session may discard, or the first few thousand.
func (s *View) StagedWithin(sess *Session, path string) (staged []*pb.StagedTree) {
	bytes := 0
	for _, root := range append([]string{path}, s.tree.nodes.stages.below(path)...) {
		n := s.tree.find(root)
		if !n.isStagedRoot() || !sess.mayManage(n) {
			continue
		}
		one := &pb.StagedTree{Path: root, Instance: n.instance, Principal: n.writer.name}
		if bytes += one.SizeVT(); bytes > maxListedRootBytes {
			break
		}
		staged = append(staged, one)
	}
	return staged
}
