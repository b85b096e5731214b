package dial

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func restorationOfCell1() *pb.Welcome {
	return &pb.Welcome{Cell: "prod.1", CellId: 1 << 40, Ancestors: []uint64{1, 2}}
}

func TestLookoutLeavesOnlyForARestorationThatServes(t *testing.T) {
	givenUp := restorationOfCell1()
	givenUp.NoMaster = true
	for name, c := range map[string]struct {
		answer            *pb.Welcome
		leaves, asksAgain bool
	}{
		"its own cell":          {answer: &pb.Welcome{CellId: 1}},
		"a copy":                {answer: &pb.Welcome{Cell: "prod.1", CellId: 9}},
		"another's":             {answer: &pb.Welcome{CellId: 9, Ancestors: []uint64{7, 8}}},
		"a server of no cell":   {answer: &pb.Welcome{}, asksAgain: true},
		"one with no master":    {answer: givenUp, asksAgain: true},
		"a proxy that left it":  {answer: &pb.Welcome{ReplacedCell: 1}, leaves: true, asksAgain: true},
		"one that left another": {answer: &pb.Welcome{ReplacedCell: 9}, asksAgain: true},
		"a restoration":         {answer: restorationOfCell1(), leaves: true, asksAgain: true},
	} {
		l := newLookout("a:1,x:1", 1, 1, []string{"x:1"}, 0)
		l.Targets()
		leaves := l.Answered("x:1", c.answer) != nil
		if asksAgain := l.Pause() < time.Minute; leaves != c.leaves || asksAgain != c.asksAgain {
			t.Errorf("after the answer of %s, it leaves: %v, and asks again soon: %v", name, leaves, asksAgain)
		}
	}
}

func TestLookoutGreetsASilentServerEverMoreSeldom(t *testing.T) {
	l := newLookout("x:1", 1, 1, []string{"x:1"}, 0)
	var greetings int
	for age := time.Duration(0); age < 24*time.Hour; greetings++ {
		pause := l.Pause()
		if pause > max(2*age, 3*time.Second) {
			t.Fatalf("at the age of %v it waits for %v", age, pause)
		}
		age += pause
		if targets := l.Targets(); !slices.Equal(targets, []string{"x:1"}) {
			t.Fatalf("it greets %v", targets)
		}
	}
	if greetings > 125 {
		t.Errorf("it made %d greetings in a day", greetings)
	}
}

func TestLookoutComesRoundToEveryAddressInTime(t *testing.T) {
	cell, w := region()
	l := newLookout(cell, 1, 1, nil, 0)
	var greeted []string
	for range w.LiveProxies {
		if pause := l.Pause(); pause < 10*time.Minute {
			t.Fatalf("with no silent server it waits only %v", pause)
		}
		greeted = append(greeted, l.Targets()...)
	}
	if slices.Sort(greeted); !slices.Equal(greeted, slices.Sorted(slices.Values(w.LiveProxies))) {
		t.Errorf("it greeted %v", greeted)
	}
}

// login answers every greeting at once, unless there is no answer, and returns the cell that is used, or zero.
func login(d *Dialer, answerAt func(addr string) *pb.Welcome) (now clock.Instant, id uint64) {
	for !d.isConnected() && d.Refusal() == nil {
		begun, _ := greetings(d, now)
		for _, a := range begun {
			if w := answerAt(a.Addr); w != nil {
				d.Answered(now, a.Attempt, w)
			}
		}
		if len(begun) == 0 && !d.isConnected() {
			now = d.Deadline()
		}
	}
	if !d.isConnected() {
		return now, 0
	}
	return now, d.met
}

// oldCellBeside answers for cell 1 at a:1, and says that it hears x:1 too. There the caller finds something else.
func oldCellBeside(atX *pb.Welcome) func(string) *pb.Welcome {
	old := &pb.Welcome{Cell: "prod", CellId: 1, Replicas: []*pb.Address{{Addr: "a:1"}, {Addr: "x:1"}}}
	return func(addr string) *pb.Welcome { return map[string]*pb.Welcome{"a:1": old, "x:1": atX}[addr] }
}

func TestServerThatWasPassedOverIsLeftToTheLookout(t *testing.T) {
	d := expect.That(New(Caller{Cell: pb.CellID(1) + "@a:1,x:1"}, 0)).OK(t)
	now, _ := login(d, oldCellBeside(nil))
	if targets := d.Opened(now, "prod", 1).Targets(); !slices.Equal(targets, []string{"x:1"}) {
		t.Errorf("it goes on to greet %v", targets)
	}
}

func TestLaterSessionDoesNotTakeACellThatHasBeenRestoredMeanwhile(t *testing.T) {
	for seed := range uint64(10) {
		d := expect.That(New(Caller{Cell: pb.CellID(1) + "@a:1,x:1"}, seed)).OK(t)
		now, _ := login(d, oldCellBeside(nil))
		d.Opened(now, "prod", 1)
		next := d.Successor(seed)
		if _, id := login(next, oldCellBeside(restorationOfCell1())); id != 0 || next.Replaced() == nil {
			t.Fatalf("it used cell %d", id)
		}
		if _, id := login(next.Successor(seed), oldCellBeside(nil)); id != 0 {
			t.Fatal("it went back to the old cell when the restoration fell silent")
		}
	}
}

func TestLaterSessionDoesNotTakeACellThatAProxyHasLeft(t *testing.T) {
	left := &pb.Welcome{Error: pb.Errorf(pb.Code_OVERLOADED, "restored"), ReplacedCell: 1}
	for seed := range uint64(10) {
		d := expect.That(New(Caller{Cell: pb.CellID(1) + "@a:1,x:1"}, seed)).OK(t)
		now, _ := login(d, oldCellBeside(nil))
		d.Opened(now, "prod", 1)
		next := d.Successor(seed)
		if _, id := login(next, oldCellBeside(left)); id != 0 || next.Replaced() == nil {
			t.Fatalf("it used cell %d", id)
		}
	}
}

func TestNameThatHasMovedIsGreetedThoughTheCellHearsIt(t *testing.T) {
	_, old := region()
	old.LiveProxies = nil
	for i := range namedProxySample {
		old.LiveProxies = append(old.LiveProxies, fmt.Sprintf("p%d.test:1", i))
	}
	for seed := range uint64(50) {
		d := expect.That(New(Caller{Cell: pb.CellID(1) + "@" + strings.Join(old.LiveProxies, ",")}, seed)).OK(t)
		_, id := login(d, func(addr string) *pb.Welcome {
			return map[bool]*pb.Welcome{true: restorationOfCell1(), false: old}[addr == "p4.test:1"]
		})
		if id == 1 {
			t.Fatalf("with seed %d it took the old cell", seed)
		}
	}
}

// Until it answers, a restoration cannot be told from a dead server, beside which a caller must be served within 5 s.
func TestKnownIssueRestorationThatStaysSilentIsPassedOver(t *testing.T) {
	d := expect.That(New(Caller{Cell: pb.CellID(1) + "@a:1,x:1"}, 0)).OK(t)
	knownbug.Expect(t, func() error {
		if _, id := login(d, oldCellBeside(nil)); id == 1 {
			return errors.New("it took the old cell")
		}
		return nil
	})
}

// The old cell still hears a proxy of its own at that address, in its own network.
func TestKnownIssueRestorationAtOneAddressOfALargeFleetIsMissed(t *testing.T) {
	cell, old := region()
	d := expect.That(New(Caller{Cell: pb.CellID(1) + "@" + cell}, 0)).OK(t)
	knownbug.Expect(t, func() error {
		_, id := login(d, func(addr string) *pb.Welcome {
			return map[bool]*pb.Welcome{true: restorationOfCell1(), false: old}[addr == old.LiveProxies[0]]
		})
		if id == 1 {
			return errors.New("it took the old cell")
		}
		return nil
	})
}

// The client was given only that proxy, which answered, and has since moved to a server that it learned of.
func TestKnownIssueClientThatHasLeftItsProxyHearsLateOfTheRestoration(t *testing.T) {
	l := newLookout("proxy:1", 1, 1, nil, 0)
	knownbug.Expect(t, func() error {
		if pause := l.Pause(); pause > time.Minute {
			return fmt.Errorf("it greets that proxy only after %v", pause)
		}
		return nil
	})
}
