package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

var (
	errOwnerless = pb.Errorf(pb.Code_INVALID, "an ephemeral file needs a session to own it; give a ticket")
	errTwoGuards = pb.Errorf(pb.Code_INVALID, "the first operation is guarded by a sequencer already; give only one")
)

// withPooledSession calls f with the gateway's own session for the caller. What becomes of
// that session is no news for the caller, who might take it for its own.
func (s service) withPooledSession(ctx context.Context, f func(context.Context, *bastion.Client) error) error {
	err := caller.UntilCutOff(ctx, s.CutOffFor, func(ctx context.Context) error {
		return s.Sessions.Use(ctx, callerOf(ctx), func(c *bastion.Client) error { return f(ctx, c) })
	})
	lapsed := errors.Is(err, bastion.ErrJeopardy) || errors.Is(err, bastion.ErrExpired)
	if lapsed && !errors.Is(err, bastion.ErrUnknownOutcome) {
		return noMaster(errors.Is(err, pb.ErrAwaitsVouch))
	}
	s.tellSeen(ctx)
	return err
}

// forward makes a request for a caller that has named no session.
func (s service) forward(ctx context.Context, r *pb.Request) (*pb.Reply, error) {
	reply, err := ask(ctx, s, func(ctx context.Context, c *bastion.Client) (*pb.Reply, error) { return wire.Forward(ctx, c, r) })
	if r.Change != nil && errors.Is(err, errUnvetted) {
		err = fmt.Errorf("%w: %v", bastion.ErrUnknownOutcome, err) //nolint:errorlint // it must not be repeated, whatever the reason's kind
	}
	return reply, err
}

// ask makes one call in the gateway's own session, within its timeout.
func ask[T any](ctx context.Context, s service, call func(context.Context, *bastion.Client) (T, error)) (result T, err error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	err = s.withPooledSession(ctx, func(ctx context.Context, c *bastion.Client) error {
		result, err = call(ctx, c)
		return s.vetAnswer(ctx, err)
	})
	return result, err
}

func (s service) Read(ctx context.Context, r *api.ReadRequest) (*api.Node, error) {
	if s.Cached {
		return s.readCached(ctx, r.Path)
	}
	a, err := s.read(ctx, r.Path, &pb.Read{Name: r.Path})
	if a.GetStat().GetDir() {
		return nil, pb.Errorf(pb.Code_IS_DIR, "%s is a directory; use List or Stat", r.Path)
	}
	return &api.Node{Version: a.GetVersion(), Stat: a.GetStat(), Contents: a.GetContents()}, err
}

func (s service) Stat(ctx context.Context, r *api.ReadRequest) (*api.Node, error) {
	if s.Cached {
		return s.statCached(ctx, r.Path)
	}
	a, err := s.read(ctx, r.Path, &pb.Read{Name: r.Path, StatOnly: true})
	return &api.Node{Version: a.GetVersion(), Stat: a.GetStat()}, err
}

// read asks for one of the two names of a node that exists.
func (s service) read(ctx context.Context, path string, r *pb.Read) (*pb.Answer, error) {
	if err := pb.CheckPath(path); err != nil {
		return nil, err
	}
	reply, err := s.forward(ctx, &pb.Request{Read: r})
	switch {
	case err != nil:
		return nil, err
	case reply.Answer.GetVersion() == 0:
		return nil, pb.Errorf(pb.Code_NOT_FOUND, "%s does not exist", path)
	}
	return reply.Answer, nil
}

func (s service) Write(ctx context.Context, r *api.WriteRequest) (*api.Committed, error) {
	if r.Checksum != nil {
		if err := verifyContents(r.Path, r.Contents, *r.Checksum); err != nil {
			return nil, err
		}
	}
	kind := pb.Op_WRITE
	if r.Sequential {
		kind = pb.Op_CREATE
	}
	return s.commit(ctx, r.Ticket, r.IfHeld, &pb.Op{
		Kind: kind, Path: r.Path, Contents: r.Contents, Sequential: r.Sequential,
		Parents: true, Ephemeral: r.Ephemeral, IfGeneration: r.IfGeneration,
	})
}

func (s service) Delete(ctx context.Context, r *api.DeleteRequest) (*api.Committed, error) {
	return s.commit(ctx, r.Ticket, r.IfHeld, &pb.Op{Kind: pb.Op_DELETE, Path: r.Path, IfGeneration: r.IfGeneration})
}

func (s service) Add(ctx context.Context, r *api.AddRequest) (*api.Committed, error) {
	return s.commit(ctx, r.Ticket, r.IfHeld, &pb.Op{Kind: pb.Op_ADD, Path: r.Path, Delta: r.Delta, Parents: true})
}

func (s service) Commit(ctx context.Context, r *api.CommitRequest) (*api.Committed, error) {
	if err := verifyOps(r.Ops, r.Checksums); err != nil {
		return nil, err
	}
	return s.commit(ctx, r.Ticket, r.IfHeld, r.Ops...)
}

// commit makes a Txn in the ticket's session, or the gateway's own if there is none.
func (s service) commit(ctx context.Context, t *api.Ticket, ifHeld *string, ops ...*pb.Op) (*api.Committed, error) {
	if err := guard(ops, ifHeld); err != nil {
		return nil, err
	}
	change := &pb.Change{Txn: &pb.Txn{Ops: ops}}
	if t == nil {
		if slices.ContainsFunc(ops, (*pb.Op).GetEphemeral) {
			return nil, errOwnerless
		}
		reply, err := s.forward(ctx, &pb.Request{Change: change})
		return committed(change.Txn, reply, err)
	}
	reply, err := s.change(ctx, t, change)
	if errors.Is(err, bastion.ErrExpired) { // the doubt matters most here, so it is the error's kind
		return nil, fmt.Errorf("%w: %w", bastion.ErrUnknownOutcome, bastion.ErrExpired)
	}
	return committed(change.Txn, reply, err)
}

func committed(txn *pb.Txn, reply *pb.Reply, err error) (*api.Committed, error) {
	if err != nil {
		return nil, err
	}
	paths, sums, err := txn.ReadResults(reply)
	return &api.Committed{Revision: reply.Revision, Paths: paths, Sums: sums}, err
}

// guard makes a Txn depend on a sequencer, if one is given (P3).
func guard(ops []*pb.Op, sequencer *string) (err error) {
	switch {
	case sequencer == nil:
	case len(ops) == 0:
		err = pb.Errorf(pb.Code_INVALID, "there is no operation to guard; to test a sequencer alone, call Check")
	case ops[0].IfHeld != nil:
		err = errTwoGuards
	default:
		ops[0].IfHeld, err = pb.ParseSequencer(*sequencer)
	}
	return err
}
