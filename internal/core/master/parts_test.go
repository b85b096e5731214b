package master

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/lease"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// These tests take the parts one at a time, with no Master.

const (
	term                = 1
	start clock.Instant = 1
)

// A fixture is a state in which every session caches /f, and the two tables, with one link.
type fixture struct {
	state    *state.State
	epoch    uint64
	links    *link.Table
	sessions *lease.Table
	opened   []*state.Session
}

func newFixture(sessions uint64) *fixture {
	f := &fixture{state: state.New(), links: &link.Table{}}
	f.epoch = f.state.Epoch(term)
	leases := &pb.Leases{Session: int64(12 * time.Second), Cache: int64(8 * time.Second), Grace: int64(45 * time.Second)}
	f.state.Apply(term, &pb.Batch{Epoch: f.epoch, Commands: []*pb.Command{{Leases: leases}}})
	f.sessions = lease.NewTable(start, f.state, leases, LeaseBounds{}, nil)
	l := f.links.Add(1)
	f.sessions.Receive(start, l, &pb.Uplink{})
	for i := range sessions {
		open := &pb.Open{Nonce: i, Principal: &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}}
		sess := f.state.Apply(term, &pb.Batch{Epoch: f.epoch, Commands: []*pb.Command{{Open: open}}})[0].Opened
		f.state.Apply(term, &pb.Batch{Epoch: f.epoch, AddedInterests: []*pb.Interest{{Session: sess.Token, Name: "/f", Number: 1}}})
		f.sessions.Add(start, sess, l)
		f.opened = append(f.opened, sess)
	}
	return f
}

func (f *fixture) invalidator() *invalidator {
	return newInvalidator(f.epoch, f.state, f.sessions, f.links, nil, &Stats{})
}

func (f *fixture) ack(sess *state.Session) []uint64 {
	return f.sessions.Of(sess).Acknowledge(1, nil)
}

func expectChanges(t *testing.T, when string, got []*change, want ...*change) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("%s: the changes that are ready are %v, not %v", when, got, want)
	}
}

func TestInvalidatorReturnsChangesAtTheLastAcknowledgement(t *testing.T) {
	f := newFixture(2)
	iv, first, second := f.invalidator(), &change{command: &pb.Command{}}, &change{command: &pb.Command{}}
	if !iv.begin(start, &change{command: &pb.Command{}}, []string{"/uncached"}) {
		t.Error("a change to a name that nobody caches has to wait")
	}
	if iv.begin(start, first, []string{"/f"}) || iv.begin(start, second, []string{"/f"}) {
		t.Fatal("a change did not wait for its cachers")
	}
	iv.endTurn(start)
	if sent := f.links.Find(1).UrgentBatch().Fanouts; len(sent) != 1 || len(sent[0].Sessions) != 2 {
		t.Errorf("two changes should share one invalidation of two cachers, but this was sent: %v", sent)
	}
	expectChanges(t, "after one acknowledgement", iv.acknowledged(start, f.ack(f.opened[0])).changes)
	expectChanges(t, "after both", iv.acknowledged(start, f.ack(f.opened[1])).changes, first, second)
	expectChanges(t, "after a repeat", iv.acknowledged(start, f.ack(f.opened[1])).changes)

	iv.end(start, "/f")
	if isBlocked, _ := iv.Blocks(f.opened[0], "/f", ""); !isBlocked {
		t.Error("the name may be cached while the second change is on its way")
	}
	iv.end(start, "/f")
	if isBlocked, _ := iv.Blocks(f.opened[0], "/f", ""); isBlocked {
		t.Error("the name may not be cached, though both changes are applied")
	}
}

func TestInvalidatorWaitsOutASilentCacher(t *testing.T) {
	f := newFixture(1)
	iv, ch := f.invalidator(), &change{command: &pb.Command{}}
	iv.begin(start, ch, []string{"/f"})
	lapse := f.sessions.CacheUntil(f.opened[0])
	r := iv.tick(lapse - 1)
	expectChanges(t, "within the cache lease", r.changes)
	if !slices.Equal(r.longWaits, []longWait{{name: "/f"}}) {
		t.Errorf("the waits to declare are %v", r.longWaits)
	}
	r = iv.tick(lapse)
	expectChanges(t, "at its end", r.changes, ch)
	if len(r.longWaits) != 0 || len(r.slow) != 1 || !r.slow[0].timedOut {
		t.Errorf("it should be reported as slow, and not declared again: %+v", r)
	}
}

func TestSchedulerKeepsASessionWithinItsWindow(t *testing.T) {
	s := newScheduler()
	tracked := func(session uint64, size int) *change {
		return &change{command: &pb.Command{Session: session}, principal: "p", size: size}
	}
	large, behind, another, own := tracked(1, sessionLimits.window), tracked(1, 1), tracked(2, 1), &change{command: &pb.Command{}}
	expectChanges(t, "into an empty window", s.add(start, large), large)
	expectChanges(t, "into a full one", s.add(start, behind))
	expectChanges(t, "another session's", s.add(start, another), another)
	expectChanges(t, "the master's own", s.add(start, own), own)
	s.applied(start, large)
	expectChanges(t, "once the window is empty", s.release(start), behind)
}

func TestBatcherGrowsTheNextEntryWhileOthersAreInFlight(t *testing.T) {
	b := newBatcher(1, state.New())
	var entries int
	propose := func() { b.propose(start, func([]byte) bool { entries++; return true }) }
	for range maxProposed + 3 {
		b.add([]*change{{command: &pb.Command{Evict: 1}}})
		propose()
	}
	if entries != maxProposed {
		t.Fatalf("%d entries are in flight", entries)
	}
	for range maxProposed {
		b.applied()
		propose()
	}
	if last := b.applied(); len(last.changes) != 3 || b.changeCount() != 0 {
		t.Errorf("the last entry has %d changes, and %d are left", len(last.changes), b.changeCount())
	}
}

func TestAdmissionChargesOnlyForWhatItAdmits(t *testing.T) {
	f := newFixture(1)
	a, sess := newAdmission(&f.state.View, budget.Server{}, defaultSessionMemory), f.opened[0]
	write := &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f", Contents: make([]byte, 64<<10)}}}}
	ch := &screenChange(&pb.Call{Session: sess.Token, Request: &pb.Request{Id: 1, Change: write}}).change
	in := &intake{drafter: f.state.NewDrafter(), sessions: f.sessions, invalidator: f.invalidator(), admission: a, restore: &restoreWait{}}

	a.setSpace(Space{Limited: true})
	if _, retry := in.admit(start, sess, ch); retry != errDisksBehind || a.pools.changes.Used() != 0 {
		t.Errorf("with no room on the disks: %v, and %d bytes charged", retry, a.pools.changes.Used())
	}
	a.setSpace(Space{})
	touches, retry := in.admit(start, sess, ch)
	if retry != nil || !slices.Contains(touches, "/f") || a.pools.changes.Used() != commandWeight(ch.command) {
		t.Errorf("with room: %v, %q, and %d bytes charged", retry, touches, a.pools.changes.Used())
	}
}

func TestInterestsPassABacklogOfChanges(t *testing.T) {
	b := newBatcher(1, state.New())
	for len(b.unproposed) <= callsBacklog {
		b.add([]*change{{command: &pb.Command{Evict: 1}}})
	}
	b.addInterests(&interestGroup{size: maxGroupSize})
	if reads, calls := b.hasRoom(0); !reads || calls || len(b.unproposed[0].reads) != 1 {
		t.Fatalf("room for reads: %v, and for calls: %v; the next entry has %d groups", reads, calls, len(b.unproposed[0].reads))
	}
	for range readsBacklog * proposalBytes / maxGroupSize {
		b.addInterests(&interestGroup{size: maxGroupSize})
	}
	if reads, _ := b.hasRoom(0); reads || b.unproposed[0].ofReads > interestsAhead {
		t.Errorf("room for reads: %v; the next entry has %d of them", reads, b.unproposed[0].ofReads)
	}
}

func TestAChangeWaitsForAnEntryOnlyWhileTheLogIsBusy(t *testing.T) {
	f := newFixture(largeFromSessions)
	b := newBatcher(f.epoch, f.state)
	for inFlight := range maxProposed + 1 {
		b.add([]*change{{command: &pb.Command{UnblockLocks: true}}})
		b.propose(1, func([]byte) bool { return true })
		if want := min(inFlight+1, maxProposed); len(b.proposed) != want {
			t.Fatalf("behind %d entries, a change leaves %d in flight", inFlight, len(b.proposed))
		}
	}
	b.applied()
	if at := b.proposeAt(); at > 1 {
		t.Errorf("the log has room, and a change waits until %v", at)
	}
}

func TestALargeCellsBusyLogHasOneSmallEntryInFlight(t *testing.T) {
	for name, c := range map[string]struct {
		sessions          uint64
		trip              time.Duration
		first, next, want int
	}{
		"busy":            {largeFromSessions, 0, 2, 2, 1},
		"small":           {1, 0, 2, 2, 2},
		"far":             {largeFromSessions, nearTrip, 2, 2, 2},
		"nearly idle":     {largeFromSessions, 0, 1, 2, 2},
		"much is waiting": {largeFromSessions, 0, 2, worthAnEntry / itemOverhead, 2},
	} {
		f := newFixture(c.sessions)
		b := newBatcher(f.epoch, f.state)
		b.roundTrip = c.trip
		for _, changes := range []int{c.first, c.next} {
			for range changes {
				b.add([]*change{{command: &pb.Command{UnblockLocks: true}}})
			}
			b.propose(1, func([]byte) bool { return true })
		}
		if len(b.proposed) != c.want {
			t.Errorf("%s: %d entries are in flight, not %d", name, len(b.proposed), c.want)
		}
	}
}

func TestWorkGathersOnlyAsTheLoadGrows(t *testing.T) {
	set := workerSet{runner: struct{ Runner }{}}
	for load, want := range map[int64]time.Duration{0: 0, defaultLightLoad: 0, defaultLightLoad * 2: maxGap / 2, defaultLightLoad * 9: maxGap} {
		set.load.Store(load)
		if gap := set.tick(); gap != want {
			t.Errorf("under a load of %d the gap is %v, not %v", load, gap, want)
		}
	}
}
