package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/core/state"
)

// A neighbour is a second cell with the same name, whose members have the same
// names and addresses too. It has a ledger of its own, and suffers no faults but
// those of the network and the confusion of the two cells.
type neighbourKind int

const (
	noNeighbour  neighbourKind = iota
	earlierCell                // it was shut down before this one was founded
	restoredCell               // it is restored from a backup of this one, which nobody stops
)

func (w *world) newNeighbour(prefix string) *world {
	s := w.settings
	s.replicas, s.proxies, s.clients, s.storm, s.operatorMistakes = s.founders, 1, 1, 0, false
	other := w.newWorld(s, prefix)
	w.neighbour, other.neighbour = other, w
	return other
}

// runEarlierCell runs a cell through several terms, so that its replicas would win an election against a young one.
func (w *world) runEarlierCell() {
	old := w.newNeighbour("old-")
	old.openNew()
	w.pass(2 * w.settings.timing.election)
	for range 4 {
		w.pass(w.about(200 * time.Millisecond))
		old.handOver()
	}
	old.abandoned = true
	for _, r := range old.replicas {
		r.retire()
	}
	for _, c := range old.clients {
		c.exit(false)
	}
	w.settings.storm += w.now
}

// restoreBeside founds a cell from all that this one has committed.
func (w *world) restoreBeside() {
	w.count("restore beside the cell")
	backup := store{records: maps.Clone(w.ledger.records.records)}
	st := backup.load(w.settings)
	must(st.Reincarnate(1))
	first := store{records: map[string][]byte{}}
	first.update(slices.Collect(st.TakeChanges().Records()))
	for key, value := range backup.records {
		if st.Contents.HasRecord([]byte(key)) {
			first.update([]state.Record{{Key: []byte(key), Value: value}})
		}
	}

	restored := w.newNeighbour("new-")
	l := restored.ledger
	l.model, l.state = w.ledger.model.restored(st.Numbering(st.Version()).RevisionAt(time.Time{})), first.load(w.settings)
	l.records = store{records: maps.Clone(first.records), digest: first.digest}
	l.history = map[string][]period{}
	l.publish(0)
	restored.restored = true
	restored.open(first)
}

// restored returns the model of a cell that is restored from m, with no session or lock.
func (m *model) restored(revision uint64) *model {
	fresh := newModel(m.steps)
	fresh.revision, fresh.files, fresh.quotas = revision, maps.Clone(m.files), maps.Clone(m.quotas)
	for _, token := range slices.Sorted(maps.Keys(m.sessions)) {
		fresh.dropFiles(token)
	}
	return fresh
}

// confuseCells has a replica of the other cell call on this one, or take a member's address, or swaps the two.
func (f *mistakes) confuseCells() {
	if f.world.neighbour == nil {
		if len(f.world.ledger.records.records) > 0 {
			f.world.restoreBeside()
		}
		return
	}
	f.count("cells confused")
	other := f.world.neighbour
	theirs := pick(f.rng, other.replicas...)
	ours := f.world.addresses[theirs.member]
	if f.chance(0.7) || other.abandoned {
		theirs.moveTo(f.world)
	}
	if f.chance(0.7) {
		f.world.divert(theirs.member, theirs)
	}
	if ours != nil && ours.world == f.world && ours.inUse && f.chance(0.4) {
		ours.moveTo(other)
		other.divert(ours.member, ours)
	}
	if p := f.world.someProxy(); p.host == nil && f.chance(0.3) {
		p.crash(false)
		p.start()
	}
}

// moveTo starts a replica among another cell's machines, at least for a while.
func (r *replica) moveTo(site *world) {
	r.note("%s is started among the other cell's machines", r.name)
	r.crash(false)
	r.location, r.inUse = site, true
	r.start()
	r.sometimesUndo(r.sendHome)
}

// sendHome stops a replica that is among another cell's machines, and starts it among its own if those are in use.
func (r *replica) sendHome() {
	if r.location != r.world {
		r.crash(false)
	}
	r.location, r.inUse = r.world, r.inUse && !r.abandoned
	r.start()
}
