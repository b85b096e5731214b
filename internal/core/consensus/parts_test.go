package consensus

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

func atMillisecond(ms int) clock.Instant { return clock.Instant(time.Duration(ms) * time.Millisecond) }

func TestTickClockPutsADeadlineOffOnceAfterAStall(t *testing.T) {
	c := tickClock{usualGap: 25 * time.Millisecond, maxElapsed: 60 * time.Millisecond}
	deadline := atMillisecond(100)
	if elapsed := c.tick(atMillisecond(500)); elapsed != c.maxElapsed {
		t.Errorf("the stall counts for %v", elapsed)
	}
	if c.overdue(atMillisecond(500), deadline) {
		t.Error("it acts before it has had time to read its inbox")
	}
	c.tick(atMillisecond(1000))
	if !c.overdue(atMillisecond(1000), deadline) {
		t.Error("a second stall puts the deadline off again")
	}
}

func TestElectionTimerBacksOffAndYieldsOnce(t *testing.T) {
	var timer electionTimer
	for elections, want := range []int{10, 10, 20, 40, 80, 80} {
		timer.elections = elections
		timer.set(0, 10*time.Millisecond)
		if timer.campaignAt != atMillisecond(want) {
			t.Errorf("after %d elections it waits until %v, want %d ms", elections, timer.campaignAt, want)
		}
	}
	for _, until := range []int{50, 100, 200} {
		timer.yield(atMillisecond(until))
	}
	if timer.campaignAt != atMillisecond(100) {
		t.Errorf("it has yielded until %v, want 100 ms", timer.campaignAt)
	}
}

func TestWriteQueueHoldsAReplyUntilEveryEarlierWriteIsDone(t *testing.T) {
	var q writeQueue
	var first, second Write
	if q.hold(&pb.PeerMessage{}) {
		t.Error("a reply is held with nothing to wait for")
	}
	q.add(&first)
	q.add(&second)
	q.hold(&pb.PeerMessage{})
	if done, ok := q.pop(0, first.seq); !ok || len(done.replies) != 0 {
		t.Errorf("the first Write gives %d replies, %v", len(done.replies), ok)
	}
	if _, ok := q.pop(0, first.seq); ok {
		t.Error("the second Write is taken to be done with the first")
	}
	if done, _ := q.pop(0, second.seq); len(done.replies) != 1 || q.held != 0 {
		t.Errorf("the second Write gives %d replies, and %d are still held", len(done.replies), q.held)
	}
}

func TestTrackerCommitsWhatAMajorityOfAdmittedRunsHold(t *testing.T) {
	members := membership{{Name: "a", ID: 1}, {Name: "b", ID: 2}, {Name: "c", ID: 3}}
	admitted := admissions{1: {run: 10, index: 2}, 2: {run: 20, index: 3}, 3: {run: 30, index: 4}}
	self := &localReplica{name: "a", identity: identity{member: 1}, runInfo: runInfo{run: 10}}
	log := &raftLog{commit: 4, position: Position{members: members}, electorate: electorate{memberships: []membership{members}, admissions: admitted}}
	tracker := progressTracker{cfg: &Config{Name: "a"}, self: self, log: log, synced: 9, followers: map[string]*progress{}}
	tracker.trackMembers(0)
	b, c := tracker.followers["b"], tracker.followers["c"]

	b.run, b.match = 20, 6
	c.run, c.match = 31, 8 // it has restarted, and is not yet admitted
	if got := tracker.committable(); got != 6 {
		t.Errorf("with one follower admitted, entry %d may be committed, want 6", got)
	}
	c.run = 30
	if got := tracker.committable(); got != 8 {
		t.Errorf("with both admitted, entry %d may be committed, want 8", got)
	}
}
