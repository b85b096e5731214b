package relay

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// A line is an uplink whose window of large changes is full, at a time long after the clock's zero.
type line struct {
	uplink
	now clock.Instant
}

func lineOf(principals ...string) *line {
	l := &line{now: clock.Instant(time.Hour)}
	l.large.out = largeWindowBytes
	for _, principal := range principals {
		l.queueOnly(kindLargeChange, principal)
	}
	return l
}

func (l *line) queueOnly(of kind, principals ...string) {
	l.priority = callQueue{}
	for _, principal := range principals {
		l.priority.turns.Push(principal, of, turn{client: &client{}})
	}
	l.pausePriority(l.now)
}

// expectFirst gives both a and b a large change.
func (l *line) expectFirst(t *testing.T, principal string) {
	t.Helper()
	if l.queueOnly(kindLargeChange, "a", "b"); l.large.first == nil || l.large.first != l.large.line[principal] {
		t.Errorf("%s is not first", principal)
	}
}

func TestAPlaceInLineIsKeptForAMinuteWithNoLargeChange(t *testing.T) {
	for absence, first := range map[time.Duration]string{placeKeptFor: "a", placeKeptFor + 1: "b"} {
		l := lineOf("a")
		l.now = l.now.Add(absence)
		l.queueOnly(kindWrite, "a")
		l.queueOnly(kindLargeChange, "b")
		l.expectFirst(t, first)
	}
}

func TestATurnInLineIsCountedInBytes(t *testing.T) {
	l := lineOf("a", "b")
	l.large.noteSent("a", largeWindowBytes-1)
	l.expectFirst(t, "a")
	l.large.noteSent("a", 1)
	l.expectFirst(t, "b")
}

func TestAPrincipalOverItsPaceHoldsUpNobodyAndKeepsItsPlace(t *testing.T) {
	l := lineOf("a", "b")
	l.largeChanges.Charge(l.now, "a", 2*largeBurst)
	l.expectFirst(t, "b")
	l.now = l.now.Add(2 * largeBurst)
	l.expectFirst(t, "a")
}
