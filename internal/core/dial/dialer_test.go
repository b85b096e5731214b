package dial

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// greetings does all that is due, with every connection made and every probe answered at once.
// It returns the handshakes that begin, and the attempts other than probes that are closed.
func greetings(d *Dialer, now clock.Instant) (begun []Action, closed []ID) {
	addrs, probes := map[ID]string{}, map[ID]bool{}
	for a, ok := d.Next(now); ok; a, ok = d.Next(now) {
		switch a.Verb {
		case Connect:
			addrs[a.Attempt] = a.Addr
			d.Connected(now, a.Attempt, a.Addr)
		case Greet:
			a.Addr = addrs[a.Attempt]
			begun = append(begun, a)
		case Close:
			if !probes[a.Attempt] {
				closed = append(closed, a.Attempt)
			}
		case Probe:
			probes[a.Attempt] = true
			d.Awake(a.Attempt)
		case LookUp, Use:
		}
	}
	return begun, closed
}

// A hello that was sent before there was a session names no cell, so its answer may be from any (P13).
func TestHandshakeFromBeforeASessionIsNotUsedForIt(t *testing.T) {
	d := expect.That(New(Caller{Cell: pb.CellID(1) + "@a:1,b:1"}, 0)).OK(t)
	first, _ := greetings(d, 0)
	now := clock.Instant(turn)
	second, _ := greetings(d, now)
	d.Answered(now, second[0].Attempt, &pb.Welcome{Cell: "prod", CellId: 1, NoMaster: true})
	for range 3 { // the other has its time in which to show a master, or a restoration
		now = now.Add(turn)
		if _, closed := greetings(d, now); len(closed) != 0 {
			t.Fatal("the first handshake did not go on beside a server with no master")
		}
	}
	if !d.isConnected() {
		t.Fatal("the second is not used")
	}
	d.Opened(now, "prod", 1)
	if _, closed := greetings(d, now); !slices.Contains(closed, first[0].Attempt) {
		t.Error("it goes on")
	}
	d.Disconnected(now)
	for _, next := range []*Dialer{d, d.Successor(0)} {
		if begun, _ := greetings(next, 2*now); begun[0].Cell != "prod" || begun[0].CellID != 1 {
			t.Errorf("a later hello is %+v", begun[0])
		}
	}
}

func TestNothingIsLearnedFromAServerWithNoCellOrOfAnother(t *testing.T) {
	for _, id := range []uint64{0, 2} {
		d := expect.That(New(Caller{Cell: "a:1,b:1,c:1"}, 0)).OK(t)
		begun, _ := greetings(d, 0)
		d.Answered(0, begun[0].Attempt, &pb.Welcome{Cell: "test", CellId: id, Replicas: []*pb.Address{{Addr: "x:1"}}, Proxies: []string{"y:1"}})
		if names := d.Names(); len(names) != 3 || d.isConnected() {
			t.Errorf("after an answer from cell %d it may dial %v", id, names)
		}
	}
}

func TestVoteWaitsForSlowerServersAndThenUsesTheFirstConnection(t *testing.T) {
	d := expect.That(New(Caller{Cell: "prod@a:1,b:1"}, 0)).OK(t)
	first, _ := greetings(d, 0)
	d.Answered(0, first[0].Attempt, &pb.Welcome{Cell: "prod", CellId: 1})
	greetings(d, 0)
	if greetings(d, clock.Instant(restorationWait-1)); d.isConnected() {
		t.Fatal("the other server, which may be of a second cell of that name, did not have its time")
	}
	if more, _ := greetings(d, clock.Instant(restorationWait)); len(more) > 0 || d.present.server != first[0].Addr {
		t.Errorf("it uses %q, and greets %v", d.present.server, more)
	}
}

func TestVoteGivesATurnEvenToAServerThatIsKnownToBeHung(t *testing.T) {
	d := expect.That(New(Caller{Cell: "a:1,b:1"}, 0)).OK(t)
	first, _ := greetings(d, 0)
	frozen := []string{map[string]string{"a:1": "b:1", "b:1": "a:1"}[first[0].Addr]}
	members := []*pb.Address{{Addr: "a:1"}, {Addr: "b:1"}}
	d.Answered(0, first[0].Attempt, &pb.Welcome{CellId: 1, Replicas: members, SilentReplicas: frozen, ReachedReplicas: frozen})
	if now, id := login(d, func(string) *pb.Welcome { return nil }); id != 1 || now != clock.Instant(turn) {
		t.Errorf("with half of its addresses silent, it took cell %d at %v", id, now)
	}
}

func TestLearnedAddressMustLeadToTheCellThatNamedIt(t *testing.T) {
	d := expect.That(New(Caller{Cell: "a:1"}, 0)).OK(t)
	begun, _ := greetings(d, 0)
	d.Answered(0, begun[0].Attempt, &pb.Welcome{CellId: 1, Replicas: []*pb.Address{{Addr: "b:1"}}, Error: &pb.Error{Code: pb.Code_OVERLOADED}})
	if begun, _ = greetings(d, 0); begun[0].Addr != "b:1" || begun[0].CellID != 1 {
		t.Errorf("the next hello is %+v", begun[0])
	}
}

func TestDialerRestsAfterAMoveThatFailed(t *testing.T) {
	d := expect.That(New(Caller{Cell: "a:1"}, 0)).OK(t)
	first, _ := greetings(d, 0)
	d.Answered(0, first[0].Attempt, &pb.Welcome{CellId: 1})
	d.Opened(0, "", 1)
	d.Move(0, &pb.Move{To: "b:1"})
	move, _ := greetings(d, 0)
	d.Failed(0, move[0].Attempt, errSilent, false)
	if greetings(d, 0); d.effort != nil {
		t.Error("it keeps its table, whose counts would be old at the next fault")
	}
}

func TestEveryNameThatMayBeDialledIsListed(t *testing.T) {
	for placement, want := range map[Placement]string{Spread: "given:1 proxy:1 new:1 old:1", Sticky: "given:1 new:1 old:1", Pinned: "given:1"} {
		d := expect.That(New(Caller{Cell: "prod@given:1,10.0.0.1:1", Placement: placement}, 0)).OK(t)
		d.learn(&pb.Welcome{Replicas: []*pb.Address{{Addr: "old:1"}}, Proxies: []string{"proxy:1"}})
		d.LearnReplicas([]*pb.Address{{Addr: "new:1"}})
		if got := strings.Join(d.Names(), " "); got != want {
			t.Errorf("with placement %d it lists %s", placement, got)
		}
	}
}

// region returns the address of a cell of eighty proxies, and what each of them answers.
func region() (string, *pb.Welcome) {
	w := &pb.Welcome{Cell: "prod", CellId: 1}
	for i := range 80 {
		w.LiveProxies = append(w.LiveProxies, fmt.Sprintf("10.0.0.%d:7400", i))
	}
	for i := range 5 {
		w.Replicas = append(w.Replicas, &pb.Address{Addr: fmt.Sprintf("10.0.1.%d:7400", i)})
	}
	w.Proxies = w.LiveProxies[:6]
	return strings.Join(w.LiveProxies, ","), w
}

// With no master each client greets a second server, for its vote.
func TestFleetSpreadsItsGreetingsEvenly(t *testing.T) {
	cell, w := region()
	w.NoMaster = true
	counts := map[string]int{}
	for seed := range uint64(4000) {
		d := expect.That(New(Caller{Cell: cell}, seed)).OK(t)
		first, _ := greetings(d, 0)
		d.Answered(0, first[0].Attempt, w)
		second, _ := greetings(d, 0)
		counts[first[0].Addr]++
		counts[second[0].Addr]++
	}
	for _, addr := range w.LiveProxies {
		if n := counts[addr]; n < 60 || n > 140 {
			t.Errorf("%s had %d greetings, where the mean is 100", addr, n)
		}
	}
}

func BenchmarkLogin(b *testing.B) {
	cell, w := region()
	for name, cell := range map[string]string{"bare": cell, "id": pb.CellID(1) + "@" + cell} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				d, _ := New(Caller{Cell: cell, LooksUp: true}, 0)
				login(d, func(string) *pb.Welcome { return w })
				d.Names()
				if d.Opened(0, "prod", 1); !d.isConnected() || d.effort != nil {
					b.Fatal("it is not at rest")
				}
			}
		})
	}
}

func TestACallerWhoseTimerIsLateGivesItsServerLonger(t *testing.T) {
	d := expect.That(New(Caller{Cell: "a:1,b:1"}, 0)).OK(t)
	greetings(d, 0)
	const late = 2 * time.Second
	d.RanLate(late)
	if begun, _ := greetings(d, clock.Instant(turn+late)); len(begun) != 0 || d.Deadline() != clock.Instant(lagFactor*late) {
		t.Fatalf("it began %v, and waits until %v", begun, d.Deadline())
	}
	d.RanLate(late)
	if begun, _ := greetings(d, d.Deadline().Add(late)); len(begun) != 1 {
		t.Errorf("one that is always late began %v", begun)
	}
}

// The session does not hang up then, so others that hold the process's spare sockets could keep it on a dead connection.
func TestASessionWhoseRenewalIsOverdueMayAlwaysDial(t *testing.T) {
	d := expect.That(New(Caller{Cell: pb.CellID(1) + "@a:1,b:1", MayHaveMore: func(int) bool { return false }}, 0)).OK(t)
	first, _ := greetings(d, 0)
	d.Answered(0, first[0].Attempt, &pb.Welcome{Cell: "prod", CellId: 1})
	greetings(d, 0)
	d.Opened(0, "prod", 1)
	d.Search(session.SearchOverdue, nil)
	if begun, _ := greetings(d, clock.Instant(turn)); len(begun) != 1 {
		t.Errorf("it began %d handshakes", len(begun))
	}
}

// The restoration's answer may be waiting to be read.
func TestCallerThatWasStalledDoesNotTakeTheOldCell(t *testing.T) {
	d := expect.That(New(Caller{Cell: pb.CellID(1) + "@a:1,b:1"}, 0)).OK(t)
	first, _ := greetings(d, 0)
	other := map[string]string{"a:1": "b:1", "b:1": "a:1"}[first[0].Addr]
	frozen := []string{other}
	d.Answered(0, first[0].Attempt, &pb.Welcome{Cell: "prod", CellId: 1, Replicas: []*pb.Address{{Addr: other}}, SilentReplicas: frozen, ReachedReplicas: frozen})
	greetings(d, 0)
	now := d.Deadline().Add(stagger)
	d.RanLate(stagger)
	if greetings(d, now); d.isConnected() {
		t.Error("it took the cell as soon as it woke")
	}
	now = d.Deadline()
	d.RanLate(0)
	if greetings(d, now); !d.isConnected() || now >= clock.Instant(turn) {
		t.Errorf("at %v it is connected: %v", now, d.isConnected())
	}
}

// An application's dialer may give connections that cannot be half closed.
func TestHeldServerThatAnswersNoProbeIsGreetedAgainAndKeptAsALastResort(t *testing.T) {
	cell, w := region()
	d := expect.That(New(Caller{Cell: cell}, 0)).OK(t)
	first, _ := greetings(d, 0)
	d.Answered(0, first[0].Attempt, w)
	greetings(d, 0)
	if probe, _ := d.Next(clock.Instant(2 * turn)); probe.Verb != Probe || probe.Addr != first[0].Addr {
		t.Fatalf("while it waits, it asks for %+v", probe)
	}
	begun, _ := greetings(d, clock.Instant(restorationWait))
	if d.isConnected() || !slices.ContainsFunc(begun, func(a Action) bool { return a.Addr == first[0].Addr }) {
		t.Fatalf("it uses %q, and began %v", d.present.server, begun)
	}
	if greetings(d, clock.Instant(restorationWait+turn+stagger)); d.present.server != first[0].Addr {
		t.Errorf("when no other has answered, it uses %q", d.present.server)
	}
}
