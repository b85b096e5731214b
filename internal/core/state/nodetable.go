package state

import (
	"iter"

	"github.com/tallowmere/bastion/internal/pb"
)

// A nodeTable has the nodes by path, packed in slabs. To find one takes two visits to memory: its bucket and its item.
// To find that there is none takes its bucket and that bucket's parity, which shows that none has been lost (S5).
// Its queries write nothing, so any number may run at once.
type nodeTable struct {
	byPath *hashIndex // has each item's address; nil in a LoadPart
	items  slabSet

	// What items refer to by slot:
	writers *slotTable[*account]
	acls    aclTable
	held    slotTable[string] // contents

	stages stageTable
}

func (t *nodeTable) len() int { return t.byPath.len }

// locate returns the item of a path that has the hash, or nil.
func (t *nodeTable) locate(hash uint32, path string) (p packedNode, at address) {
	hasPath := func(a address) bool {
		p = t.items.at(a)
		isWhole := p != nil && p.header().size() <= len(p)
		if isWhole && p.path() == path {
			return true
		}
		if !isWhole || t.byPath.hashName(p.path()) != hash { // mutant:S5-absent
			t.byPath.corruption.report("%q is missing", path)
		}
		return false
	}
	if at, ok := t.byPath.find(hash, hasPath); ok {
		return p, at
	}
	return nil, 0
}

// find returns the item of a path, or nil.
func (t *nodeTable) find(path string) packedNode {
	p, _ := t.locate(t.byPath.hashName(path), path)
	return p
}

func (t *nodeTable) get(path string, n *node) *node { return t.unpack(t.find(path), n) }

// unpack fills n from an item, and returns it. It returns nil for nil.
func (t *nodeTable) unpack(p packedNode, n *node) *node {
	if p == nil {
		return nil
	}
	h, extras := p.header(), p.extras()
	n.dir, n.seal, n.count = h.dir, h.seal, h.count
	n.instance, n.generation, n.checksum = h.instance, h.generation, h.checksum
	n.owner, n.aclGeneration, n.listing = extras.owner, extras.aclGeneration, extras.listing
	n.stamps = p.stamps()
	n.author = t.writers.at(extras.author)
	n.stage = 0
	if len(t.stages.numbers) > 0 {
		n.stage = t.stages.numbers[p.path()]
	}
	n.zk = nil
	if extras.zkLen > 0 {
		n.zk = unpackZnode(p.znode())
	}

	n.contents = t.held.at(h.held)
	if h.contentsLen > 0 {
		n.contents = p.contents()
	}
	var err error
	n.acl, err = t.aclIn(p)
	n.writer = t.writers.at(h.writer)
	if n.writer == nil || err != nil {
		t.byPath.corruption.report("the writer or the ACL of %q is altered", p.path())
		n.writer = &account{}
	}
	return n
}

// aclIn returns an item's ACL, which it has not checked.
func (t *nodeTable) aclIn(p packedNode) (*pb.ACL, error) {
	if h := p.header(); h.aclLen == 0 {
		return t.acls.bySlot.at(h.acl).acl, nil
	}
	acl := &pb.ACL{}
	return acl, acl.UnmarshalVT(p.acl())
}

// pack writes a node over the item that it replaces, if that is of the right size, and returns 0.
// Otherwise, or if old is nil, it returns the address of a new item. An idle lock stays with the path, so only a new one is given any.
func (t *nodeTable) pack(path string, n *node, old packedNode, lock idleLock) (at address) {
	h := packedHeader{
		instance: n.instance, generation: n.generation, checksum: n.checksum,
		change: notChanged, count: n.count, writer: n.writer.slot, pathLen: uint16(len(path)), seal: n.seal, dir: n.dir,
	}
	extras := packedExtras{owner: n.owner, aclGeneration: n.aclGeneration, listing: n.listing, lock: lock, zkLen: uint16(n.zk.packedSize())}
	if n.author != nil {
		extras.author = n.author.slot
	}
	if n.zk != nil {
		extras.readersSeal = zkReadersSeal(n.instance, briefReaders(n.acl.GetRead(), n.zk.acl.audience(), n.zk.acl, n.aclGeneration))
	}
	var acl []byte
	switch {
	case sameACL(n.acl, nil):
	case t.acls.hasRoomFor(n.acl):
		h.acl = t.acls.share(n.acl, 1)
	default:
		acl = pb.Encode(n.acl)
		h.aclLen = uint16(len(acl))
	}
	if old != nil {
		h.change = old.header().change
		extras.lock = old.extras().lock
		t.releaseSlots(old)
	}
	if n.hasPackedContents() {
		h.contentsLen = uint16(len(n.contents))
	} else if n.contents != "" {
		h.held = t.held.add(n.contents)
	}
	h.hasExtras = extras != h.defaultExtras()
	h.hasStamps = n.stamps != stamps{}

	item := old
	if size := itemSizeFor(h.size() + int(extras.zkLen)); size != len(old) {
		at = t.items.allocate(size)
		item = t.items.at(at)
	}
	item.fill(&h, extras, n.stamps, path, n.contents[:h.contentsLen], acl)
	n.zk.appendTo(item[:h.size()])
	return at
}

func (t *nodeTable) releaseSlots(p packedNode) {
	t.acls.release(p.header().acl)
	t.held.remove(p.header().held)
}

// put adds or replaces the node at a path. Neither may share an item's bytes.
func (t *nodeTable) put(hash uint32, path string, n *node) packedNode {
	old, oldAt := t.locate(hash, path)
	at := t.pack(path, n, old, idleLock{})
	switch {
	case at == 0:
		return old
	case old == nil:
		t.byPath.add(hash, at)
	default:
		t.byPath.move(hash, oldAt, at)
		t.free(oldAt) // which moves only an item of its own size
	}
	return t.items.at(at)
}

func (t *nodeTable) remove(hash uint32, path string) {
	if p, at := t.locate(hash, path); p != nil {
		t.releaseSlots(p)
		t.byPath.remove(hash, at)
		t.free(at)
	}
}

// free takes an item that the index no longer has.
func (t *nodeTable) free(at address) {
	if from := t.items.free(at); from != at {
		t.byPath.move(t.byPath.hashName(packedNode(t.items.at(at)).path()), from, at)
	}
}

// hold keeps a file's external contents in memory, or with "" lets them go.
func (t *nodeTable) hold(p packedNode, contents string) {
	h := p.header()
	t.held.remove(h.held)
	h.held = 0
	if contents != "" {
		h.held = t.held.add(contents)
	}
}

// idleLock returns that of the node at a path, or the zero idleLock.
func (t *nodeTable) idleLock(path string) idleLock {
	if p := t.find(path); p != nil {
		return p.extras().lock
	}
	return idleLock{}
}

// setIdleLock reports whether there is a node at the path to keep it.
func (t *nodeTable) setIdleLock(path string, l idleLock) bool {
	hash := t.byPath.hashName(path)
	p, oldAt := t.locate(hash, path)
	switch {
	case p == nil:
		return false
	case p.header().hasExtras:
		p.ownExtras().lock = l
	case l.exists:
		h, extras := *p.header(), p.extras()
		h.hasExtras = true
		extras.lock = l
		at := t.items.allocate(itemSizeFor(h.size())) // a znode has extras already
		packedNode(t.items.at(at)).fill(&h, extras, p.stamps(), path, p.contents(), p.acl())
		t.byPath.move(hash, oldAt, at)
		t.free(oldAt)
	}
	return true
}

// all yields the items in no order. None may be added or removed meanwhile.
func (t *nodeTable) all() iter.Seq[packedNode] {
	return func(yield func(packedNode) bool) {
		for _, in := range t.items.slabs.values {
			for _, item := range in.all() {
				if !yield(item) {
					return
				}
			}
		}
	}
}
