package state

import (
	"unsafe"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const rootRevision = 1

// A node is a file or a directory. Once it is in the tree it changes only as its
// contents leave memory or return. Their bytes never do, so they can be shared
// with answers that are still on their way.
type node struct {
	dir    bool
	seal   seal     // set as it enters the tree
	count  uint32   // of a directory's children, or of the bytes of contents that have a record of their own
	owner  uint64   // the token of an ephemeral file's session
	acl    *pb.ACL  // shared with the nodes that inherited it; nil if all its names are empty
	writer *account // which it is charged to

	instance      uint64
	generation    uint64
	aclGeneration uint64

	listing uint64 // when a child last came or went, or the ACL was set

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
	return n.listing
}

func (n *node) size() int {
	if n == nil {
		return 0
	}
	if n.isExternal() {
		return int(n.count)
	}
	return len(n.contents)
}

func (n *node) sameInstance(m *node) bool { return n != nil && m != nil && n.instance == m.instance }

// sharedContents returns the contents as bytes that must not be changed.
func (n *node) sharedContents() []byte {
	if n.contents == "" {
		return nil
	}
	return unsafe.Slice(unsafe.StringData(n.contents), len(n.contents))
}

// shareContents takes bytes that will never change.
func (n *node) shareContents(b []byte) { n.contents = unsafe.String(unsafe.SliceData(b), len(b)) }

// A tree is the files and directories. Every node but the root has its parent in the tree.
type tree struct {
	corruption *corruption

	nodes map[string]*node // by path
	index childIndex
	bytes int    // in all files
	sum   uint64 // of the nodes' checksums
}

func newTree(found *corruption, root *node) tree {
	sum := root.computeSum(name.Root)
	root.seal = sealOf(sum)
	return tree{corruption: found, nodes: map[string]*node{name.Root: root}, index: newChildIndex(found), sum: sum}
}

// find returns the node at a path, or nil, for an answer that may rest on it.
func (t *tree) find(path string) *node {
	n := t.nodes[path]
	t.verify(path, n)
	return n
}

// sharePath frees the second string in which a node may have its path. A map keeps
// the key of its latest assignment, and the index that with which the node was made.
func (t *tree) sharePath(path string) {
	if c, ok := t.index.children.Get(childAt(path)); ok {
		t.nodes[c.path] = t.nodes[path]
	}
}

// replace puts a node where old is, or removes old if n is nil. Old is nil if the path is absent.
func (t *tree) replace(path string, old, n *node) {
	t.bytes += n.size() - old.size()
	if old != nil {
		t.sum -= t.verify(path, old)
		old.seal[0]++ // so that a pointer to it that is left behind serves nobody
	}
	if n == nil {
		delete(t.nodes, path)
	} else {
		sum := n.computeSum(path)
		n.seal = sealOf(sum)
		t.sum += sum
		t.nodes[path] = n
	}
	if old.sameInstance(n) || path == name.Root {
		return
	}
	if old != nil {
		t.index.remove(path)
	}
	if n != nil {
		t.index.insert(path, n)
	}
}

func (n *node) stat() *pb.Stat {
	return &pb.Stat{
		Dir: n.dir, Ephemeral: n.owner != 0,
		Instance: n.instance, Generation: n.generation, AclGeneration: n.aclGeneration,
		Checksum: n.checksum, Size: uint32(n.size()), Acl: n.acl,
	}
}

// walk visits the nodes below the root from a path on, or from the first if that is
// empty, for as long as visit asks for more. It returns where the next walk begins.
func (t *tree) walk(from string, visit func(path string, n *node) (more bool)) (next string) {
	return t.index.walk(from, func(path string) bool {
		n := t.find(path)
		return n != nil && visit(path, n)
	})
}

func (n *node) record() *pb.NodeRecord {
	r := &pb.NodeRecord{
		Dir: n.dir, Owner: n.owner, Instance: n.instance, Generation: n.generation, AclGeneration: n.aclGeneration,
		Listing: n.listing, Checksum: n.checksum, Acl: n.acl, Writer: n.writer.name,
	}
	if n.isExternal() {
		r.ExternalSize = n.count
	} else {
		r.Children, r.Contents = uint64(n.count), n.sharedContents()
	}
	return r
}
