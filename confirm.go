package bastion

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// confirm turns each answer into a failure, unless it came from the cell that the given addresses mean (P13).
// So nothing is learned from a stray, and no session is opened there.
func (k *connector) confirm(ctx context.Context, finished []*attempt) {
	for _, a := range finished {
		k.vote.Note(a.addr, a.result.welcome)
	}
	for _, a := range finished {
		l := a.result
		if l.welcome.GetCellId() == 0 || a.err != nil && l.welcome.Error.GetCode() != pb.Code_OVERLOADED {
			continue
		}
		k.collectVotes(ctx, l.welcome, time.Since(a.began))
		err := ctx.Err() // then some have not been asked
		if err == nil {
			err = k.vote.Check(l.welcome)
		}
		if err == nil {
			continue
		}
		if l.conn != nil {
			l.conn.Close()
		}
		a.result.conn, a.result.welcome, a.err = nil, nil, err
	}
}

// collectVotes greets the given addresses that have yet to vote, until a server's cell is known to be the one.
// That server took so long to answer, and the others are allowed for it, since it may be we who are slow or far away.
func (k *connector) collectVotes(ctx context.Context, candidate *pb.Welcome, took time.Duration) {
	voters := slices.DeleteFunc(distinct(k.book.given), k.vote.HasVoted)
	timeout := dialTimeout + 2*took
	stagger := min(connectStagger+took, timeout/time.Duration(len(k.book.given)))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan dialResult)
	for running := 0; ; {
		var next <-chan time.Time
		if k.vote.IsSettled(candidate) {
			cancel()
		}
		if len(voters) > 0 && ctx.Err() == nil {
			go func(addr string) { results <- k.greet(ctx, addr, timeout) }(voters[0])
			voters, running, next = voters[1:], running+1, time.After(stagger)
		}
		if running == 0 {
			return
		}
		select {
		case <-next:
		case l := <-results:
			running--
			k.vote.Note(l.addr, l.welcome)
		}
	}
}

// greet returns a server's answer, if there is one, and no connection.
func (k *connector) greet(ctx context.Context, addr string, timeout time.Duration) dialResult {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	l, err := k.dial(ctx, addr, 0)
	if err == nil {
		l.conn.Close()
	}
	return dialResult{addr: addr, welcome: l.welcome}
}
