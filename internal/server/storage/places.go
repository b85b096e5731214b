package storage

// To search for a key, Pebble asks every level, and then reads a whole block for one value. So the Store remembers where
// its blob files have the values of the keys from Options.PlacedFrom on. Such a value then takes one read, of only its own bytes.
//
// Places are in memory, and the want of one costs only a search. They are found in the tables, once those are written (placer.go).
// So a Save first marks its keys as unplaced, and a key's place is never used for a later version than the one that it has.
// journal/places.md has the measurements.

import (
	"hash/maphash"
	"math"
	"sync"
	"sync/atomic"
)

const placeShards = 256

// Clients choose the keys, so their hash is seeded.
var placeSeed = maphash.MakeSeed()

// A place is where the value of a key with some hash begins. The zero place is a free slot.
type place struct {
	hash   uint32
	file   uint32
	offset uint32
}

// A placeTable has the places of one database.
type placeTable struct {
	from   string // the first key that has one, or "" if none has
	shards [placeShards]placeShard

	lastSave atomic.Int64  // the latest to be marked, by its progress.bytes
	lastFile atomic.Uint32 // the highest number of a file with places
}

// A placeShard has each place in the first free slot from its hash onward.
type placeShard struct {
	mu       sync.Mutex
	slots    []place
	used     int
	unplaced map[uint32]saveSpan // by hash
}

// A saveSpan is the first and last Saves of a key whose values may have no place yet.
type saveSpan struct{ first, last int64 }

// A placeHorizon leaves out the Saves that came after some moment, and the files that may have their values.
type placeHorizon struct {
	save int64
	file uint32
}

var noHorizon = placeHorizon{math.MaxInt64, math.MaxUint32}

func (t *placeTable) shardOf(hash uint64) (*placeShard, uint32) {
	return &t.shards[hash%placeShards], uint32(hash >> 32)
}

func (t *placeTable) covers(key []byte) bool { return t.from != "" && string(key) >= t.from }

// markSave comes before the commit of some records. Only a value that is large enough for a blob file is ever looked for.
func (t *placeTable) markSave(records []Record, save int64) {
	t.lastSave.Store(save)
	for _, r := range records {
		if len(r.Value) < minBlobValue || !t.covers(r.Key) {
			continue
		}
		s, hash := t.shardOf(maphash.Bytes(placeSeed, r.Key))
		s.mu.Lock()
		span, isMarked := s.unplaced[hash]
		if !isMarked {
			span.first = save
		}
		span.last = save
		if s.unplaced == nil {
			s.unplaced = map[uint32]saveSpan{}
		}
		s.unplaced[hash] = span
		s.mu.Unlock()
	}
}

// unmarkThrough follows the placing of all values of the Saves up to one.
func (t *placeTable) unmarkThrough(save int64) {
	for i := range t.shards {
		s := &t.shards[i]
		s.mu.Lock()
		for hash, span := range s.unplaced {
			if span.last <= save { // mutant:S1-unmark
				delete(s.unplaced, hash)
			}
		}
		if len(s.unplaced) == 0 {
			s.unplaced = nil // a map never shrinks
		}
		s.mu.Unlock()
	}
}

// find returns the zero place if the key has none that is good for a horizon.
func (t *placeTable) find(key string, within placeHorizon) place {
	s, hash := t.shardOf(maphash.String(placeSeed, key))
	s.mu.Lock()
	defer s.mu.Unlock()
	if span, isMarked := s.unplaced[hash]; s.used == 0 || isMarked && span.first <= within.save { // mutant:S1-unplaced
		return place{}
	}
	if p := *s.slotFor(hash); p.file <= within.file { // mutant:S1-horizon
		return p
	}
	return place{}
}

// set takes the files that are in use, so that it may drop the places in all others.
func (t *placeTable) set(key []byte, file, offset uint32, inUse fileSet) {
	s, hash := t.shardOf(maphash.Bytes(placeSeed, key))
	s.mu.Lock()
	defer s.mu.Unlock()
	if 8*(s.used+1) > 7*len(s.slots) {
		s.resize(inUse)
	}
	s.put(place{hash, file, offset})
}

func (t *placeTable) clear() {
	for i := range t.shards {
		s := &t.shards[i]
		s.mu.Lock()
		s.slots, s.used = nil, 0
		s.mu.Unlock()
	}
}

// slotFor returns where a hash is, or would be put. There must be slots.
func (s *placeShard) slotFor(hash uint32) *place {
	for i := int(uint64(hash) * uint64(len(s.slots)) >> 32); ; i++ {
		if i == len(s.slots) {
			i = 0
		}
		if p := &s.slots[i]; p.hash == hash || p.file == 0 {
			return p
		}
	}
}

func (s *placeShard) put(p place) {
	slot := s.slotFor(p.hash)
	if slot.file == 0 {
		s.used++
	}
	*slot = p
}

// resize leaves the shard two thirds full.
func (s *placeShard) resize(inUse fileSet) {
	const spare = 8
	kept := s.slots[:0]
	for _, p := range s.slots {
		if inUse[p.file] {
			kept = append(kept, p)
		}
	}
	s.slots, s.used = make([]place, len(kept)*3/2+spare), 0
	for _, p := range kept {
		s.put(p)
	}
}

// ReadPlaced is a quick way to the value of a record of the latest Save or Install, for a caller who knows its size and
// checksum. If it reports that it has filled a slice of that size, the caller must hold that to the checksum: the bytes may
// be damaged, or of a key with the same hash, or of a record that has gone. If they fail, or it has none, Get is the judge.
func (s *Store) ReadPlaced(key string, into []byte) bool {
	return s.readPlaced(key, into, (*lentBlob).readAt)
}

// ReadCached is ReadPlaced for a caller who must not wait for the disk. It reads only what the kernel has in memory.
func (s *Store) ReadCached(key string, into []byte) bool {
	return s.opts.isRealDisk && s.readPlaced(key, into, (*lentBlob).readIfCached)
}

// ReadPlaced is that of the Store, as of the View.
func (v *View) ReadPlaced(key string, into []byte) bool {
	return v.db.latch.err() == nil && v.db.readPlaced(key, into, v.horizon, (*lentBlob).readAt)
}

// A blobRead reports whether it has filled a slice.
type blobRead func(b *lentBlob, into []byte, offset int64) bool

func (s *Store) readPlaced(key string, into []byte, read blobRead) bool {
	db, err := s.beginGet()
	if err != nil {
		return false
	}
	defer db.gets.Done()
	return db.readPlaced(key, into, noHorizon, read)
}

func (db *database) readPlaced(key string, into []byte, within placeHorizon, read blobRead) bool {
	if len(into) < minBlobValue {
		return false
	}
	db.placer.want()
	p := db.places.find(key, within)
	b, isOpen := db.lentBlobs.Load(uint64(p.file))
	return isOpen && read(b.(*lentBlob), into, int64(p.offset))
}
