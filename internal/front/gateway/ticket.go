package gateway

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
)

// closeNumber is the number of the change that closes a session. No ticket may
// have it, so no earlier change can make the cell ignore the close.
const closeNumber = math.MaxUint64

var errBadNumber = pb.Errorf(pb.Code_INVALID, "give the ticket a number below 2^64-1: 1 for a session's first change, and higher for each one after")

// change makes a change under the caller's own ticket, which is all that the
// cell needs to do it at most once (P8). A call must have no effect but through
// this one change, or a repeat of the call would have that effect again.
func (s service) change(ctx context.Context, t *api.Ticket, c *pb.Change) (*pb.Reply, error) {
	switch {
	case t.GetSession() == 0:
		return nil, errNoSession
	case t.Number == 0, t.Number == closeNumber && !c.Close:
		return nil, errBadNumber
	}
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	c.Lane = t.Lane
	c.Fingerprint = fingerprint(c)
	return s.requestWithTicket(ctx, t, &pb.Request{Change: c})
}

// fingerprint lets the cell tell a repeat of a change from another change under
// the same ticket. A repeat may come through a gateway of another release, so the
// result for a given call must never change. It need not resist an attacker: a
// caller who finds a collision deceives only itself.
func fingerprint(c *pb.Change) uint64 { return xxhash.Sum64(pb.Encode(c)) }

// requestWithTicket makes a request that the caller can safely repeat, and says
// so if there is no answer. It does not pass on the proxy's refusal of a connection,
// which says that nothing was done: an earlier request of this call may have taken a lock.
func (s service) requestWithTicket(ctx context.Context, t *api.Ticket, r *pb.Request) (*pb.Reply, error) {
	r.Id = t.Number
	reply, err := s.request(ctx, t.Session, r)
	if errors.Is(err, bastion.ErrOverloaded) {
		err = fmt.Errorf("%w: %w", bastion.ErrUnavailable, err)
	}
	if errors.Is(err, bastion.ErrUnavailable) {
		return nil, fmt.Errorf("%w (%w); call again with the same ticket", bastion.ErrUnknownOutcome, err)
	}
	if errors.Is(err, bastion.ErrExpired) { // and what the cell remembered of an earlier attempt has gone with the session
		return nil, inDoubt(err)
	}
	return reply, err
}
