package mirror

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/ops/transfer"
	"github.com/tallowmere/bastion/internal/pb"
)

// What a transaction has room for, beside the record.
const (
	maxSteps    = pb.MaxOps - 1
	maxBytes    = pb.MaxRequest - 16<<10
	editFraming = 512 // the most that an edit takes beside its path and contents
)

// A kind is what a path of the copy is.
type kind int

const (
	absent kind = iota
	file
	directory
)

// A node is what the copy has at a path.
type node struct {
	kind     kind
	checksum uint64 // of a file
	size     int    // likewise
}

func nodeOf(isDir, isEphemeral bool, checksum uint64, size int) node {
	switch {
	case isDir:
		return node{kind: directory}
	case isEphemeral:
		return node{}
	}
	return node{file, checksum, size}
}

// digest returns the node's term in the sum that is Record.Digest.
func (n node) digest(path string) uint64 {
	if n.kind == absent {
		return 0
	}
	return xxhash.Sum64(binary.BigEndian.AppendUint64(append([]byte(path), byte(n.kind)), n.checksum))
}

// An edit is a change to one path of the copy.
type edit struct {
	op      bastion.Op
	setsACL bool // as well, which only the root needs
	path    string
	bytes   int
	digest  uint64 // what it adds to the record's
	growth  extent
	// isWrite says that it only replaces a file's contents, so that a later such edit can take its place.
	isWrite bool
}

func (e edit) steps() int {
	if e.setsACL {
		return 2
	}
	return 1
}

// A writer gathers the source's revisions into the destination's transactions. After an error it is of no more use.
type writer struct {
	cell *bastion.Client
	lock bastion.Sequencer
	root string
	acl  bastion.ACL

	// These three are as they will be once the batch has been committed.
	record Record
	extent extent
	nodes  map[string]node

	// pinned has the ephemeral files that others have made in the copy, which only their owners may delete, and the directories above them.
	pinned map[string]bool

	batch        []edit
	steps, bytes int
	writes       map[string]int // where in the batch each path's last edit is, if that is a write
	committed    []uint64       // our own revisions that the destination's feed has yet to show
}

// load takes the copy as it is, and reports whether any node has another ACL than the runner's.
func (w *writer) load(have bastion.Tree) (hasOtherACL bool) {
	w.nodes, w.writes, w.pinned = map[string]node{}, map[string]int{}, map[string]bool{}
	w.record.Digest = 0
	for path, f := range have.All() {
		if n := nodeIn(have, w.root, path); n.kind != absent {
			w.nodes[path] = n
			w.extent = w.extent.plus(n.extent())
			w.record.Digest += n.digest(path)
			hasOtherACL = hasOtherACL || f.ACL != w.acl
		}
		for at := path; f.Ephemeral && name.IsWithin(at, w.root); at, _ = name.Split(at) {
			w.pinned[at] = true
		}
	}
	return hasOtherACL
}

// become returns the edits that make a path what the source has, and takes them to be made. A directory that goes must be empty by then.
func (w *writer) become(path string, want node, contents []byte) (edits []edit) {
	if dir, _ := name.Split(path); path != w.root && w.nodes[dir].kind != directory {
		return nil // ZooKeeper's nodes are the children of files
	}
	if w.pinned[path] { // mutant:mirror-pinned
		return nil
	}
	add := func(op bastion.Op, result node, bytes int) {
		digest := result.digest(path) - w.nodes[path].digest(path)
		growth := result.extent().minus(w.nodes[path].extent())
		edits = append(edits, edit{op: op, path: path, bytes: 2*len(path) + bytes + editFraming, digest: digest, growth: growth})
	}
	was := w.nodes[path].kind
	if was != want.kind && was != absent {
		add(bastion.OpDelete(path), node{}, 0)
		delete(w.nodes, path)
	}
	switch {
	case want.kind == file:
		add(bastion.OpWrite(path, contents), want, len(contents))
		edits[len(edits)-1].isWrite = true
	case want.kind == directory && was != directory:
		add(bastion.OpMkdir(path), want, 0)
	default:
		return edits
	}
	w.nodes[path] = want
	edits[len(edits)-1].setsACL = path == w.root && was != want.kind
	return edits
}

// editsFor returns those of one revision: what goes, from the leaves up, and then what comes.
func (w *writer) editsFor(changes []*pb.FeedChange) (edits []edit) {
	changes = slices.DeleteFunc(slices.Clone(changes), func(c *pb.FeedChange) bool { return c.Kind == pb.FeedChange_ACL_SET })
	slices.SortFunc(changes, func(a, b *pb.FeedChange) int { return strings.Compare(a.Path, b.Path) })
	wanted := func(c *pb.FeedChange) node {
		if c.Kind == pb.FeedChange_DELETED {
			return node{}
		}
		return nodeOf(c.Stat.GetDir(), c.Stat.GetEphemeral(), c.Stat.GetChecksum(), int(c.Stat.GetSize()))
	}
	for _, c := range slices.Backward(changes) {
		if w.nodes[c.Path].kind != wanted(c).kind {
			edits = append(edits, w.become(c.Path, node{}, nil)...)
		}
	}
	for _, c := range changes {
		edits = append(edits, w.become(c.Path, wanted(c), c.Contents)...)
	}
	return edits
}

// add puts edits in one transaction if they fit in one, and otherwise marks the copy Copying. The caller then says what the record is after them.
func (w *writer) add(ctx context.Context, edits []edit) error {
	if len(w.batch) > 0 && !w.hasRoom(edits...) { // mutant:mirror-whole
		if err := w.flush(ctx); err != nil {
			return err
		}
	}
	for _, e := range edits {
		if !w.hasRoom(e) {
			w.record.State = Copying // mutant:mirror-split
			if err := w.flush(ctx); err != nil {
				return err
			}
		}
		w.append(e)
	}
	return nil
}

func (w *writer) hasRoom(edits ...edit) bool {
	steps, bytes := w.steps, w.bytes
	for _, e := range edits {
		steps += e.steps()
		bytes += e.bytes
	}
	return steps <= maxSteps && bytes <= maxBytes
}

func (w *writer) append(e edit) {
	w.record.Digest += e.digest
	w.extent = w.extent.plus(e.growth)
	w.bytes += e.bytes
	if at, ok := w.writes[e.path]; ok && e.isWrite {
		w.bytes -= w.batch[at].bytes
		e.setsACL = w.batch[at].setsACL
		w.batch[at] = e
		return
	}
	delete(w.writes, e.path)
	if e.isWrite {
		w.writes[e.path] = len(w.batch)
	}
	w.batch = append(w.batch, e)
	w.steps += e.steps()
}

// flush commits the batch, and the record with it.
func (w *writer) flush(ctx context.Context) error {
	ops := []bastion.Op{w.record.write(w.root, bastion.IfHeld(w.lock))}
	for _, e := range w.batch {
		ops = append(ops, e.op)
		if e.setsACL {
			ops = append(ops, bastion.OpSetACL(e.path, w.acl))
		}
	}
	revision, err := transfer.WithinQuota(ctx, func() (uint64, error) { return w.cell.Commit(ctx, ops...) })
	if err != nil {
		return err
	}
	w.record.generation = revision
	if len(w.batch) > 0 {
		w.committed = append(w.committed, revision)
	}
	w.discard()
	return nil
}

func (w *writer) discard() {
	w.batch = w.batch[:0]
	w.steps, w.bytes = 0, 0
	clear(w.writes)
}

// isOwn reports whether a change that the destination's feed shows was ours. The feed shows them in order.
func (w *writer) isOwn(revision uint64) bool {
	at, found := slices.BinarySearch(w.committed, revision)
	w.committed = w.committed[at:]
	return found
}
