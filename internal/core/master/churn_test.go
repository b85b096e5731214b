package master_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// A churningCell has 200 groups with 25 watchers each, and one more, the last, with one watcher.
type churningCell struct {
	*cell
	told   [][]uint64 // by group and watcher
	events int
	joins  int
}

const churningGroups, watchersOfEach = 200, 25

func newChurningCell(t *testing.T) *churningCell {
	c := &churningCell{cell: newCell(t), told: make([][]uint64, churningGroups+1)}
	c.script("open w")
	for i := range churningGroups {
		c.script(fmt.Sprint("open s", i))
	}
	c.join(0, len(c.told))
	for group := range c.told {
		c.told[group] = make([]uint64, watchersOfEach)
		if group == churningGroups {
			c.told[group] = c.told[group][:1]
		}
		for i := range c.told[group] {
			c.client(fmt.Sprint("s", (group+i)%churningGroups)).session.Watch(c.now, fmt.Sprint("/", group, "/"), func(a *session.Answer, _ error) {
				c.told[group][i] = a.Version
				c.events++
			})
		}
	}
	c.settle()
	return c
}

// join adds a member to each of some groups.
func (c *churningCell) join(from, to int) {
	for group := from; group < to; group++ {
		c.joins++
		op := &pb.Op{Kind: pb.Op_CREATE, Path: fmt.Sprint("/", group, "/", c.joins), Parents: true}
		c.client("w").session.Change(c.now, txn(op).Txn, func(*pb.Reply, error) {})
	}
	c.settle()
}

func (c *churningCell) isCurrent(group int) bool {
	for _, version := range c.told[group] {
		if version != c.state.Lookup(fmt.Sprint("/", group, "/")).Version() {
			return false
		}
	}
	return true
}

func TestListingsThatChurnTogetherMergeTheirChanges(t *testing.T) {
	c := newChurningCell(t)
	churn := func(rounds int) {
		for range rounds {
			c.join(0, len(c.told))
			c.advance(50 * time.Millisecond)
		}
	}
	churn(12)
	c.events = 0
	if churn(16); c.events > 3*churningGroups*watchersOfEach { // a round takes just under 400 ms
		t.Errorf("16 changes in 800 ms made %d events for each watcher", c.events/churningGroups/watchersOfEach)
	}
	if !c.isCurrent(churningGroups) {
		t.Error("a group's only watcher waits for the others' many")
	}
	c.advance(500 * time.Millisecond)
	for group := range c.told {
		if !c.isCurrent(group) {
			t.Fatalf("a watcher of group %d has not been told of its last change", group)
		}
	}
	c.advance(4 * time.Second)
	for range 20 {
		if c.join(0, 1); !c.isCurrent(0) {
			t.Fatal("the watchers of a group that churns alone are put off")
		}
	}
}

// Joins that wait for the watchers may be held to a few a second, and must not stay so.
func TestListingsThatChurnSlowlyLeaveCachesButAreNotPutOff(t *testing.T) {
	c := newChurningCell(t)
	for range 10 {
		c.advance(500 * time.Millisecond)
		if c.join(0, churningGroups); !c.isCurrent(0) {
			t.Fatal("watchers are put off, though changes come less often than turns")
		}
	}
	if c.client("s0").session.Cached(c.now, "/0/", false) != nil {
		t.Error("the next join would wait for the watchers")
	}
}

// No group has a streak here, as when a slow master lets in few joins.
func TestEveryListingThatChangesTakesTurnsWhileTheMasterIsSaturated(t *testing.T) {
	c := newChurningCell(t)
	eventsOfEach := func() int {
		c.advance(3 * time.Second)
		c.events = 0
		for range 6 {
			c.join(0, churningGroups)
			c.advance(50 * time.Millisecond)
		}
		c.advance(500 * time.Millisecond)
		for group := range churningGroups {
			if !c.isCurrent(group) {
				t.Fatalf("a watcher of group %d has not been told of its last change", group)
			}
		}
		return c.events / churningGroups / watchersOfEach
	}
	c.master.NoteLoad(time.Second, true)
	if events := eventsOfEach(); events > 2 {
		t.Errorf("at a saturated master, 6 changes in 300 ms made %d events for each watcher", events)
	}
	c.master.NoteLoad(time.Second, false)
	if events := eventsOfEach(); events != 6 {
		t.Errorf("with time to spare again, they made %d", events)
	}
}

func TestWatchersOfListingsGiveWayToAnOverloadThatLasts(t *testing.T) {
	c := newChurningCell(t)
	c.master.NoteLoad(time.Minute, true)
	c.events = 0
	for range 12 {
		c.join(0, churningGroups)
		c.advance(500 * time.Millisecond)
	}
	c.advance(4 * time.Second)
	if events := c.events / churningGroups / watchersOfEach; events > 4 || !c.isCurrent(0) {
		t.Errorf("12 changes in 6 s made %d events for each watcher; current: %v", events, c.isCurrent(0))
	}
}
