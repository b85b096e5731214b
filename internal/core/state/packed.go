package state

import (
	"math"
	"unsafe"
)

// maxPackedContents is the most bytes of contents that are kept in a node's item.
const maxPackedContents = inlineBytes

// A packedNode is a node as an item in a slab, so that all of it is one visit to memory. In order it has:
//
//	packedHeader │ packedExtras, if any │ packedStamps, if any │ path │ contents, if small │ encoded ACL, unless that is shared │ znode, if any
//
// The form is never saved. A field that every node has belongs in the header, and one that few have in the extras.
type packedNode []byte

// Neither of these may have a pointer.
type (
	packedHeader struct {
		instance, generation, checksum uint64

		count  uint32
		writer uint32 // the slot of its account
		acl    uint32 // its slot in the aclTable, or 0
		held   uint32 // the slot of contents that are in memory but not in the item, or 0
		change uint32 // where it may be among the changed nodes: see changeSet.markNode

		pathLen, contentsLen, aclLen uint16

		seal                      seal
		dir, hasExtras, hasStamps bool
	}

	packedExtras struct {
		owner, aclGeneration, listing uint64 // without extras these are 0, the instance and the instance
		lock                          idleLock
		author                        uint32 // the slot of its account, or 0
		zkLen                         uint16
		readersSeal                   uint16 // a ZooKeeper node's zkReadersSeal
	}
)

// notChanged is the change of a new item. An earlier node at its path may be among the changed ones, before its deletion.
const notChanged = math.MaxInt32

const (
	headerSize = int(unsafe.Sizeof(packedHeader{}))
	extrasSize = int(unsafe.Sizeof(packedExtras{}))
)

func (h *packedHeader) pathAt() int {
	if h.hasStamps {
		return h.stampsAt() + len(packedStamps{})
	}
	return h.stampsAt()
}

func (h *packedHeader) stampsAt() int {
	if h.hasExtras {
		return headerSize + extrasSize
	}
	return headerSize
}

func (h *packedHeader) contentsAt() int { return h.pathAt() + int(h.pathLen) }
func (h *packedHeader) aclAt() int      { return h.contentsAt() + int(h.contentsLen) }
func (h *packedHeader) size() int       { return h.aclAt() + int(h.aclLen) }

func (h *packedHeader) defaultExtras() packedExtras {
	return packedExtras{aclGeneration: h.instance, listing: h.instance}
}

func (p packedNode) header() *packedHeader {
	return (*packedHeader)(unsafe.Pointer(&p[:headerSize][0]))
}

// An item that has been freed, and is still in its slab, has no path.
func (p packedNode) isHole() bool { return p.header().pathLen == 0 }
func (p packedNode) makeHole()    { *p.header() = packedHeader{} }

// ownExtras is for a node that has them.
func (p packedNode) ownExtras() *packedExtras {
	return (*packedExtras)(unsafe.Pointer(&p[:headerSize+extrasSize][headerSize]))
}

func (p packedNode) extras() packedExtras {
	if h := p.header(); !h.hasExtras {
		return h.defaultExtras()
	}
	return *p.ownExtras()
}

func (p packedNode) stamps() stamps {
	if !p.header().hasStamps {
		return stamps{}
	}
	return (*packedStamps)(p[p.header().stampsAt():]).unpack()
}

// These share the item's bytes.
func (p packedNode) path() string     { return asString(p[p.header().pathAt():p.header().contentsAt()]) }
func (p packedNode) contents() string { return asString(p[p.header().contentsAt():p.header().aclAt()]) }
func (p packedNode) acl() []byte      { return p[p.header().aclAt():p.header().size()] }

// znode returns the bytes of one, or none. They follow all that the header's size counts.
func (p packedNode) znode() []byte {
	rest := p[p.header().size():]
	return rest[:min(int(p.extras().zkLen), len(rest))]
}

// fill writes all of an item but its znode. The header must have the lengths of the rest.
func (p packedNode) fill(h *packedHeader, extras packedExtras, times stamps, path, contents string, acl []byte) {
	*p.header() = *h
	if h.hasExtras {
		*p.ownExtras() = extras
	}
	if h.hasStamps {
		*(*packedStamps)(p[h.stampsAt():]) = times.pack()
	}
	copy(p[h.pathAt():], path)
	copy(p[h.contentsAt():], contents)
	copy(p[h.aclAt():], acl)
}

// asBytes returns bytes that must not be changed.
func asBytes(s string) []byte {
	if s == "" {
		return nil
	}
	return unsafe.Slice(unsafe.StringData(s), len(s))
}

// asString returns a string that is good for as long as the bytes do not change.
func asString(b []byte) string {
	if len(b) == 0 {
		return "" // which keeps no slab alive
	}
	return unsafe.String(&b[0], len(b))
}
