package dial

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// A caller runs a real session in a scenario, in place of the one that run imitates. Its proxy, p0, has just vanished.
type caller struct {
	*run
	t       *testing.T
	session *session.Session
}

func newCaller(t *testing.T, text string, seed uint64, wasBusy bool) *caller {
	r := &run{scenario: parseScenario(text), rand: rand.New(rand.NewPCG(seed, 1)), conns: map[ID]*conn{}, isPrelude: true}
	r.servers = []string{"p0", "r0", "r1", "r2", "r3", "r4"}
	r.dialer = expect.That(New(r.caller(), seed)).OK(t)
	r.until(r.now.Add(time.Minute))
	r.dialer.Opened(r.now, "cell", 1)
	r.isPrelude = false
	r.result = result{}
	r.present = nil

	s := session.New(r.now, session.Config{Rand: r.rand, Notify: func(session.State) {}})
	s.Connected(r.now)
	s.Flush(func(*pb.ClientFrame, bool) {})
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	s.Receive(r.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: 1, Opened: &pb.Opened{Secret: 1, Leases: leases}}}})
	s.Receive(r.now, &pb.ServerFrame{Pong: true, Busy: wasBusy})
	return &caller{r, t, s}
}

// call returns how long it takes for a change to be sent to a server that is well.
func (c *caller) call() time.Duration {
	began := c.now
	write := &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}
	c.session.Change(c.now, write, func(_ *pb.Reply, err error) { c.t.Fatalf("the call ended: %v", err) })
	for c.present == nil || c.kindOf(c.present) != "well" {
		if c.now.Sub(began) > time.Minute {
			break
		}
		c.step()
	}
	return c.now.Sub(began)
}

// step takes a millisecond. Any server that the session is at, but p0, answers a ping by saying that it is cut off.
func (c *caller) step() {
	c.now = c.now.Add(time.Millisecond)
	events := c.events
	c.events = nil
	for _, e := range events {
		if e.at > c.now {
			c.events = append(c.events, e)
		} else {
			e.do()
		}
	}
	if c.now >= c.session.Deadline() && c.session.Tick(c.now) {
		c.dialer.Disconnected(c.now)
	}
	isPinged := false
	c.session.Flush(func(f *pb.ClientFrame, _ bool) { isPinged = isPinged || f.Ping })
	if isPinged && c.present != nil {
		c.session.Receive(c.now, &pb.ServerFrame{Pong: true, NoMaster: true, CutOff: true})
	}
	search := c.session.TakeSearch()
	c.dialer.Search(search, nil)
	if search != session.NoSearch && c.session.IsSearchLate() {
		c.dialer.Hurry(c.now)
	}
	for a, ok := c.dialer.Next(c.now); ok; a, ok = c.dialer.Next(c.now) {
		if a.Verb != Use {
			c.do(a)
			continue
		}
		c.present = c.conns[a.Attempt]
		delete(c.conns, a.Attempt)
		c.session.Connected(c.now)
	}
}

// checkCallsBesideAnIsolatedMaster has r0 cut off from the other replicas, and not from clients.
func checkCallsBesideAnIsolatedMaster(t *testing.T, proxyWasBusy bool) error {
	for seed := range uint64(50) {
		c := newCaller(t, "proxies 1\nfault p0 drops\nfault r0 no-master", seed, proxyWasBusy)
		if took := c.call(); took > 5*time.Second {
			return fmt.Errorf("with seed %d a call waited %v, and %v were dialled", seed, took, c.dialled)
		}
	}
	return nil
}

func TestCallPassesAProxyThatVanishesBesideAnIsolatedMaster(t *testing.T) {
	if err := checkCallsBesideAnIsolatedMaster(t, false); err != nil {
		t.Error(err)
	}
}

// The search begins late and takes any server. The session then allows that one as much time as a busy one.
func TestKnownIssueBusyProxyVanishesBesideAnIsolatedMaster(t *testing.T) {
	knownbug.Expect(t, func() error { return checkCallsBesideAnIsolatedMaster(t, true) })
}
