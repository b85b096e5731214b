package jute

import "github.com/tallowmere/bastion/internal/pb"

// An Opcode says what a request asks.
type Opcode int32

// These are the opcodes that ZooKeeper's clients send, but for reconfig. Any other is refused as unimplemented.
const (
	OpCreate          Opcode = 1
	OpDelete          Opcode = 2
	OpExists          Opcode = 3
	OpGetData         Opcode = 4
	OpSetData         Opcode = 5
	OpGetACL          Opcode = 6
	OpSetACL          Opcode = 7
	OpGetChildren     Opcode = 8
	OpSync            Opcode = 9
	OpPing            Opcode = 11
	OpGetChildren2    Opcode = 12
	OpCheck           Opcode = 13
	OpMulti           Opcode = 14
	OpCreate2         Opcode = 15
	OpCheckWatches    Opcode = 17
	OpRemoveWatches   Opcode = 18
	OpCreateContainer Opcode = 19
	OpCreateTTL       Opcode = 21
	OpMultiRead       Opcode = 22
	OpAuth            Opcode = 100
	OpSetWatches      Opcode = 101
	OpSASL            Opcode = 102
	OpGetEphemerals   Opcode = 103
	OpCountChildren   Opcode = 104
	OpSetWatches2     Opcode = 105
	OpAddWatch        Opcode = 106
	OpWhoAmI          Opcode = 107
	OpClose           Opcode = -11

	opError Opcode = -1 // in the reply to a multi
)

// The errors that the cell never gives, numbered as its own are.
const (
	codeSystemError pb.ZKCode = 1
	CodeTimeout     pb.ZKCode = 7
	CodeAuthFailed  pb.ZKCode = 115
	CodeNoWatcher   pb.ZKCode = 121
)

const (
	allPerms = 31

	// PartCost is about the memory that a request takes beyond its bytes, and so does each operation, grant or watch that it lists.
	PartCost = 384
)

// A Request is any packet of a client's but the first.
type Request struct {
	Xid    int32
	Opcode Opcode
	// Refusal, unless it is OK, is all the answer that the request needs.
	Refusal pb.ZKCode

	Ops     []*pb.ZKOp // what it asks of the cell
	Opcodes []Opcode   // of each of those, in a multi
	Parts   int        // operations and grants; at most pb.MaxZKOps
	Cost    int        // about the bytes that it takes until it is answered

	Watch   bool     // a read leaves a watch
	Path    string   // of a sync, or of a request about a watch
	Mode    int32    // which kind of watch that is about
	Watches *Watches // to set again

	Scheme      string // of an auth
	Credentials []byte
}

// Watches are those that a client had on its last connection.
type Watches struct {
	Seen                                          uint64 // no change up to this zxid has fired them
	Data, Absent, Children, Persistent, Recursive []string
}

// ReadRequest fails only if the packet has no header. For any other fault it sets Refusal.
func ReadRequest(packet []byte) (*Request, error) {
	r := reader{rest: packet}
	q := &Request{Xid: r.int32(), Opcode: Opcode(r.int32())}
	if r.failed {
		return nil, ErrMalformed
	}
	q.readBody(&r)
	switch {
	case q.Parts > pb.MaxZKOps:
		q.Refusal = pb.ZKCode_ZK_BAD_ARGUMENTS
	case r.failed:
		q.Refusal = pb.ZKCode_ZK_MARSHALLING_ERROR
	}
	if q.Refusal != pb.ZKCode_ZK_OK {
		return &Request{Xid: q.Xid, Opcode: q.Opcode, Refusal: q.Refusal, Cost: PartCost}, nil
	}
	q.Cost += len(packet) + (1+q.Parts)*PartCost
	return q, nil
}

func (q *Request) readBody(r *reader) {
	switch q.Opcode {
	case OpPing, OpClose, OpWhoAmI:
	case OpSync:
		q.Path = r.string()
	case OpAddWatch, OpCheckWatches, OpRemoveWatches:
		q.Path = r.string()
		q.Mode = r.int32()
		if !q.hasKnownMode() {
			r.fail()
		}
	case OpSetWatches, OpSetWatches2:
		q.readWatches(r)
	case OpAuth:
		r.int32() // unused
		q.Scheme = r.string()
		q.Credentials = r.bytes()
	case OpMulti, OpMultiRead:
		q.readMulti(r)
	case OpSASL:
		q.Refusal = CodeAuthFailed
	default:
		q.Watch = q.readOp(r, q.Opcode)
	}
}

func (q *Request) hasKnownMode() bool {
	if q.Opcode == OpAddWatch {
		return q.Mode == 0 || q.Mode == 1 // persistent, or recursive too
	}
	return q.Mode >= 1 && q.Mode <= 5 // children, data, any, persistent, recursive
}

func (q *Request) readWatches(r *reader) {
	w := &Watches{Seen: r.zxid(), Data: r.strings(), Absent: r.strings(), Children: r.strings()}
	if q.Opcode == OpSetWatches2 {
		w.Persistent = r.strings()
		w.Recursive = r.strings()
	}
	q.Watches = w
	q.Cost = (len(w.Data) + len(w.Absent) + len(w.Children) + len(w.Persistent) + len(w.Recursive)) * PartCost
}

func (q *Request) readMulti(r *reader) {
	for q.Parts <= pb.MaxZKOps {
		opcode := Opcode(r.int32())
		done := r.bool()
		r.int32() // an error, which only replies use
		if done || r.failed {
			return
		}
		if multiOf(opcode) != q.Opcode {
			r.fail()
			return
		}
		if len(q.Ops) > 0 {
			q.Ops[len(q.Ops)-1].WithNext = true
		}
		q.Opcodes = append(q.Opcodes, opcode)
		q.readOp(r, opcode)
	}
}

// multiOf returns the kind of multi that may have an operation, or zero.
func multiOf(opcode Opcode) Opcode {
	switch opcode {
	case OpCreate, OpCreate2, OpCreateContainer, OpCreateTTL, OpDelete, OpSetData, OpCheck:
		return OpMulti
	case OpGetData, OpGetChildren:
		return OpMultiRead
	default:
		return 0
	}
}

var kinds = map[Opcode]pb.ZKOp_Kind{
	OpCreate: pb.ZKOp_CREATE, OpCreate2: pb.ZKOp_CREATE, OpCreateContainer: pb.ZKOp_CREATE, OpCreateTTL: pb.ZKOp_CREATE,
	OpDelete: pb.ZKOp_DELETE, OpCheck: pb.ZKOp_CHECK, OpSetData: pb.ZKOp_SET_DATA, OpSetACL: pb.ZKOp_SET_ACL,
	OpExists: pb.ZKOp_EXISTS, OpGetData: pb.ZKOp_GET_DATA, OpGetACL: pb.ZKOp_GET_ACL,
	OpGetChildren: pb.ZKOp_GET_CHILDREN, OpGetChildren2: pb.ZKOp_GET_CHILDREN,
	OpGetEphemerals: pb.ZKOp_GET_EPHEMERALS, OpCountChildren: pb.ZKOp_COUNT_DESCENDANTS,
}

// readOp adds one operation, and reports whether that asks for a watch.
func (q *Request) readOp(r *reader, opcode Opcode) (watch bool) {
	kind, known := kinds[opcode]
	if !known {
		q.Refusal = pb.ZKCode_ZK_UNIMPLEMENTED
		return false
	}
	path := r.sized()
	if path == nil && kind != pb.ZKOp_GET_EPHEMERALS { // or a null one would name the root
		r.fail()
	}
	op := &pb.ZKOp{Kind: kind, Path: string(path)}
	q.Ops = append(q.Ops, op)
	q.Parts++
	switch kind {
	case pb.ZKOp_CREATE:
		op.Data = r.bytes()
		q.readACL(r, op)
		op.Mode = pb.ZKOp_Mode(r.int32())
		if opcode == OpCreateTTL {
			op.Ttl = readTTL(r, op.Mode)
		}
	case pb.ZKOp_DELETE, pb.ZKOp_CHECK:
		op.Version = r.int32()
	case pb.ZKOp_SET_DATA:
		op.Data = r.bytes()
		op.Version = r.int32()
	case pb.ZKOp_SET_ACL:
		q.readACL(r, op)
		op.Version = r.int32()
	case pb.ZKOp_EXISTS, pb.ZKOp_GET_DATA, pb.ZKOp_GET_CHILDREN:
		return r.bool()
	default: // the path is all
	}
	return false
}

// readTTL gives a positive one for zero if the mode has none. ZooKeeper refuses both, and the cell would take zero for no TTL.
func readTTL(r *reader, mode pb.ZKOp_Mode) int64 {
	ttl := int64(r.uint64())
	if ttl == 0 && mode < pb.ZKOp_PERSISTENT_WITH_TTL {
		return 1
	}
	return ttl
}

func (q *Request) readACL(r *reader, op *pb.ZKOp) {
	n := r.count(3 * LengthSize)
	for i := 0; i < n && q.Parts <= pb.MaxZKOps; i++ {
		g := &pb.ZKGrant{Perms: r.int32(), Scheme: r.string(), Id: r.string()}
		isOpen := g.Perms == allPerms && g.Scheme == "world" && g.Id == "anyone"
		if n == 1 && isOpen {
			op.OpenAcl = true
			return
		}
		op.Acl = append(op.Acl, g)
		q.Parts++
	}
}
