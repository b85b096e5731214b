package master_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// P9: the master holds a watch's read for as long as its name is busy, and a client has room for only so many such reads.
func TestWatchesOfManyBusyNamesDelayNoOther(t *testing.T) {
	const names = 300
	c := newCell(t)
	c.script("open a b c w\nw write /leader 0")
	var leader string
	c.watch("a", "/leader", &leader)
	told := make([]string, names)
	for i := range names {
		for range 2 { // a client that reads many names once each does not cache them
			c.script(fmt.Sprintf("b read /%d\nc read /%[1]d", i))
		}
		c.watch("a", numbered(i), &told[i])
	}
	for round := range 8 {
		for i := range names {
			c.script(fmt.Sprintf("w write /%d %d", i, round))
		}
		c.script(fmt.Sprintf("advance 200ms\nw write /leader %d\nadvance 200ms", round))
		if want := fmt.Sprint(round); leader != want || told[names-1] != want {
			t.Fatalf("200 ms after version %s, the watch of a quiet name has %q and that of a busy one %q", want, leader, told[names-1])
		}
	}
}

// P11: a leader's file that is deleted and created again changes twice in a row.
func TestLargeFanoutsDoNotDelayTheWatchersOfASmallOne(t *testing.T) {
	c := newWatchedCell(t, 1500)
	c.script("open a w\nadvance 100ms\nw write /leader old")
	var leader string
	c.watch("a", "/leader", &leader)
	for revision := c.write("/f"); c.current(*revision) == len(c.seen); {
		revision = c.write("/f") // until fan-outs are over their budget
	}
	for _, next := range []string{"one", "two", "three"} {
		c.script("w write /leader " + next + "\nadvance 10ms")
		if leader != next {
			t.Fatalf("its only watcher has %q, and not yet %q", leader, next)
		}
	}
}

// P11: watchers are put off for each session that watches, and not for each read that one of them has left waiting.
func TestOneSessionsManyReadsDoNotDelayAnothersWatch(t *testing.T) {
	c := newWatchedCell(t, 1500)
	c.script("open a w hostile\nadvance 100ms\nw write /leader old")
	var leader string
	c.watch("a", "/leader", &leader)
	for revision := c.write("/f"); c.current(*revision) == len(c.seen); {
		revision = c.write("/f") // until fan-outs are over their budget
	}
	c.script("w write /leader one\nadvance 10ms\nw write /leader two\nadvance 10ms")
	busy := &pb.Read{Name: "/leader", Interest: 1 << 20, Wait: true, Known: c.state.Lookup("/leader").Version()}
	for range 100 {
		c.client("hostile").session.Fetch(c.now, busy, func(*session.Answer, error) {})
	}
	c.write("/f")
	if c.script("w write /leader three\nadvance 20ms"); leader != "three" {
		t.Fatalf("20 ms after a change to a name that two sessions watch, one has %q", leader)
	}
}

// A watcher that is slower than the changes always has news when it asks, and never waits for a change.
func TestWatcherThatIsAlwaysBehindIsPutOffToo(t *testing.T) {
	c := newWatchedCell(t, 1500)
	for revision, writes := c.write("/f"), 1; c.current(*revision) == len(c.seen) && writes < 100; writes++ {
		revision = c.write("/f") // until fan-outs are over their budget
	}
	var got uint64
	latest := c.write("/f")
	behind := &pb.Read{Name: "/f", Interest: 1 << 20, Wait: true, Known: 1}
	c.clients[1].session.Fetch(c.now, behind, func(a *session.Answer, _ error) { got = a.Version })
	if c.settle(); got != 0 {
		t.Error("it was answered at once, though fan-outs are over their budget")
	}
	if c.advance(1100 * time.Millisecond); got != *latest {
		t.Errorf("after a second it has version %d, not %d", got, *latest)
	}
}

func TestWatcherThatHasWaitedAtItsProxyIsNotPutOffAgain(t *testing.T) {
	c := newWatchedCell(t, 1500)
	for revision, writes := c.write("/f"), 1; c.current(*revision) == len(c.seen) && writes < 100; writes++ {
		revision = c.write("/f") // until fan-outs are over their budget
	}
	c.write("/f")
	const fresh, overdue = 1 << 40, 1<<40 + 1
	var answered []uint64
	c.overhear = func(d *pb.Downlink) {
		for _, r := range d.Replies {
			answered = append(answered, r.Ids...)
		}
	}
	const other = master.LinkID(99)
	c.master.LinkUp(c.now, other)
	up := &pb.Uplink{Epoch: c.master.Epoch(), Tracker: 99, Reads: true}
	for id, waited := range map[uint64]time.Duration{fresh: time.Microsecond, overdue: time.Second} {
		behind := &pb.Request{Id: id, Read: &pb.Read{Name: "/f", Interest: 1 << 20, Wait: true, Known: 1}}
		up.Calls = append(up.Calls, &pb.Call{Session: pb.Token(c.clients[1].session.Secret(), administrator), Request: behind, Waited: int64(waited)})
	}
	c.master.Receive(c.now, other, up)
	if c.settle(); !slices.Contains(answered, overdue) || slices.Contains(answered, fresh) {
		t.Errorf("the reads %v were answered at once, want only %d", answered, uint64(overdue))
	}
}

// P12: a client of an earlier release keeps no answer that it may not cache, so its reads never say that they know the version.
func TestReadsOfOldClientsLetABusyNameBeCachedAgain(t *testing.T) {
	c := newCell(t)
	c.script("open a w\nw write /f one\na read /f\nw write /f two\nw write /f three")
	reads, cacheable := 0, false
	for ; !cacheable; reads++ {
		if reads == 10 {
			t.Fatal("its only cacher has read one version ten times, and may not cache it")
		}
		c.client("a").session.Fetch(c.now, &pb.Read{Name: "/f", Interest: 1 << 20}, func(a *session.Answer, _ error) { cacheable = a.Cacheable })
		c.settle()
	}
	if reads == 1 {
		t.Error("the name was not busy")
	}
}

// A change costs each watcher an invalidation and an answer, though one read brings the answer for all of them.
func TestFanoutsWithinTheirBudgetMakeNoNameBusy(t *testing.T) {
	const watchers, framesPerSecond = 1500, 19_000
	c := newWatchedCell(t, watchers)
	c.wideFrom = 1
	c.depose()
	c.elect(nil)
	var stats master.Stats
	c.master.RecordStatsIn(&stats)
	c.advance(5 * time.Second)
	for i := range 50 {
		began := c.now
		if revision := c.write("/f"); c.current(*revision) != watchers {
			t.Fatalf("after change %d only %d watchers are current", i, c.current(*revision))
		}
		c.advance(2*watchers*time.Second/framesPerSecond - c.now.Sub(began))
	}
	if stats.BecameBusy != 0 {
		t.Errorf("it became busy %d times", stats.BecameBusy)
	}
}
