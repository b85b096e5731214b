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

	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// A principal may have so many questions under way, while all have fewer than the second number. Each may hold a page.
	maxOwnQuestions = 16
	maxQuestions    = 64
	maxIdleConns    = 4 // to each replica
)

var (
	errManyQuestions = pb.Errorf(pb.Code_OVERLOADED, "this proxy has too many questions about the history")
	errNoHistory     = pb.Errorf(pb.Code_OVERLOADED, "no replica can give the history now")
)

// historyCalls has what a proxy keeps between calls.
type historyCalls struct {
	mu        sync.Mutex
	idle      map[string][]*wire.Conn // by replica
	questions map[string]int          // by principal
	total     int
	preferred string // the replica that last answered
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
		calls, who := &s.proxy.history, s.principal
		if err := r.Validate(); err != nil {
			answer(nil, err)
		} else if !calls.begin(who.GetName()) {
			answer(nil, errManyQuestions)
		} else {
			go func() {
				defer calls.end(who.GetName())
				answer(s.proxy.askHistory(&pb.HistoryCall{Query: r.History, Principal: who}))
			}()
		}
	}
	f.Requests = slices.DeleteFunc(f.Requests, isHistoryRequest)
}

// begin admits a principal's first question even when there are many, up to as many again.
func (hc *historyCalls) begin(principal string) bool {
	hc.mu.Lock()
	defer hc.mu.Unlock()
	own := hc.questions[principal]
	if own >= maxOwnQuestions || own > 0 && hc.total >= maxQuestions || hc.total >= 2*maxQuestions {
		return false
	}
	if hc.questions == nil {
		hc.questions = map[string]int{}
	}
	hc.questions[principal]++
	hc.total++
	return true
}

func (hc *historyCalls) end(principal string) {
	hc.mu.Lock()
	defer hc.mu.Unlock()
	hc.total--
	if hc.questions[principal]--; hc.questions[principal] == 0 {
		delete(hc.questions, principal)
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
		if best == nil || lacksThrough(call.Query, reply) < lacksThrough(call.Query, best) {
			best = reply
			p.history.mu.Lock()
			p.history.preferred = to.Name
			p.history.mu.Unlock()
		}
		if lacksThrough(call.Query, best) == 0 { // mutant:H1-ask-others
			break
		}
	}
	if best == nil {
		return nil, errNoHistory
	}
	return best.Page, best.Error
}

// lacksThrough returns the last revision that an answer is without, or 0. Another replica, whose disk has not been full, may have it.
func lacksThrough(q *pb.HistoryQuery, reply *pb.HistoryReply) (revision uint64) {
	if reply.Error.GetCode() == pb.Code_MISSED {
		return math.MaxUint64
	}
	for _, e := range reply.Page.GetEvents() {
		if e.Op == pb.HistoryEvent_GAP || e.Op == pb.HistoryEvent_TRIMMED && q.AsOf != 0 {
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
	ctx, cancel := context.WithTimeout(ctx, pb.HistoryCallTime+time.Second)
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
