package state

// The state has the names whose changes have long been waiting for cachers, so that no master begins such a wait
// again (F5). master/wait.go has the rule. They have a record of their own, since the cell's is saved with every change.

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// Past maxWaitBytes a wait is not kept, and a new master begins it again.
	maxWaitBytes = 256 << 10
	waitOverhead = 32

	waitsKey = cellKey + "waits"
)

// A waitTable has, by name, the cell's age at which all copies will have expired.
type waitTable struct {
	ends  map[string]age
	bytes int
	sum   uint64 // it counts in the checksum of the cell's record
}

// A Wait is for the cachers of a name, of which nobody has been given a copy since it began.
type Wait struct {
	Name  string
	Until clock.Instant // every copy has expired by then
}

// Waits returns them in order of name. The cell's age never runs ahead of true time, so they can only be too long.
func (s *State) Waits(now clock.Instant) (waits []Wait) {
	present := s.Age(now)
	for _, w := range s.meta.verifiedWaits() {
		waits = append(waits, Wait{w.Name, now.Add(age(w.EndAge).duration() - present)}) // mutant:F5-Waits
	}
	return waits
}

// HasWait reports whether the next master would take a name to have stayed out of caches.
func (s *View) HasWait(name string) bool {
	_, ok := s.meta.waits.ends[name]
	return ok
}

// noteWaits takes an entry that was committed in its own epoch, once the cell's age has risen to it.
func (m *cellMeta) noteWaits(b *pb.Batch) {
	if m.version < HorizonVersion {
		return
	}
	for i, name := range b.Waiting {
		m.removeWait(name) // mutant:F5-withdraw
		if left := cmp.Or(b.LeftOfWait(i), time.Duration(m.leases.GetCache())); left != pb.WaitWithdrawn {
			const rounding = 2 // the age, and what is left, are both rounded down
			m.addWait(name, m.age+age(left.Milliseconds())+rounding)
		}
	}
	if len(m.waits.ends) == 0 {
		return
	}
	for _, c := range b.Commands {
		for _, name := range c.Invalidated {
			m.removeWait(name) // mutant:F5-noteWaits
		}
	}
}

func (m *cellMeta) addWait(name string, end age) {
	if m.waits.bytes+len(name)+waitOverhead <= maxWaitBytes {
		m.waits.add(strings.Clone(name), end) // it may be part of a log entry
		m.changes.mark(waitsKey)
	}
}

func (t *waitTable) add(name string, end age) {
	if t.ends == nil {
		t.ends = map[string]age{}
	}
	t.ends[name] = end
	t.bytes += len(name) + waitOverhead
	t.sum += waitSum(name, end)
}

func (m *cellMeta) removeWait(name string) {
	t := &m.waits
	if end, ok := t.ends[name]; ok {
		delete(t.ends, name)
		t.bytes -= len(name) + waitOverhead
		t.sum -= waitSum(name, end)
		m.changes.mark(waitsKey)
	}
}

// verifiedWaits returns them in order of name, having held them to their sum.
func (m *cellMeta) verifiedWaits() (waits []*pb.WaitRecord) {
	var sum uint64
	for _, name := range slices.Sorted(maps.Keys(m.waits.ends)) {
		end := m.waits.ends[name]
		waits = append(waits, &pb.WaitRecord{Name: name, EndAge: uint64(end)})
		sum += waitSum(name, end)
	}
	if sum != m.waits.sum {
		m.corruption.report("the waits for cachers are altered")
	}
	return waits
}

func (m *cellMeta) waitsRecord() pb.Message {
	waits := m.verifiedWaits()
	if len(waits) == 0 {
		return nil
	}
	return &pb.WaitsRecord{Waits: waits}
}

func (m *cellMeta) restoreWaits(value []byte) error {
	var r pb.WaitsRecord
	err := decode(&r, value)
	for _, w := range r.Waits {
		if len(w.ProtoReflect().GetUnknown()) > 0 {
			err = errField
		}
		m.waits.add(strings.Clone(w.Name), age(w.EndAge))
	}
	m.reseal()
	return err
}

func waitSum(name string, end age) uint64 { return cellChecksum.text(name).number(uint64(end)).end() }
