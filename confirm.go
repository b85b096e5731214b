package bastion

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

var errNotTimed = errors.New("its greeting was slow, and a second one failed")

// confirm turns each answer into a failure, unless it came from the cell that the given addresses mean (P13).
// So nothing is learned from a stray, and no session is opened there.
func (k *connector) confirm(ctx context.Context, finished []*attempt) {
	for _, a := range finished {
		k.vote.Note(a.addr, a.result.server, a.result.welcome)
	}
	for _, a := range finished {
		l := a.result
		if l.welcome.GetCellId() == 0 || a.err != nil && l.welcome.Error.GetCode() != pb.Code_OVERLOADED {
			continue
		}
		err := k.collectVotes(ctx, l, time.Since(a.began))
		if err == nil {
			err = k.vote.Check(l.welcome)
		}
		if err == nil {
			continue
		}
		l.server.PutLast()
		if l.conn != nil {
			l.conn.Close()
		}
		a.result.conn, a.result.welcome, a.err = nil, nil, err
	}
}

// collectVotes greets the given addresses that have yet to vote, until a server's cell is known to be the one.
// That server took so long to answer, and the others are allowed for it, since it may be we who are slow or far away.
// But the time may also have been spent in an outage. So a slow server is greeted again meanwhile, and the shorter time counts (P10).
// If that fails there is no telling, so the caller is to dial afresh, but only once. It may use Check only if there is no error.
func (k *connector) collectVotes(ctx context.Context, candidate dialResult, took time.Duration) error {
	given := distinct(k.book.given)
	known := slices.Concat(k.vote.Behind(), given)
	voters := slices.DeleteFunc(slices.Clone(known), k.vote.HasVoted)
	if len(voters) == 0 || k.vote.IsSettled(candidate.welcome) {
		return ctx.Err()
	}
	var greetings sync.WaitGroup
	defer greetings.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, tookAgain := make(chan dialResult, len(given)*(1+wire.MaxVotersPerName)), make(chan time.Duration, 1)
	failedAgain, mayDialAfresh := make(chan struct{}, 1), took > dialTimeout && !k.dialedAfresh
	if began, timeout := time.Now(), took+took/4; took > connectStagger {
		again := candidate.addr
		if candidate.server.Addr.IsValid() { // its name could lead to another server, which may be hung
			again = candidate.server.Addr.String()
		}
		greetings.Go(func() {
			if k.greet(ctx, again, timeout).welcome.GetCellId() == candidate.welcome.CellId {
				tookAgain <- time.Since(began)
			} else if mayDialAfresh {
				failedAgain <- struct{}{}
			}
		})
	}
	var askedAt time.Time // of the latest voter
	for running := 0; running+len(voters) > 0 && !k.vote.IsSettled(candidate.welcome); {
		timeout := k.vote.Patience(candidate.welcome, took)
		wait := timeout
		if len(voters) > 0 {
			wait = min(connectStagger+took, timeout/time.Duration(len(known)))
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-failedAgain:
			k.dialedAfresh = true
			return errNotTimed
		case again := <-tookAgain:
			took = min(took, again)
			continue
		case l := <-results:
			running--
			k.vote.Note(l.addr, l.server, l.welcome)
			for _, addr := range k.vote.Behind() {
				if !slices.Contains(known, addr) && !k.vote.HasVoted(addr) {
					known, voters = append(known, addr), append(voters, addr)
				}
			}
		case <-clock.After(time.Until(askedAt.Add(wait))):
			if len(voters) == 0 && len(results) == 0 {
				return ctx.Err()
			}
		}
		if len(voters) > 0 && !k.vote.IsSettled(candidate.welcome) {
			addr := voters[0]
			greetings.Go(func() { results <- k.greet(ctx, addr, timeout) })
			voters, running, askedAt = voters[1:], running+1, time.Now()
		}
	}
	return ctx.Err()
}

// greet returns a server's answer, if there is one, and no connection.
func (k *connector) greet(ctx context.Context, addr string, timeout time.Duration) dialResult {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	l, err := k.dial(ctx, addr, 0)
	if err == nil {
		l.conn.Close()
	}
	return dialResult{addr: addr, welcome: l.welcome, server: l.server}
}
