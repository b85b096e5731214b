package consensus

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// shippedCell returns a cell of five with the default timeouts, which has been calm
// for long enough to use its shortest. Its master's heartbeats are repeated, as a real one's are.
func shippedCell(t *testing.T) (*cell, *replica, []*replica) {
	c := newCell(t, 1, 5)
	master := c.startAsShipped()
	c.run(6 * gapHalfLife)
	return c, master, c.except(master)
}

// startAsShipped starts every replica with the default timeouts, and returns the master.
func (c *cell) startAsShipped() *replica {
	for _, r := range c.replicas {
		r.cfg = Config{ElectionTimeout: DefaultElectionTimeout, Lease: DefaultLease}
		r.repeats = true
	}
	c.start(c.replicas...)
	return c.settle()
}

// latestMaster returns the replica that is serving in the latest term, whether or not its lease holds just now.
func (c *cell) latestMaster() *replica {
	var latest *replica
	for _, r := range c.replicas {
		if r.node != nil && r.node.leader.serving(r.clock()) && (latest == nil || r.node.self.term > latest.node.self.term) {
			latest = r
		}
	}
	return latest
}

// wantSuccessor fails the test unless another master takes over within d, for the given reason.
func (c *cell) wantSuccessor(old *replica, d time.Duration, reason string) *replica {
	c.t.Helper()
	if !c.within(d, func() bool { return c.latestMaster() != nil && c.latestMaster() != old }) {
		c.fail("%s was not replaced within %v", old.name, d)
	}
	next := c.latestMaster()
	if why := next.node.leader.predecessor.reason; !strings.Contains(why, reason) {
		c.fail("%s took over because %s", next.name, why)
	}
	return next
}

// wantNoElection runs the cell for d, and fails the test if a new term begins.
func (c *cell) wantNoElection(d time.Duration) {
	c.t.Helper()
	master := c.latestMaster()
	term := master.node.self.term
	if c.within(d, func() bool { return c.latestMaster() != master || master.node.self.term != term }) {
		c.fail("there was an election")
	}
}

// hangUp tells r that its connections from a run of another replica have closed.
func (r *replica) hangUp(name string, run uint64) {
	r.input(func() { r.node.Disconnected(r.clock(), name, run) })
}

func TestClosedConnectionsSpareTheTimeout(t *testing.T) {
	t.Parallel()
	c, master, rest := shippedCell(t)
	run := master.node.self.run
	master.crash()
	for i, r := range rest { // the first candidate asks before the others know
		c.after(time.Duration(2+i)*time.Millisecond, func() { r.hangUp(master.name, run) })
	}
	c.wantSuccessor(master, DefaultElectionTimeout/6, "connection closed")
}

func TestClosedConnectionsOfAMinorityDisturbNobody(t *testing.T) {
	t.Parallel()
	c, master, rest := shippedCell(t)
	for range 100 {
		rest[0].hangUp(master.name, master.node.self.run)
		rest[1].hangUp(master.name, master.node.self.run)
		c.wantNoElection(7 * time.Millisecond)
	}
}

func TestTimeoutIsShortWhileHeartbeatsAreRegular(t *testing.T) {
	t.Parallel()
	c, master, _ := shippedCell(t)
	master.pause(time.Second)
	c.wantSuccessor(master, DefaultElectionTimeout*2/5, "fell silent")
}

func TestTimeoutGrowsWithTheGapsThatAreSeen(t *testing.T) {
	t.Parallel()
	c, master, _ := shippedCell(t)
	for _, stall := range []time.Duration{30, 70, 150, 150, 150} {
		master.pause(stall * time.Millisecond)
		c.wantNoElection(3 * time.Second)
	}
}

func TestManySmallDelaysLengthenTheTimeoutToo(t *testing.T) {
	t.Parallel()
	c, master, _ := shippedCell(t)
	for range 30 {
		master.pause(20 * time.Millisecond)
		c.wantNoElection(200 * time.Millisecond)
	}
	master.pause(150 * time.Millisecond)
	c.wantNoElection(time.Second)
}

func TestLongElectionTimeoutOfOneReplicaStallsNobody(t *testing.T) {
	t.Parallel()
	c, _, rest := shippedCell(t)
	odd := rest[0]
	odd.crash()
	odd.cfg.ElectionTimeout = 20 * time.Second
	odd.start()
	c.settle()
	odd.forceElection()
	c.await("it serves", func() bool { return c.latestMaster() == odd })
	c.wantNoElection(10 * time.Second)
	odd.pause(time.Hour)
	c.wantSuccessor(odd, DefaultElectionTimeout, "fell silent")
}

func TestSlowMasterResigns(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(*cell, *replica){
		"late": func(c *cell, master *replica) { c.delays[master.name] = 30 * time.Millisecond },
		"starved": func(c *cell, master *replica) {
			for i := range 100 {
				c.after(time.Duration(i)*40*time.Millisecond, func() { master.pause(35 * time.Millisecond) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, master, _ := shippedCell(t)
			slow(c, master)
			if next := c.wantSuccessor(master, 3*time.Second, "more slowly"); !next.node.leader.predecessor.released {
				c.fail("the mastership moved by an election, which starts a grace period")
			}
			c.wantNoElection(2 * time.Second)
			next := c.latestMaster()
			if s := next.status().Succession; !s.Sick || s.Predecessor != master.name || !strings.HasPrefix(next.status().Detail, master.name+" is slow") {
				c.fail("status does not say who is sick: %+v", s)
			}
			c.wantNoElection(10 * time.Second)
		})
	}
}

func TestMasterThatIsSlowForItsOwnWorkStays(t *testing.T) {
	t.Parallel()
	c, master, _ := shippedCell(t)
	c.delays[master.name] = 30 * time.Millisecond
	for range 100 {
		master.node.Busy(master.clock(), 100*time.Millisecond)
		c.wantNoElection(100 * time.Millisecond)
	}
	c.wantSuccessor(master, busyFor+time.Second, "more slowly")
}

func TestLongElectionTimeoutBearsWithASlowerMaster(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1, 5)
	for _, r := range c.replicas {
		r.cfg.ElectionTimeout = 2 * time.Second
	}
	c.start(c.replicas...)
	c.delays[c.settle().name] = 30 * time.Millisecond
	c.wantNoElection(20 * time.Second)
}

func TestSlownessThatFollowsTheMasterMovesItOnceAMinute(t *testing.T) {
	t.Parallel()
	c, master, _ := shippedCell(t)
	term := master.node.self.term
	c.within(150*time.Second, func() bool {
		if m := c.latestMaster(); m != nil {
			clear(c.delays)
			c.delays[m.name] = 20 * time.Millisecond
		}
		return false
	})
	if moves := c.settle().node.self.term - term; moves != 3 {
		c.fail("the mastership moved %d times", moves)
	}
}

func TestCellThatIsSlowAllOverKeepsItsMasterAndCanElectAnother(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(*replica){
		"links": func(r *replica) { r.delays[r.name] = 200 * time.Millisecond },
		"disks": func(r *replica) { r.syncTime = 300 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			c, master, _ := shippedCell(t)
			for _, r := range c.replicas {
				slow(r)
			}
			c.wantNoElection(20 * time.Second)
			c.write(master, 3)
			master.crash()
			next := c.wantSuccessor(master, 3*time.Second, "fell silent")
			c.write(next, 3)
			c.wantNoElection(20 * time.Second)
		})
	}
}

func TestSlowFollowersDisturbNobody(t *testing.T) {
	t.Parallel()
	c, _, rest := shippedCell(t)
	c.delays[rest[0].name], c.delays[rest[1].name] = 100*time.Millisecond, 300*time.Millisecond
	c.wantNoElection(20 * time.Second)
}

func TestMasterOfAnOlderReleaseIsNotTakenForSlow(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1, 5)
	c.intercept = func(m *pb.PeerMessage) bool { return m.Kind == pb.PeerMessage_PONG && m.From == "a" }
	c.start(c.replicas...)
	c.replicas[0].forceElection()
	c.settle()
	c.wantNoElection(10 * time.Second)
}

// Among disks that are all slow, some other is often a good deal quicker than the master's.
func TestMasterWhoseDiskIsLittleSlowerThanTheOthersStays(t *testing.T) {
	t.Parallel()
	c, master, rest := shippedCell(t)
	for _, r := range rest {
		r.syncTime = 250 * time.Millisecond
	}
	master.syncTime = 400 * time.Millisecond
	c.wantNoElection(20 * time.Second)
	master.syncTime = 2 * time.Second
	c.wantSuccessor(master, 5*time.Second, "disk is far slower")
}
