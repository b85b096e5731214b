package consensus

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// TestRandomSicknesses gives each of a minority of replicas several faults at once, and holds the cell to P10.
// The master is usually among them. To replay one history, use -run TestRandomSicknesses/^17$.
func TestRandomSicknesses(t *testing.T) {
	for seed := range *seeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCell(t, seed, []int{3, 5, 5, 7}[seed%4])
			for _, r := range c.replicas {
				if seed%3 == 0 {
					c.delays[r.name] = c.between(5*time.Millisecond, 40*time.Millisecond)
				}
			}
			c.startAsShipped()
			c.run(time.Second + c.upTo(time.Second))
			term := c.latestMaster().node.self.term
			faults := pathFaults{}
			c.intercept = faults.intercept(c)
			for _, r := range c.chooseMinority() {
				c.sicken(r, faults)
			}
			longest := c.wantCommitsWithin(5*time.Second, 20*time.Second)
			t.Log("the longest wait was", longest)
			if slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.node.self.term > term+5 }) {
				c.fail("there were more than five new terms")
			}
		})
	}
}

// between returns a duration whose logarithm is spread evenly.
func (c *cell) between(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), c.rand.Float64())).Round(time.Millisecond)
}

func (c *cell) chooseMinority() []*replica {
	all := c.except(c.latestMaster())
	c.rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	if c.chance(0.9) {
		all = slices.Insert(all, 0, c.latestMaster())
	}
	return all[:1+c.rand.IntN(len(c.replicas)/2)]
}

// A direction is one way of one of the connections between two replicas.
type direction struct {
	from, to string
	conn     Connection
}

// pathFaults has the delay of each direction that is at fault. One of forever loses everything.
type pathFaults map[direction]time.Duration

const forever = time.Hour

func (p pathFaults) intercept(c *cell) func(*pb.PeerMessage) bool {
	return func(m *pb.PeerMessage) bool {
		prompt := false
		for _, conn := range ConnectionsFor(m.Kind) {
			switch delay := p[direction{m.From, m.To, conn}]; delay {
			case 0:
				prompt = true
			case forever:
			default:
				c.after(delay, func() { c.deliver(m) })
			}
		}
		return !prompt
	}
}

// sicken gives r any of a slow disk, too little CPU, and trouble on either of its connections to the others.
func (c *cell) sicken(r *replica, faults pathFaults) {
	someDelay := func() time.Duration {
		if c.chance(0.3) {
			return forever
		}
		return c.between(50*time.Millisecond, 10*time.Second)
	}
	if c.chance(0.5) {
		r.syncTime = someDelay()
		c.note("%s takes %v to sync", r.name, r.syncTime)
	}
	if c.chance(0.3) {
		stop := c.between(10*time.Millisecond, 400*time.Millisecond)
		c.starve(r, stop)
		c.note("%s is stopped for %v at a time", r.name, stop)
	}
	for conn, chance := range []float64{ControlConnection: 0.3, EntryConnection: 0.7} {
		if !c.chance(chance) {
			continue
		}
		delay, share := someDelay(), []float64{0.3, 0.7, 1}[c.rand.IntN(3)]
		for _, other := range c.except(r) {
			for _, d := range []direction{{r.name, other.name, Connection(conn)}, {other.name, r.name, Connection(conn)}} {
				if c.chance(share) {
					faults[d] = delay
					c.note("%+v takes %v", d, delay)
				}
			}
		}
	}
}

// starve lets r run for only 5 ms between stops.
func (c *cell) starve(r *replica, stop time.Duration) {
	r.pause(stop)
	c.after(stop+5*time.Millisecond, func() { c.starve(r, stop) })
}

// A change is one that a client waits for. It is proposed again to each new master.
type change struct {
	began       time.Duration
	master      *replica
	term, index uint64
}

// wantCommitsWithin begins ten changes a second for a period, and fails the test if one waits for longer than limit.
func (c *cell) wantCommitsWithin(limit, period time.Duration) (longest time.Duration) {
	c.t.Helper()
	var waiting []*change
	committed := func(ch *change) bool {
		return ch.master != nil && ch.master.node.self.term == ch.term && ch.master.store.at.Index >= ch.index
	}
	for end := c.now + period; c.now < end; c.run(10 * time.Millisecond) {
		if (end-c.now)%(100*time.Millisecond) == 0 {
			waiting = append(waiting, &change{began: c.now})
		}
		waiting = slices.DeleteFunc(waiting, committed)
		for _, ch := range waiting {
			if m := c.latestMaster(); m != nil && m.node.self.term != ch.term && m.propose() {
				ch.master, ch.term, ch.index = m, m.node.self.term, m.node.leader.last
			}
			longest = max(longest, c.now-ch.began)
			if longest > limit {
				c.fail("a change has waited for %v", longest)
			}
		}
	}
	return longest
}

// delayBetween puts a fault on one connection between r and each of the others, in both directions.
func (p pathFaults) delayBetween(r *replica, others []*replica, conn Connection, delay time.Duration) {
	for _, other := range others {
		p[direction{r.name, other.name, conn}] = delay
		p[direction{other.name, r.name, conn}] = delay
	}
}

// slowEveryLink makes round trips so long that a starved master's pings do not give it away.
func (c *cell) slowEveryLink() {
	for _, r := range c.replicas {
		c.delays[r.name] = 40 * time.Millisecond
	}
	c.run(time.Second)
}

// Each case is one that TestRandomSicknesses found, and keeps a second of P10's five to spare.
func TestMasterWithSeveralFaultsIsReplacedInTime(t *testing.T) {
	t.Parallel()
	for name, sicken := range map[string]func(c *cell, faults pathFaults, master *replica, rest []*replica){
		"it is starved, and its entries are lost": func(c *cell, faults pathFaults, master *replica, rest []*replica) {
			c.slowEveryLink()
			c.starve(master, 210*time.Millisecond)
			faults.delayBetween(master, rest, EntryConnection, forever)
		},
		"it is starved, its entries are lost, and its disk is stuck": func(c *cell, faults pathFaults, master *replica, rest []*replica) {
			c.slowEveryLink()
			c.starve(master, 210*time.Millisecond)
			master.syncTime = forever
			faults.delayBetween(master, rest, EntryConnection, forever)
		},
		"it is starved, its disk is stuck, and the replies to its entries are lost": func(c *cell, faults pathFaults, master *replica, rest []*replica) {
			c.slowEveryLink()
			c.starve(master, 180*time.Millisecond)
			master.syncTime = forever
			for _, r := range rest {
				faults[direction{r.name, master.name, EntryConnection}] = forever
			}
		},
		"its resignation would queue behind its heartbeats": func(_ *cell, faults pathFaults, master *replica, rest []*replica) {
			faults.delayBetween(master, rest, ControlConnection, 5*time.Second)
		},
		"it has the longest log, and half of its followers hear it late": func(_ *cell, faults pathFaults, master *replica, rest []*replica) {
			faults.delayBetween(master, rest, EntryConnection, forever)
			faults.delayBetween(master, rest[:2], ControlConnection, 500*time.Millisecond)
		},
		"it is starved, its disk is slow, and its entries are lost": func(c *cell, faults pathFaults, master *replica, rest []*replica) {
			c.slowEveryLink()
			c.starve(master, 215*time.Millisecond)
			master.syncTime = 1200 * time.Millisecond
			faults.delayBetween(master, rest, EntryConnection, forever)
		},
		"its successor cannot send entries either": func(c *cell, faults pathFaults, master *replica, rest []*replica) {
			faults.delayBetween(master, rest, EntryConnection, forever)
			faults.delayBetween(rest[0], c.except(rest[0]), EntryConnection, forever)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t, 1, 5)
			master := c.startAsShipped()
			c.run(time.Second) // after a longer calm, followers would elect at the first gap in its messages
			faults := pathFaults{}
			c.intercept = faults.intercept(c)
			sicken(c, faults, master, c.except(master))
			c.wantCommitsWithin(4*time.Second, 20*time.Second)
		})
	}
}

// sickenInTurn loses the entries of the master, and of each that succeeds it, up to a count.
func (c *cell) sickenInTurn(count int) {
	sick := map[string]bool{}
	c.intercept = func(m *pb.PeerMessage) bool {
		if m.Kind == pb.PeerMessage_APPEND && len(sick) < count {
			sick[m.From] = true
		}
		return m.Kind == pb.PeerMessage_APPEND && sick[m.From]
	}
}

func TestMastershipPassesThreeOfSevenThatCannotSendEntriesInTime(t *testing.T) {
	t.Parallel()
	c, _, _ := quietCell(t, 7)
	c.sickenInTurn(3)
	c.wantCommitsWithin(5*time.Second, 10*time.Second)
}

// Probes get through, since only the connections for entries are at fault. So each sick one has to be tried.
func TestKnownIssueThreeOfSevenThatCannotSendEntriesOnSlowLinks(t *testing.T) {
	t.Parallel()
	c, master, _ := quietCell(t, 7)
	c.slowEveryLink()
	c.sickenInTurn(3)
	knownbug.Expect(t, func() error {
		if !c.within(5*time.Second, func() bool { return c.hasMaster() && c.master() != master }) {
			return errors.New("no other master has served within 5 s")
		}
		return nil
	})
}

func TestOneLongStopOfEveryReplicaIsNoStall(t *testing.T) {
	t.Parallel()
	c, master, _ := shippedCell(t)
	for _, r := range c.replicas {
		r.syncTime = 30 * time.Millisecond
	}
	master.syncTime = 0
	master.propose()
	c.run(20 * time.Millisecond)
	for _, r := range c.replicas {
		r.pause(5 * time.Second)
	}
	c.wantNoElection(7 * time.Second)
}
