package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// loseAVoterBesideAReturn crashes one of three, once a suspended voter's return is committed and before that has the entry.
func loseAVoterBesideAReturn(t *testing.T) (_ *cell, returned *replica) {
	c, master, rest := servingCell(t, 3, suspendingSoon)
	returned = rest[0]
	c.split(returned)
	c.awaitSuspension(master, returned)
	c.withholdEntries(returned)
	c.heal()
	c.run(time.Second)
	rest[1].crash()
	c.intercept = nil
	return c, returned
}

func TestVoterThatReturnsBehindCountsOnceItHasCaughtUp(t *testing.T) {
	c, _ := loseAVoterBesideAReturn(t)
	c.run(10 * time.Second)
	c.write(c.awaitMaster(), 1)
}

// The return names the run that has ended, and the witness has only that run's earlier proof.
func TestKnownIssueVoterThatRestartsBeforeItHearsOfItsReturnLosesItsProof(t *testing.T) {
	c, returned := loseAVoterBesideAReturn(t)
	c.restartProcess(returned)
	c.run(10 * time.Second)
	knownbug.Expect(t, func() error {
		if !c.hasMaster() {
			return errors.New("two of three have sound disks and witnesses, and no master")
		}
		return nil
	})
}
