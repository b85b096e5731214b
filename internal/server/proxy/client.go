package proxy

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// clientIdleTimeout frees the descriptor of a client whose machine has vanished.
// One that was only frozen connects again, and loses nothing by it.
const clientIdleTimeout = 2 * time.Minute

// receiving tells a client that its connection works, though its pings are stuck behind a large frame.
var receiving = &pb.ServerFrame{Receiving: true}

// Welcome implements wire.Service. Any caller may learn the cell's addresses.
func (p *Proxy) Welcome(hello *pb.Hello) *pb.Welcome {
	p.newcomers.Lock()
	defer p.newcomers.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.replaced != nil {
		return &pb.Welcome{Error: p.replaced, ReplacedCell: p.LeftCell()} // a caller would learn the old cell's addresses from any more
	}
	w := &pb.Welcome{Cell: p.cell, CellId: p.relay.Cell(), Replicas: p.replicas, NoMaster: p.relay.NoMaster(), TakesFragments: true}
	if p.standalone && w.CellId == 0 && hello.Cell != "" && hello.Cell != w.Cell {
		w.Cell, w.Replicas = "", nil // they may be a stray's, and the caller must not conclude that its own cell has been replaced
	}
	w.Error = wire.CheckCell(w, hello)
	switch {
	case w.Error != nil:
	case hello.Role != pb.Hello_CLIENT:
		w.Error = pb.Errorf(pb.Code_INVALID, "this is a proxy, not a replica")
	case p.refusesRole(hello):
		w.Error = errAdminAtPort
	case p.relay.Draining():
		w.Error = errDraining
	case w.Cell == "", w.CellId == 0 && hello.CellId != 0:
		w.Error = pb.Errorf(pb.Code_OVERLOADED, "this proxy has yet to reach its cell")
	default:
		w.Error = p.relay.WentBack(hello.Seen)
		w.WentBack = w.Error != nil
	}
	p.relay.FillWelcome(w, hello.Zone)
	p.relay.Identify(w, hello)
	if hello.WantsAllProxies {
		w.ReachedReplicas = p.hung
	}
	return w
}

// Serve implements wire.Service.
func (p *Proxy) Serve(nc net.Conn, hello *pb.Hello, done func()) {
	conn := wire.NewConn(nc, wire.ClientLimits)
	conn.Charge(p.gate.Clients.Memory, wire.OwnerOf(nc, hello))
	conn.OnProgress(func() { conn.Send(receiving, true) })
	var id relay.ClientID
	roundTrip := conn.RoundTrip()
	from := &sender{proxy: p, principal: hello.Principal, fragments: wire.Assembler{Conn: conn}}
	p.stepAsNewcomer(func() {
		p.lastClient++
		id, p.clients[p.lastClient] = p.lastClient, conn
		p.relay.Connect(id, hello.Principal, hello.Session)
		from.client = p.relay.Handle(id)
		conn.PrefetchWith(from, from.client)
		p.relay.SetClientRoundTrip(from.client, roundTrip)
		p.relay.SetClientSeen(id, hello.Seen)
		p.relay.SetClientZone(id, hello.Zone)
		p.relay.SetClientAddr(id, remoteAddr(nc))
		p.tellIfReplaced(conn) // since its Welcome
	})
	conn.OnUnread(func() { p.stepAsNewcomer(func() { p.relay.NoteUnread(from.client) }) })
	p.poller.Adopt(conn, clientIdleTimeout, from.receiveFrame, func(err error) {
		p.disconnect(id, conn, err)
		done()
	})
}

var fragmentTaken = &pb.ServerFrame{FragmentTaken: true}

// decodeFrame returns the size of the frame that it has decoded. That is zero for a fragment, unless it makes a frame whole.
func decodeFrame(f *pb.ClientFrame, fragments *wire.Assembler, frame []byte) (size int, err error) {
	if err := f.Decode(frame); err != nil || len(f.Fragment) == 0 {
		return len(frame), err
	}
	fragments.Conn.Send(fragmentTaken, true)
	whole, err := fragments.Add(f.Fragment, f.LastFragment)
	if whole == nil {
		return 0, err
	}
	return len(whole), f.Decode(whole)
}

// A sender is what the reader of a client's connection keeps.
type sender struct {
	proxy     *Proxy
	principal *pb.Principal
	client    relay.Handle
	fragments wire.Assembler
}

func (s *sender) receiveFrame(frame []byte) error {
	p, fragments := s.proxy, &s.fragments
	f := clientFrames.Get().(*pb.ClientFrame)
	size, err := decodeFrame(f, fragments, frame)
	if err != nil || size == 0 {
		return err
	}
	if slices.ContainsFunc(f.Requests, (*pb.Request).IsZK) { // mutant:Z-onlyForLocals
		return errOnlyForLocals
	}
	s.takeHistoryRequests(f)
	if f.ReplyAllowance > 0 {
		fragments.Conn.Allow(int(min(f.ReplyAllowance, pb.MaxClientFrame)))
	}
	p.accept(arrival{s.client, f, fragments.Conn.TurnWait()}, size)
	return nil
}

// disconnect forgets a client, and tells it why if the fault was its own.
func (p *Proxy) disconnect(id relay.ClientID, conn *wire.Conn, why error) {
	if errors.Is(why, wire.ErrMalformed) {
		p.flush()
		conn.CloseAfter(&pb.ServerFrame{Replies: []*pb.Reply{{Error: pb.Errorf(pb.Code_INVALID, "%v", why)}}})
	}
	p.step(func() {
		p.relay.Disconnect(id)
		delete(p.clients, id)
	})
	conn.Close()
}

// stepAsNewcomer is step for what sends nothing.
func (p *Proxy) stepAsNewcomer(f func()) {
	p.newcomers.Lock()
	defer p.newcomers.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

// remoteAddr returns where a client has connected from. One within the process has no address.
func remoteAddr(nc net.Conn) netip.AddrPort {
	addr, _ := nc.RemoteAddr().(*net.TCPAddr)
	return addr.AddrPort()
}

// hangUpOnTurnedAway ends the connections of clients that have seen a past which the cell has lost.
func (p *Proxy) hangUpOnTurnedAway() {
	var conns []*wire.Conn
	p.mu.Lock()
	for _, id := range p.relay.TakeTurnedAway() {
		if conn := p.clients[id]; conn != nil {
			conns = append(conns, conn)
		}
	}
	p.mu.Unlock()
	for _, conn := range conns {
		conn.Hangup()
	}
}

// closeSessionlessConns makes room, whenever the proxy is nearly full.
func (p *Proxy) closeSessionlessConns() {
	for clock.Sleep(p.ctx, time.Second) {
		var conns []*wire.Conn
		p.mu.Lock()
		if len(p.clients) > p.gate.MaxClients()*7/8 {
			for _, id := range p.relay.SessionlessConns() {
				if conn := p.clients[id]; conn != nil {
					conns = append(conns, conn)
				}
			}
		}
		p.mu.Unlock()
		for _, conn := range conns {
			conn.Hangup()
		}
	}
}
