package replica

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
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
