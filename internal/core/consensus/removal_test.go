package consensus

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func (c *cell) wantRefusal(master *replica, want string, leaving ...string) {
	c.t.Helper()
	if err := master.node.RemoveMember(master.clock(), leaving...); err == nil || !strings.Contains(err.Error(), want) {
		c.fail("the removal of %v got %v, want an error about %q", leaving, err, want)
	}
}

// The full replicas answer, and are not behind.
func TestFullVoterIsNotSpare(t *testing.T) {
	c, master, rest := oddCell(t, 5)
	for i, r := range []*replica{master, rest[0]} {
		r.node.SetDiskFull(true)
		c.run(timeout)
		if spare := master.status().Spare; spare != 1-i {
			c.fail("with %d full, %d are spare", i+1, spare)
		}
	}
	master.node.SetDiskFull(false)
	rest[1].node.SetDiskFull(true)
	c.run(timeout)
	c.wantRefusal(master, "too few", rest[2].name, rest[3].name)
	if master.node.HandOver(master.clock(), rest[0].name, nil) == nil {
		c.fail("a full replica was given the mastership")
	}
	c.check(master.node.RemoveMember(master.clock(), rest[0].name, rest[1].name))
	master.more = true
	c.wantVoters(master, 3)
}

func TestSoundVoterDoesNotLeaveBesideOneInDoubt(t *testing.T) {
	c, master, rest := oddCell(t, 5)
	c.add(master)
	rest[0].node.SetInDoubt(true)
	c.run(timeout)
	for _, leaving := range [][]string{{rest[1].name}, {rest[1].name, rest[2].name}, {master.name}, {master.name, rest[1].name}} {
		c.wantRefusal(master, rest[0].name+" is in doubt", leaving...)
	}
	c.check(master.node.RemoveMember(master.clock(), rest[0].name, rest[1].name))
	master.more = true
	c.wantVoters(master, 3)
}

func TestUnsoundVoterIsReplacedBesideOneInDoubt(t *testing.T) {
	for what, fault := range map[string]func(*replica){
		"dead":     (*replica).crash,
		"full":     func(r *replica) { r.node.SetDiskFull(true) },
		"in doubt": func(r *replica) { r.node.SetInDoubt(true) },
	} {
		t.Run(what, func(t *testing.T) {
			c, master, rest := oddCell(t, 3)
			c.add(master)
			rest[0].node.SetInDoubt(true)
			fault(rest[1])
			c.run(2 * timeout)
			c.remove(master, rest[1])
			c.wantVoters(master, 3)
		})
	}
}

// It would hand over to the voter in doubt, which would hand back.
func TestNewMasterDoesNotLeaveBeforeItHasHeardOfADoubt(t *testing.T) {
	c, master, rest := oddCell(t, 5)
	rest[1].node.SetInDoubt(true)
	c.intercept = func(m *pb.PeerMessage) bool {
		return m.From == rest[1].name && m.Kind == pb.PeerMessage_HEARTBEAT_REPLY
	}
	next := rest[0]
	c.check(master.node.HandOver(master.clock(), next.name, nil))
	c.await("there is a new master", next.holdsLease)
	c.write(next, 1)
	if err := next.node.RemoveMember(next.clock(), next.name, master.name); !errors.Is(err, ErrBusy) {
		c.fail("got %v", err)
	}
	c.intercept = nil
	c.run(timeout)
	c.wantRefusal(next, "in doubt", next.name, master.name)
}

func TestKnownIssueVoterWhoseSyncHangsCountsAsSpareInAQuietCell(t *testing.T) {
	c, master, rest := oddCell(t, 5)
	rest[0].syncTime = time.Hour
	c.write(master, 1)
	c.run(10 * time.Second)
	knownbug.Expect(t, func() error {
		if spare := master.status().Spare; spare != 1 {
			return fmt.Errorf("%d are spare", spare)
		}
		return nil
	})
}

func TestSoundVoterDoesNotLeaveBesideOneInDoubtThatHasFallenSilent(t *testing.T) {
	c, master, rest := oddCell(t, 5)
	c.add(master)
	rest[0].node.SetInDoubt(true)
	c.run(timeout)
	rest[0].crash()
	c.run(2 * timeout)
	c.wantRefusal(master, rest[0].name+" is in doubt", rest[1].name)
	c.remove(master, rest[0])
}

// If two of the four sound voters are fresh copies, the loss of one original puts all in doubt (V4). The count of spare voters does not ask.
func TestKnownIssueSpareIsOverstatedBesideAVoterInDoubt(t *testing.T) {
	c, master, rest := oddCell(t, 5)
	rest[0].node.SetInDoubt(true)
	c.run(timeout)
	knownbug.Expect(t, func() error {
		if spare := master.status().Spare; spare > 0 {
			return fmt.Errorf("%d are spare, whatever their states were copied from", spare)
		}
		return nil
	})
}

// Only the master that heard of a doubt knows of it.
func TestKnownIssueNewMasterKnowsNothingOfASilentVotersDoubt(t *testing.T) {
	c, master, rest := oddCell(t, 5)
	c.add(master)
	rest[0].node.SetInDoubt(true)
	c.run(timeout)
	c.crash(rest[0], master)
	c.start(master)
	c.run(20 * timeout)
	master = c.awaitMaster()
	c.run(10 * timeout)
	sound := rest[1]
	if sound == master {
		sound = rest[2]
	}
	knownbug.Expect(t, func() error {
		if master.node.RemoveMember(master.clock(), sound.name) == nil {
			return fmt.Errorf("%s was removed beside %s, which is in doubt", sound.name, rest[0].name)
		}
		return nil
	})
}
