package master_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

var (
	exclusive = &pb.Acquire{Path: "/lock", Create: true, Wait: true}
	shared    = &pb.Acquire{Path: "/lock", Create: true, Wait: true, Shared: true}
	delayed   = &pb.Acquire{Path: "/lock", Create: true, Shared: true, LockDelay: int64(time.Second)}
)

// longPath returns one of the longest paths in a directory, which differ only at their ends.
func longPath(dir string, i int) string {
	return dir + strings.Repeat("/"+strings.Repeat("p", 249), 4) + fmt.Sprintf("%06d", i)
}

// checkPeaks fails if any entry or record since the peaks were last cleared was more than a step's worth.
func (r *rig) checkPeaks() {
	r.t.Helper()
	r.save()
	if m := r.most; m.entryBytes > 3<<20 || m.recordBytes > 80<<10 || m.claims > 2048 || m.interests > 4096 {
		r.t.Errorf("the largest entry or record was too large: %+v", m)
	}
}

// shareOneLock has sessions wait behind one holder, get the lock together, and close.
func shareOneLock(r *rig, sessions int) (granting time.Duration) {
	holder, waiters := r.sessions("holder", 1), r.sessions("crowd", sessions)
	r.most = peaks{}
	held := r.acquire(holder, 1, exclusive)[0]
	firstAwait := len(r.calls) + sessions
	for i, claim := range r.acquire(waiters, 1, shared) {
		r.send(waiters[i], &pb.Request{Await: &pb.Await{Claim: claim}})
	}
	r.until("the waits to be sent", func() bool { return len(r.unsent) == 0 })
	r.must(holder[0], &pb.Change{Release: held})
	granting = r.until("the grants", func() bool { return r.open == 0 })
	for _, reply := range r.replies[firstAwait:][:sessions] {
		if reply.Grant == nil || r.state.Locks.Check(reply.Grant) != nil {
			r.t.Fatalf("a waiter was told %v", reply)
		}
	}
	for _, session := range waiters {
		r.send(session, &pb.Request{Change: &pb.Change{Close: true}})
	}
	r.finish()
	if r.must(holder[0], &pb.Change{Acquire: exclusive}).Grant == nil {
		r.t.Fatal("the lock is not free, though all its holders have closed")
	}
	return granting
}

func TestHundredThousandSessionsShareOneLock(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	shareOneLock(r, 100_000)
	r.checkPeaks()
}

func TestNewMasterGoesOnGrantingInOrder(t *testing.T) {
	const waiters = 5000
	r := newRig(t, version.Cell.Newest)
	a, b := r.sessions("a", 1), r.sessions("b", 1)
	held := r.acquire(a, 1, exclusive)[0]
	claims := r.acquire(b, waiters, shared)
	r.acquire(a, 1, exclusive)
	r.must(a[0], &pb.Change{Release: held})
	r.failover()
	if holders, _ := r.claimsOn("/lock"); holders == 0 || holders == waiters {
		t.Fatalf("%d of %d were granted before the failover; want some", holders, waiters)
	}
	r.until("the grants", func() bool { _, left := r.claimsOn("/lock"); return left == 1 })
	var last uint64
	for _, id := range claims {
		number := r.state.Session(b[0]).Claim(id).Sequencer().GetNumber()
		if number <= last {
			t.Fatalf("claim %d has sequencer %d, and the one before it %d", id, number, last)
		}
		last = number
	}
}

// hoard gives each session so many claims with a lock-delay on one lock, ephemeral files and interests.
func hoard(r *rig, sessions []uint64, claims, files, interests int) {
	r.acquire(sessions, claims, delayed)
	for n, session := range sessions {
		for i := range files {
			r.send(session, &pb.Request{Change: txn(&pb.Op{Kind: pb.Op_CREATE, Path: longPath(fmt.Sprint("/e", n), i), Parents: true, Ephemeral: true})})
		}
		r.finish()
		for i := range interests {
			r.send(session, &pb.Request{Read: &pb.Read{Name: longPath("/i", i), Interest: uint64(i + 1), First: true}})
		}
		r.finish()
	}
}

// expire lets all but the living expire, and their lock-delays end.
func (r *rig) expire() {
	r.until("the expiries", func() bool { return r.state.Sessions.Len() == len(r.living) })
	r.until("the lock-delays", func() bool { holders, _ := r.claimsOn("/lock"); return holders == 0 })
}

func TestLargestSessionExpiresInSteps(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	hoard(r, r.sessions("hoarder", 1), state.MaxClaims, 1024, 10_000)
	r.expire()
	r.checkPeaks()
	r.failover()
	if size := r.state.Size(); size.Interests != 0 || r.state.Lookup(longPath("/e0", 0)).Version() != 0 {
		t.Errorf("the session left %+v", size)
	}
}

func TestExpensiveExpiriesDoNotHoldUpAnother(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	hoarders, light := r.sessions("hoarder", 20), r.sessions("light", 2)
	r.living = append(light[:2:2], hoarders...)
	hoard(r, hoarders, 2500, 0, 0)
	r.acquire(light[:1], 1, &pb.Acquire{Path: "/small", Create: true, LockDelay: delayed.LockDelay})
	r.acquire(light[1:], 300, &pb.Acquire{Path: "/medium", Create: true, Shared: true})
	r.tick(tick)
	r.living = nil
	r.until("the first expiry", func() bool { return r.state.Session(hoarders[0]) == nil || r.state.Session(hoarders[0]).Ending() })

	if took := r.until("the others", func() bool { return r.state.Sessions.Len() <= len(hoarders) }); took > 3*tick || r.state.Session(hoarders[19]) == nil {
		t.Errorf("the other sessions expired %v after the first expensive one, or after the last", took)
	}
	if took := r.until("the lock-delay", func() bool { holders, _ := r.claimsOn("/small"); return holders == 0 }); took > 1200*time.Millisecond {
		t.Errorf("a lock-delay of a second took %v", took)
	}
}

func TestCloseInStepsIsAnsweredByTheLast(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	session := r.sessions("a", 1)
	hoard(r, session, 2000, 1, 0)
	r.must(session[0], &pb.Change{Close: true})
	if holders, _ := r.claimsOn("/lock"); holders > 0 || r.state.Sessions.Len() > 0 {
		t.Errorf("when Close was answered the lock had %d holders, and the cell %d sessions", holders, r.state.Sessions.Len())
	}
}

// A Close that is sent again meets the new master's expiry, so one entry can have both a step of an end and the last.
func TestSessionInTheSlotOfOneThatWasEndedTwiceIsServed(t *testing.T) {
	for claims := 1000; claims <= 3000; claims += 500 {
		r := newRig(t, version.Cell.Newest)
		closer := r.sessions("a", 1)
		hoard(r, closer, claims, 0, 0)
		r.send(closer[0], &pb.Request{Change: &pb.Change{Close: true}})
		r.turn()
		r.failover()
		r.send(closer[0], &pb.Request{Change: &pb.Change{Close: true}})
		r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), Calls: r.unsent})
		r.unsent = nil
		r.master.Collect(r.now)
		r.master.Tick(r.now) // before the Close is proposed
		r.until("its end", func() bool { return r.state.Sessions.Len() == 0 })

		next := r.sessions("b", 1)
		r.must(next[0], txn(&pb.Op{Kind: pb.Op_CREATE, Path: "/next"}))
	}
}

// L4: once its end has begun a session gets nothing more, whichever master it meets.
func TestNewMasterFinishesAnEndThatHasBegun(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	closer, other := r.sessions("a", 1), r.sessions("b", 1)
	r.living = []uint64{closer[0], other[0]}
	busy := &pb.Acquire{Path: "/busy", Create: true, Wait: true}
	held, waiting := r.acquire(other, 1, busy)[0], r.acquire(closer, 1, busy)[0]
	hoard(r, closer, 5000, 1, 0)
	r.send(closer[0], &pb.Request{Change: &pb.Change{Close: true}})
	r.turn()
	r.failover()

	write := r.send(closer[0], &pb.Request{Change: txn(&pb.Op{Kind: pb.Op_CREATE, Path: "/late", Ephemeral: true})})
	r.send(other[0], &pb.Request{Change: &pb.Change{Release: held}})
	r.now = r.now.Add(tick)
	r.turn()
	if code := r.replies[write].GetError().GetCode(); code != pb.Code_EXPIRED {
		t.Errorf("a write by the ending session got %v", code)
	}
	if c := r.state.Session(closer[0]).Claim(waiting); c != nil {
		t.Errorf("the ending session's claim has %v", c.Sequencer())
	}
	if took := r.until("its end", func() bool { return r.state.Session(closer[0]) == nil }); took > time.Second {
		t.Errorf("its end took %v more", took)
	}
	if holders, _ := r.claimsOn("/lock"); holders > 0 {
		t.Errorf("%d lock-delays began, though the session had closed", holders)
	}
}

// P3: whoever has seen that a session has ended must find all its sequencers stale, though its claims go in steps.
func TestSequencersAreStaleFromTheFirstStepOfAnEnd(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	holder, other := r.sessions("a", 1), r.sessions("b", 1)
	r.living = other
	oldest := r.must(holder[0], &pb.Change{Acquire: &pb.Acquire{Path: "/leader", Create: true}}).Grant
	hoard(r, holder, 5000, 1, 0)
	r.until("its ephemeral file to go", func() bool { return r.state.Lookup(longPath("/e0", 0)).Version() == 0 })

	check := r.send(other[0], &pb.Request{Check: oldest})
	guarded := r.do(other[0], txn(&pb.Op{Kind: pb.Op_WRITE, Path: "/data", IfHeld: oldest}))
	if holders, _ := r.claimsOn("/leader"); holders == 0 {
		t.Fatal("the end has already reached that claim")
	}
	if r.replies[check].Error.GetCode() != pb.Code_STALE || guarded.Error.GetCode() != pb.Code_STALE {
		t.Errorf("a check of its sequencer got %v, and a write under it %v", r.replies[check].Error, guarded.Error)
	}
}

func TestEvictedSessionWithManyWaitsIsGrantedNone(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	holder, waiter := r.sessions("a", 1), r.sessions("b", 1)
	held := r.acquire(holder, 1, exclusive)[0]
	r.acquire(waiter, 5000, shared)
	r.master.Evict(r.now, r.state.Session(waiter[0]).ID)
	r.until("the eviction's first step", func() bool { return r.state.Session(waiter[0]).Evicted })
	r.must(holder[0], &pb.Change{Release: held})
	r.until("the queue to empty", func() bool { _, waiters := r.claimsOn("/lock"); return waiters == 0 })
	if holders, _ := r.claimsOn("/lock"); holders > 0 {
		t.Errorf("the evicted session was granted %d claims", holders)
	}
	r.checkPeaks()
}

func TestNewMasterEndsEveryLockDelay(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	r.acquire(r.sessions("a", 1), 5000, delayed)
	r.until("the expiry", func() bool { return r.state.Sessions.Len() == 0 })
	r.failover()
	if took := r.until("a lock-delay", func() bool { holders, _ := r.claimsOn("/lock"); return holders < 5000 }); took < time.Second {
		t.Errorf("a lock-delay of a second ended after %v", took)
	}
	r.expire()
	r.checkPeaks()
}

func members(n int) (list []byte) {
	for i := range n {
		list = fmt.Appendln(list, i)
	}
	return list
}

// many returns a change with so many operations of a kind, each of which makes its parents.
func many(n int, kind pb.Op_Kind, contents []byte, path func(int) string) *pb.Change {
	c := txn()
	for i := range n {
		c.Txn.Ops = append(c.Txn.Ops, &pb.Op{Kind: kind, Path: path(i), Contents: contents, Parents: true})
	}
	return c
}

func longList(i int) string { return longPath(pb.ListDir, i) }
func deepPath(i int) string {
	return fmt.Sprintf("/%03d", i) + strings.Repeat("/"+strings.Repeat("d", 31), 31)
}

func TestChangeThatIsTooMuchWorkIsRefusedInEveryVersion(t *testing.T) {
	for v := uint32(version.Floor); v <= version.Cell.Newest; v++ {
		r := newRig(t, v)
		session := r.sessions("a", 1)[0]
		for limit, change := range map[string]*pb.Change{
			"may not be ephemeral": txn(&pb.Op{Kind: pb.Op_WRITE, Path: longList(0), Contents: members(1024), Parents: true, Ephemeral: true}),
			"16 files":             many(17, pb.Op_WRITE, nil, longList),
			"16384 lines":          many(2, pb.Op_WRITE, members(8193), longList),
			"write 16384 lines":    many(4, pb.Op_WRITE, []byte(strings.Repeat("\n", 250_000)), longList),
			"1024 files":           many(33, pb.Op_MKDIR, nil, deepPath),
		} {
			if err := r.do(session, change).Error; err.GetCode() != pb.Code_LIMIT || !strings.Contains(err.Message, limit) || r.state.Size().Nodes > 1 {
				t.Errorf("version %d: got %v, and %d nodes; want an error that says %q, and only the root", v, err, r.state.Size().Nodes, limit)
			}
		}
		r.must(session, many(32, pb.Op_MKDIR, nil, deepPath))
		r.must(session, many(pb.MaxOps, pb.Op_WRITE, nil, func(i int) string { return fmt.Sprint(strings.Repeat("/s", 31), "/", i) }))

		r.must(session, many(16, pb.Op_WRITE, members(1024), longList))
		if err := r.do(session, many(16, pb.Op_DELETE, nil, longList)).Error; err != nil {
			t.Errorf("version %d: deleting 16 long lists got %v", v, err)
		}
		r.do(session, many(1, pb.Op_DELETE, nil, longList))
		r.checkPeaks()
	}
}

func TestQuestionsAreSpreadOverTurns(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	session := r.sessions("a", 1)[0]
	for range 100 {
		r.send(0, &pb.Request{Question: &pb.Question{Sessions: &pb.SessionCursor{}}})
		r.send(session, &pb.Request{Usage: &pb.UsageQuery{}})
	}
	r.turn()
	if r.open < 190 {
		t.Errorf("%d of 200 were answered in one turn", 200-r.open)
	}
	r.finish()
}

// writePopularFiles has every session cache the same files, and writes them all in one change.
func writePopularFiles(r *rig, sessions, files int) (atOnce uint64) {
	counts := &master.Stats{}
	r.master.RecordStatsIn(counts)
	cachers := r.sessions("a", sessions)
	r.interested(cachers, files)
	r.most = peaks{}
	r.send(cachers[0], &pb.Request{Change: many(files, pb.Op_WRITE, nil, numbered)})
	r.turn()
	atOnce = counts.CachersInvalidated - counts.CachersLeftToProxies
	r.finish()
	if counts.CachersInvalidated != uint64(sessions*files) {
		r.t.Errorf("%d of %d copies were invalidated", counts.CachersInvalidated, sessions*files)
	}
	return atOnce
}

func TestChangeToManyPopularFilesFindsTheirCachersInParts(t *testing.T) {
	if atOnce := writePopularFiles(newRig(t, version.Cell.Newest), 1000, pb.MaxOps); atOnce > 1<<16 {
		t.Errorf("one step found %d cachers", atOnce)
	}
}

// interested gives each session an interest in the files /0, /1 and so on.
func (r *rig) interested(sessions []uint64, files int) {
	gains := &pb.Batch{}
	for _, session := range sessions {
		for i := range files {
			gains.AddedInterests = append(gains.AddedInterests[:i], &pb.Interest{Session: session, Name: numbered(i), Number: 1})
		}
		r.state.Apply(r.term, gains)
	}
	r.save()
}

func numbered(i int) string { return fmt.Sprint("/", i) }

func TestWatchersOfManyFilesAreWokenInParts(t *testing.T) {
	const sessions = 200
	r := newRig(t, version.Cell.Newest)
	watchers := r.sessions("a", sessions)
	r.interested(watchers, pb.MaxOps)
	write := r.send(watchers[0], &pb.Request{Change: many(pb.MaxOps, pb.Op_WRITE, nil, numbered)})
	for i := range sessions * pb.MaxOps {
		r.send(watchers[i%sessions], &pb.Request{Read: &pb.Read{Name: numbered(i / sessions), Interest: 1, Wait: true}})
	}
	r.until("the watches to be sent", func() bool { return len(r.unsent) == 0 })
	if r.replies[write] != nil || r.open <= sessions*pb.MaxOps {
		t.Fatalf("only %d calls wait", r.open)
	}
	r.most = peaks{}
	r.finish()
	if r.most.replies > sessions*pb.MaxOps/2 {
		t.Errorf("one turn answered %d calls", r.most.replies)
	}
}

func TestRenewalsOfSessionsThatOweThousandsOfInvalidationsAreSmall(t *testing.T) {
	const sessions, changes = 20, 40
	r, counts := newRig(t, version.Cell.Newest), &master.Stats{}
	r.master.RecordStatsIn(counts)
	silent, writer := r.sessions("a", sessions), r.sessions("b", 1)
	r.interested(silent, changes*pb.MaxOps)
	for i := range changes {
		r.send(writer[0], &pb.Request{Change: many(pb.MaxOps, pb.Op_WRITE, nil, func(j int) string { return numbered(i*pb.MaxOps + j) })})
	}
	r.until("the invalidations", func() bool { return counts.CachersInvalidated == sessions*changes*pb.MaxOps })
	all := append(silent, writer...)
	r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), KeepAlives: &pb.KeepAlives{Sessions: all, Stamps: make([]int64, len(all))}})
	carried := 0
	r.master.Flush(func(_ master.LinkID, d *pb.Downlink) {
		for _, renewal := range d.Renewals {
			carried += len(renewal.Renewal.Unacknowledged)
		}
	})
	if counts.Renewals != sessions+1 || carried != sessions {
		t.Errorf("one turn renewed %d sessions, with %d invalidations", counts.Renewals, carried)
	}
}

func listHugeDirectory(r *rig) {
	session := r.sessions("a", 1)[0]
	for i := range 1000 {
		r.send(session, &pb.Request{Change: many(100, pb.Op_WRITE, nil, func(j int) string { return "/d/" + strconv.FormatInt(int64(i*100+j), 36) })})
	}
	r.finish()
	for i := range 100 {
		r.send(session, &pb.Request{Read: &pb.Read{Name: "/d/", After: fmt.Sprint(i)}})
	}
	r.finish()
}

// BenchmarkLongestStep reports the longest that the master's loop was held, while clients
// built the largest of each thing and then left it. The garbage collector's pauses are included.
func BenchmarkLongestStep(b *testing.B) {
	for _, scene := range []struct {
		name string
		play func(*rig)
	}{
		{"100000-sessions-one-lock", func(r *rig) { r.t.Logf("all were granted within %v", shareOneLock(r, 100_000)) }},
		{"32-sessions-16000-claims", func(r *rig) { hoard(r, r.sessions("a", 32), 16_000, 0, 0); r.expire() }},
		{"65536-interests", func(r *rig) { hoard(r, r.sessions("a", 1), 0, 0, state.MaxInterests); r.expire() }},
		{"1024-ephemerals", func(r *rig) { hoard(r, r.sessions("a", 4), 0, 1024, 0); r.expire() }},
		{"128-popular-files", func(r *rig) { writePopularFiles(r, 30_000, pb.MaxOps) }},
		{"huge-directory", listHugeDirectory},
		{"deep-directories", func(r *rig) { r.must(r.sessions("a", 1)[0], many(32, pb.Op_MKDIR, nil, deepPath)) }},
		{"long-lists", func(r *rig) {
			session := r.sessions("a", 1)[0]
			r.must(session, many(16, pb.Op_WRITE, members(1024), longList))
			r.must(session, many(16, pb.Op_DELETE, nil, longList))
			r.must(session, many(1, pb.Op_WRITE, members(16_384), longList))
			r.must(session, many(pb.MaxOps, pb.Op_SET_ACL, nil, func(int) string { return longList(0) }))
		}},
	} {
		b.Run(scene.name, func(b *testing.B) {
			shortest := peaks{step: time.Hour} // the best of the runs, which the rest of the machine disturbed least
			for b.Loop() {
				r := newRig(b, version.Cell.Newest)
				scene.play(r)
				if r.most.step < shortest.step {
					shortest = r.most
				}
			}
			b.ReportMetric(shortest.step.Seconds()*1000, "ms/longest-"+shortest.slowest)
			b.ReportMetric(float64(shortest.entryBytes), "B/entry")
			b.ReportMetric(float64(shortest.recordBytes), "B/record")
		})
	}
}
