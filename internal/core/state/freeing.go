package state

// From FreeingVersion the cap never refuses a change that only frees (B1): one that deletes nodes, or leaves them no larger.
// A session's end is such a change. By the way that nodes are reckoned, it could still add to a footprint in three ways:
//
//   - A file's new writer has a longer name. Over the cap the file stays with the principal that has it.
//   - Contents shrink to a size that is kept in memory. Over the cap they stay on disk, and the node is marked as shrunk.
//   - A container first loses a child, or an imported node with a TTL is first written. That adds optionalBytes to it, once.
//
// Only the last can take a cell further over its cap.

import "github.com/tallowmere/bastion/internal/pb"

// FreeingVersion is the cell version from which no bound on space refuses a change that only frees.
const FreeingVersion = 9

// onlyFrees reports whether the draft makes no node, and no node's contents or ACL larger.
func (d *draft) onlyFrees() bool {
	for e := range d.edits.made {
		if e.next == nil {
			continue
		}
		if !e.old.sameInstance(e.next) || e.next.size() > e.old.size() || e.next.aclBytes() > e.old.aclBytes() {
			return false
		}
	}
	return true
}

func (n *node) aclBytes() int {
	return len(n.acl.GetRead()) + len(n.acl.GetWrite()) + len(n.acl.GetChange()) + len(n.zkACL())
}

// keepFootprints takes a draft that only frees, and how far over its cap that would leave the cell.
func (d *draft) keepFootprints(over Footprint) {
	if over == (Footprint{}) {
		return
	}
	d.keepsWriters = true
	d.keepWriters()
	if over.Memory == 0 {
		return
	}
	for e := range d.edits.made {
		_, isList := listName(e.path)
		if e.next.size() > 0 && !isList && e.old.isChargedToDisk() && !e.next.isChargedToDisk() {
			e.next.keepOnDisk()
		}
	}
}

// These are set in a node's count, since neither a node nor its item has a byte to spare.
const (
	// shrunkMark says that the contents are small, but have a record of their own, as large ones do.
	shrunkMark = 1 << 31
	// numberMark says that those contents are a counter. An ADD cannot wait for the disk, so its value is
	// in the node's listing. Of an ordinary file, that otherwise only repeats the aclGeneration.
	numberMark = 1 << 30
)

func (n *node) isShrunk() bool  { return n.count&shrunkMark != 0 }
func (n *node) hasNumber() bool { return n.count&numberMark != 0 }
func (n *node) counted() uint32 { return n.count &^ (shrunkMark | numberMark) }

// isChargedToDisk reports whether a node's contents are reckoned to have a record of their own.
func (n *node) isChargedToDisk() bool { return n.size() > inlineBytes || n.isShrunk() }

// keepOnDisk takes a draft's own node, whose contents are new.
func (n *node) keepOnDisk() {
	value, isNumber := pb.ParseCounter(n.contents)
	isNumber = isNumber && !n.isExternal() && !n.isZK() // no other takes an ADD
	n.count = shrunkMark | uint32(len(n.contents))
	if isNumber {
		n.count |= numberMark
		n.listing = uint64(value)
	}
}

// errResultsForgotten is what a lane remembers in place of a multi's long results, if its principal has no memory for them.
var errResultsForgotten = &pb.Error{Code: pb.Code_UNKNOWN_OUTCOME, Message: "no session memory was left for the results"}

// HasLongZKResults reports whether the results of a call, which may be nil, take more than a principal with no room may keep.
func HasLongZKResults(call *pb.ZKCall) bool {
	const briefBytes = 256
	return ZKResultBytes(call) > briefBytes
}

// MayForgetZKResults reports whether a call's results need not be remembered. A repeat of it is then told that its outcome is unknown (P8).
func (s *View) MayForgetZKResults(call *pb.ZKCall) bool {
	return s.meta.version >= FreeingVersion && len(call.GetNote()) == 0
}
