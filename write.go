package bastion

import (
	"bytes"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// A WriteOption qualifies or guards a change. A guard is tested at the very
// moment at which the change takes effect. A step takes one guard of each kind;
// for more, Commit it with OpCheck.
type WriteOption struct {
	apply func(*pb.Op)
}

// Parents makes any missing directories above the path. With it, Mkdir does
// not mind if the directory exists.
func Parents() WriteOption { return WriteOption{apply: func(op *pb.Op) { op.Parents = true }} }

// Ephemeral makes a file that lasts only as long as this session, and that no
// other session may write or delete.
func Ephemeral() WriteOption { return WriteOption{apply: func(op *pb.Op) { op.Ephemeral = true }} }

// IfGeneration makes a change a compare-and-swap: it fails with ErrConflict
// unless the node has that Generation or, for 0, is absent.
func IfGeneration(n uint64) WriteOption {
	return WriteOption{apply: func(op *pb.Op) { op.IfGeneration = &n }}
}

// IfHeld makes a change fail with ErrStale unless the grant still stands.
func IfHeld(s Sequencer) WriteOption {
	return WriteOption{apply: func(op *pb.Op) { op.IfHeld = s.message() }}
}

func ifInstance(n uint64) WriteOption {
	return WriteOption{apply: func(op *pb.Op) { op.IfInstance = pb.GuardUnlessZero(n) }}
}

// An Op is one step of a Commit.
type Op struct {
	op      *pb.Op
	invalid string // what it has that would leave a guard untested
}

// Equal reports whether two steps ask for the same change, under the same guards.
func (o Op) Equal(other Op) bool { return o.invalid == other.invalid && proto.Equal(o.op, other.op) }

func newOp(kind pb.Op_Kind, path string, data []byte, opts []WriteOption) Op {
	op := &pb.Op{Kind: kind, Path: path, Contents: bytes.Clone(data)}
	for _, opt := range opts {
		generation, held, acl := op.IfGeneration, op.IfHeld, op.IfAclGeneration
		opt.apply(op)
		if generation != nil && generation != op.IfGeneration || held != nil && held != op.IfHeld || acl != nil && *acl != *op.IfAclGeneration {
			return Op{op, "two guards of one kind: give the second to an OpCheck in the same Commit"}
		}
	}
	return Op{op: op}
}

// OpWrite is Write as a step of a Commit.
func OpWrite(path string, data []byte, opts ...WriteOption) Op {
	return newOp(pb.Op_WRITE, path, data, opts)
}

// OpCreate is Create as a step of a Commit.
func OpCreate(path string, data []byte, opts ...WriteOption) Op {
	return newOp(pb.Op_CREATE, path, data, opts)
}

// OpMkdir is Mkdir as a step of a Commit.
func OpMkdir(path string, opts ...WriteOption) Op { return newOp(pb.Op_MKDIR, path, nil, opts) }

// OpDelete is Delete as a step of a Commit.
func OpDelete(path string, opts ...WriteOption) Op { return newOp(pb.Op_DELETE, path, nil, opts) }

// OpCheck is a step that changes nothing, and only tests its guards.
func OpCheck(path string, guards ...WriteOption) Op { return newOp(pb.Op_CHECK, path, nil, guards) }

// Commit does up to 128 steps, of 1 MiB in all, as one atomic change. Each
// sees the effects of those before it. If one fails none takes effect, and its
// error is returned.
//
// Like every change, it returns once it is on the disks of a majority and no
// cache holds what it replaced. It returns its revision, which is the new
// Generation of each file that it wrote.
func (c *Client) Commit(ctx context.Context, ops ...Op) (revision uint64, err error) {
	results, err := c.Transact(ctx, ops...)
	return results.Revision, err
}

// Transact is Commit, and also returns the sequential paths and the sums.
func (c *Client) Transact(ctx context.Context, ops ...Op) (Results, error) {
	txn := &pb.Txn{Ops: make([]*pb.Op, len(ops))}
	for i, op := range ops {
		txn.Ops[i] = op.op
		if op.op == nil {
			return Results{}, pb.Errorf(pb.Code_INVALID, "step %d of the commit is the zero Op", i)
		}
		if op.invalid != "" {
			return Results{}, pb.Errorf(pb.Code_INVALID, "step %d has %s", i, op.invalid)
		}
	}
	reply, err := c.sendTxn(ctx, txn)
	if err != nil {
		return Results{}, err
	}
	paths, sums, err := txn.ReadResults(reply)
	return Results{reply.Revision, paths, sums}, err
}

// sendTxn tells the session of the context's deadline, so that a change with no hope of it is refused.
func (c *Client) sendTxn(ctx context.Context, txn *pb.Txn) (*pb.Reply, error) {
	return call(ctx, c, func(now clock.Instant, done func(*pb.Reply, error)) *session.Call {
		if deadline, ok := ctx.Deadline(); ok {
			return c.driver.session.ChangeBy(now, now.Add(min(time.Until(deadline), time.Hour)), txn, done)
		}
		return c.driver.session.Change(now, txn, done)
	})
}

// Write replaces a file's contents, creating it if need be, and returns its new Generation.
func (c *Client) Write(ctx context.Context, path string, data []byte, opts ...WriteOption) (uint64, error) {
	return c.Commit(ctx, OpWrite(path, data, opts...))
}

// Create is Write, but fails with ErrExists if the name is taken.
func (c *Client) Create(ctx context.Context, path string, data []byte, opts ...WriteOption) (uint64, error) {
	return c.Commit(ctx, OpCreate(path, data, opts...))
}

// Mkdir makes a directory.
func (c *Client) Mkdir(ctx context.Context, path string, opts ...WriteOption) (uint64, error) {
	return c.Commit(ctx, OpMkdir(path, opts...))
}

// Delete removes a file or an empty directory. Whoever holds its lock keeps it.
func (c *Client) Delete(ctx context.Context, path string, opts ...WriteOption) (uint64, error) {
	return c.Commit(ctx, OpDelete(path, opts...))
}
