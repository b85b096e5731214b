package consensus

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func (c *cell) wantRefusal(master *replica, want string, leaving ...string) {
	c.t.Helper()
	if err := master.node.RemoveMember(master.clock(), ImagesMayExist, leaving...); err == nil || !strings.Contains(err.Error(), want) {
		c.fail("the removal of %v got %v, want an error about %q", leaving, err, want)
	}
}

// The full replicas answer, and are not behind.
func TestFullVoterIsNotSpare(t *testing.T) {
	c, master, rest := servingCell(t, 5)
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
	c.check(master.node.RemoveMember(master.clock(), ImagesMayExist, rest[0].name, rest[1].name))
	master.more = true
	c.wantVoters(master, 3)
}

func TestSoundVoterDoesNotLeaveBesideOneInDoubt(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	c.add(master)
	rest[0].node.SetInDoubt(true)
	c.run(timeout)
	for _, leaving := range [][]string{{rest[1].name}, {rest[1].name, rest[2].name}, {master.name}, {master.name, rest[1].name}} {
		c.wantRefusal(master, rest[0].name+" is in doubt", leaving...)
	}
	c.check(master.node.RemoveMember(master.clock(), ImagesMayExist, rest[0].name, rest[1].name))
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
			c, master, rest := servingCell(t, 3)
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
	c, master, rest := servingCell(t, 5)
	rest[1].node.SetInDoubt(true)
	c.intercept = func(m *pb.PeerMessage) bool {
		return m.From == rest[1].name && m.Kind == pb.PeerMessage_HEARTBEAT_REPLY
	}
	next := rest[0]
	c.check(master.node.HandOver(master.clock(), next.name, nil))
	c.await("there is a new master", next.holdsLease)
	c.write(next, 1)
	if err := next.node.RemoveMember(next.clock(), ImagesMayExist, next.name, master.name); !errors.Is(err, ErrBusy) {
		c.fail("got %v", err)
	}
	c.intercept = nil
	c.run(timeout)
	c.wantRefusal(next, "in doubt", next.name, master.name)
}

// Such voters answer heartbeats, and in a quiet cell are not far behind.
func TestVoterThatSyncsNoEntriesIsNotSpare(t *testing.T) {
	t.Parallel()
	for what, fault := range map[string]func(*cell, []*replica){
		"its sync hangs":     func(_ *cell, rs []*replica) { rs[0].syncTime, rs[1].syncTime = forever, forever },
		"its sync takes 4 s": func(_ *cell, rs []*replica) { rs[0].syncTime, rs[1].syncTime = 4*time.Second, 4*time.Second },
		"no entries reach it": func(c *cell, rs []*replica) {
			c.intercept = func(m *pb.PeerMessage) bool {
				return m.Kind == pb.PeerMessage_APPEND && slices.Contains(rs, c.replica(m.To))
			}
		},
	} {
		t.Run(what, func(t *testing.T) {
			c, master, rest := servingCell(t, 5)
			fault(c, rest[:2])
			c.run(1500 * time.Millisecond)
			c.never("they were counted as spare", func() bool { return master.status().Spare != 0 })
			c.wantRefusal(master, "too few", rest[2].name, rest[3].name)
			if master.node.HandOver(master.clock(), rest[0].name, nil) == nil {
				c.fail("one was given the mastership")
			}
			c.intercept, rest[0].syncTime = nil, master.syncTime
			c.await("a voter that has recovered is spare", func() bool { return master.status().Spare > 0 })
			c.add(master)
			c.remove(master, rest[1])
		})
	}
}

// It has nobody to hand over to, since both followers are full.
func TestMasterWhoseSyncHangsDoesNotCountItself(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	master.syncTime = forever
	for _, r := range rest {
		r.node.SetDiskFull(true)
	}
	c.run(2 * time.Second)
	if spare := master.node.leader.tracker.spare(master.clock(), master.store.at.members); spare != -2 {
		c.fail("%d are spare", spare)
	}
}

func TestVotersThatAreAllSlowOrFarAwayAreSpare(t *testing.T) {
	t.Parallel()
	c, master, rest := servingCell(t, 5)
	for i, r := range append(rest, master) {
		r.syncTime = time.Duration(900+20*i) * time.Millisecond
	}
	c.delays[rest[0].name] = 200 * time.Millisecond
	c.run(3 * time.Second)
	c.never("one was not counted", func() bool { return master.status().Spare != 2 })
}

func TestSoundVoterDoesNotLeaveBesideOneInDoubtThatHasFallenSilent(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	c.add(master)
	rest[0].node.SetInDoubt(true)
	c.run(timeout)
	rest[0].crash()
	c.run(2 * timeout)
	c.wantRefusal(master, rest[0].name+" is in doubt", rest[1].name)
	c.remove(master, rest[0])
}

// If two of the four sound voters are fresh copies, the loss of one original puts all in doubt (V4).
func TestNoVoterIsSpareBesideOneInDoubt(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	wantSpare := func(want int) {
		t.Helper()
		c.run(2 * timeout)
		if spare := master.status().Spare; spare != want {
			c.fail("%d are spare, want %d", spare, want)
		}
	}
	c.add(master).node.SetInDoubt(true) // a learner's hash has no weight
	wantSpare(2)
	rest[0].node.SetInDoubt(true)
	wantSpare(0)
	rest[0].crash() // nor has that of a voter which is down
	wantSpare(1)
}

// Only the master that heard of a doubt knows of it.
func TestSoundVoterDoesNotLeaveBesideADoubtThatANewMasterHasNotHeardOf(t *testing.T) {
	c, master, rest := servingCell(t, 5)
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
	c.wantRefusal(master, rest[0].name+" does not answer", sound.name)
	c.remove(master, rest[0])
	c.add(master)
	c.remove(master, sound)
}

// It takes entries and digests, but cannot say what it makes of them.
func TestSoundVoterDoesNotLeaveBesideADoubtThatAroseInSilence(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	c.blocked[[2]string{rest[0].name, master.name}] = true
	rest[0].node.SetInDoubt(true)
	c.run(2 * timeout)
	if err := master.node.RemoveMember(master.clock(), ImagesMayExist, rest[1].name, rest[2].name); !errors.Is(err, ErrVoterIsSilent) {
		c.fail("got %v", err)
	}
}

func TestDeadVotersAreReplacedInTurn(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	c.crash(rest[:2]...)
	c.run(2 * timeout)
	for _, dead := range rest[:2] {
		c.add(master)
		c.remove(master, dead)
	}
	c.wantVoters(master, 5)
}
