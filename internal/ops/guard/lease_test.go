package guard

import (
	"testing"
	"time"
)

func TestDeadlinesHoldOnASlowClock(t *testing.T) {
	const asked = time.Hour
	for _, left := range []time.Duration{0, time.Millisecond, 500 * time.Millisecond, 3 * time.Second, 12 * time.Second, 2 * time.Minute} {
		l := newLease(asked, left)
		reaches := func(deadline time.Duration) time.Duration { return (deadline - asked) * 10 / 9 } // on a clock that is 10% slow
		if reaches(l.End) > left || reaches(l.StopAt) > left-margin(left) {
			t.Errorf("with %v left, the job is stopped after %v and killed after %v", left, reaches(l.StopAt), reaches(l.End))
		}
		if l.End-l.StopAt < margin(left) {
			t.Errorf("with %v left, the guardian has only %v to stop the job", left, l.End-l.StopAt)
		}
	}
}

// A session renews six times in each lease, so one that is late or lost must not pause the job.
func TestJobRunsForHalfOfEvenAShortLease(t *testing.T) {
	for _, left := range []time.Duration{250 * time.Millisecond, time.Second, 3 * time.Second, 2 * time.Minute} {
		if l := newLease(0, left); l.StopAt < left/2 {
			t.Errorf("with %v left, the job is stopped after only %v", left, l.StopAt)
		}
	}
}

func TestGuardianThatHasFallenBehindGoesToTheLatestLease(t *testing.T) {
	waiting, latest := make(chan directive, 2), newLease(time.Hour, time.Minute)
	waiting <- directive{Lease: &lease{}}
	waiting <- directive{Lease: latest}
	var g guardian
	g.catchUp(directive{Lease: newLease(0, time.Minute)}, waiting)
	if g.lease != *latest {
		t.Errorf("the guardian is about to enforce %+v, although it has been sent %+v", g.lease, *latest)
	}
	if !g.frozen {
		t.Error("the holder froze the job in the jeopardy that was passed over, and nobody will thaw it")
	}
}
