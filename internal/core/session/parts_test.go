package session

// These tests take one part at a time, with no Session round it.

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestLeaseIsNotShortenedByAnOlderRenewal(t *testing.T) {
	leases := &pb.Leases{Session: int64(time.Minute), Cache: int64(time.Second), Grace: int64(time.Minute)}
	l := lease{now: 100}
	l.sentKeepAlive()
	if l.accepts(&pb.Renewal{KeepAlive: 101, Leases: leases}) || l.accepts(&pb.Renewal{KeepAlive: 100}) {
		t.Error("it accepts a renewal that answers no KeepAlive, or that grants nothing")
	}
	l.extend(&pb.Renewal{KeepAlive: 100, Leases: leases}, false)
	want := l
	l.extend(&pb.Renewal{KeepAlive: 50, Leases: leases}, false)
	if !reflect.DeepEqual(l, want) {
		t.Errorf("it became %+v, from %+v", l, want)
	}
}

func TestCacheKeepsOnlyAnswersOfThePresentGeneration(t *testing.T) {
	for name, invalidate := range map[string]func(*cache, *entry){
		"the entry": (*cache).invalidate,
		"all":       func(c *cache, _ *entry) { c.invalidateAll() },
	} {
		c := newCache(1<<20, rand.New(rand.NewPCG(1, 1)))
		e, a := c.add("/f", 1), &Answer{Version: 1}
		before := c.generation(e)
		invalidate(&c, e)
		c.keep(e, a, before, 1)
		if c.validAnswer(e) != nil {
			t.Errorf("it kept an answer from before an invalidation of %s", name)
		}
		c.keep(e, a, c.generation(e), 1)
		if c.validAnswer(e) != a {
			t.Errorf("it did not keep an answer from after an invalidation of %s", name)
		}
	}
}

func TestCacheEvictsOnlyIdleEntriesAndForgetsThem(t *testing.T) {
	c := newCache(0, rand.New(rand.NewPCG(1, 1)))
	e := c.add("/f", 1)
	e.pendingReads++
	c.evict(7)
	if c.byName.get("/f") != e || c.forgets.ready() {
		t.Fatal("it evicted an entry that is being read")
	}
	e.pendingReads--
	c.evict(7)
	batch := c.forgets.takeBatch()
	if c.byName.len != 0 || c.freeBytes != 0 || len(batch) != 1 || batch[0].Interest != 7 {
		t.Errorf("it has %d entries and %d bytes free, and removes interest in %v", c.byName.len, c.freeBytes, batch)
	}
}

func TestForgetQueueSendsOneBatchAtATime(t *testing.T) {
	var q forgetQueue
	for range pb.MaxForgets + 1 {
		q.add("/f", 1)
	}
	if n := len(q.takeBatch()); n != pb.MaxForgets || q.ready() {
		t.Fatalf("the first batch has %d, and a second is ready: %v", n, q.ready())
	}
	q.batchDone()
	if !q.ready() || len(q.takeBatch()) != 1 {
		t.Error("the second batch does not have the rest")
	}
}

func TestCallTableSendsNoQueuedCallWhileItCancelsAll(t *testing.T) {
	calls := newCallTable(&lease{state: Safe}, nil)
	cause, cancelled := errors.New("stop"), 0
	for range maxReads + 1 {
		calls.submit(&Call{request: &pb.Request{Read: &pb.Read{Name: "/f"}}, window: &calls.reads, done: func(_ *pb.Reply, err error) {
			if errors.Is(err, cause) {
				cancelled++
			}
		}})
	}
	calls.cancelAll(cause)
	if cancelled != maxReads+1 || calls.lastID != maxReads || calls.repliesDue != 0 || calls.reads.taken() != 0 {
		t.Errorf("it cancelled %d and dispatched %d; %d replies are due, and %d lanes taken", cancelled, calls.lastID, calls.repliesDue, calls.reads.taken())
	}
}

func TestWatchGroupPollsLongOnlyIfAllHaveOneVersion(t *testing.T) {
	v1, v2 := &Answer{Version: 1}, &Answer{Version: 2}
	for name, c := range map[string]struct {
		second *Answer
		agree  bool
	}{"the same version": {v1, true}, "another version": {v2, false}, "nothing": {nil, false}} {
		g := watchGroup{watches: []*Watch{{last: v1}, {last: c.second}}}
		if g.needsPoll(v1) == c.agree || !g.needsPoll(nil) {
			t.Errorf("with a second watch that was given %s, it is wrong about whether it needs a poll", name)
		}
		if _, long := g.beginPoll(); long != c.agree {
			t.Errorf("with a second watch that was given %s, the poll is long: %v", name, long)
		}
	}
}
