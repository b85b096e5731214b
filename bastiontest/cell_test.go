package bastiontest_test

import (
	"testing"

	"go.uber.org/goleak"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// docs/recipes.md shows this test.
func TestLeaderSurvivesFailoverButNotExpiry(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	c := cell.Dial()
	term, err := election.Campaign(cell.Context(), c, "/primary")
	if err != nil {
		t.Fatal(err)
	}

	cell.FailOver()
	if term.State() == election.Lost {
		t.Error("a failover deposed the leader")
	}
	cell.Expire(c)
	if term.State() != election.Lost {
		t.Error("the leader outlived its session")
	}
}

func TestFailOverMovesTheMasterAgainAndAgain(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	var last bastion.Status
	for range 3 {
		cell.FailOver()
		var status bastion.Status
		expect.Eventually(t, "there is a master of a later epoch", func() bool {
			status = expect.That(bastion.FetchStatus(cell.Context(), cell.Addrs())).OK(t)
			return status.Master != "" && status.Epoch > last.Epoch
		})
		last = status
	}
}

func TestExpireReturnsOnlyOnceTheCellHasActed(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, victim, other := cell.Context(), cell.Dial(), cell.Dial()
	expect.That(victim.Create(ctx, "/alive", nil, bastion.Ephemeral())).OK(t)
	cell.Expire(victim)
	expect.Is(t, victim.Err(), bastion.ErrExpired)
	expect.Equal(t, expect.That(other.List(ctx, "/")).OK(t).Len(), 0)
}
