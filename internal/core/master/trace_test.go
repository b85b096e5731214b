package master_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/master/slow"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// A tracedRig has replies leave at the end of each tick.
type tracedRig struct {
	*rig
	log *slow.Log
}

func newTracedRig(t *testing.T) tracedRig {
	r := tracedRig{newRig(t, version.Cell.Newest), slow.NewLog("r0", nil)}
	r.master.RecordSlowIn(r.log)
	return r
}

func (r tracedRig) run(d time.Duration) {
	for end := r.now.Add(d); r.now < end; {
		r.tick(tick)
		var replies slow.Replies
		r.master.TakeReplies(r.now, slow.Confirmation{}, &replies)
		replies.Sent(r.log, r.now, slow.Everything)
	}
}

func (r tracedRig) write(session uint64, path string) *pb.Call {
	return r.calls[r.send(session, &pb.Request{Change: txn(&pb.Op{Kind: pb.Op_WRITE, Path: path})})]
}

// slowest returns the slowest recent change that has a cause.
func (r tracedRig) slowest(cause string) (slowest *pb.SlowChange) {
	r.t.Helper()
	all := r.log.Report(r.now).RecentChanges
	for _, c := range all {
		if c.Cause == cause && c.WaitedSeconds > slowest.GetWaitedSeconds() {
			slowest = c
		}
		sum := 0.0
		for _, p := range c.Parts {
			sum += p.Seconds
		}
		if math.Abs(sum-c.WaitedSeconds) > 0.01 {
			r.t.Errorf("the parts do not add up: %v", c)
		}
	}
	if slowest == nil {
		r.t.Fatalf("none of these waited for %s: %v", cause, all)
	}
	return slowest
}

// silentCacher returns its public ID, and a living session.
func (r tracedRig) silentCacher(path string) (id, writer uint64) {
	r.run(6 * time.Second) // the master is no longer new
	tokens := r.sessions("alice", 2)
	r.send(tokens[0], &pb.Request{Read: &pb.Read{Name: path, Interest: 1}})
	r.finish()
	r.living = tokens[1:]
	return r.state.Session(tokens[0]).ID, tokens[1]
}

func TestSlowChangesNameTheSilentCacher(t *testing.T) {
	r := newTracedRig(t)
	cacher, writer := r.silentCacher("/f")
	r.write(writer, "/quick")
	r.write(writer, "/f")
	r.run(time.Second)
	r.write(writer, "/f")
	r.run(3 * time.Second)
	for cause, took := range map[string]time.Duration{"cachers": pb.DefaultCacheLease, "behind": pb.DefaultCacheLease - time.Second} {
		c := r.slowest(cause)
		if c.Name != "/f" || c.Principal != "alice" || c.NewMaster || math.Abs(c.WaitedSeconds-took.Seconds()) > 0.1 || c.Invalidation.Cachers[0].Session.Id != cacher {
			t.Errorf("the record is %v", c)
		}
	}
	if got := r.log.Counts(); got != (slow.Counts{slow.Cachers: 1, slow.Behind: 1}) {
		t.Errorf("the counts are %v", got)
	}
}

func TestInheritedWaitSaysWhenItBegan(t *testing.T) {
	r := newTracedRig(t)
	_, writer := r.silentCacher("/f")
	call := r.write(writer, "/f")
	r.run(2 * time.Second)
	r.failover()
	r.master.RecordSlowIn(r.log)
	r.unsent = append(r.unsent, call)
	r.run(3 * time.Second)
	c := r.slowest("cachers")
	if w := c.Invalidation; !c.NewMaster || w.InheritedSeconds < 1 || w.InheritedSeconds > 2.05 || math.Abs(w.WaitedSeconds-w.InheritedSeconds-c.WaitedSeconds) > 0.05 {
		t.Errorf("the record is %v", c)
	}
}

func TestSlowChangeSaysWhyItWasRefused(t *testing.T) {
	r := newTracedRig(t)
	writer := r.sessions("alice", 1)[0]
	r.master.SetSpace(master.Space{Limited: true})
	r.send(writer, &pb.Request{Change: txn(&pb.Op{Kind: pb.Op_WRITE, Path: "/f", Contents: make([]byte, 10<<10)})})
	r.run(500 * time.Millisecond)
	if c := r.slowest("refused"); !c.Unfinished {
		t.Errorf("while it is still refused the record is %v", c)
	}
	r.master.SetSpace(master.Space{})
	r.run(tick)
	if c := r.slowest("refused"); c.Unfinished || c.WaitedSeconds < 0.49 || c.Refusal == "" {
		t.Errorf("the record is %v", c)
	}
}

func TestSlowChangeCountsItsTimeAtTheProxy(t *testing.T) {
	r := newTracedRig(t)
	writer := r.sessions("alice", 1)[0]
	r.write(writer, "/queued").QueuedMillis = 300
	r.write(writer, "/stranded").EarlierMillis = 200
	r.run(tick)
	if queued, stranded := r.slowest("queue"), r.slowest("failover"); queued.Name != "/queued" || stranded.Name != "/stranded" {
		t.Errorf("the records are %v and %v", queued, stranded)
	}
}

func TestSlowChangeCountsItsTimeOnEarlierConnections(t *testing.T) {
	for stated, want := range map[uint32]float64{700: 0.7, math.MaxUint32: 60} {
		r := newTracedRig(t)
		r.write(r.sessions("alice", 1)[0], "/f").Request.WaitedMillis = stated
		r.run(tick)
		if c := r.slowest("failover"); c.WaitedSeconds != want {
			t.Errorf("the record is %v", c)
		}
	}
}

func TestSlowChangeThatTheLastMasterCommittedIsRecorded(t *testing.T) {
	r := newTracedRig(t)
	call := r.write(r.sessions("alice", 1)[0], "/f")
	r.run(tick)
	r.failover()
	r.master.RecordSlowIn(r.log)
	call.EarlierMillis = 3000
	r.unsent = append(r.unsent, call)
	r.run(tick)
	if c := r.slowest("failover"); c.Name != "/f" || !c.NewMaster || c.Unfinished {
		t.Errorf("the record is %v", c)
	}
}

func TestSlowChangesOfAFloodWaitForTheirShare(t *testing.T) {
	r := newTracedRig(t)
	flood, light := r.sessions("alice", 1)[0], r.sessions("bob", 1)[0]
	r.commitTakes = 100 * time.Microsecond
	for i := range 200 {
		r.send(flood, &pb.Request{Change: txn(&pb.Op{Kind: pb.Op_WRITE, Path: fmt.Sprint("/", i), Contents: make([]byte, 32<<10)})})
	}
	for range 300 {
		r.write(light, "/light")
		r.run(tick)
	}
	if c := r.slowest("share"); c.Principal != "alice" {
		t.Errorf("the record is %v", c)
	}
}
