package group

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestLeaveTakesADirectoryThatEndsInASlash(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	member := expect.That(Register(cell.Context(), cell.Dial(), "/g/", "a:1")).OK(t)
	member.rejoins = 1 // as after an expiry
	expect.Is(t, member.Leave(cell.Context()), nil)
}

func TestFollowThatBeginsAfterAnExpirySaysSo(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(3*time.Second, 2*time.Second))
	c := cell.Dial()
	cell.Stop()
	<-c.Done()
	var first error
	for _, first = range Follow(cell.Context(), c, "/g") {
		break
	}
	expect.Is(t, first, bastion.ErrExpired)
}
