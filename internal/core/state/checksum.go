package state

// The checksum of each kind of logical record: see sum.go. Their sum is saved and
// compared between releases, so all of this file is fixed for each cell version.

import (
	"cmp"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/pb"
)

// A checksum takes a record's fields one after another. That costs one multiplication
// for each, where to encode the record and hash its bytes would cost more than most uses of it.
// It guards against accidents. A client that makes two collide only hides an accident from us.
type checksum uint64

// Each kind of record begins with its own.
const (
	cellChecksum checksum = (iota + 1) << 56
	nodeChecksum
	sessionChecksum
	laneChecksum
	interestChecksum
	lockChecksum
	claimChecksum
	quotaChecksum
	derivedChecksum // for what is in no sum
)

func (h checksum) number(n uint64) checksum {
	const offset, factor = 0xc2b2ae3d27d4eb4f, 0x9e3779b97f4a7c15 // any with their bits well mixed would do
	high, low := bits.Mul64((uint64(h)+offset)^n, factor)
	return checksum(high ^ low)
}

func (h checksum) text(s string) checksum {
	if s == "" {
		return h.number(0)
	}
	return h.number(xxhash.Sum64String(s))
}

func (h checksum) flags(flags ...bool) checksum {
	var n uint64
	for _, isSet := range flags {
		n <<= 1
		if isSet {
			n++
		}
	}
	return h.number(n)
}

// end mixes the last field as well as the others, lest two records' errors in it cancel in a sum.
func (h checksum) end() uint64 { return uint64(h.number(0)) }

// A seal is as much of a checksum as fits in the padding of a record that comes by the million.
// It misses one alteration in 16 million, which the sum then shows when the record is next changed or loaded.
type seal [3]byte

func sealOf(sum uint64) seal { return seal{byte(sum), byte(sum >> 8), byte(sum >> 16)} }

func (m *cellMeta) computeSum() uint64 {
	h := cellChecksum.number(uint64(m.version)).number(m.revision)
	h = h.number(uint64(m.leases.GetSession())).number(uint64(m.leases.GetCache())).number(uint64(m.leases.GetGrace()))
	h = h.text(m.auditCursor).flags(m.ephemeralsUnblocked, m.locksBlocked, m.writesBlocked) // an unset first flag adds nothing
	if m.version >= savedCapVersion {
		h = h.footprint(m.lastCap)
	}
	if m.zkRevision != 0 {
		h = h.number(m.zkRevision)
	}
	if m.age != 0 {
		h = h.number(uint64(m.age))
	}
	if m.version >= WideRangeVersion {
		h = h.number(m.incarnation.number).number(m.incarnation.start)
	}
	for _, length := range m.gaps {
		h = h.number(length)
	}
	h = h.number(uint64(m.outcomes))
	for _, sum := range m.recentSums {
		h = h.number(sum)
	}
	if m.inventorySum != 0 {
		h = h.number(m.inventorySum)
	}
	if m.version >= HorizonVersion {
		h = h.number(m.waits.sum).number(uint64(m.recentEpochs.ChangedAt))
	}
	for _, epoch := range m.recentEpochs.Epochs {
		h = h.number(epoch)
	}
	var caps uint64
	for member, limit := range m.memberCaps {
		caps += cellChecksum.number(member).footprint(limit).end()
	}
	return h.number(caps).end()
}

func (h checksum) footprint(f Footprint) checksum {
	return h.number(uint64(f.Disk)).number(uint64(f.Memory))
}

// outcome extends the chain of outcomes by all that a client may be told of one.
func (h checksum) outcome(out *Outcome) checksum {
	h = h.flags(out.Redo, out.Opened != nil, out.Ended != nil, out.Ending != nil).number(out.Secret)
	if out.Reply != nil {
		h = h.reply(out.Reply)
	}
	for _, c := range out.Claims {
		h = h.number(c.Token).number(c.ID).number(c.number)
	}
	return h
}

func (h checksum) reply(r *pb.Reply) checksum {
	h = h.number(r.Id).number(uint64(r.Error.GetCode())).number(r.Revision).number(r.Fingerprint)
	for _, result := range r.Results {
		h = h.text(result)
	}
	if r.Zk != nil {
		h = h.zkReply(r.Zk)
	}
	if r.Checksum != 0 { // only a proxy sets it
		h = h.number(uint64(r.Checksum))
	}
	if r.LockDelay != nil { // only the reply to an Await has it, and that is never saved
		h = h.number(*r.LockDelay)
	}
	if g := r.Grant; g != nil {
		h = h.text(g.Path).flags(g.Shared).number(g.Number).number(g.Tag)
	}
	return h
}

// computeSum covers the contents by their own checksum, so it is the same wherever they are.
func (n *node) computeSum(path string) uint64 {
	size := cmp.Or(int(n.counted()), len(n.contents)) // or a directory's children
	h := nodeChecksum.text(path).flags(n.dir).number(uint64(size)).number(n.owner)
	h = h.number(n.instance).number(n.generation).number(n.aclGeneration).number(n.listing).number(n.checksum)
	if !sameACL(n.acl, nil) {
		h = h.text(n.acl.Read).text(n.acl.Write).text(n.acl.Change)
	}
	if n.stamps != (stamps{}) {
		h = h.number(uint64(n.created)).number(uint64(n.modified))
	}
	if n.author != nil {
		h = h.text(n.author.name)
	}
	if n.zk != nil {
		h = h.znode(n.zk)
	}
	if n.stage != 0 {
		h = h.number(n.stage)
	}
	if n.isShrunk() || n.hasNumber() {
		h = h.flags(n.isShrunk(), n.hasNumber())
	}
	return h.text(n.writer.name).end()
}

func (sess *Session) computeSum() uint64 {
	h := sessionChecksum.number(sess.Token).number(sess.ID).flags(sess.Evicted).number(uint64(sess.ending))
	h = h.number(uint64(sess.Lease)).number(uint64(sess.Grace))
	h = h.text(sess.Principal()).number(uint64(sess.role)).number(sess.bar.through).number(uint64(sess.bar.fromLane))
	if sess.forgotten != 0 {
		h = h.flags(true).number(sess.forgotten)
	}
	for _, id := range sess.cancelled {
		h = h.number(id)
	}
	return h.end()
}

// laneSum is zero for an unused lane, which is no record.
func laneSum(token uint64, lane int, last *pb.Reply) uint64 {
	if isUnused(last) && last.Id|last.Revision|last.Fingerprint == 0 && len(last.Results) == 0 {
		return 0
	}
	return laneChecksum.number(token).number(uint64(lane)).reply(last).end()
}

func interestSum(token, nameHash, number uint64) uint64 {
	return interestChecksum.number(token).number(nameHash).number(number).end()
}

// lockSum is zero for a lock that has never been granted, of which nothing but its claims can be seen.
func lockSum(path string, generation uint64) uint64 {
	if generation == 0 {
		return 0
	}
	return lockChecksum.text(path).number(generation).end()
}

func (c *Claim) computeSum() uint64 {
	h := claimChecksum.text(c.path).number(c.position).number(c.Token).number(c.ID).number(c.session)
	h = h.number(uint64(c.Delay)).flags(c.shared, c.Delayed).number(c.number).number(c.tag)
	if c.savesPayer {
		h = h.number(uint64(c.payer))
	}
	return h.end()
}

// quotaSum is zero for nil.
func quotaSum(q *pb.Quota) uint64 {
	if q == nil {
		return 0
	}
	return quotaChecksum.text(q.Principal).number(q.Bytes).number(q.Files).number(q.Sessions).number(q.Interests).number(q.Writes).end()
}
