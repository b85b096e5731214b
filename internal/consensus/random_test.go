package consensus

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

var seeds = flag.Uint64("seeds", 64, "how many random histories TestRandomFaults runs")

// TestRandomFaults throws every fault at a cell. The cell checks safety as it
// goes; when the faults stop it must recover unattended. To replay one history,
// use -run TestRandomFaults/^17$.
func TestRandomFaults(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runStorm(t, seed)
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(5) {
		if first, second := runStorm(t, seed), runStorm(t, seed); !slices.Equal(first.journal, second.journal) {
			t.Fatalf("seed %d gave two histories", seed)
		}
	}
}

// A storm is a cell under random faults.
type storm struct {
	*cell
	size    int
	backups map[*replica][]image
	outage  time.Duration // the longest that a fault lasts
}

func runStorm(t *testing.T, seed uint64) *cell {
	size := []int{5, 5, 5, 5, 5, 3, 3, 1}[seed%8]
	s := &storm{cell: newCell(t, seed, size), size: size, backups: map[*replica][]image{}}
	if size == 5 {
		s.addReplica()
	}
	for _, r := range s.replicas {
		r.rate = 1 + clock.MaxDrift*float64(s.rand.IntN(2))
		r.cfg.LogBytes = 1 << (10 + s.rand.IntN(8))
		r.cfg.ElectionTimeout = pick(s, timeout, timeout, timeout, timeout/3, 2*timeout)
		s.backups[r] = []image{r.disk}
	}
	s.start(s.replicas...)
	s.outage = pick(s, 50*time.Millisecond, 500*time.Millisecond, 2*time.Second)

	// Each history draws its own mix, so that no fault always drowns another.
	all := []func(){
		s.crashOne, s.crashAll, s.spoilDisk, s.spoilDisk, s.pauseOne, s.slowDisk,
		s.partition, s.partition, s.cutLinks, s.degradeNetwork, s.handOver, s.changeMembers,
	}
	var faults []func()
	for range 2 + s.rand.IntN(8) {
		faults = append(faults, pick(s, all...))
	}
	gap := pick(s, 100*time.Millisecond, 400*time.Millisecond, time.Second)
	for s.now < 15*time.Second {
		s.within(s.upTo(gap), s.load)
		r := pick(s, s.replicas...)
		s.backups[r] = append(s.backups[r], r.disk)
		pick(s, faults...)()
	}

	s.run(s.outage)
	s.note("faults stop")
	s.loss = 0
	s.settle()
	return s.cell
}

func pick[T any](s *storm, from ...T) T { return from[s.rand.IntN(len(from))] }

// load proposes now and then, on every replica that will have it.
func (s *storm) load() bool {
	if r := pick(s, s.replicas...); s.chance(0.2) && r.node != nil && s.now >= r.wakeAt {
		r.propose()
	}
	return false
}

// victim is the master as often as not.
func (s *storm) victim() *replica {
	if m := s.master(); m != nil && s.chance(0.5) {
		return m
	}
	return pick(s, s.replicas...)
}

func (s *storm) later(f func()) { s.after(s.upTo(s.outage), f) }

func (s *storm) crashOne() {
	r := s.victim()
	r.crash()
	s.later(r.start)
}

func (s *storm) crashAll() {
	for _, r := range s.replicas {
		r.crash()
		s.later(r.start)
	}
}

// spoilDisk keeps within the rejoin rule's assumption: a minority of bad disks.
func (s *storm) spoilDisk() {
	r, bad := s.victim(), 1
	for _, other := range s.except(r) {
		if other.bad {
			bad++
		}
	}
	if bad > (s.size-1)/2 {
		return
	}
	r.crash()
	disk, old := r.disk, pick(s, s.backups[r]...)
	switch s.rand.IntN(6) {
	case 0:
		disk = image{}
	case 1:
		disk.log.Entries, disk.log.Damaged = disk.log.Entries[:len(disk.log.Entries)/2], true
	case 2:
		disk.log = old.log
	case 3:
		disk.store = old.store
	default:
		disk = old
	}
	r.restartWith(disk)
}

func (s *storm) pauseOne() {
	r := s.victim()
	s.note("%s pauses", r.name)
	r.pause(s.upTo(s.outage))
}

func (s *storm) slowDisk() {
	r := s.victim()
	r.syncTime = s.upTo(s.outage)
	s.note("%s takes %v to sync", r.name, r.syncTime)
	s.later(func() { r.syncTime = 2 * time.Millisecond })
}

func (s *storm) partition() {
	a, b := s.victim(), pick(s, s.replicas...)
	s.note("%s and %s are cut off", a.name, b.name)
	s.split(a, b)
	s.later(s.heal)
}

func (s *storm) cutLinks() {
	for range s.rand.IntN(12) {
		link := [2]string{s.victim().name, s.victim().name}
		s.blocked[link] = true
		s.later(func() { delete(s.blocked, link) })
	}
}

func (s *storm) degradeNetwork() {
	s.loss, s.late = pick(s, 0, 0.01, 0.1, 0.3), pick(s, 10*time.Millisecond, timeout, 10*timeout)
	s.note("loss %v, up to %v late", s.loss, s.late)
}

func (s *storm) handOver() {
	if m := s.master(); m != nil {
		s.note("%s hands over: %v", m.name, m.node.HandOver(m.clock(), pick(s, "", "a", "b"), []byte("note")))
	}
}

// changeMembers moves between five members and six, both of which allow for two bad disks.
func (s *storm) changeMembers() {
	m, r := s.master(), pick(s, s.replicas...)
	if m == nil || s.size != 5 {
		return
	}
	members := m.node.position.members
	if members.voters() == 6 || members.find(r.name) >= 0 && !members.isVoter(r.name) {
		s.note("removing %s: %v", r.name, m.node.RemoveMember(m.clock(), r.name))
		return
	}
	for _, r := range s.replicas {
		if members.find(r.name) < 0 {
			s.note("adding %s: %v", r.name, m.node.AddMember(m.clock(), r.name, r.addr()))
		}
	}
}
