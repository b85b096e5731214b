package jute

import (
	"math"

	"github.com/tallowmere/bastion/internal/pb"
)

const (
	headerSize = 16
	statSize   = 68

	eventXid       = -1
	pingXid        = -2
	stateConnected = 3
)

// ChildrenChanged is the kind of event that the cell leaves to be derived from the others.
const ChildrenChanged pb.ZKEvent_Kind = 4

func newReply(xid int32, zxid uint64, code pb.ZKCode, size int) writer {
	w := newWriter(headerSize + size)
	w.int32(xid)
	w.uint64(zxid)
	w.code(code)
	return w
}

// Event returns the packet that tells of a watch that has fired.
func Event(kind pb.ZKEvent_Kind, path string) []byte {
	w := newReply(eventXid, math.MaxUint64, pb.ZKCode_ZK_OK, 12+len(path))
	w.int32(int32(kind))
	w.int32(stateConnected)
	w.string(path)
	return w.end()
}

// Reply returns the answer to a request. Unless it has a Refusal, there must be a result for each of its Ops.
// A whoAmI takes one too, which lists the identities as an ACL.
func (q *Request) Reply(zxid uint64, results []*pb.ZKResult) []byte {
	isMulti := q.Opcode == OpMulti || q.Opcode == OpMultiRead
	code := q.Refusal
	if code == pb.ZKCode_ZK_OK && !isMulti && len(results) > 0 {
		code = results[0].Code
	}
	size := len(q.Path)
	for _, r := range results {
		size += 20 + statSize + len(r.Path) + len(r.Data) + len(r.Names)
	}
	xid := q.Xid
	if q.Opcode == OpPing {
		xid = pingXid // whatever it came with
	}
	w := newReply(xid, zxid, code, size)
	switch {
	case code != pb.ZKCode_ZK_OK:
	case isMulti:
		w.multi(q, results)
	case q.Opcode == OpSync:
		w.string(q.Path)
	case q.Opcode == OpAddWatch:
		w.code(code)
	case len(results) > 0:
		w.result(q.Opcode, results[0])
	}
	return w.end()
}

func (w *writer) multi(q *Request, results []*pb.ZKResult) {
	// If any write fails so do all that follow it, and those before it are errors with the code OK.
	rolledBack := q.Opcode == OpMulti && len(results) > 0 && results[len(results)-1].Code != pb.ZKCode_ZK_OK
	for i, r := range results {
		opcode := q.Opcodes[i]
		switch {
		case rolledBack || r.Code != pb.ZKCode_ZK_OK:
			opcode = opError
		case opcode == OpCreateContainer || opcode == OpCreateTTL:
			opcode = OpCreate2
		}
		w.int32(int32(opcode))
		w.bool(false)
		w.code(r.Code)
		w.result(opcode, r)
	}
	w.int32(int32(opError))
	w.bool(true)
	w.int32(-1)
}

func (w *writer) result(opcode Opcode, r *pb.ZKResult) {
	switch opcode {
	case opError:
		w.code(r.Code)
	case OpCreate:
		w.string(r.Path)
	case OpCreate2, OpCreateContainer, OpCreateTTL:
		w.string(r.Path)
		w.stat(r.Stat)
	case OpExists, OpSetData, OpSetACL:
		w.stat(r.Stat)
	case OpGetData:
		w.bytes(r.Data)
		w.stat(r.Stat)
	case OpGetChildren, OpGetEphemerals, OpCountChildren:
		w.names(r)
	case OpGetChildren2:
		w.names(r)
		w.stat(r.Stat)
	case OpGetACL:
		w.int32(int32(len(r.Acl)))
		for _, g := range r.Acl {
			w.int32(g.Perms)
			w.identity(g)
		}
		w.stat(r.Stat)
	case OpWhoAmI:
		w.int32(int32(len(r.Acl)))
		for _, g := range r.Acl {
			w.identity(g)
		}
	default: // the header is all
	}
}

// code writes only those that every client knows. On a newer one kazoo's thread dies, and its caller waits for ever.
func (w *writer) code(code pb.ZKCode) {
	if code == pb.ZKCode_ZK_QUOTA_EXCEEDED {
		code = codeSystemError
	}
	w.int32(-int32(code))
}

func (w *writer) names(r *pb.ZKResult) {
	w.int32(int32(r.Count))
	w.raw(r.Names...)
}

func (w *writer) identity(g *pb.ZKGrant) {
	w.string(g.Scheme)
	w.string(g.Id)
}

func (w *writer) stat(s *pb.ZKStat) {
	w.uint64(s.GetCzxid())
	w.uint64(s.GetMzxid())
	w.uint64(uint64(s.GetCtime()))
	w.uint64(uint64(s.GetMtime()))
	w.int32(s.GetVersion())
	w.int32(s.GetCversion())
	w.int32(s.GetAversion())
	w.uint64(s.GetEphemeralOwner())
	w.int32(s.GetDataLength())
	w.int32(s.GetNumChildren())
	w.uint64(s.GetPzxid())
}
