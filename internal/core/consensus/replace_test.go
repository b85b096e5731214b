package consensus

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestReplacementIsJudgedBeforeItsLearnerIsAdded(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	dead := rest[0]
	dead.crash()
	c.run(2 * timeout)
	judge := func(old, name string) error {
		return master.node.CheckReplacement(master.clock(), old, name, ImagesMayExist)
	}
	if err := judge(rest[1].name, "new"); !errors.Is(err, ErrVoterIsSilent) {
		c.fail("the replacement of a sound voter beside a dead one got %v", err)
	}
	c.check(judge(dead.name, "new"))

	learner := c.add(master)
	if err := judge(dead.name, "new"); !strings.Contains(fmt.Sprint(err), learner.name+" has been added") {
		c.fail("beside a learner, with which it would make seven voters, a replacement got %v", err)
	}
	c.check(judge(dead.name, learner.name))
}

func TestVoterReplacesNobodyInACellThatWouldShrink(t *testing.T) {
	c, master, rest := servingCell(t, 4)
	if err := master.node.CheckReplacement(master.clock(), rest[0].name, rest[1].name, ImagesMayExist); !strings.Contains(fmt.Sprint(err), "votes already") {
		c.fail("got %v", err)
	}
}

func TestFounderReplacesNobodyInACellThatWasFoundedEven(t *testing.T) {
	c, master, rest := servingCell(t, 4)
	added := c.add(master)
	c.await("it votes", func() bool { return master.node.log.position.members.isVoter(added.name) })
	c.run(2 * timeout)
	c.check(master.node.CheckReplacement(master.clock(), rest[0].name, added.name, ImagesMayExist))
	if err := master.node.CheckReplacement(master.clock(), rest[0].name, rest[1].name, ImagesMayExist); !strings.Contains(fmt.Sprint(err), "votes already") {
		c.fail("got %v", err)
	}
}
