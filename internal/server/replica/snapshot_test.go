package replica

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

func TestLaterMastersSnapshotDisplacesOneThatHasStalled(t *testing.T) {
	var in snapshotGate
	stalled, _ := net.Pipe()
	next, _ := net.Pipe()
	closed := func() bool { return errors.Is(stalled.SetDeadline(time.Time{}), io.ErrClosedPipe) }
	if !in.admit(stalled, 5) || in.admit(next, 5) || closed() {
		t.Fatal("a second snapshot of the same term did not simply wait its turn")
	}
	if in.admit(next, 6) || !closed() {
		t.Fatal("a later master's snapshot did not hang up on the first, and wait for it to end")
	}
	if in.end(); !in.admit(next, 6) {
		t.Fatal("it was refused when it came again")
	}
}

func TestFailuresToSendASnapshotAreLoggedOnceAMinute(t *testing.T) {
	var failures snapshotFailures
	start := clock.Now()
	isNews := func(after time.Duration, peer string) bool { return failures.isNews(start.Add(after), peer) }
	if !isNews(0, "r1") || isNews(59*time.Second, "r1") || !isNews(59*time.Second, "r2") || !isNews(time.Minute, "r1") {
		t.Error("they are not logged once a minute for each follower")
	}
	failures.forget("r1")
	if !isNews(time.Minute, "r1") {
		t.Error("the first after a success is not logged")
	}
}
