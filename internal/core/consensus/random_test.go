package consensus

import (
	"flag"
	"fmt"
	"slices"
	"strings"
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

// The same, but most crashes spare the machine, and so the witness.
func TestRandomFaultsWithWitnesses(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runStormWith(t, seed, 0.8)
		})
	}
}

// A cell that is still at version 3 recovers with the vouches that it asks for.
func TestRandomFaultsOnUndatedLogs(t *testing.T) {
	for seed := range *seeds / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runStormWith(t, seed, 0.3, atVersionThree)
		})
	}
}

// These are the seeds that TestRandomFaults runs with no stamps.
func TestRandomFaultsOnUndatedLogsWithoutWitnesses(t *testing.T) {
	for seed := uint64(0); seed < *seeds; seed += 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runStormWith(t, seed, 0, atVersionThree)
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

const (
	maxMachines = 20
	stormLength = 15 * time.Second
)

// A storm is a cell under random faults.
type storm struct {
	*cell
	size     int
	machines []*replica        // the one that the operator means for each name
	copied   map[*replica]bool // those whose directories were copied, until that has been put right
	backups  map[*replica][]image
	outage   time.Duration // the longest that a fault lasts
	spared   float64       // the chance that a crash is only of the process
}

func runStorm(t *testing.T, seed uint64) *cell { return runStormWith(t, seed, 0) }

func runStormWith(t *testing.T, seed uint64, spared float64, options ...func(*cell)) *cell {
	size := []int{5, 5, 5, 5, 5, 3, 3, 1}[seed%8]
	if seed%3 == 0 {
		options = append(options, neverStamping)
	}
	s := &storm{cell: newCell(t, seed, size, options...), size: size, backups: map[*replica][]image{}, copied: map[*replica]bool{}, spared: spared}
	if size == 5 {
		s.addReplica()
	}
	s.machines = slices.Clone(s.replicas)
	for _, r := range s.machines {
		r.rate = 1 + clock.MaxDrift*float64(s.rand.IntN(2))
		r.cfg.LogBytes = 1 << (10 + s.rand.IntN(8))
		r.cfg.ElectionTimeout = pick(s, timeout, timeout, timeout, timeout/3, 2*timeout)
		s.backups[r] = []image{r.disk}
	}
	s.start(s.machines...)
	if s.options.Date.IsZero() {
		s.vouchForUndatedLogs()
	}
	s.outage = pick(s, 50*time.Millisecond, 500*time.Millisecond, 2*time.Second)

	// Each history draws its own mix, so that no fault always drowns another.
	all := []func(){
		s.crashOne, s.crashAll, s.spoilDisk, s.spoilDisk, s.pauseOne, s.slowDisk,
		s.partition, s.partition, s.cutLinks, s.degradeNetwork, s.handOver, s.changeMembers,
		s.copyDirectory, s.startForeigner,
	}
	var faults []func()
	for range 2 + s.rand.IntN(8) {
		faults = append(faults, pick(s, all...))
	}
	gap := pick(s, 100*time.Millisecond, 400*time.Millisecond, time.Second)
	for s.now < stormLength {
		s.within(s.upTo(gap), s.load)
		r := pick(s, s.machines...)
		s.backups[r] = append(s.backups[r], r.disk)
		pick(s, faults...)()
	}

	s.run(s.outage)
	s.note("faults stop")
	s.loss = 0
	s.prepareAgain()
	s.settle()
	s.awaitMembers()
	return s.cell
}

// vouchForUndatedLogs gives the word whenever status asks for it for that reason, and it is true.
func (s *storm) vouchForUndatedLogs() {
	asks := func(r *replica) bool { return r.node != nil && strings.Contains(r.status().Detail, "bears no date") }
	if slices.ContainsFunc(s.machines, asks) {
		for _, r := range s.machines {
			if r.node != nil && r.node.self.state != proven && !r.bad && !s.copied[r] {
				s.note("the operator vouches for %s: %v", r.name, r.vouchThoughBehind())
			}
		}
	}
	s.after(timeout, s.vouchForUndatedLogs)
}

// awaitMembers waits until every member is proven, on the machine that the operator means.
// To settle, a cell need only wait for machines that have the right ids.
func (s *storm) awaitMembers() {
	s.await("every member is proven", func() bool {
		m := s.master()
		return m != nil && !slices.ContainsFunc(s.machines, func(r *replica) bool {
			members := m.node.log.position.members
			return members.find(r.as) >= 0 && !(members.has(r.as, r.node.self.identity.member) && r.proven())
		})
	})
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
	if m := s.master(); slices.Contains(s.machines, m) && s.chance(0.5) {
		return m
	}
	return pick(s, s.machines...)
}

func (s *storm) later(f func()) { s.after(s.upTo(s.outage), f) }

func (s *storm) stop(r *replica) {
	if s.spared > 0 && s.chance(s.spared) {
		r.kill()
	} else {
		r.crash()
	}
}

func (s *storm) crashOne() {
	r := s.victim()
	s.stop(r)
	s.later(r.start)
}

func (s *storm) crashAll() {
	for _, r := range s.machines {
		s.stop(r)
		s.later(r.start)
	}
}

// maySpoil keeps within the rejoin rule's assumption: a minority of bad disks.
func (s *storm) maySpoil(r *replica) bool {
	bad := 1
	for _, other := range s.machines {
		if other != r && (other.bad || s.copied[other]) {
			bad++
		}
	}
	return bad <= (s.size-1)/2 && (s.options.BadDisks == nil || bad <= *s.options.BadDisks)
}

// copyDirectory runs a second process from a copy of a disk, for a while.
func (s *storm) copyDirectory() {
	r := s.victim()
	if !s.maySpoil(r) || s.copied[r] || len(s.replicas) >= maxMachines {
		return
	}
	s.copied[r] = true
	duplicate := s.addNamesake(r, pick(s, r.disk, pick(s, s.backups[r]...)))
	s.note("%s is a copy of %s", duplicate.name, r.name)
	duplicate.start()
	var awaitRepair func()
	awaitRepair = func() {
		m := s.master()
		if m != nil && r.node != nil && r.node.self.provenBy(m.node.log.electorate.admissions[r.node.self.identity.member]) {
			delete(s.copied, r)
		} else {
			s.after(10*time.Millisecond, awaitRepair)
		}
	}
	s.later(func() {
		duplicate.crash()
		s.after(s.late+timeout, awaitRepair) // its last messages may still be on their way
	})
}

// startForeigner runs a replica of another cell, which has the same names and has reached a later term.
func (s *storm) startForeigner() {
	if len(s.replicas) >= maxMachines || s.size == 1 || s.lastData == 0 {
		return
	}
	other := newCell(s.t, s.rand.Uint64(), s.size)
	other.start(other.replicas...)
	disk := other.settle().disk
	disk.log.HardState = termAndVote{term: 1000}.hardState()
	foreigner := s.addNamesake(s.replica(other.master().name), disk)
	foreigner.foreign = true
	s.note("%s belongs to another cell", foreigner.name)
	foreigner.start()
}

// prepareAgain is what an operator must do if a founder lost its disk before the cell was founded.
// A cell that has ever had a master gets no help.
func (s *storm) prepareAgain() {
	founders := s.replicas[:s.size]
	if len(s.masters) > 0 || slices.ContainsFunc(founders, func(r *replica) bool { return r.node.Cell() != 0 }) {
		return
	}
	for _, r := range founders {
		if r.node.log.position.Index == 0 {
			r.crash()
			s.prepare(r, founders)
			r.start()
		}
	}
}

func (s *storm) spoilDisk() {
	r := s.victim()
	if !s.maySpoil(r) {
		return
	}
	s.stop(r)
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
	r.restartProcessWith(disk)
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
	a, b := s.victim(), pick(s, s.machines...)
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

// changeMembers moves between five members and six, by swaps.
// A replica that is removed keeps running, and its name is used again.
func (s *storm) changeMembers() {
	m, r := s.master(), pick(s, s.machines...)
	if m == nil || s.size != 5 {
		return
	}
	members := m.node.log.position.members
	if len(members) == 6 || members.find(r.as) >= 0 && !members.isVoter(r.as) {
		s.note("removing %s: %v", r.as, m.node.RemoveMember(m.clock(), ImagesDestroyed, r.as))
		return
	}
	i := slices.IndexFunc(s.machines, func(r *replica) bool { return members.find(r.as) < 0 })
	if i < 0 || s.copied[s.machines[i]] || len(s.replicas) >= maxMachines {
		return
	}
	r = s.machines[i]
	err := m.node.AddMember(m.clock(), r.as, r.addr(), ImagesMayExist)
	s.note("adding %s: %v", r.as, err)
	if err != nil {
		return
	}
	if r.node == nil || r.node.self.identity.member == 0 {
		r.retired = true // or it would take the new identity too
		r.crash()
	}
	s.machines[i] = s.addNamesake(r, image{})
	s.backups[s.machines[i]] = []image{{}}
	s.machines[i].start()
}
