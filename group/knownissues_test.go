package group

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueLeaveCallsADirectoryWithASlashInvalid(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx := cell.Context()
	member := expect.That(Register(ctx, cell.Dial(), "/g/", "a:1")).OK(t)
	member.rejoins = 1 // as after an expiry
	knownbug.Expect(t, func() error {
		err := member.Leave(ctx)
		if err != nil {
			expect.Is(t, err, bastion.ErrInvalid)
		}
		return err
	})
}

func TestKnownIssueFollowThatBeginsAfterAnExpirySaysNothing(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(3*time.Second, 2*time.Second))
	c := cell.Dial()
	cell.Stop()
	<-c.Done()
	expect.Is(t, c.Err(), bastion.ErrExpired)
	ctx, cancel := context.WithTimeout(cell.Context(), time.Second)
	defer cancel()
	knownbug.Expect(t, func() error {
		for _, err := range Follow(ctx, c, "/g") {
			if errors.Is(err, bastion.ErrExpired) {
				return nil
			}
		}
		return errors.New("it did not say that there is no session")
	})
}
