package state

import (
	"strings"
	"unsafe"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

const rootRevision = 1

// A node is a file or a directory. The tree keeps it packed (packed.go), and gives out copies.
//
// Contents that are not packed never change, so they can be shared with answers that are still on their way.
// Those that are packed are good only until the tree next changes: see detach.
type node struct {
	dir    bool
	seal   seal     // set as it enters the tree
	count  uint32   // of a directory's children, or of the bytes of contents that have a record of their own; with the marks of freeing.go
	owner  uint64   // the token of an ephemeral file's session
	acl    *pb.ACL  // shared with other nodes; nil if all its names are empty
	writer *account // which it is charged to
	author *account // which last wrote it, if that is another
	stamps

	instance      uint64
	generation    uint64
	aclGeneration uint64

	listing uint64 // when a child last came or went, or the ACL was set; but see numberMark
	zk      *znode // nil unless it is a ZooKeeper node
	stage   uint64 // in the root of a staged subtree, its import's number

	checksum uint64
	contents string // empty if they have spilled; with a slice's capacity, a node would take 16 bytes more
}

func newNode(revision uint64, writer *account) *node {
	return &node{writer: writer, instance: revision, generation: revision, aclGeneration: revision, listing: revision}
}

// version is that of the answer to a read of the node, which may be nil.
func (n *node) version() uint64 {
	if n == nil {
		return 0
	}
	return max(n.generation, n.aclGeneration)
}

// listingVersion is that of the answer to a listing of the node, which may be nil.
func (n *node) listingVersion() uint64 {
	if n == nil {
		return 0
	}
	if n.hasNumber() {
		return n.aclGeneration
	}
	return n.listing
}

func (n *node) size() int {
	if n == nil {
		return 0
	}
	if n.isExternal() {
		return int(n.counted())
	}
	return len(n.contents)
}

func (n *node) sameInstance(m *node) bool { return n != nil && m != nil && n.instance == m.instance }

func (n *node) hasPackedContents() bool {
	return !n.isExternal() && len(n.contents) <= maxPackedContents
}

// detach makes a node that came from the tree good for ever.
func (n *node) detach() {
	if n.hasPackedContents() {
		n.contents = strings.Clone(n.contents) // mutant:S5-detach
	}
}

// clone returns a copy that shares nothing which a draft may change, and is good for ever.
func (n *node) clone() *node {
	c := *n
	c.detach()
	if n.zk != nil {
		z := *n.zk
		c.zk = &z
	}
	return &c
}

// sharedContents returns the contents as bytes that must not be changed. They are good for as long as the node is.
func (n *node) sharedContents() []byte { return asBytes(n.contents) }

// reseal returns the checksum that it has sealed the node with.
func (n *node) reseal(path string) uint64 {
	sum := n.computeSum(path)
	n.seal = sealOf(sum)
	return sum
}

// shareContents takes bytes that will never change.
func (n *node) shareContents(b []byte) { n.contents = unsafe.String(unsafe.SliceData(b), len(b)) }

// A tree is the files and directories. Every node but the root has its parent in the tree.
type tree struct {
	corruption *corruption

	nodes   nodeTable
	index   *childIndex
	readers *dirReaders
	bytes   int    // in all files
	sum     uint64 // of the nodes' checksums
}

func newTree(found *corruption, writers *slotTable[*account], root *node) tree {
	t := tree{corruption: found, nodes: nodeTable{byPath: newHashIndex(found), writers: writers}, index: newChildIndex(found), readers: new(dirReaders)}
	t.store(t.sealed(name.Root, nil, root))
	return t
}

// get returns a copy of the node at a path, or nil. It has checked an absence, but not a node.
func (t *tree) get(path string) *node { return t.nodes.get(path, new(node)) }

// has is get for a caller that needs no copy. A climb toward the root always ends.
func (t *tree) has(path string) bool { return path == name.Root || t.nodes.find(path) != nil }

// find is get, for an answer that may rest on the node.
func (t *tree) find(path string) *node { return t.findInto(path, new(node)) }

// findInto is apart from find so that the copy can be on the caller's stack.
func (t *tree) findInto(path string, n *node) *node {
	n = t.nodes.get(path, n)
	t.verify(path, n)
	return n
}

// hash returns that by which the tree finds a path.
func (t *tree) hash(path string) uint32 { return t.nodes.byPath.hashName(path) }

// store makes an edit, and returns the node's item, or nil.
func (t *tree) store(e *sealedEdit) (item packedNode) {
	path, old, n := e.path, e.oldNode(), e.next
	t.bytes += n.size() - old.size()
	t.sum += e.sum
	t.readers.noteReplaced(path, old, n)
	t.nodes.stages.replace(path, old, n)
	if n == nil {
		t.nodes.remove(e.hash, path)
	} else {
		item = t.nodes.put(e.hash, path, n)
	}
	if old.sameInstance(n) || path == name.Root {
		return item
	}
	if old != nil {
		t.index.remove(path)
	}
	if n != nil {
		t.index.insert(path, n.childKind())
	}
	return item
}

func (n *node) stat() *pb.Stat {
	return &pb.Stat{
		Dir: n.dir, Ephemeral: n.owner != 0,
		Instance: n.instance, Generation: n.generation, AclGeneration: n.aclGeneration,
		Checksum: n.checksum, Size: uint32(n.size()), Acl: n.acl,
		Created: uint64(n.created), Modified: uint64(n.modified), Writer: n.lastWriter(),
	}
}

// walk visits the nodes below the root from a path on, or from the first if that is
// empty, for as long as visit asks for more. It returns where the next walk begins.
func (t *tree) walk(from string, visit func(path string, n *node) (more bool)) (next string) {
	paths := make([]string, 0, prefetch.Batch+1)
	for {
		paths = paths[:0]
		from = t.index.walk(from, func(path string) bool {
			paths = append(paths, path)
			return len(paths) < prefetch.Batch
		})
		t.nodes.prefetchPaths(paths)
		for i, path := range paths {
			if n := t.find(path); n == nil || !visit(path, n) {
				return append(paths, from)[i+1]
			}
		}
		if from == "" {
			return ""
		}
	}
}

func (n *node) record() *pb.NodeRecord { return n.recordIn(new(pb.NodeRecord)) }

func (n *node) recordIn(r *pb.NodeRecord) *pb.NodeRecord {
	*r = pb.NodeRecord{
		Dir: n.dir, Owner: n.owner, Instance: n.instance, Generation: n.generation, AclGeneration: n.aclGeneration,
		Listing: n.listing, Checksum: n.checksum, Acl: n.acl, Writer: n.writer.name,
		Created: uint64(n.created), Modified: uint64(n.modified), Stage: n.stage, Shrunk: n.isShrunk(), HasNumber: n.hasNumber(),
	}
	if n.author != nil {
		r.Author = &n.author.name
	}
	r.Zk = n.zk.record()
	if n.isExternal() {
		r.ExternalSize = n.counted()
	} else {
		r.Children, r.Contents = uint64(n.counted()), n.sharedContents()
	}
	return r
}
