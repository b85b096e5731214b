package master_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// proxyLink is how the link between a cell's proxy and its master behaves.
type proxyLink struct {
	closed, losesUplinks, losesDownlinks bool
	heartbeatAt                          clock.Instant
}

// otherLink is that of a second proxy, which has no clients and only answers heartbeats.
const otherLink = master.LinkID(9)

func (c *cell) fromOtherProxy(up *pb.Uplink) {
	up.Epoch, up.ProxyId = c.master.Epoch(), 2
	c.master.Receive(c.now, otherLink, up)
}

func (c *cell) linkUp() {
	c.proxyLink.closed, c.proxyLink.heartbeatAt = false, 0
	c.master.LinkUp(c.now, link)
	if c.otherProxy {
		c.master.LinkDown(otherLink)
		c.master.LinkUp(c.now, otherLink)
	}
	c.heartbeat()
}

func (c *cell) linkDown() {
	c.proxyLink.closed = true
	c.master.LinkDown(link)
	c.relay.LinkDown("master")
}

func (c *cell) heartbeat() {
	if c.now >= c.proxyLink.heartbeatAt {
		c.proxyLink.heartbeatAt = c.now.Add(pb.Heartbeat)
		c.toProxy(&pb.Downlink{Report: &pb.Report{Status: &pb.ReplicaStatus{Epoch: c.master.Epoch()}}})
		if c.otherProxy {
			c.fromOtherProxy(&pb.Uplink{Echo: true})
		}
	}
}

func (c *cell) toProxy(d *pb.Downlink) {
	if !c.proxyLink.closed && !c.proxyLink.losesDownlinks {
		c.relay.FromReplica("master", d)
	}
}

func (c *cell) handOver() {
	handover := c.master.HandoverState(c.now)
	c.depose()
	c.elect(handover)
}

// runLeases runs a script's command about leases or the proxy's link, and reports false for any other.
func (c *cell) runLeases(verb string, args []string) bool {
	switch verb {
	case "break-link":
		c.linkDown()
	case "lose-uplinks":
		c.proxyLink.losesUplinks = true
	case "lose-downlinks", "regain-downlinks":
		c.proxyLink.losesDownlinks = verb == "lose-downlinks"
	case "new-link": // one that works
		c.linkDown()
		c.proxyLink = proxyLink{}
		c.linkUp()
	case "other-proxy":
		c.otherProxy, c.overhear = true, func(*pb.Downlink) {}
		c.master.LinkUp(c.now, otherLink)
	case "late-keepalive": // the other proxy delivers one that the master cannot tell from a new one, unless a stamp is given
		cl, stamp := c.client(args[0]), int64(c.now)
		if len(args) > 1 {
			stamp = int64(c.duration(args[1]))
		}
		c.fromOtherProxy(&pb.Uplink{KeepAlives: &pb.KeepAlives{Sessions: []uint64{pb.Token(cl.session.Secret(), cl.who)}, Stamps: []int64{stamp}}})
	case "grace": // for the next master
		c.leases = &pb.Leases{Session: c.leases.Session, Cache: c.leases.Cache, Grace: int64(c.duration(args[0]))}
	case "lag":
		c.master.Lagged(c.now, c.duration(args[0]))
	case "lease": // that the clients which are opened next ask for
		c.askedLease = c.duration(args[0])
	case "own-grace": // likewise
		c.askedGrace = c.duration(args[0])
	case "granted-grace":
		cl := c.client(args[0])
		c.say(cl, "grace period of %v", cl.session.Grace())
	case "granted":
		cl := c.client(args[0])
		c.say(cl, "lease of %v", cl.session.Granted())
	case "grace-status":
		fmt.Fprintf(&c.out, "status: %q\n", c.master.GraceStatus(c.now))
	case "repeat": // times, and commands with semicolons between them
		times, err := strconv.Atoi(args[0])
		if err != nil {
			c.t.Fatal(err)
		}
		for range times {
			for command := range strings.SplitSeq(strings.Join(args[1:], " "), ";") {
				c.run(strings.Fields(command))
				c.settle()
			}
		}
	default:
		return false
	}
	return true
}

// openSilent opens sessions that have no client, through the cell's proxy.
func (c *cell) openSilent(sessions int) {
	for opened := 0; opened < sessions; c.advance(tick) {
		up := &pb.Uplink{Epoch: c.master.Epoch()}
		for ; opened < sessions && len(up.Calls) < 256; opened++ {
			open := &pb.Open{Nonce: uint64(opened), Principal: administrator}
			up.Calls = append(up.Calls, &pb.Call{Client: 1 << 40, Request: &pb.Request{Id: uint64(opened + 1), Open: open}})
		}
		c.uplinks = append(c.uplinks, up)
	}
}

const tooManyToList = 3000

func TestSessionsLeftOutOfTheNoteKeepTheirGracePeriod(t *testing.T) {
	c := newCell(t)
	c.openSilent(tooManyToList)
	c.script("break-link\nadvance 5s")
	if size := c.master.HandoverState(c.now).SizeVT(); size > 24<<10 {
		t.Errorf("the note has %d bytes", size)
	}
	c.script("handover\nadvance 50s")
	if n := c.state.Sessions.Len(); n != tooManyToList {
		t.Fatalf("%d sessions of %d are left, 55 s after their proxy was cut off", n, tooManyToList)
	}
	c.script("repeat 9 handover; advance 5s")
	if n := c.state.Sessions.Len(); n != 0 {
		t.Errorf("%d sessions are left after 100 s", n)
	}
}

func TestDeadHolderIsListedAmongManyDead(t *testing.T) {
	c := newCell(t)
	c.openSilent(tooManyToList)
	c.script("open a b\nadvance 50ms\na write /l x\na acquire /l\nadvance 50ms\nb acquire /l\nadvance 50ms\na freeze")
	c.openSilent(tooManyToList)
	c.script("repeat 4 advance 4s; handover")
	if c.client("b").grants["/l"] == nil {
		t.Error("the lock has not moved 16 s after its holder died")
	}
}

// Many sessions that are cut off at each handover are no reason to keep one whose own grace period is over.
func TestOthersGracePeriodsKeepNoDeadHolderForEver(t *testing.T) {
	c := newCell(t)
	c.script("open a b\na write /l x\na acquire /l\nb acquire /l\na freeze")
	for range 12 {
		handover := c.master.HandoverState(c.now)
		handover.UnlistedGrace = int64(time.Minute)
		c.depose()
		c.elect(handover)
		c.advance(5 * time.Second)
	}
	if c.client("b").grants["/l"] == nil {
		t.Error("the lock has not moved 60 s after its holder died")
	}
}

func BenchmarkHandoverState(b *testing.B) {
	st := state.New()
	for i := range uint64(1_000_000) {
		open := &pb.Command{Open: &pb.Open{Nonce: i, Principal: administrator}}
		st.Apply(1, &pb.Batch{Epoch: st.Epoch(1), Commands: []*pb.Command{open}})
	}
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	st.Apply(1, &pb.Batch{Epoch: st.Epoch(1), Commands: []*pb.Command{{Leases: leases}}})
	now := clock.Instant(time.Hour)
	m := master.New(now, st.Epoch(2), st, master.Config{Leases: leases}, nil, &master.WaitHistory{})
	m.LinkUp(now, link)
	all := &pb.KeepAlives{}
	for _, sess := range st.Sessions.Slots() {
		all.Sessions, all.Stamps = append(all.Sessions, sess.Token), append(all.Stamps, 1)
	}
	m.Receive(now, link, &pb.Uplink{Epoch: m.Epoch(), ProxyId: 1, KeepAlives: all})
	for name, silence := range map[string]time.Duration{"all renewed": 0, "all cut off": 5 * time.Second} {
		b.Run(name, func(b *testing.B) {
			var note *pb.HandoverState
			for b.Loop() {
				note = m.HandoverState(now.Add(silence))
			}
			b.ReportMetric(float64(note.SizeVT()), "bytes/note")
		})
	}
}

// The clients ping their proxy while the master stalls. If it took that for a sign that it was busy, they would be slow to leave it.
func TestClientsLeaveAProxyThatHangsJustAfterTheMasterStalled(t *testing.T) {
	c := newCell(t)
	for i := range 100 {
		c.script(fmt.Sprint("open c", i, "\nadvance 20ms"))
	}
	c.script("advance 3s\nstall\nadvance 1s\nresume\nadvance 10ms")
	for _, cl := range c.clients {
		c.script(fmt.Sprintf("%s cut\n%[1]s write /%[1]s x", cl.name))
	}
	last := c.lastConn
	c.advance(3 * time.Second)
	for _, cl := range c.clients {
		if cl.conn <= last {
			t.Fatalf("%s is still at its proxy after 3 s", cl.name)
		}
	}
}

func TestNewSessionExpiresAmongLongerLeases(t *testing.T) {
	r := newRig(t, version.Floor)
	first := r.sessions("p", 1)[0]
	r.must(first, &pb.Change{Close: true})
	for range 2 * pb.DefaultSessionLease / tick { // the sweep finds no lease in the page that will ever end
		r.tick(tick)
	}
	silent := r.sessions("p", 1)[0]
	r.until("the silent session's end", func() bool { return r.state.Session(silent) == nil })
}
