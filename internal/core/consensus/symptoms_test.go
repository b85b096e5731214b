package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// throttle stops r for a part of every 40 ms, and tells it so afterwards.
func (c *cell) throttle(r *replica, stop time.Duration) {
	r.pause(stop)
	c.after(stop, func() { r.node.Paused(stop + 5*time.Millisecond) })
	c.after(40*time.Millisecond, func() { c.throttle(r, stop) })
}

// saturate keeps r's loop full from now on.
func (c *cell) saturate(r *replica) {
	r.node.Saturated(r.clock(), 100*time.Millisecond)
	c.after(100*time.Millisecond, func() { c.saturate(r) })
}

func TestMasterWithSymptomsIsReplacedQuicklyThoughItIsLoaded(t *testing.T) {
	t.Parallel()
	for name, sicken := range map[string]func(*cell, *replica){
		"late":      func(c *cell, master *replica) { c.delays[master.name] = 30 * time.Millisecond },
		"throttled": func(c *cell, master *replica) { c.throttle(master, 33*time.Millisecond) },
	} {
		for phase := range 4 {
			t.Run(name, func(t *testing.T) {
				c, master, _ := quietCell(t, 5)
				c.saturate(master)
				c.run(pingEvery / 4 * time.Duration(phase))
				sicken(c, master)
				c.wantSuccessor(master, 400*time.Millisecond, "more slowly")
			})
		}
	}
}

func TestMasterThatIsOnlyLoadedStays(t *testing.T) {
	t.Parallel()
	c, master, _ := quietCell(t, 5)
	c.saturate(master)
	c.delays[master.name] = 12 * time.Millisecond
	for range 5 {
		c.wantNoElection(time.Second)
		master.pause(120 * time.Millisecond)
		c.after(120*time.Millisecond, func() { master.node.Paused(120 * time.Millisecond) })
	}
}

func TestCellThatIsThrottledAllOverKeepsItsMaster(t *testing.T) {
	t.Parallel()
	for _, apart := range []time.Duration{0, time.Millisecond, 7 * time.Millisecond} {
		c, _, _ := quietCell(t, 5)
		for _, r := range c.replicas {
			c.throttle(r, 20*time.Millisecond)
			c.run(apart)
		}
		c.wantNoElection(4 * time.Second)
	}
}

// Each new master is sent all that the last had not answered, and stalls in its turn.
func TestStallsThatFollowTheMasterSoonStopMovingIt(t *testing.T) {
	t.Parallel()
	c, master, _ := quietCell(t, 5)
	term := master.node.self.term
	for range 8 {
		c.latestMaster().pause(600 * time.Millisecond)
		c.run(time.Second)
	}
	master = c.latestMaster()
	if moves := master.node.self.term - term; moves > 5 { // three, and two that the deposed did not see
		c.fail("the mastership moved %d times", moves)
	}
	master.pause(time.Hour)
	c.wantSuccessor(master, time.Second, "fell silent")
}

// A pause of which the master is not told stands for a long pass of its loop.
func TestLongPassesAreNoSymptom(t *testing.T) {
	t.Parallel()
	c, master, _ := quietCell(t, 5)
	c.saturate(master)
	c.delays[master.name] = 5 * time.Millisecond
	for range 20 {
		master.pause(150 * time.Millisecond)
		c.wantNoElection(151 * time.Millisecond)
	}
}

// The load takes the master's CPU, and would take any successor's too.
func TestKnownIssueMasterThatItsLoadKeepsFromRunningIsReplaced(t *testing.T) {
	t.Parallel()
	c, master, _ := quietCell(t, 5)
	var overload func()
	overload = func() {
		if r := c.latestMaster(); r != nil {
			r.node.Saturated(r.clock(), 40*time.Millisecond)
			r.pause(33 * time.Millisecond)
			c.after(33*time.Millisecond, func() { r.node.Paused(38 * time.Millisecond) })
		}
		c.after(40*time.Millisecond, overload)
	}
	overload()
	knownbug.Expect(t, func() error {
		if c.within(2*time.Second, func() bool { return c.latestMaster() != master }) {
			return errors.New("it gave up the mastership, though no other could do better")
		}
		return nil
	})
}
