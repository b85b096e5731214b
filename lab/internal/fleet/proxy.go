package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	tick        = 10 * time.Millisecond // as a real proxy's
	renewEvery  = pb.DefaultSessionLease / 6
	maxOpening  = 128 // sessions that are yet to have all their interests
	frameHeader = 4
	openID      = 1 // of a session's first request
)

// somewhere is every session's address, which the master is told and keeps.
var somewhere = netip.MustParseAddrPort("192.0.2.1:50000")

// A simulatedProxy is a proxy with its clients inside it: the shipped relay on real
// links, fed the frames that real clients would send. To a replica it is the same.
type simulatedProxy struct {
	links wire.Mesh
	names []string // all that a session may cache

	mu           sync.Mutex
	relay        *relay.Relay
	out          wire.Outbox
	inbox        []delivery // the relay may not be called back
	sessions     []session
	started      int // how many have asked to be opened
	renewals     float64
	turn         int // the next to send a KeepAlive
	sessionStats sessionStats
}

type delivery struct {
	to    relay.ClientID
	frame *pb.ServerFrame
}

// A session keeps only as much as the master can see of it.
type session struct {
	interests      [interests]int32 // in names
	stale, reading uint16           // a bit for each interest
	lastRead       uint32
	nonce          uint64 // of its Open, which a repeat must keep
	open, warm     bool   // it has been opened; it has had all its interests at once
	lost           bool
	lapsed         bool              // its cache lease has run out since the last renewal
	versions       [interests]uint64 // as last read
	// A lapse voids what was cached, and one call at a time asks whether that is still good.
	voided, revalidating uint16
	revalidation         uint64        // the number of that call
	renewedAt            clock.Instant // when the latest KeepAlive to be answered was sent
}

// A sessionStats counts what sessions have seen so far.
type sessionStats struct {
	master                  string
	warm                    int
	renewals, invalidations int
	lapses, revalidations   int
	bytes                   map[string]int // from each replica
	err                     error          // the first that no session should have met
}

func newSimulatedProxy(cell string, names []string, sessions []session) *simulatedProxy {
	s := &simulatedProxy{names: names, sessions: sessions, sessionStats: sessionStats{bytes: map[string]int{}}}
	s.links = wire.Mesh{Caller: wire.Caller{Dial: wire.DialerFrom(nil), Cell: cell}, Role: pb.Hello_PROXY, Log: slog.Default(), Listen: s.listen}
	s.relay = relay.New(s)
	s.relay.SetID(rand.Uint64() | 1)
	return s
}

func (s *simulatedProxy) ToClient(id relay.ClientID, f *pb.ServerFrame, _ bool) {
	s.inbox = append(s.inbox, delivery{id, f})
}

func (s *simulatedProxy) ToReplica(name string, batch *pb.Uplink) {
	if conn := s.links.Conn(name); conn != nil {
		s.out.Send(conn, batch, !batch.IsBulk())
	}
}

func (s *simulatedProxy) run(ctx context.Context, replicas []*pb.Address) {
	s.links.Connect(ctx, replicas)
	defer s.links.Wait()
	for last := clock.Now(); clock.Sleep(ctx, tick); {
		s.step(func(now clock.Instant) {
			s.renew(now, min(now.Sub(last), renewEvery))
			s.relay.Tick(now)
			for s.relay.FanningOut() {
				s.relay.FanOut(now)
			}
			last = now
		})
	}
}

func (s *simulatedProxy) listen(replica string, conn *wire.Conn) {
	defer s.step(func(clock.Instant) { s.relay.LinkDown(replica) })
	for {
		d := &pb.Downlink{}
		if conn.ReceiveWithin(wire.LinkIdleTimeout, d) != nil {
			return
		}
		s.step(func(clock.Instant) {
			s.sessionStats.bytes[replica] += frameHeader + d.SizeVT()
			if s.relay.Cell() == 0 && d.Report.GetCellId() != 0 {
				s.relay.BelongTo(d.Report.CellId)
			}
			s.relay.FromReplica(replica, d)
		})
	}
}

// step runs f, and then lets the sessions answer what it brought them.
func (s *simulatedProxy) step(f func(now clock.Instant)) {
	s.mu.Lock()
	now := clock.Now()
	f(now)
	for i := 0; i < len(s.inbox); i++ { //nolint:intrange // it may grow meanwhile
		s.receive(now, s.inbox[i].to, s.inbox[i].frame)
	}
	clear(s.inbox)
	s.inbox = s.inbox[:0]
	for ; s.started < min(len(s.sessions), s.sessionStats.warm+maxOpening); s.started++ {
		s.relay.Connect(relay.ClientID(s.started), wire.Anonymous, 0)
		s.relay.SetClientAddr(relay.ClientID(s.started), somewhere)
		s.sessions[s.started].nonce = rand.Uint64()
		s.askToOpen(now, relay.ClientID(s.started))
	}
	s.relay.Flush()
	s.sessionStats.master = s.relay.Master()
	out := s.out.Take()
	s.mu.Unlock()
	out.Flush()
}

func (s *simulatedProxy) askToOpen(now clock.Instant, id relay.ClientID) {
	s.sessions[id].renewedAt = now
	s.relay.FromClient(now, id, &pb.ClientFrame{Requests: []*pb.Request{{Id: openID, Open: &pb.Open{Nonce: s.sessions[id].nonce}}}})
}

// renew sends the KeepAlives that have fallen due. With each, a session reads
// again what was invalidated, about as soon as one of Tallowmere's would need it.
func (s *simulatedProxy) renew(now clock.Instant, elapsed time.Duration) {
	for s.renewals += float64(len(s.sessions)) * float64(elapsed) / float64(renewEvery); s.renewals >= 1; s.renewals-- {
		id := relay.ClientID(s.turn)
		s.turn = (s.turn + 1) % len(s.sessions)
		if sess := &s.sessions[id]; sess.open {
			s.relay.FromClient(now, id, &pb.ClientFrame{KeepAlive: int64(now), Requests: s.reads(sess)})
		} else if int(id) < s.started {
			s.askToOpen(now, id) // in case it was refused; if not, the relay knows it for a repeat
		}
	}
}

// reads asks for what is stale. The number of a read says which interest it is for.
func (s *simulatedProxy) reads(sess *session) (requests []*pb.Request) {
	for i, name := range sess.interests {
		if bit := uint16(1) << i; sess.stale&^sess.reading&bit != 0 {
			sess.lastRead++
			sess.stale, sess.reading = sess.stale&^bit, sess.reading|bit
			read := &pb.Read{Name: s.names[name], Interest: 1, First: sess.lastRead <= interests}
			requests = append(requests, &pb.Request{Id: uint64(sess.lastRead)*interests + uint64(i), Read: read})
		}
	}
	return requests
}

func (s *simulatedProxy) receive(now clock.Instant, id relay.ClientID, f *pb.ServerFrame) {
	sess := &s.sessions[id]
	var answer pb.ClientFrame
	for _, inv := range append(f.Renewal.GetUnacknowledged(), f.Invalidations...) {
		s.sessionStats.invalidations++
		answer.Acks = append(answer.Acks, &pb.Ack{Epoch: inv.Epoch, Id: inv.Id})
		for i, name := range sess.interests {
			if inv.All || s.names[name] == inv.Name {
				sess.stale |= 1 << i
			}
		}
	}
	if f.Renewal != nil {
		s.sessionStats.renewals++
		if s.age(now, sess); sess.lapsed {
			sess.lapsed = false
			sess.voided = 1<<interests - 1
		}
		sess.renewedAt = max(sess.renewedAt, clock.Instant(f.Renewal.KeepAlive))
	}
	for _, r := range f.Replies {
		if s.answered(sess, r); r.Opened != nil || r.Id == sess.revalidation {
			answer.Requests = append(answer.Requests, s.reads(sess)...)
		}
	}
	if r := s.revalidate(sess); r != nil {
		answer.Requests = append(answer.Requests, r)
	}
	sess.lost = sess.lost || f.Ended
	if len(answer.Acks)+len(answer.Requests) > 0 {
		s.relay.FromClient(now, id, &answer)
	}
}

func (s *simulatedProxy) answered(sess *session, r *pb.Reply) {
	if r.Error != nil && r.Error.Code != pb.Code_OVERLOADED && s.sessionStats.err == nil {
		s.sessionStats.err = fmt.Errorf("a session on a shared connection was told: %w", r.Error)
	}
	if r.Id == openID {
		sess.open, sess.stale = r.Opened != nil, 1<<interests-1
		return
	}
	if r.Id == sess.revalidation {
		sess.revalidated(r.Revalidated.GetGood())
		return
	}
	bit := uint16(1) << (r.Id % interests)
	sess.versions[r.Id%interests] = r.Answer.GetVersion()
	if sess.reading &^= bit; !r.Answer.GetCacheable() {
		sess.stale |= bit
	}
	if !sess.warm && sess.stale|sess.reading == 0 {
		sess.warm = true
		s.sessionStats.warm++
	}
}

// age notes what a real client would have suffered by now for want of a renewal.
func (s *simulatedProxy) age(now clock.Instant, sess *session) {
	silence := now.Sub(sess.renewedAt)
	if !sess.lapsed && silence >= clock.LessDrift(pb.DefaultCacheLease) {
		sess.lapsed = true
		s.sessionStats.lapses++
	}
	sess.lost = sess.lost || silence >= clock.LessDrift(pb.DefaultSessionLease)
}
