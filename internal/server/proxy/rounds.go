package proxy

// A new proxy greets its addresses side by side, so that a hung server delays no other (P10).
// A slow greeting goes on beside the later rounds, since the proxy may just be far away.

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	longestRound = time.Second
	// roundPause follows a round that has ended sooner, once for each of its first few greetings.
	roundPause = 50 * time.Millisecond
)

// A round is one greeting of each target, all begun at once.
type round struct {
	began      time.Time
	unanswered int
	answered   bool     // some server has let us in
	withMaster []uint64 // the cells of the servers that have had one
}

// A greeting is one that has ended.
type greeting struct {
	to      target
	round   *round
	welcome *pb.Welcome
	server  wire.Server
	local   net.Addr // our end of the connection; nil unless the server let us in
	err     error    // nil if the proxy is to join that server's cell
}

// run reports each greeting, until one has no error or the context ends.
func (s *cellSearch) run(ctx context.Context, dial wire.Dialer, report func(greeting)) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended, next := make(chan greeting), clock.After(0)
	var latest *round
	var pause time.Duration
	for {
		select {
		case <-ctx.Done():
			return
		case <-next:
			targets := s.targets()
			r := &round{began: time.Now(), unanswered: len(targets)}
			for _, to := range targets {
				running.Go(func() { greet(ctx, dial, greeting{to: to, round: r}, ended) })
			}
			latest, pause = r, roundPause*time.Duration(min(len(targets), 4))
			next = clock.After(longestRound + pause)
		case g := <-ended:
			g.err = s.take(g)
			report(g)
			if g.err == nil {
				return
			}
			for _, addr := range s.unasked {
				running.Go(func() { greet(ctx, dial, greeting{to: target{addr: addr}, round: g.round}, ended) })
			}
			s.unasked = nil
			if g.round == latest && latest.unanswered == 0 {
				next = clock.After(pause)
			}
		}
	}
}

func greet(ctx context.Context, dial wire.Dialer, g greeting, ended chan<- greeting) {
	dialing, cancel := context.WithTimeout(ctx, linkTimeout)
	defer cancel()
	var nc net.Conn
	nc, g.welcome, g.server, g.err = wire.DialServer(wire.InTurn(dialing), dial, wire.Dialable(g.to.addr), &pb.Hello{})
	if g.err == nil {
		g.local = nc.LocalAddr()
		_ = nc.Close() // we have had all that we came for
	}
	select {
	case ended <- g:
	case <-ctx.Done():
	}
}

// take returns nil if the proxy is to join the cell of the server that has answered.
func (s *cellSearch) take(g greeting) error {
	err := g.err
	if err != nil {
		s.vote.Note(g.to.addr, g.server, nil)
	}
	if err == nil && !s.accept(g.to, g.server, g.welcome) {
		err = fmt.Errorf("%s is not a server of this cell", g.to.addr)
	}
	if err == nil {
		s.vote.Resample(g.to.addr, g.welcome)
		s.noteNewVoters()
		g.round.answered = true
		if s.firstAnswer.IsZero() {
			s.firstAnswer = time.Now()
		}
		if err = s.mayJoin(g.welcome, g.round); err != nil {
			err = fmt.Errorf("%s: %w", g.to.addr, err)
		}
	}
	g.round.unanswered += len(s.unasked) - 1 // they are greeted in this round
	if g.round.unanswered == 0 {
		s.roundEnded = s.roundEnded || g.round.answered
		for _, id := range g.round.withMaster {
			s.endVoteBy(id, time.Now())
		}
	}
	return err
}
