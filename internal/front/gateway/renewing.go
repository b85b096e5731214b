package gateway

// A gateway that has hung may wake to many KeepAlives of one session, whose caller has long since left. The proxy gives each renewal
// to only one of them, so if the others asked again, a master of an earlier release would take them for a caller that is back, and end its grace period (P6).
// So a session's calls take turns, and one renewal answers all that began before it was asked for.

import (
	"context"
	"fmt"
	"sync"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
)

// renewalTurns has the sessions that have KeepAlives in progress, by token.
type renewalTurns struct {
	mu       sync.Mutex
	sessions map[uint64]*renewalTurn
}

// A renewalTurn is held by one of a session's calls at a time.
type renewalTurn struct {
	token uint64
	calls int           // that hold it or wait for it
	held  chan struct{} // full while it is held
	last  *pb.ServerFrame
}

func newRenewalTurns() *renewalTurns { return &renewalTurns{sessions: map[uint64]*renewalTurn{}} }

// await returns the session's turn, which the caller must leave.
func (r *renewalTurns) await(ctx context.Context, token uint64) (*renewalTurn, error) {
	r.mu.Lock()
	turn := r.sessions[token]
	if turn == nil {
		turn = &renewalTurn{token: token, held: make(chan struct{}, 1)}
		r.sessions[token] = turn
	}
	turn.calls++
	r.mu.Unlock()
	select {
	case turn.held <- struct{}{}:
		return turn, nil
	case <-ctx.Done():
		r.forget(turn)
		return nil, fmt.Errorf("%w: %w", bastion.ErrUnavailable, ctx.Err())
	}
}

func (r *renewalTurns) leave(turn *renewalTurn) {
	<-turn.held
	r.forget(turn)
}

func (r *renewalTurns) forget(turn *renewalTurn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if turn.calls--; turn.calls == 0 {
		delete(r.sessions, turn.token)
	}
}
