// Package survey greets a new caller's addresses, so that a dial.Census can tell which cell they mean.
//
// It greets them side by side, so a hung server delays no other (P10).
// A slow greeting goes on beside the later rounds, since the caller may just be far away.
package survey

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	longestRound = time.Second
	// shortestRound is doubled after each, up to Survey.Every. It is also the head start of the first look-ups, which may spare all greetings.
	shortestRound = 50 * time.Millisecond
	// maxRedraws is how many rounds follow with no pause while only other cells have answered. An address may be a load
	// balancer, whose next choice is right. It is enough for one that takes nine servers in turn, most of them ours.
	maxRedraws = 4
)

// A Survey runs a census against real sockets. It is not safe for concurrent use.
type Survey struct {
	*dial.Census
	Dial wire.Dialer
	// LookUp is nil if the dialer is an application's, and so has its own idea of names.
	LookUp    wire.LookUp
	Principal *pb.Principal
	// Every is about how often rounds begin once the survey has gone on for a while.
	Every time.Duration
}

// A Greeting is one that has ended.
type Greeting struct {
	Addr    string
	Server  wire.Server
	Welcome *pb.Welcome // a refusal too
	Local   net.Addr    // our end of the connection; nil unless the server let us in
	Err     error
}

// Note counts a greeting.
func (s *Survey) Note(g Greeting) {
	if !g.Server.Addr.IsValid() {
		s.Answered(g.Addr, g.Welcome)
		return
	}
	var servers []string
	for _, server := range g.Server.All {
		servers = append(servers, server.String())
	}
	s.Resolved(g.Addr, servers)
	s.Answered(g.Server.Addr.String(), g.Welcome)
}

// Run goes on until ctx ends or isDone, which it calls whenever the census may have changed.
// The greeting is the zero value if it was not one that changed it.
func (s *Survey) Run(ctx context.Context, isDone func(Greeting) bool) {
	ctx, cancel := context.WithCancel(ctx)
	r := &run{Survey: s, ctx: ctx, results: make(chan func() Greeting), lookingUp: map[string]bool{}}
	defer r.tasks.Wait()
	defer cancel()

	r.lookUp()
	going := !isDone(Greeting{}) && r.await(shortestRound, isDone, func() bool { return len(r.lookingUp) > 0 })
	redraws := 0
	for least := shortestRound; going; least = min(2*least, s.Every) {
		next := time.Now().Add(least/2 + rand.N(least/2))
		going = r.round(isDone)
		for ; going && redraws < maxRedraws && s.HasHeardOnlyOthers(); redraws++ {
			going = r.round(isDone)
		}
		going = going && r.await(time.Until(next), isDone, func() bool { return true })
	}
}

// A run is one call of Run. Its tasks send back functions that apply their results, so only its own goroutine uses the census.
type run struct {
	*Survey
	ctx       context.Context
	tasks     sync.WaitGroup
	results   chan func() Greeting
	lookingUp map[string]bool
}

// round greets the census's next targets, and reports whether the run is to go on.
func (r *run) round(isDone func(Greeting) bool) bool {
	targets := r.BeginRound()
	unanswered := len(targets)
	for _, addr := range targets {
		r.tasks.Go(func() {
			g := r.greet(addr)
			r.send(func() Greeting {
				unanswered--
				r.Note(g)
				return g
			})
		})
	}
	if !r.await(longestRound, isDone, func() bool { return unanswered > 0 }) {
		return false
	}
	r.EndRound(targets)
	r.lookUp()
	return !isDone(Greeting{})
}

// await takes results while some are awaited, but no longer than limit. It reports whether the run is to go on.
func (r *run) await(limit time.Duration, isDone func(Greeting) bool, isAwaited func() bool) bool {
	timeout := clock.After(limit)
	for isAwaited() {
		select {
		case <-r.ctx.Done():
			return false
		case <-timeout:
			return true
		case apply := <-r.results:
			// A greeting that was cut short is no sign that its server is silent.
			if r.ctx.Err() != nil || isDone(apply()) {
				return false
			}
		}
	}
	return true
}

func (r *run) send(apply func() Greeting) {
	select {
	case r.results <- apply:
	case <-r.ctx.Done():
	}
}

func (r *run) greet(addr string) Greeting {
	ctx, cancel := context.WithTimeout(r.ctx, wire.CallTimeout)
	defer cancel()
	nc, welcome, server, err := wire.DialServer(ctx, r.Dial, addr, &pb.Hello{Principal: r.Principal, WantsAllProxies: true})
	g := Greeting{Addr: addr, Server: server, Welcome: welcome, Err: err}
	if err == nil {
		g.Local = nc.LocalAddr()
		_ = nc.Close() // we have had all that we came for
	}
	return g
}

// lookUp begins the look-ups that the census needs.
func (r *run) lookUp() {
	for _, name := range r.Lookups() {
		if r.LookUp == nil {
			r.Resolved(name, nil)
		} else if !r.lookingUp[name] {
			r.lookingUp[name] = true
			r.tasks.Go(func() {
				servers := r.LookUp(r.ctx, name)
				r.send(func() Greeting {
					delete(r.lookingUp, name)
					r.Resolved(name, servers)
					return Greeting{}
				})
			})
		}
	}
}
