package state

// A ZooKeeper node is a file that may also have children. zookeeper.md has the design.

import (
	"encoding/binary"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// ZKVersion is the first cell version that has ZooKeeper's nodes.
const ZKVersion = 5

// These decide what an entry does, so they are fixed for each cell version.
const (
	// znodeBytes is what a znode takes in its item, beside its ACL.
	znodeBytes = 8 + 4*4 + 8 + 1
	// optionalBytes is added to that if it has that field.
	optionalBytes = 8
	// reapableOverhead is a container's or a TTL node's place in the reapIndex, beside its path.
	reapableOverhead = 48
	// emptyContainerLife is within the minute that ZooKeeper may take, and spares the parent of a lock that is in steady use.
	emptyContainerLife = stamp(20 * time.Second / time.Millisecond)
)

// A znode is what a ZooKeeper node has beyond a file. One that a node points to never changes.
type znode struct {
	pzxid             uint64
	version, aversion int32
	created           int32 // how many children it has ever had, which numbers the next sequential one
	children          int32
	ttl               stamp  // a length of time; zero for none
	emptied           stamp  // when a container last lost a child; no node has both this and a ttl
	awaited           uint32 // children that created counts, and an import has yet to make; never in a container, or with a ttl
	origin            uint32 // as in a ZKImport; likewise
	copied            int32  // while any is awaited: the import has passed the sequential names with lower numbers
	idleFrom          age    // the cell's when a container last lost a child, or a node with a ttl was last written

	nullData, container bool
	acl                 zkACL
}

func (n *node) isZK() bool { return n != nil && n.zk != nil }

func (n *node) hasListing() bool { return n.dir || n.zk != nil }

// isListedAsDir is true of a ZooKeeper node that can have children, so that a walk by listings finds them. Its own Stat is a file's.
func (n *node) isListedAsDir() bool { return n.hasListing() && n.owner == 0 }

func (n *node) childCount() uint32 {
	if n.zk != nil {
		return uint32(n.zk.children)
	}
	return n.counted()
}

const (
	nullDataFlag = 1 << iota
	containerFlag
	importedFlag
	optionalFlag
)

// The highest two bits of the flags are the zkAudience.
const audienceShift = 6

// imported packs the fields that only an import sets.
func (z *znode) imported() uint64 { return uint64(z.origin)<<32 | uint64(z.awaited) }

// optional packs the fields that few nodes have. None has both.
func (z *znode) optional() uint64 { return uint64(z.idleFrom) | uint64(uint32(z.copied)) }

// appendTo packs a znode, which may be nil, for its item.
func (z *znode) appendTo(b []byte) []byte {
	if z == nil {
		return b
	}
	flags := byte(z.acl.audience()) << audienceShift
	if z.nullData {
		flags |= nullDataFlag
	}
	if z.container {
		flags |= containerFlag
	}
	if z.imported() != 0 {
		flags |= importedFlag
	}
	b = appendNumbers(b, z.pzxid, uint64(z.ttl|z.emptied)|z.imported())
	for _, n := range [...]int32{z.version, z.aversion, z.created, z.children} {
		b = binary.LittleEndian.AppendUint32(b, uint32(n))
	}
	if z.optional() != 0 {
		return append(appendNumbers(append(b, flags|optionalFlag), z.optional()), z.acl...)
	}
	return append(append(b, flags), z.acl...)
}

func (z *znode) packedSize() int {
	if z == nil {
		return 0
	}
	if z.optional() != 0 {
		return znodeBytes + optionalBytes + len(z.acl)
	}
	return znodeBytes + len(z.acl)
}

// aclInZnode takes what appendTo made, and shares its memory.
func aclInZnode(packed []byte) (zkAudience, zkACL) {
	if len(packed) < znodeBytes {
		return noPrincipal, ""
	}
	flags, acl := packed[znodeBytes-1], packed[znodeBytes:]
	if flags&optionalFlag != 0 {
		acl = acl[min(optionalBytes, len(acl)):]
	}
	return zkAudience(flags >> audienceShift), zkACL(asString(acl))
}

// unpackZnode undoes appendTo, and shares no memory with the item.
func unpackZnode(f fields) *znode {
	if len(f) < znodeBytes {
		return nil
	}
	z := &znode{pzxid: f.number(), ttl: stamp(f.number())}
	for _, n := range [...]*int32{&z.version, &z.aversion, &z.created, &z.children} {
		*n = int32(binary.LittleEndian.Uint32(f.take(4)))
	}
	flags := f.take(1)[0]
	z.nullData = flags&nullDataFlag != 0
	z.container = flags&containerFlag != 0
	if z.container {
		z.emptied = z.ttl
		z.ttl = 0
	}
	if flags&importedFlag != 0 {
		z.awaited = uint32(z.ttl)
		z.origin = uint32(z.ttl >> 32)
		z.ttl = 0
	}
	if flags&optionalFlag != 0 && len(f) >= optionalBytes {
		z.idleFrom = age(f.number())
	}
	if z.awaited > 0 {
		z.copied = int32(z.idleFrom)
		z.idleFrom = 0
	}
	z.acl = zkACL(f)
	return z
}

// record returns nil for nil.
func (z *znode) record() *pb.ZKNodeRecord {
	if z == nil {
		return nil
	}
	return &pb.ZKNodeRecord{
		Pzxid: z.pzxid, Version: z.version, Aversion: z.aversion, Created: z.created, Children: z.children,
		Ttl: uint64(z.ttl), Emptied: uint64(z.emptied), NullData: z.nullData, Container: z.container, Acl: []byte(z.acl),
		Awaited: z.awaited, Origin: z.origin, Copied: z.copied,
		IdleFrom: uint64(z.idleFrom),
	}
}

func znodeOf(r *pb.ZKNodeRecord) *znode {
	if r == nil {
		return nil
	}
	return &znode{
		pzxid: r.Pzxid, version: r.Version, aversion: r.Aversion, created: r.Created, children: r.Children,
		ttl: stamp(r.Ttl), emptied: stamp(r.Emptied), nullData: r.NullData, container: r.Container, acl: zkACL(r.Acl),
		awaited: r.Awaited, origin: r.Origin, copied: r.Copied,
		idleFrom: age(r.IdleFrom),
	}
}

func (h checksum) znode(z *znode) checksum {
	h = h.number(z.pzxid).number(uint64(z.version)).number(uint64(z.aversion)).number(uint64(z.created)).number(uint64(z.children))
	if z.imported() != 0 { // never below zkImportVersion
		h = h.number(z.imported())
	}
	if z.optional() != 0 {
		h = h.number(z.optional())
	}
	return h.number(uint64(z.ttl)).number(uint64(z.emptied)).flags(z.nullData, z.container).text(string(z.acl))
}

func (h checksum) zkReply(r *pb.ZKReply) checksum {
	return h.number(r.Zxid).number(r.Attachment).text(asString(r.Results)).number(r.Session).number(uint64(r.Lease)).number(uint64(r.Checksum))
}

func (z *znode) footprint(path string) Footprint {
	f := Footprint{Disk: z.packedSize(), Memory: z.packedSize()}
	if z.container || z.ttl != 0 {
		f.Memory += reapableOverhead + len(path)
	}
	return f
}

// fillZKStat takes a ZooKeeper node.
func (s *View) fillZKStat(stat *pb.ZKStat, n *node) {
	stat.Czxid = n.instance
	stat.Mzxid = n.generation
	stat.Pzxid = n.zk.pzxid
	stat.Ctime = int64(n.created)
	stat.Mtime = int64(n.modified)
	stat.Version = n.zk.version
	stat.Cversion = 2*(n.zk.created-int32(n.zk.awaited)) - n.zk.children // creations and deletions
	stat.Aversion = n.zk.aversion
	stat.DataLength = int32(n.size())
	stat.NumChildren = n.zk.children
	stat.EphemeralOwner = 0
	if n.owner == 0 {
		return
	}
	if owner := s.Session(n.owner); owner != nil {
		stat.EphemeralOwner = owner.ID
	} else {
		s.corruption.report("an ephemeral node has no session")
	}
}
