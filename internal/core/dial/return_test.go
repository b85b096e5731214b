package dial

import (
	"testing"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestConnectionThatAStarvedCallerHearsOfTooLateIsStillASignOfLife(t *testing.T) {
	d := expect.That(New(Caller{Cell: addrOf(0)}, 1)).OK(t)
	first, _ := d.Next(0)
	now := clock.Instant(connectTimeout)
	closed, _ := d.Next(now)
	expect.Equal(t, closed, Action{Verb: Close, Attempt: first.Attempt})
	expect.Equal(t, d.SignOfLifeAt(), 0)
	d.Connected(now, first.Attempt, first.Addr)
	expect.Equal(t, d.SignOfLifeAt(), now)
}
