package gateway

import (
	"context"
	"errors"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
)

// Acquire never withdraws a claim. It cannot tell a caller that has given up
// from one whose connection broke, and who will ask another gateway (L4).
func (s service) Acquire(ctx context.Context, r *api.AcquireRequest) (*api.Grant, error) {
	if r.Create {
		if err := s.create(ctx, r.Path); err != nil {
			return nil, err
		}
	}
	a := &pb.Acquire{Path: r.Path, Shared: r.Shared, Wait: r.Wait, LockDelay: int64(r.LockDelay.AsDuration())}
	reply, err := s.change(ctx, r.Ticket, &pb.Change{Acquire: a})
	// The lane may have moved on since an earlier call made the claim.
	forgotten := reply.GetError().GetCode() == pb.Code_UNKNOWN_OUTCOME
	if forgotten || err == nil && reply.Grant == nil {
		reply, err = s.await(ctx, r.Ticket)
	}
	switch {
	case err != nil:
		return nil, err
	case reply.Grant.GetPath() != r.Path || reply.Grant.Shared != r.Shared:
		return nil, errReused(r.Ticket)
	}
	return grant(reply.Grant), nil
}

// create makes sure of a node. It looks first, since most often the node is
// there, and a read is cheaper than a write.
func (s service) create(ctx context.Context, path string) error {
	_, err := s.Stat(ctx, &api.ReadRequest{Path: path})
	if errors.Is(err, bastion.ErrPermission) {
		return nil // only what exists can be forbidden
	}
	if errors.Is(err, bastion.ErrNotFound) {
		_, err = s.commit(ctx, nil, "", &pb.Op{Kind: pb.Op_CREATE, Path: path, Parents: true})
	}
	switch {
	case errors.Is(err, bastion.ErrUnknownOutcome):
		return unsettled(bastion.ErrUnavailable)
	case errors.Is(err, bastion.ErrExists):
		return nil
	}
	return err
}

func (s service) await(ctx context.Context, t *api.Ticket) (*pb.Reply, error) {
	reply, err := s.request(ctx, t.Session, &pb.Request{Id: t.Number, Await: &pb.Await{Claim: t.Number}})
	if errors.Is(err, bastion.ErrUnavailable) {
		return nil, unsettled(err)
	}
	return reply, err
}

func (s service) Release(ctx context.Context, r *api.ReleaseRequest) (*api.Done, error) {
	if r.Claim == 0 || r.Claim >= r.Ticket.GetNumber() {
		return nil, pb.Errorf(pb.Code_INVALID, "give the number of the Acquire's ticket as the claim, and a ticket with a higher one")
	}
	reply, err := s.change(ctx, r.Ticket, &pb.Change{Release: r.Claim})
	switch {
	case err != nil:
		return nil, err
	case reply.Grant != nil || reply.Revision != 0:
		return nil, errReused(r.Ticket)
	}
	return &api.Done{}, nil
}

func (s service) Check(ctx context.Context, r *api.CheckRequest) (*api.Grant, error) {
	seq, err := pb.ParseSequencer(r.Sequencer)
	if err != nil {
		return nil, err
	}
	if _, err := s.forward(ctx, &pb.Request{Check: seq}); err != nil {
		return nil, err
	}
	return grant(seq), nil
}

func (s service) Inspect(ctx context.Context, r *api.ReadRequest) (*pb.LockInfo, error) {
	reply, err := s.forward(ctx, &pb.Request{Inspect: &pb.Inspect{Path: r.Path}})
	return reply.GetLock(), err
}

func grant(s *pb.Sequencer) *api.Grant {
	return &api.Grant{Sequencer: s.Text(), Path: s.Path, Shared: s.Shared, Number: s.Number}
}
