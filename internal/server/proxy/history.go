package proxy

// A question about the history passes the relay and the master by. The proxy puts it to
// one replica after another, followers first, on connections that carry nothing else.

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// A principal may have so many questions under way, while all have fewer than the second number. Each may hold a page.
	maxOwnQuestions = 16
	maxQuestions    = 64
	// A question that waits for events has a place of its own kind. So many more may wait here, and then ask without waiting.
	maxOwnPollers = 1 << 10
	maxPollers    = 1 << 12
	pollDelay     = pb.HistoryCallTime / 4

	maxIdleConns = 4 // to each replica
)

var (
	errManyQuestions = pb.Errorf(pb.Code_OVERLOADED, "this proxy has too many questions about the history")
	errNoHistory     = pb.Errorf(pb.Code_OVERLOADED, "no replica can give the history now")
)

// historyCalls has what a proxy keeps between calls.
type historyCalls struct {
	mu        sync.Mutex
	idle      map[string][]*wire.Conn // by replica
	preferred string                  // the replica that last answered

	questions, waiters, pollers places
}

// places counts those that are taken. The zero places has none.
type places struct {
	mu          sync.Mutex
	byPrincipal map[string]int
	total       int
}

func isHistoryRequest(r *pb.Request) bool { return r.GetHistory() != nil }

// takeHistoryRequests starts to answer those of a frame, and removes them from it.
func (s *sender) takeHistoryRequests(f *pb.ClientFrame) {
	conn := s.fragments.Conn
	for _, r := range f.Requests {
		if !isHistoryRequest(r) {
			continue
		}
		answer := func(page *pb.HistoryPage, err *pb.Error) {
			conn.Send(&pb.ServerFrame{Replies: []*pb.Reply{{Id: r.Id, History: page, Error: err}}}, false)
		}
		if err := r.Validate(); err != nil {
			answer(nil, err)
		} else if ask := s.proxy.admitQuestion(&pb.HistoryCall{Query: r.History, Principal: s.principal}); ask == nil {
			answer(nil, errManyQuestions)
		} else {
			go ask(answer)
		}
	}
	f.Requests = slices.DeleteFunc(f.Requests, isHistoryRequest)
}

type historyAnswer = func(*pb.HistoryPage, *pb.Error)

// admitQuestion returns what will answer one, or nil if there is no room. Those who follow
// the history ask again at once, so they must not wait in the places that all others need.
func (p *Proxy) admitQuestion(call *pb.HistoryCall) (ask func(historyAnswer)) {
	calls, who := &p.history, call.Principal.GetName()
	pool := &calls.questions
	if call.Query.Wait {
		pool = &calls.waiters
	}
	if pool.take(who, maxOwnQuestions, maxQuestions) {
		return func(answer historyAnswer) {
			defer pool.free(who)
			answer(p.askHistory(call))
		}
	}
	if !call.Query.Wait || !calls.pollers.take(who, maxOwnPollers, maxPollers) {
		return nil
	}
	return func(answer historyAnswer) {
		defer calls.pollers.free(who)
		clock.Sleep(p.ctx, pollDelay+rand.N(pollDelay/2))
		call.Query.Wait = false
		if ask := p.admitQuestion(call); ask != nil {
			ask(answer)
		} else {
			answer(nil, errManyQuestions)
		}
	}
}

// take admits a principal's first even when there are many, up to as many again.
func (ps *places) take(principal string, mostOwn, most int) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	own := ps.byPrincipal[principal]
	if own >= mostOwn || own > 0 && ps.total >= most || ps.total >= 2*most {
		return false
	}
	if ps.byPrincipal == nil {
		ps.byPrincipal = map[string]int{}
	}
	ps.byPrincipal[principal]++
	ps.total++
	return true
}

func (ps *places) free(principal string) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.total--
	if ps.byPrincipal[principal]--; ps.byPrincipal[principal] == 0 {
		delete(ps.byPrincipal, principal)
	}
}

// Replicas returns the members as last heard, and the master among them, or nil.
func (p *Proxy) Replicas() (all []*pb.Address, master *pb.Address) {
	p.mu.Lock()
	defer p.mu.Unlock()
	all = slices.Clone(p.replicas)
	return all, pb.FindAddress(all, p.relay.Master())
}

func (p *Proxy) askHistory(call *pb.HistoryCall) (*pb.HistoryPage, *pb.Error) {
	replicas, master := p.Replicas()
	rand.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	p.history.mu.Lock()
	preferred := p.history.preferred
	p.history.mu.Unlock()
	rank := func(a *pb.Address) int {
		switch {
		case a == master:
			return 2
		case a.Name == preferred:
			return 0
		}
		return 1
	}
	slices.SortStableFunc(replicas, func(a, b *pb.Address) int { return rank(a) - rank(b) })
	var best *pb.HistoryReply
	for _, to := range replicas {
		if !p.hears(to.Name) && to != master {
			continue
		}
		reply, _ := p.CallHistory(p.ctx, to, call)
		if reply == nil || reply.Error.GetCode() == pb.Code_OVERLOADED {
			continue
		}
		if best == nil || lacksThrough(reply) < lacksThrough(best) {
			best = reply
			p.history.mu.Lock()
			p.history.preferred = to.Name
			p.history.mu.Unlock()
		}
		if lacksThrough(best) == 0 { // mutant:H1-ask-others
			break
		}
	}
	if best == nil {
		return nil, errNoHistory
	}
	return best.Page, best.Error
}

// lacksThrough returns the last revision that an answer is without, or 0. Another replica, whose disk has not been full, may have it.
func lacksThrough(reply *pb.HistoryReply) (revision uint64) {
	if reply.Error.GetCode() == pb.Code_MISSED {
		return math.MaxUint64
	}
	for _, e := range reply.Page.GetEvents() {
		if e.Op == pb.HistoryEvent_GAP || e.Op == pb.HistoryEvent_TRIMMED && reply.Page.Search == nil {
			revision = max(revision, e.Until)
		}
	}
	return revision
}

func (p *Proxy) hears(replica string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.relay.Hears(replica)
}

// CallHistory makes one call of a replica. If there is a reply, the error is that reply's.
func (p *Proxy) CallHistory(ctx context.Context, to *pb.Address, call *pb.HistoryCall) (*pb.HistoryReply, error) {
	timeout := pb.HistoryCallTime + time.Second
	if call.Copy != nil {
		timeout = pb.HistoryCopyTime
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		conn := p.history.takeIdle(to.Name)
		isNew := conn == nil
		if isNew {
			p.mu.Lock()
			caller := p.caller
			p.mu.Unlock()
			nc, err := caller.Call(ctx, to, pb.Hello_HISTORY)
			if err != nil {
				return nil, err
			}
			conn = wire.NewConn(nc, wire.ServerLimits)
		}
		reply := &pb.HistoryReply{}
		keepOpen := context.AfterFunc(ctx, conn.Hangup)
		conn.Send(call, false)
		err := conn.Receive(reply)
		if !keepOpen() || err != nil || !p.history.keepIdle(p.ctx, to.Name, conn) {
			conn.Close()
		}
		if err == nil {
			return reply, reply.Error.Err()
		}
		if isNew || ctx.Err() != nil { // otherwise the replica had closed it long since
			return nil, err
		}
	}
}

func (hc *historyCalls) takeIdle(replica string) *wire.Conn {
	hc.mu.Lock()
	defer hc.mu.Unlock()
	conns := hc.idle[replica]
	if len(conns) == 0 {
		return nil
	}
	hc.idle[replica] = conns[:len(conns)-1]
	return conns[len(conns)-1]
}

func (hc *historyCalls) keepIdle(life context.Context, replica string, conn *wire.Conn) bool {
	hc.mu.Lock()
	defer hc.mu.Unlock()
	if life.Err() != nil || len(hc.idle[replica]) >= maxIdleConns {
		return false
	}
	if hc.idle == nil {
		hc.idle = map[string][]*wire.Conn{}
	}
	hc.idle[replica] = append(hc.idle[replica], conn)
	return true
}

// closeIdle is for a proxy that has stopped.
func (hc *historyCalls) closeIdle() {
	hc.mu.Lock()
	defer hc.mu.Unlock()
	for _, conns := range hc.idle {
		for _, conn := range conns {
			conn.Close()
		}
	}
	hc.idle = nil
}
