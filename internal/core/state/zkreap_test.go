package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestNoWallClockHasANodeReapedEarly(t *testing.T) {
	for _, jump := range []time.Duration{time.Hour, -time.Minute} {
		c := newZKCellAt(t, AgeVersion)
		for _, path := range []string{"/idle", "/written", "/parent"} {
			op := zkMake(path, pb.ZKOp_PERSISTENT_WITH_TTL)
			op.Ttl = int64(emptyContainerLife)
			c.write(op)
		}
		c.write(zkMake("/parent/a", 0), zkMake("/emptied", pb.ZKOp_CONTAINER), zkMake("/emptied/a", 0), zkRemove("/emptied/a"))
		c.CountLives(0) // as a follower does
		c.wallClockError += jump
		if early := c.Reap(clock.Instant(20*time.Second), c.now.Add(jump)); early != nil {
			t.Fatalf("%v is too early", early)
		}
		c.now = c.now.Add(21 * time.Second)
		reap := c.Reap(clock.Instant(21*time.Second), c.now.Add(jump))
		c.write(zkSet("/written", nil), zkRemove("/parent/a"))
		c.wallClockError += jump
		since := c.Revision()
		c.log(reap)
		c.log(c.Reap(clock.Instant(21*time.Second), c.now))
		c.wantEvents(since, "DELETED /emptied, DELETED /idle, DELETED /parent")
	}
}

func TestRestartsNeitherLengthenNorShortenALife(t *testing.T) {
	for _, madeAt := range []uint32{AgeVersion - 1, AgeVersion} {
		c := newZKCellAt(t, madeAt)
		c.now = c.now.Add(time.Hour)
		op := zkMake("/idle", pb.ZKOp_PERSISTENT_WITH_TTL)
		op.Ttl = int64(emptyContainerLife)
		c.write(op, zkMake("/emptied", pb.ZKOp_CONTAINER), zkMake("/emptied/a", 0), zkRemove("/emptied/a"))
		c.version = AgeVersion
		for lived := time.Duration(0); lived <= 21*time.Second; lived += 3 * time.Second {
			c.write(zkSet("/", nil))
			c.State = c.reload(t)
			var want []string
			if lived > 20*time.Second {
				want = []string{testMount + "/emptied", testMount + "/idle"}
			}
			if got := c.Reap(0, c.now.Add(time.Hour)).GetReap(); !slices.Equal(got, want) {
				t.Fatalf("nodes of version %d: after %v it reaps %v", madeAt, lived, got)
			}
			c.now = c.now.Add(3 * time.Second)
		}
	}
}

// A lifeModel knows, by true time, when each of a cell's nodes may be reaped and by when it must be.
type lifeModel struct {
	*zkConn
	*rand.Rand
	lives    map[string]*modelLife
	bootedAt time.Time // the zero of the master's lease clock
}

type modelLife struct {
	isContainer   bool
	isAgeless     bool
	length        time.Duration
	due, deadline time.Time
}

// touch makes a node, or begins its life again.
func (m *lifeModel) touch(path string) (ops []*pb.ZKOp) {
	l := m.lives[path]
	if l == nil {
		l = &modelLife{isContainer: m.IntN(3) == 0, length: 20 * time.Second}
		m.lives[path] = l
		ops = append(ops, zkMake(path, pb.ZKOp_CONTAINER))
		if !l.isContainer {
			l.length = time.Duration(1+m.IntN(90)) * time.Second
			ops[0].Mode = pb.ZKOp_PERSISTENT_WITH_TTL
			ops[0].Ttl = l.length.Milliseconds()
		}
	}
	l.due = m.now.Add(l.length)
	l.deadline = l.due
	l.isAgeless = m.version < AgeVersion
	if l.isContainer {
		return append(ops, zkMake(path+"/a", 0), zkRemove(path+"/a"))
	}
	return append(ops, zkSet(path, nil))
}

// restart gives the cell a master that has just loaded its state, and has clocks of its own.
func (m *lifeModel) restart(t *testing.T) {
	m.State = m.reload(t)
	m.bootedAt = m.now.Add(-time.Duration(m.IntN(1000)) * time.Second)
	countedFrom := m.now
	if m.version >= AgeVersion {
		m.wallClockError = time.Duration(m.IntN(1000)-500) * time.Second
		countedFrom = m.bornAt.Add(time.Millisecond)
	}
	for _, l := range m.lives {
		if l.isAgeless {
			l.deadline = countedFrom.Add(l.length)
		}
	}
}

// tick does what a master does in a few ticks, with no time between them.
func (m *lifeModel) tick(t *testing.T) {
	for range 2 + 2*len(m.lives)/maxReaped {
		reap := m.Reap(clock.Instant(m.now.Sub(m.bootedAt)), m.now.Add(m.wallClockError))
		for _, path := range reap.GetReap() {
			path = unmounted(testMount, path)
			if early := m.lives[path].due.Sub(m.now); early > 0 {
				t.Fatalf("at version %d %s is reaped %v early", m.version, path, early)
			}
			delete(m.lives, path)
		}
		if reap != nil {
			m.log(reap)
		}
	}
	for path, l := range m.lives {
		if m.now.After(l.deadline) {
			t.Fatalf("at version %d %s is %v late", m.version, path, m.now.Sub(l.deadline))
		}
	}
	if got := int(m.read(pb.ZKOp_EXISTS, "/").Stat.NumChildren) - 1; got != len(m.lives) {
		t.Fatalf("%d nodes are left, and not %d", got, len(m.lives))
	}
}

func TestThousandsOfLivesEndOnTimeThroughRestartsAndAnUpgrade(t *testing.T) {
	for seed := range uint64(3) {
		m := &lifeModel{zkConn: newZKCellAt(t, AgeVersion-1), Rand: rand.New(rand.NewPCG(seed, 0)), lives: map[string]*modelLife{}}
		m.bootedAt = m.now
		for step := range uint64(40) {
			m.now = m.now.Add(time.Duration(m.IntN(8000)) * time.Millisecond)
			if step == 10*seed {
				m.version = AgeVersion
			}
			ops := []*pb.ZKOp{zkSet("/", nil)}
			for range []int{0, 10, 1000}[m.IntN(3)] {
				ops = append(ops, m.touch(fmt.Sprint("/", m.IntN(5000)))...)
			}
			m.write(ops...)
			if m.IntN(4) == 0 {
				m.restart(t)
			}
			m.tick(t)
		}
	}
}
