package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A world is a router, one client, and three replicas of which r1 is master.
type world struct {
	*Router
	now    clock.Instant
	events map[clock.Instant][]func()
	conns  map[LinkID]*conn

	delay    time.Duration // of all that the master sends
	mute     bool          // nothing gets to the master directly
	deaf     bool          // nothing gets from it directly
	unheard  bool          // nothing gets to any replica
	vacant   bool          // the followers name no master
	paused   bool          // the master is
	alone    bool          // the proxy can reach no replica
	only     string        // if set, it can reach only this one, which cannot reach the master
	isolated string        // a follower that cannot reach the master
	down     string        // a follower that is not running
	old      bool          // the master answers no pings

	backlogged string // a replica that says so in its reports

	callsBlock bool // a link that has carried a call passes nothing more
	padsBlock  bool // likewise one that has carried a padded ping
	dialsFail  bool // no new link can be made
	narrow     bool // a call never finishes arriving, and the master says all the while that it is on its way

	packetTime time.Duration // that one packet takes on a narrow link

	state   string          // that the master was last told
	claims  []*pb.LinkClaim // made to the master
	tunnels int             // dialled
	calls   []LinkID        // by which each call went
	frames  []*pb.ServerFrame
}

type conn struct {
	to, addr, via string
	foreign       bool
	blocked       bool
	crawling      bool // with a call that holds up all behind it
}

var three = []*pb.Address{{Name: "r1", Addr: "a1"}, {Name: "r2", Addr: "a2"}, {Name: "r3", Addr: "a3"}}

func newWorld() *world {
	w := &world{events: map[clock.Instant][]func(){}, conns: map[LinkID]*conn{}}
	w.Router = NewRouter(New(w), (*network)(w), 1)
	w.relay.BelongTo(1)
	w.relay.Connect(1, nil, 100)
	w.Connect(three)
	w.run(time.Second)
	return w
}

func (w *world) ToReplica(name string, batch *pb.Uplink)        { w.Send(name, batch) }
func (w *world) ToClient(_ ClientID, f *pb.ServerFrame, _ bool) { w.frames = append(w.frames, f) }
func (w *world) via() string                                    { return w.relay.Stats().Via }

func (w *world) after(d time.Duration, do func()) {
	at := w.now.Add(d + time.Millisecond)
	w.events[at] = append(w.events[at], do)
}

func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); w.now < end; {
		w.now = w.now.Add(time.Millisecond)
		for _, do := range w.events[w.now] {
			do()
		}
		delete(w.events, w.now)
		if w.now%clock.Instant(10*time.Millisecond) == 0 {
			w.relay.Tick(w.now)
			w.Tick(w.now)
		}
		w.relay.Flush()
	}
}

// until returns how long it takes for done to be true, or a minute.
func (w *world) until(done func() bool) time.Duration {
	began := w.now
	for !done() && w.now.Sub(began) < time.Minute {
		w.run(time.Millisecond)
	}
	return w.now.Sub(began)
}

func (w *world) passes(c *conn, blocked bool) bool {
	switch {
	case w.alone, c.blocked, c.to == w.down, c.addr == "nowhere", w.only != "" && c.to != w.only:
		return false
	case c.to != "r1":
		return true
	case c.via != "":
		return !w.paused && c.via != w.isolated
	}
	return !w.paused && !blocked
}

func (w *world) delayOf(c *conn) time.Duration {
	if c.to == "r1" {
		return w.delay
	}
	return 0
}

func (w *world) answer(id LinkID, c *conn, d *pb.Downlink) {
	if w.passes(c, w.deaf) {
		w.after(w.delayOf(c), func() { w.Receive(w.now, id, d) })
	}
}

func (w *world) report(id LinkID, c *conn) {
	report := &pb.Report{Status: &pb.ReplicaStatus{}, Master: "r1", Backlogged: c.to == w.backlogged}
	if c.to == "r1" {
		report.Status.Epoch = 1
	}
	report.CellId = 1
	if c.foreign {
		report.CellId = 2
	}
	if c.to == "r1" && w.old || w.vacant {
		report.Master = ""
	}
	if w.conns[id] != nil {
		w.answer(id, c, &pb.Downlink{Report: report})
		w.after(pb.Heartbeat, func() { w.report(id, c) })
	}
}

func (w *world) sayArriving(id LinkID, c *conn) {
	if w.conns[id] != nil {
		w.answer(id, c, &pb.Downlink{Pong: true, Receiving: true})
		w.after(max(50*time.Millisecond, w.packetTime), func() { w.sayArriving(id, c) })
	}
}

type network world

func (n *network) Dial(id LinkID, to, via *pb.Address) {
	w, c := (*world)(n), &conn{to: to.Name, addr: to.Addr, via: via.GetName(), foreign: to.Addr == "foreign"}
	w.conns[id] = c
	if via != nil {
		w.tunnels++
	}
	if w.passes(c, w.mute || w.deaf) && !w.unheard && !w.dialsFail {
		w.after(2*w.delayOf(c), func() { w.report(id, c) })
	} else {
		w.after(time.Second, func() { w.Closed(id) })
	}
}

func (n *network) Send(id LinkID, batch *pb.Uplink) {
	w, c := (*world)(n), n.conns[id]
	switch {
	case c != nil && c.crawling:
	case len(batch.Calls) > 0 && w.narrow:
		c.crawling = true
		w.sayArriving(id, c)
	case batch.Claim != nil && c.to == "r1":
		w.claims = append(w.claims, batch.Claim)
	case len(batch.Calls) > 0:
		w.calls = append(w.calls, id)
		c.blocked = w.callsBlock
	case batch.Proxy != nil && c.to == "r1" && w.passes(c, w.mute):
		w.state = batch.Proxy.State
	case len(batch.Padding) > 0 && w.padsBlock:
		c.blocked = true
	case batch.Ping && !w.old && !w.unheard && w.passes(c, w.mute):
		w.answer(id, c, &pb.Downlink{Pong: true})
	}
}

func (n *network) Hangup(id LinkID) { delete(n.conns, id) }

func TestACutLinkIsSoonReplacedByATunnel(t *testing.T) {
	for name, cut := range map[string]func(*world){
		"both ways":             func(w *world) { w.mute, w.deaf = true, true },
		"to the master":         func(w *world) { w.mute = true },
		"from the master":       func(w *world) { w.deaf = true },
		"and r2 is cut off too": func(w *world) { w.mute, w.isolated = true, "r2" },
		"and r3 is cut off too": func(w *world) { w.mute, w.isolated = true, "r3" },
	} {
		w := newWorld()
		cut(w)
		w.relay.FromClient(w.now, 1, &pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Read: &pb.Read{Name: "/"}}}})
		if took := w.until(func() bool { return len(w.calls) == 2 }); took > 220*time.Millisecond || w.via() == "" || w.via() == w.isolated {
			t.Fatalf("%s: after %v the call had gone by links %v, and the master is reached through %q", name, took, w.calls, w.via())
		}
		reply := &pb.Downlink{Epoch: 1, Replies: []*pb.Replies{{Reply: &pb.Reply{}, Clients: []uint64{1}, Ids: []uint64{1}}}}
		w.Receive(w.now, w.calls[0], reply)
		if len(w.frames) != 0 || w.conns[w.calls[0]] != nil {
			t.Errorf("%s: the link that was given up is still open, or still heeded", name)
		}
		w.Receive(w.now, w.calls[1], reply)
		w.run(time.Minute)
		if len(w.frames) != 1 || len(w.claims) != 2 || w.claims[1].Number <= w.claims[0].Number {
			t.Errorf("%s: the client got %v, and the master the claims %v", name, w.frames, w.claims)
		}
	}
}

func TestASlowMasterIsNotTakenForACutLink(t *testing.T) {
	for _, delay := range []time.Duration{0, 100 * time.Millisecond, 200 * time.Millisecond, time.Second} {
		w := newWorld()
		w.delay = delay
		w.run(2 * time.Second)
		dialled := w.tunnels
		w.run(time.Minute)
		if len(w.claims) != 1 || w.tunnels != dialled || w.relay.NoMaster() {
			t.Errorf("with a delay of %v it made the claims %v, and went on to dial %d tunnels", delay, w.claims, w.tunnels-dialled)
		}
	}
}

func TestAPausedMasterKeepsItsLink(t *testing.T) {
	w := newWorld()
	w.paused = true
	w.run(time.Second)
	if !w.relay.NoMaster() || w.relay.NeedsPeerCheck() {
		t.Error("it should know that the master is overdue, and that it is not itself cut off")
	}
	w.paused = false
	w.run(time.Second)
	if len(w.claims) != 1 || len(w.conns) != len(three) {
		t.Errorf("it made the claims %v, and has %d connections", w.claims, len(w.conns))
	}
}

func TestPongsMayWaitBehindAnswers(t *testing.T) {
	w := newWorld()
	w.mute = true
	for range 100 {
		w.Receive(w.now, w.route("r1").active.id, &pb.Downlink{Epoch: 1, Bulk: true})
		w.run(80 * time.Millisecond)
	}
	if w.tunnels != 0 {
		t.Errorf("it dialled %d tunnels", w.tunnels)
	}
}

func TestAMasterThatAnswersNoPingsKeepsItsLink(t *testing.T) {
	w := newWorld()
	w.old = true
	w.run(time.Minute)
	if len(w.claims) != 1 {
		t.Errorf("it made the claims %v", w.claims)
	}
}

func TestADirectLinkThatKeepsFailingIsTrustedMoreSlowly(t *testing.T) {
	w := newWorld()
	flap := func() time.Duration {
		w.deaf = true
		w.until(func() bool { return w.via() != "" })
		w.deaf = false
		return w.until(func() bool {
			if w.relay.Master() == "" {
				t.Fatal("it had no master on the way back")
			}
			return w.via() == ""
		}).Round(time.Second)
	}
	var waits []time.Duration
	for range 6 {
		waits = append(waits, flap()/time.Second)
	}
	w.run(61 * time.Second)
	waits = append(waits, flap()/time.Second)
	if want := []time.Duration{3, 5, 9, 17, 33, 33, 3}; !slices.Equal(waits, want) { // the first second goes on a dial that fails
		t.Errorf("it went back after %d seconds, want %d", waits, want)
	}
}

func TestAWorkingLinkIsKeptUntilANewAddressAnswers(t *testing.T) {
	w := newWorld()
	for _, addr := range []string{"nowhere", "foreign"} {
		w.Connect([]*pb.Address{{Name: "r1", Addr: addr}, three[1], three[2]})
		w.run(time.Minute)
		if len(w.claims) != 1 || w.relay.Master() != "r1" {
			t.Fatalf("%s: it made the claims %v, and its master is %q", addr, w.claims, w.relay.Master())
		}
	}
	w.Connect([]*pb.Address{{Name: "r1", Addr: "b1"}, three[1], three[2]})
	w.run(time.Second)
	if used := w.route("r1").active; used.addr != "b1" || len(w.conns) != len(three) {
		t.Errorf("it uses %s, and has %d connections", used.addr, len(w.conns))
	}
}

func TestAProxyThatAloneIsCutOffSendsItsClientsAway(t *testing.T) {
	for _, peersServe := range []bool{true, false} {
		w := newWorld()
		w.alone = true
		if took := w.until(w.relay.NeedsPeerCheck); took > 300*time.Millisecond {
			t.Fatalf("it took %v to notice", took)
		}
		w.relay.SetPeerCheck(peersServe)
		w.relay.SetPeerCheck(true)
		if told := len(w.frames) == 1 && w.frames[0].CutOff; told != peersServe || w.relay.pong().CutOff != peersServe {
			t.Errorf("with others serving %v, it sent %v", peersServe, w.frames)
		}
		w.run(cutOffTimeout)
		if !w.relay.pong().CutOff {
			t.Error("its pongs do not say that it is cut off")
		}
		w.alone = false
		if took := w.until(func() bool { return !w.relay.NoMaster() && !w.relay.pong().CutOff }); took > 1200*time.Millisecond {
			t.Errorf("it took %v to recover", took)
		}
	}
}

func TestAProxyThatHearsTheCellButIsNotHeardIsCutOff(t *testing.T) {
	w := newWorld()
	w.relay.Register(Registration{Addr: "proxy:1"})
	w.unheard = true
	if took := w.until(w.relay.NeedsPeerCheck); took > time.Second {
		t.Fatalf("it took %v to notice", took)
	}
	if took := w.until(func() bool { return !w.relay.NeedsPeerCheck() }); took < time.Minute {
		t.Errorf("it changed its mind after %v", took)
	}
}

func TestAProxyWhoseMasterAloneIsSilentIsNotCutOff(t *testing.T) {
	w := newWorld()
	w.relay.Register(Registration{Addr: "proxy:1"})
	w.paused = true
	w.after(800*time.Millisecond, func() { w.vacant = true }) // longer than the 0.5 s that P10 allows for an election timeout
	if took := w.until(w.relay.NeedsPeerCheck); took < time.Minute {
		t.Errorf("after %v it took itself to be cut off", took)
	}
}

// With a long election timeout the followers go on naming a master that is only paused. The proxy cannot tell
// that from being cut off, but it must wait most of a second, and then send nobody away if the others fare no better.
func TestAProxyIsSlowToTakeASilentMasterThatFollowersKeepForACut(t *testing.T) {
	w := newWorld()
	w.relay.Register(Registration{Addr: "proxy:1"})
	w.paused = true
	if took := w.until(w.relay.NeedsPeerCheck); took < 900*time.Millisecond {
		t.Errorf("after only %v it took itself to be cut off", took)
	}
	w.relay.SetPeerCheck(false)
	if w.relay.pong().CutOff {
		t.Error("it sends its clients away, though no other proxy serves")
	}
	w.paused = false
	if took := w.until(w.relay.CanServe); took > time.Second || w.relay.pong().CutOff {
		t.Errorf("with the master back, it took %v to serve", took)
	}
}

func TestAProxyThatIsLeftWithAMinoritySendsItsClientsAway(t *testing.T) {
	for _, peersServe := range []bool{true, false} { // false if there are no others to ask
		w := newWorld()
		w.relay.Register(Registration{Addr: "proxy:1"})
		w.only = "r2"
		if took := w.until(w.relay.NeedsPeerCheck); took > 300*time.Millisecond {
			t.Fatalf("it took %v to notice", took)
		}
		w.relay.SetPeerCheck(peersServe)
		if got := w.relay.pong().CutOff; got != peersServe {
			t.Errorf("with others serving %v, it at once says that it is cut off: %v", peersServe, got)
		}
		w.run(cutOffTimeout)
		if !w.relay.pong().CutOff {
			t.Errorf("with others serving %v, it never says that it is cut off", peersServe)
		}
	}
}

// To the proxies an outage looks like a partition that leaves them all with one minority. Their
// clients must try the other replicas, and must not all call on the few that are left in an outage.
func TestAProxyWithAMinorityInAnOutageNamesTheOtherReplicas(t *testing.T) {
	for _, addr := range []string{"", "proxy:1"} {
		w := newWorld()
		w.relay.Register(Registration{Addr: addr})
		w.only = "r2"
		w.run(2 * time.Second)
		w.relay.SetOutage(true)
		if pong := w.relay.pong(); !pong.CutOff || !slices.Equal(pong.Unreachable, []string{"a1", "a3"}) {
			t.Errorf("listed as %q, it says %v", addr, pong)
		}
	}
}

// Such a proxy cannot tell an outage from a partition that has left the other proxies on its side.
func TestAProxyThatHearsNoReplicaIsCutOffEvenInAnOutage(t *testing.T) {
	w := newWorld()
	w.relay.Register(Registration{Addr: "proxy:1"})
	w.alone = true
	w.run(2 * time.Second)
	w.relay.SetOutage(true)
	if !w.relay.pong().CutOff {
		t.Error("it keeps its clients")
	}
}

func TestARouterThatHasOftenChangedLinksOutwaitsALostPacket(t *testing.T) {
	w := newWorld()
	for range 20 {
		w.deaf = true
		w.run(200 * time.Millisecond)
		w.deaf = false
		w.run(5 * time.Second)
	}
	if w.tunnels < 2 || w.tunnels > 4 { // two, and two more once it has been forgiven
		t.Errorf("it dialled %d tunnels", w.tunnels)
	}
}

// The proxies were cut off one after another, so a client that has left the last may come to the first.
func TestAProxyNamesTheReplicasOnceTheOtherProxiesAreCutOffToo(t *testing.T) {
	w := newWorld()
	w.only = "r2"
	w.run(2 * time.Second)
	w.relay.SetPeerCheck(true)
	if pong := w.relay.pong(); !pong.CutOff || pong.Unreachable != nil {
		t.Errorf("while another proxy has a master, it says %v", pong)
	}
	w.relay.SetPeerCheck(false)
	if pong := w.relay.pong(); !pong.CutOff || len(pong.Unreachable) != 2 {
		t.Errorf("once none has, it says %v", pong)
	}
}

// CutOffFor ends HTTP requests, and the gateway's tests have a server that never says so.
func TestCutOffForIsZeroUnlessTheProxyIsCutOff(t *testing.T) {
	w := newWorld()
	w.relay.Register(Registration{Addr: "proxy:1"})
	want := func(cutOff bool, when string) {
		t.Helper()
		w.run(5 * time.Second)
		if got := w.relay.Stats().CutOffFor; (got > 0) != cutOff || got > 5*time.Second {
			t.Errorf("%s, it has been cut off for %v", when, got)
		}
	}
	want(false, "in a sound cell")
	w.alone = true
	want(true, "alone")
	w.alone = false
	want(false, "once it is back")
	w.vacant = true
	want(false, "during an election")
}
