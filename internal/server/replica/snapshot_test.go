package replica

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

func TestLaterMastersSnapshotDisplacesOnlyOneThatIsSlow(t *testing.T) {
	for name, c := range map[string]struct {
		bytesPerSecond int // of the first, for ten seconds
		thenWaits      bool
		laterTerm      uint64
		displaced      bool
	}{
		"quick":                    {bytesPerSecond: 2 * slowSnapshotRate, laterTerm: 6},
		"stalled":                  {bytesPerSecond: 2 * slowSnapshotRate, thenWaits: true, laterTerm: 6, displaced: true},
		"trickling":                {bytesPerSecond: slowSnapshotRate / 2, laterTerm: 6, displaced: true},
		"beside an earlier master": {bytesPerSecond: slowSnapshotRate / 2, laterTerm: 4},
	} {
		var gate snapshotGate
		conn, _ := net.Pipe()
		first, next := &incomingSnapshot{Conn: conn, term: 5}, &incomingSnapshot{term: c.laterTerm}
		now := clock.Now()
		if !gate.admit(now, first) {
			t.Fatalf("%s: the first was refused", name)
		}
		for range 10 {
			first.beginRead(now)
			now = now.Add(time.Second)
			first.endRead(now, c.bytesPerSecond)
		}
		if c.thenWaits {
			first.beginRead(now)
		}
		now = now.Add(2 * slowSnapshotAfter) // if it is not waiting, the receiver is busy
		if gate.admit(now, next) {
			t.Errorf("%s: the second did not wait for the first to end", name)
		}
		if closed := errors.Is(conn.SetDeadline(time.Time{}), io.ErrClosedPipe); closed != c.displaced {
			t.Errorf("%s: hung up on the first: %v", name, closed)
		}
		if gate.end(now + 1); gate.admit(now, next) || !gate.admit(now+1, next) {
			t.Errorf("%s: the second was not let in at the time given", name)
		}
	}
}

// Every sender's link is as narrow, and a later master keeps offering its own snapshot.
func TestSnapshotOnNarrowLinksDoesNotStartAgainForEver(t *testing.T) {
	for bytesPerSecond, want := range map[int]int{10_000_000 / 8: 1, 1_000_000 / 8: 2} {
		var gate snapshotGate
		now := clock.Now()
		finishes := func() bool {
			conn, _ := net.Pipe()
			s := &incomingSnapshot{Conn: conn}
			gate.admit(now, s)
			defer gate.end(0)
			for range 600 {
				s.beginRead(now)
				now = now.Add(100 * time.Millisecond)
				s.endRead(now, bytesPerSecond/10)
				gate.admit(now, &incomingSnapshot{})
			}
			return conn.SetDeadline(time.Time{}) == nil
		}
		for range 2 { // one that has finished leaves no patience for the next
			restarts := 0
			for restarts < 10 && !finishes() {
				restarts++
			}
			if restarts != want {
				t.Errorf("at %d bytes a second it started again %d times, want %d", bytesPerSecond, restarts, want)
			}
		}
	}
}

func TestSilentSenderOfASnapshotGivesWayAsSoonAfterRestarts(t *testing.T) {
	for restarts := range maxSnapshotRestarts + 1 {
		gate := snapshotGate{restarts: restarts}
		conn, _ := net.Pipe()
		hung, now := &incomingSnapshot{Conn: conn}, clock.Now()
		gate.admit(now, hung)
		hung.beginRead(now)
		gate.admit(now.Add(slowSnapshotAfter+1), &incomingSnapshot{})
		if conn.SetDeadline(time.Time{}) == nil {
			t.Errorf("it was kept after %d restarts", restarts)
		}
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
