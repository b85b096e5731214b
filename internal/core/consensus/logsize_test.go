package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const mib = 1 << 20

// grow appends entries of a MiB each, which share their bytes. After each it compacts
// as Ready does, with a store that is flushed and a slowest follower so many entries behind.
// It returns the fewest and the most entries that the log had over the last half of them.
func grow(l *raftLog, entries int, storeLag, followerLag uint64) (fewest, most int) {
	data := make([]byte, mib-entryOverhead)
	fewest = entries
	for i := range entries {
		last := l.tail.last() + 1
		l.tail.append([]*raftpb.Entry{{Index: &last, Term: new(uint64(1)), Data: data}})
		l.position.Index, l.durable = last, last-min(last, storeLag)
		l.shorten(last - min(last, followerLag))
		if i >= entries/2 {
			fewest, most = min(fewest, len(l.tail.entries)), max(most, len(l.tail.entries))
		}
	}
	return fewest, most
}

func TestLogKeepsAsMuchAsCanSpareASnapshot(t *testing.T) {
	for name, c := range map[string]struct {
		fileMiB               int
		storeLag, followerLag uint64
		fewest                int
	}{
		"a large state":                  {fileMiB: 2000, fewest: 192},
		"a state of middling size":       {fileMiB: 100, fewest: 100},
		"a small state":                  {fileMiB: 1, fewest: 64},
		"a store that is seldom flushed": {fileMiB: 1, storeLag: 110, fewest: 110},
		"a follower that is catching up": {fileMiB: 1, followerLag: 150, fewest: 150},
	} {
		l := &raftLog{out: &output{}, limits: logLimits{logBytes: DefaultLogBytes, stateBytes: c.fileMiB * mib}}
		fewest, most := grow(l, 2000, c.storeLag, c.followerLag)
		if fewest != c.fewest || most >= c.fewest+trimStepBytes/mib || l.out.Flush {
			t.Errorf("with %s the log had %d to %d MiB, want %d and a little more; asked for a flush: %v", name, fewest, most, c.fewest, l.out.Flush)
		}
	}
}

// fillLog has the master take writes for as long as its log has room for them, as a real one does.
func (c *cell) fillLog(master *replica) {
	for _, r := range c.replicas {
		r.node.LimitLog(minDiskBytes)
	}
	c.padding = 64 << 10
	for master.node.LogRoom() > 0 {
		c.write(master, 1)
	}
}

func TestMasterWhoseStuckStoreStopsWritesHandsOver(t *testing.T) {
	t.Parallel()
	c, master, rest := quietCell(t, 5)
	master.noFlush, rest[0].noFlush = true, true
	c.fillLog(master)
	if next := c.wantSuccessor(master, 3*time.Second, "its store is stuck"); next.noFlush {
		c.fail("the successor's store is stuck too")
	}
}

func TestStuckStoresThatAllStopWritesCauseNoElection(t *testing.T) {
	t.Parallel()
	c, master, _ := quietCell(t, 5)
	for _, r := range c.replicas {
		r.noFlush = true
	}
	c.fillLog(master)
	c.wantNoElection(10 * time.Second)
}

// A flood keeps a log without room for as long as it outruns the store, and any master's store has more to do than a follower's (P11).
func TestFloodThatOutrunsOnlyTheMastersStoreDeposesNobody(t *testing.T) {
	t.Parallel()
	c, master, _ := quietCell(t, 5)
	master.noFlush = true
	c.padding = 64 << 10
	var saves []store // each takes the master's store a second to flush
	for range 5 {
		c.write(master, 10)
		saves = append(saves, master.store)
	}
	for _, save := range saves {
		if c.fillLog(master); c.within(time.Second, func() bool { return c.latestMaster() != master }) {
			c.fail("it was replaced")
		}
		master.disk.store = save
		master.node.Durable(save.at.Index)
	}
}
