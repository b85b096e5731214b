package pb

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/bastion/internal/name"
)

// Limits on a ZKCall.
const (
	MaxZKData       = 1 << 20            // bytes in a node
	MaxZKRequest    = MaxZKData + 32<<10 // bytes in the encoded Request
	MaxZKOps        = 5 << 10            // operations, and the grants that they list
	MaxZKNote       = 32 << 10           // bytes
	MaxZKRoom       = 2 * MaxZKData      // in a ZKCall. Others wait behind its reply, on the link to their proxy
	MaxZKIdentities = 32
	MaxZKACL        = 4 << 10 // bytes in a node's ACL, and in a call's identities
)

// ComputeChecksum covers all of the reply (S4).
func (r *ZKReply) ComputeChecksum() uint32 {
	in := checksumInputs.Get().(*checksumInput)
	in.numbers(r.Zxid, r.Attachment, r.Session, uint64(r.Lease))
	return crc32.Update(in.end(), crc32.IEEETable, r.Results)
}

// Decode returns the reply's results, or ErrAltered.
func (r *ZKReply) Decode() ([]*ZKResult, *Error) {
	var decoded ZKResults
	if r.ComputeChecksum() != r.Checksum || decoded.UnmarshalVT(r.Results) != nil {
		return nil, ErrAltered
	}
	return decoded.Results, nil
}

// NoteResults returns the start of the reply's Results that has the session's note, or nil. The reply may be nil.
func (r *ZKReply) NoteResults() []byte {
	const noteField = 2
	if field, _, size := protowire.ConsumeField(r.GetResults()); field == noteField {
		return r.Results[:size]
	}
	return nil
}

// Note decodes the session's note. One that is absent or malformed is empty.
func (r *ZKReply) Note() *ZKNote {
	var results ZKResults
	note := &ZKNote{}
	if results.UnmarshalVT(r.NoteResults()) != nil || note.UnmarshalVT(results.Note) != nil {
		return &ZKNote{}
	}
	return note
}

// AddName adds one to the result's names.
func (r *ZKResult) AddName(name string) {
	r.Names = append(binary.BigEndian.AppendUint32(r.Names, uint32(len(name))), name...)
	r.Count++
}

// AppendTo adds the result to an encoded ZKResults.
func (r *ZKResult) AppendTo(results []byte) []byte {
	results = growList(results, r.SizeVT())
	_, _ = r.MarshalToSizedBufferVT(results) // it fills the end, and never fails
	return results
}

// AppendTo adds the event to an encoded ZKEvents.
func (e *ZKEvent) AppendTo(events []byte) []byte {
	events = growList(events, e.SizeVT())
	_, _ = e.MarshalToSizedBufferVT(events) // likewise
	return events
}

// IsZK reports whether a request, which may be nil, is one of ZooKeeper's. The cell believes the identities that those list,
// and trusts their sender to judge events by the ACLs that come with them.
func (r *Request) IsZK() bool {
	return r.GetZkRead() != nil || r.GetChange().GetZk() != nil || r.GetOpen().GetZookeeper() || r.GetFeed().GetZkEvents()
}

// IsWrite reports whether the operation is one that a change may have.
func (op *ZKOp) IsWrite() bool { return op.Kind >= ZKOp_CHECK && op.Kind <= ZKOp_SET_ACL }

// IsEphemeral reports whether the operation makes an ephemeral node.
func (op *ZKOp) IsEphemeral() bool {
	return op.Kind == ZKOp_CREATE && (op.Mode == ZKOp_EPHEMERAL || op.Mode == ZKOp_EPHEMERAL_SEQUENTIAL)
}

// IsSequential reports whether a number is to be added to the name of the node that it makes.
func (op *ZKOp) IsSequential() bool {
	return op.Mode == ZKOp_PERSISTENT_SEQUENTIAL || op.Mode == ZKOp_EPHEMERAL_SEQUENTIAL || op.Mode == ZKOp_PERSISTENT_SEQUENTIAL_WITH_TTL
}

// Multis yields the operations of each multi. A write on its own counts as one.
func (c *ZKCall) Multis() iter.Seq[[]*ZKOp] {
	return func(yield func([]*ZKOp) bool) {
		first := 0
		for i, op := range c.Ops {
			if op.WithNext && i < len(c.Ops)-1 {
				continue
			}
			if !yield(c.Ops[first : i+1]) {
				return
			}
			first = i + 1
		}
	}
}

// Parts counts the messages within a call, which may be nil.
func (c *ZKCall) Parts() int {
	parts := len(c.GetIdentities())
	for _, op := range c.GetOps() {
		parts += 1 + len(op.Acl)
	}
	return parts
}

// OnlyDeletes reports whether some operations delete, and do nothing else but check.
func OnlyDeletes(ops []*ZKOp) (deletes bool) {
	for _, op := range ops {
		if op.Kind != ZKOp_DELETE && op.Kind != ZKOp_CHECK {
			return false
		}
		deletes = deletes || op.Kind == ZKOp_DELETE
	}
	return deletes
}

// CheckMount says why a ZooKeeper tree cannot be at a path.
func CheckMount(mount string) *Error {
	const deepest = "/zookeeper/config" // of the nodes that every mount has
	if mount == name.Root || name.IsWithin(mount, ListDir) {
		return Errorf(Code_INVALID, "a ZooKeeper tree needs a directory of its own, such as /zookeeper, and cannot be at %s", mount)
	}
	if err := CheckPath(mount); err != nil {
		return err
	}
	return CheckPath(mount + deepest)
}

// checkLongPath is name.CheckLong with a code.
func checkLongPath(path string) *Error {
	if err := name.CheckLong(path); err != nil {
		return Errorf(Code_INVALID, "%v", err)
	}
	return nil
}

// validate leaves to the state whatever ZooKeeper has an error code for.
func (c *ZKCall) validate(isChange bool) *Error {
	identityBytes := 0
	for _, who := range c.Identities {
		identityBytes += who.SizeVT()
	}
	switch {
	case isChange && !exactlyOne(c.Attach, len(c.Ops) > 0, len(c.Note) > 0), !isChange && (c.Attach || len(c.Note) > 0):
		return Errorf(Code_INVALID, "a ZooKeeper call must attach, or write, or read, or leave a note")
	case c.Room > MaxZKRoom, isChange && (c.Room != 0 || c.Limit != 0): // it would halt a replica of an earlier release
		return Errorf(Code_INVALID, "only a ZooKeeper read can ask for more room, of up to %d bytes", MaxZKRoom)
	case len(c.Note) > MaxZKNote:
		return Errorf(Code_TOO_LARGE, "a ZooKeeper session's note may have %d bytes", MaxZKNote)
	case len(c.Identities) > MaxZKIdentities || identityBytes > MaxZKACL:
		return Errorf(Code_TOO_LARGE, "a ZooKeeper connection may have %d identities of %d bytes in all", MaxZKIdentities, MaxZKACL)
	case c.Parts()-len(c.Identities) > MaxZKOps:
		return Errorf(Code_TOO_LARGE, "a ZooKeeper call may have %d operations and ACL entries in all; split it", MaxZKOps)
	}
	for _, op := range c.Ops {
		isRead := op.Kind >= ZKOp_EXISTS && op.Kind <= ZKOp_COUNT_DESCENDANTS
		if isChange && !op.IsWrite() || !isChange && !isRead {
			return Errorf(Code_INVALID, "ZooKeeper operation %d is unknown to this cell, or has no place in this request", op.Kind)
		}
		if isChange && op.KnownAt != 0 { // it would halt a replica of an earlier release
			return Errorf(Code_INVALID, "only a ZooKeeper read can continue an earlier one")
		}
		if len(op.Data) > MaxZKData {
			return Errorf(Code_TOO_LARGE, "%d bytes is over the limit of %d for a ZooKeeper node", len(op.Data), MaxZKData)
		}
	}
	return CheckMount(c.Mount)
}

// Imports reports whether a Txn, which may be nil, has an IMPORT_ZK.
func (t *Txn) Imports() bool {
	return slices.ContainsFunc(t.GetOps(), func(op *Op) bool { return op.GetKind() == Op_IMPORT_ZK })
}

// Imported decodes the contents of an IMPORT_ZK.
func (op *Op) Imported() (*ZKImport, *Error) {
	const smallestGrant = 16
	node := &ZKImport{}
	if decodeWithin(op.Contents, node, MaxZKACL/smallestGrant) != nil || !name.IsWithin(op.Path, node.Mount) {
		return nil, Errorf(Code_INVALID, "%s: an import must have a ZooKeeper node, and be within its mount", op.Path)
	}
	if len(node.Data) > MaxZKData {
		return nil, Errorf(Code_TOO_LARGE, "%s: %d bytes is over the limit of %d for a ZooKeeper node", op.Path, len(node.Data), MaxZKData)
	}
	return node, CheckMount(node.Mount)
}

func (op *Op) validateImport() *Error {
	if op.Ephemeral || op.Acl != nil || op.IfHeld != nil {
		return Errorf(Code_INVALID, "%s: an import can have no sequencer or ACL of the cell's, and cannot be ephemeral", op.Path)
	}
	_, err := op.Imported()
	return err
}

// ZKClose returns the change by which a ZooKeeper connection closes its session. Its fingerprint is the connection's
// attachment, which tells it from another connection's close. Zero is for a session that no connection has attached to.
func ZKClose(attachment uint64) *Change { return &Change{Close: true, Fingerprint: attachment} }

// ZKSequence returns the number of a sequential name, or -1 if a parent that has had so many children cannot have given it.
func ZKSequence(name string, created int32) int32 {
	const digits = 10
	number, err := strconv.ParseUint(name[max(len(name)-digits, 0):], 10, 31)
	if err != nil || len(name) < digits || int32(number) >= created {
		return -1
	}
	return int32(number)
}
