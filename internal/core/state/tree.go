package state

import (
	"cmp"
	"strings"

	"github.com/google/btree"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	rootRevision = 1

	// pageBytes bounds one page of a listing. It takes some 10,000 short names.
	pageBytes     = 256 << 10
	entryOverhead = 10
)

// A node is a file or a directory. Once it is in the tree it changes only as its
// contents leave memory or return. Their bytes never do, so they can be shared
// with answers that are still on their way.
type node struct {
	dir      bool
	external bool     // its contents have a record of their own
	count    uint32   // of a directory's children, or of the bytes that are external
	owner    uint64   // the token of an ephemeral file's session
	acl      *pb.ACL  // shared with the nodes that inherited it; nil if all its names are empty
	writer   *account // which it is charged to

	instance      uint64
	generation    uint64
	aclGeneration uint64

	listing uint64 // when a child last came or went, or the ACL was set

	checksum uint64
	contents []byte // nil if they have spilled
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
	if n.external {
		return int(n.count)
	}
	return len(n.contents)
}

func (n *node) sameInstance(m *node) bool { return n != nil && m != nil && n.instance == m.instance }

// A child is a node's place in its parent's listing. It is small because the index may have room for two for each node.
type child struct {
	path           string
	baseAt         uint32
	dir, ephemeral bool
}

func childAt(path string) child {
	_, base := name.Split(path)
	return child{path: path, baseAt: uint32(len(path) - len(base))}
}

func (c child) parent() string { return c.path[:max(c.baseAt-1, 1)] }
func (c child) base() string   { return c.path[c.baseAt:] }

// A tree is the files and directories. Every node but the root has its parent in the tree.
type tree struct {
	nodes map[string]*node     // by path
	index *btree.BTreeG[child] // every node but the root, siblings side by side
	bytes int                  // in all files

	indexChanges uint64 // counted from when this process loaded the tree
}

func newTree(root *node) tree {
	return tree{
		nodes: map[string]*node{name.Root: root},
		index: btree.NewG(32, func(a, b child) bool {
			if order := strings.Compare(a.parent(), b.parent()); order != 0 {
				return order < 0
			}
			return a.base() < b.base()
		}),
	}
}

// sharePath frees the second string in which a node may have its path. A map keeps
// the key of its latest assignment, and the index that with which the node was made.
func (t *tree) sharePath(path string) {
	if c, ok := t.index.Get(childAt(path)); ok {
		t.nodes[c.path] = t.nodes[path]
	}
}

// replace puts a node where old is, or removes old if n is nil. Old is nil if the path is absent.
func (t *tree) replace(path string, old, n *node) {
	t.bytes += n.size() - old.size()
	if n == nil {
		delete(t.nodes, path)
	} else {
		t.nodes[path] = n
	}
	if old.sameInstance(n) {
		return
	}
	t.indexChanges++
	c := childAt(path)
	if old != nil {
		t.index.Delete(c)
	}
	if n != nil {
		c.dir, c.ephemeral = n.dir, n.owner != 0
		t.index.ReplaceOrInsert(c)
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
func (t *tree) walk(from string, visit func(path string) (more bool)) (next string) {
	more := true
	t.index.AscendGreaterOrEqual(childAt(cmp.Or(from, name.Root)), func(c child) bool {
		if more {
			more = visit(c.path)
		} else {
			next = c.path
		}
		return next == ""
	})
	return next
}

func (t *tree) page(dir, after string) (entries []*pb.DirEntry, more bool) {
	room := pageBytes
	prefix := strings.TrimSuffix(dir, "/") + "/"
	first := child{path: prefix + after + "\x00", baseAt: uint32(len(prefix))} // after may be any string
	t.index.AscendGreaterOrEqual(first, func(c child) bool {
		if c.parent() != dir {
			return false
		}
		room -= len(c.base()) + entryOverhead
		more = room < 0
		if !more {
			entries = append(entries, &pb.DirEntry{Name: c.base(), Dir: c.dir, Ephemeral: c.ephemeral})
		}
		return !more
	})
	return entries, more
}

func (n *node) record() *pb.NodeRecord {
	r := &pb.NodeRecord{
		Dir: n.dir, Owner: n.owner, Instance: n.instance, Generation: n.generation, AclGeneration: n.aclGeneration,
		Listing: n.listing, Checksum: n.checksum, Acl: n.acl, Writer: n.writer.name,
	}
	if n.external {
		r.ExternalSize = n.count
	} else {
		r.Children, r.Contents = uint64(n.count), n.contents
	}
	return r
}
