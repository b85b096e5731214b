package dialer

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Lookout runs a dial.Lookout against real sockets. Between its greetings it has a timer, and no goroutine.
type Lookout struct {
	ctx       context.Context
	transport Transport
	replaced  func(why error)

	round sync.Mutex // is held from when the timer rings until it is set again
	timer *time.Timer

	mu   sync.Mutex
	core *dial.Lookout
}

// StartLookout calls replaced, perhaps more than once, if the cell's restoration is found serving. When ctx has ended, call Stop.
func StartLookout(ctx context.Context, core *dial.Lookout, t Transport, replaced func(why error)) *Lookout {
	l := &Lookout{ctx: ctx, transport: t, replaced: replaced, core: core}
	l.round.Lock()
	defer l.round.Unlock()
	l.timer = time.AfterFunc(core.Pause(), l.greetTargets)
	return l
}

// Stop waits for the greetings that are under way. The Lookout may be nil.
func (l *Lookout) Stop() {
	if l != nil {
		l.round.Lock()
		defer l.round.Unlock()
		l.timer.Stop()
	}
}

func (l *Lookout) greetTargets() {
	l.round.Lock()
	defer l.round.Unlock()
	if l.ctx.Err() != nil {
		return
	}
	var greetings sync.WaitGroup
	for _, addr := range l.core.Targets() {
		greetings.Go(func() { l.greet(addr) })
	}
	greetings.Wait()
	l.timer.Reset(l.core.Pause())
}

func (l *Lookout) greet(addr string) {
	ctx, cancel := context.WithTimeout(l.ctx, dial.LookoutTimeout)
	defer cancel()
	hello := &pb.Hello{Principal: l.transport.Hello().Principal, CellId: l.core.CellID()}
	nc, welcome, err := wire.Dial(ctx, l.transport.Dial, l.anyServerOf(ctx, addr), hello)
	if err == nil {
		_ = nc.Close() // the answer is all that was wanted
	}
	if welcome == nil {
		return
	}
	l.mu.Lock()
	why := l.core.Answered(addr, welcome)
	l.mu.Unlock()
	if why != nil {
		l.replaced(why)
	}
}

// anyServerOf looks a name up afresh. With no result the name is dialled as it is.
func (l *Lookout) anyServerOf(ctx context.Context, addr string) string {
	if l.transport.LookUp != nil && address.HasName(addr) {
		if servers := l.transport.LookUp(ctx, addr); len(servers) > 0 {
			return servers[rand.N(len(servers))]
		}
	}
	return addr
}
