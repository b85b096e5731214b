package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
)

// A disk does a node's Writes and Saves, and forgets what was not synced.
type disk struct {
	image           // what is sure to survive a power cut
	backups []image // for rolling back to
	bad     bool    // it may lack something that its member has said; see assumption.go
	diskOwner

	failing       bool          // its next sync fails, which stops the replica
	slowness      time.Duration // added to each operation
	logSlowness   time.Duration // added to each of the log's
	logHungTill   time.Duration
	storeHungTill time.Duration

	cache
}

// cache is the part of a disk that a crash loses.
type cache struct {
	unsynced        []consensus.Write
	written         int // how many of them have been reported done
	begun           int // how many of them the witness has been told of
	witness         *consensus.Witness
	writing, saving bool
	fetches         []*fetch // under way
	saved, staged   store
	drops           int
}

type image struct {
	store         store
	log           logFile
	damaged       bool
	reinitialized bool // init was run on it after the cell was founded
}

// A store is a replica's records at one position. It never changes.
type store struct {
	at      consensus.Position
	records map[string][]byte
	digest  uint64
}

func (s store) with(at consensus.Position, changes []state.Record) store {
	if s.at = at; len(changes) > 0 {
		records := make(map[string][]byte, len(s.records)+len(changes))
		maps.Copy(records, s.records)
		s.records = records
		s.update(changes)
	}
	return s
}

// update changes the records in place.
func (s *store) update(changes []state.Record) {
	for _, r := range changes {
		key := string(r.Key)
		if old, ok := s.records[key]; ok {
			s.digest -= xxhash.Sum64(r.Key) * (xxhash.Sum64(old) | 1)
			delete(s.records, key)
		}
		if !r.Delete {
			s.digest += xxhash.Sum64(r.Key) * (xxhash.Sum64(r.Value) | 1)
			s.records[key] = r.Value
		}
	}
}

func (s store) load(with settings) *state.State {
	st := with.newState()
	keys := slices.Sorted(maps.Keys(s.records))
	scan := func(visit func(key, value []byte) error) (err error) {
		for i := 0; i < len(keys) && err == nil; i++ {
			err = visit([]byte(keys[i]), s.records[keys[i]])
		}
		return err
	}
	must(scan(st.Restore))
	must(st.Restored())
	_, err := state.CheckRecords(scan) // a running replica's check must pass whatever loads
	must(err)
	return st
}

// A logFile may share its entries with a copy, so it only ever appends to them.
type logFile struct {
	hard           *raftpb.HardState
	meta           []byte
	base, baseTerm uint64
	entries        []*raftpb.Entry
}

func (l *logFile) last() uint64 { return l.base + uint64(len(l.entries)) }

// at returns the entry at an index, or nil.
func (l *logFile) at(index uint64) *raftpb.Entry {
	if index <= l.base || index > l.last() {
		return nil
	}
	return l.entries[index-l.base-1]
}

// append does all of a Write that does not shorten the log from the front.
func (l *logFile) append(w consensus.Write) {
	if w.Reset != nil {
		l.base, l.baseTerm, l.entries = w.Reset.Index, w.Reset.Term, nil
	}
	if w.HardState != nil {
		l.hard = w.HardState
	}
	if len(w.Entries) > 0 {
		if keep := w.Entries[0].GetIndex() - 1; keep != l.last() {
			l.entries = slices.Clip(slices.Clip(l.entries)[:keep-l.base])
		}
		l.entries = append(l.entries, w.Entries...)
	}
	if w.Meta != nil {
		l.meta = w.Meta
	}
}

func (i *image) holds(e *raftpb.Entry) bool {
	return i.store.at.Index >= e.GetIndex() || i.log.at(e.GetIndex()).GetTerm() == e.GetTerm()
}

// open returns what a replica finds when it starts.
func (d *disk) open() consensus.Disk {
	d.log.entries = slices.Clip(d.log.entries)
	d.cache = cache{saved: d.store}
	at, err := consensus.ParsePosition(d.store.at.Marshal())
	must(err)
	return consensus.Disk{
		Position: at, HardState: d.log.hard, Meta: d.log.meta, Damaged: d.damaged,
		BaseIndex: d.log.base, BaseTerm: d.log.baseTerm, Entries: d.log.entries,
	}
}

// persist makes the first n unsynced Writes durable.
func (r *replica) persist(n int) {
	d := &r.disk
	d.begin(n)
	for _, w := range d.unsynced[:n] {
		if w.Install {
			d.store, d.saved = d.staged, d.staged
		}
		if w.Drop {
			d.store, d.saved = store{}, store{}
			d.drops++
		}
		d.log.append(w)
		d.damaged = false
		if w.Meta != nil {
			r.identify()
		}
		if w.Compact > d.store.at.Index {
			r.fail("P1", "%s drops its log up to %d, but its store is durable only to %d", r.name, w.Compact, d.store.at.Index)
		}
		if e := d.log.at(w.Compact); e != nil {
			d.log.base, d.log.baseTerm, d.log.entries = w.Compact, e.GetTerm(), d.log.entries[w.Compact-d.log.base:]
		}
	}
	d.unsynced, d.begun = d.unsynced[n:], d.begun-n
}

// loseCache leaves the disk as a crash might: with some of what was unsynced.
func (r *replica) loseCache() {
	d := &r.disk
	if len(d.fetches) > 0 {
		r.reach(CrashInFetch)
	}
	if r.chance(0.3) {
		d.store = d.saved
	}
	if i := slices.IndexFunc(d.unsynced, installs); i >= 0 && r.chance(0.5) {
		r.crashInReplacement(i)
	} else {
		r.persist(pick(r.rng, 0, r.rand.IntN(len(d.unsynced)+1)))
	}
	if len(d.unsynced) > 0 {
		r.reach(UnsyncedWriteLost)
	}
}

// crashInReplacement does the unsynced Writes before one that replaces the store, and the first half of that.
func (r *replica) crashInReplacement(i int) {
	d := &r.disk
	if !d.unsynced[i].Drop {
		r.reach(CrashInInstall)
		r.persist(i)
		d.store = d.staged
		return
	}
	r.reach(CrashInDrop)
	d.unsynced[i].Drop = false
	r.persist(i + 1)
}

func installs(w consensus.Write) bool { return w.ReplacesStore() }

// operate calls done when an operation of the disk has ended.
func (r *replica) operate(hungTill *time.Duration, done func()) {
	r.later(max(*hungTill-r.now, 0)+r.about(r.settings.sync+r.disk.slowness), done)
}

// writeLog commits in groups, one at a time.
func (r *replica) writeLog() {
	d := &r.disk
	group := d.unsynced[d.written:]
	if d.writing || len(group) == 0 || d.saving && slices.ContainsFunc(group, installs) {
		return
	}
	d.writing = true
	d.begin(len(d.unsynced))
	doneFrom := max(d.logHungTill, r.now+r.about(d.logSlowness))
	r.operate(&doneFrom, func() {
		if r.syncFails(group) {
			r.stopAfterFailedSync()
			return
		}
		d.writing, d.written = false, d.written+len(group)
		if slices.ContainsFunc(group, func(w consensus.Write) bool { return w.Sync }) {
			r.persist(d.written)
			d.witness.Synced()
			r.memory.leftRecord = r.memory.leftRecord && !d.witness.HasProof()
			d.written, r.memory.synced = 0, d.log.end()
		}
		if slices.ContainsFunc(group, installs) {
			r.finishFetches()
		}
		r.writeLog()
		r.postToConsensus(func(now clock.Instant) {
			for _, w := range group {
				r.written(now, w)
			}
		})
	})
}

// syncFails favours the Write that installs a snapshot, which has most to get wrong.
func (r *replica) syncFails(group []consensus.Write) bool {
	d := &r.disk
	if r.now >= r.settings.storm || !d.failing && !(slices.ContainsFunc(group, installs) && r.chance(r.settings.targetedFaultChance/2)) {
		return false
	}
	d.failing = false
	r.count("failed sync")
	return true
}

// stopAfterFailedSync ends the process, perhaps before it has learned of the failure. The kernel goes on showing all that
// was written. The next start drops those pages, which leaves what a crash would, or else copies them, which makes them durable (S3).
func (r *replica) stopAfterFailedSync() {
	if r.chance(0.5) {
		r.disk.witness.Void()
	} else {
		r.count("failed sync that no process noted")
	}
	if r.chance(0.25) {
		r.persist(r.disk.begun)
	}
	r.restart(r, false)
}

func (r *replica) writeStore(s node.Save) {
	d := &r.disk
	d.saving = true
	r.operate(&d.storeHungTill, func() {
		d.saved, d.saving = d.saved.with(s.Position, slices.Collect(s.Changes.Records())), false
		r.ledger.checkStore(r.name, d.saved)
		r.noteConfirmed(s.Position.Index)
		if s.Flush || r.chance(0.05) {
			r.flushStore(d.saved)
		}
		r.writeLog()
		r.post(func(clock.Instant) { r.node.Saved() })
	})
}

func (r *replica) flushStore(s store) {
	drops := r.disk.drops
	r.operate(&r.disk.storeHungTill, func() {
		if drops == r.disk.drops && s.at.Index > r.disk.store.at.Index {
			r.disk.store = s
		}
	})
}
