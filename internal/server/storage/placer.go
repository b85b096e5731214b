package storage

// One goroutine finds the places of values (places.go). It takes Pebble's new tables in the order in which they
// came, so a key's later place always follows its earlier. It reads nothing until somebody has wanted a place.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
)

// A fileSet has the numbers of some blob files.
type fileSet map[uint32]bool

func (files fileSet) add(table pebble.TableInfo) {
	for _, id := range table.GetBlobReferenceFiles() {
		files[uint32(id)] = true
	}
}

// A placeJob is one of three things.
type placeJob struct {
	flushed []pebble.TableInfo
	copied  []pebble.TableInfo // by a compaction, each with its values in one new file
	durable int64              // the Saves that the earlier jobs have covered, by their progress.bytes
}

// A placer has the work that waits for that goroutine.
type placer struct {
	isWanted atomic.Bool
	wake     chan struct{}

	mu   sync.Mutex
	jobs []placeJob
}

func (p *placer) listen(l *pebble.EventListener) {
	l.FlushEnd = func(info pebble.FlushInfo) { p.add(placeJob{flushed: info.Output}) }
	l.CompactionEnd = func(info pebble.CompactionInfo) { p.add(placeJob{copied: copiedTables(info)}) }
}

func copiedTables(info pebble.CompactionInfo) (copied []pebble.TableInfo) {
	old := fileSet{}
	for _, level := range info.Input {
		for _, table := range level.Tables {
			old.add(table)
		}
	}
	for _, table := range info.Output.Tables {
		if ids := table.GetBlobReferenceFiles(); len(ids) == 1 && !old[uint32(ids[0])] {
			copied = append(copied, table)
		}
	}
	return copied
}

func (p *placer) add(job placeJob) {
	p.mu.Lock()
	p.jobs = append(p.jobs, job)
	p.mu.Unlock()
	p.signal()
}

func (p *placer) want() {
	if !p.isWanted.Load() {
		p.isWanted.Store(true)
		p.signal()
	}
}

func (p *placer) signal() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

func (p *placer) take() (jobs []placeJob) {
	p.mu.Lock()
	defer p.mu.Unlock()
	jobs, p.jobs = p.jobs, nil
	return jobs
}

// keepPlacing runs until the database stops.
func (db *database) keepPlacing() {
	for hasBegun := false; ; {
		select {
		case <-db.placer.wake:
		case <-db.latch.tripped:
			return
		}
		if !hasBegun && db.placer.isWanted.Load() && db.places.from != "" {
			hasBegun = true
			db.place(func(s *placeScan) error { return s.addLatest(nil, nil, nil) })
		}
		for _, job := range db.placer.take() {
			if hasBegun && len(job.flushed)+len(job.copied) > 0 {
				db.place(func(s *placeScan) error { return s.addJob(job) })
			}
			if job.durable != 0 {
				db.places.unmarkThrough(job.durable)
			}
		}
	}
}

// place runs a scan. If that fails, no place can be trusted. Whoever next searches for the value will report the cause.
func (db *database) place(run func(*placeScan) error) {
	db.measure() // Pebble holds its lock from an event until readers have the new tables
	s := &placeScan{db: db, inUse: fileSet{}, offsets: map[uint32][][]uint32{}}
	levels, _ := db.pebble.SSTables() // with no options it cannot fail
	for _, table := range slices.Concat(levels...) {
		s.inUse.add(table.TableInfo)
	}
	if run(s) != nil {
		db.places.clear() // mutant:S1-clear
	}
}

// A placeScan does one job.
type placeScan struct {
	db      *database
	inUse   fileSet
	offsets map[uint32][][]uint32 // by file, block and value
}

func (s *placeScan) addJob(job placeJob) error {
	for _, table := range job.flushed {
		// A flush has the latest value of each key in it. If its table has been compacted already, others have those.
		if s.isWorthScanning(table) && s.addTable(table) != nil {
			if err := s.addLatest(table.Smallest.UserKey, table.Largest.UserKey, nil); err != nil {
				return err
			}
		}
	}
	for _, table := range job.copied { // some of its values may have been overwritten since
		if s.isWorthScanning(table) {
			own := fileSet{}
			own.add(table)
			if err := s.addLatest(table.Smallest.UserKey, table.Largest.UserKey, own); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *placeScan) firstKey() []byte { return append([]byte{recordPrefix}, s.db.places.from...) }

func (s *placeScan) isWorthScanning(table pebble.TableInfo) bool {
	return len(table.GetBlobReferenceFiles()) > 0 && string(table.Largest.UserKey) >= string(s.firstKey())
}

// addLatest places the latest values of the keys from first to last, if they are in some files. Nil is no limit.
func (s *placeScan) addLatest(first, last []byte, files fileSet) error {
	bounds := &pebble.IterOptions{LowerBound: []byte(max(string(first), string(s.firstKey())))}
	if last != nil {
		bounds.UpperBound = append(slices.Clone(last), 0)
	}
	iter, err := s.db.pebble.NewIter(bounds)
	if err != nil {
		return err
	}
	for ok := iter.First(); ok && err == nil; ok = iter.Next() {
		if id, _ := blobOf(iter); id != 0 && (files == nil || files[uint32(id)]) {
			err = s.add(iter.Key(), iter.LazyValue())
		}
	}
	return cmp.Or(err, iter.Close())
}

func (s *placeScan) addTable(table pebble.TableInfo) error {
	readable, err := openReadable(s.db.dir.fs, s.db.dir.join(fmt.Sprintf("%06d%s", uint64(table.FileNum), tableSuffix)))
	if err != nil {
		return err
	}
	r, err := sstable.NewReader(context.Background(), newFailFastReadable(readable), s.db.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	defer func() { _ = r.Close() }() // only read
	iter, err := r.NewIter(sstable.NoTransforms, nil, nil, sstable.TableBlobContext{References: referencesOf(table.GetBlobReferenceFiles())})
	if err != nil {
		return err
	}
	for kv := iter.SeekGE(s.firstKey(), 0); kv != nil && err == nil; kv = iter.Next() {
		if kv.V.IsBlobValueHandle() {
			err = s.add(kv.K.UserKey, kv.V.LazyValue())
		}
	}
	return cmp.Or(err, iter.Error(), iter.Close())
}

var errUnplaceable = errors.New("a value has no place")

func (s *placeScan) add(key []byte, value pebble.LazyValue) error {
	if value.Fetcher.BlobFileID > math.MaxUint32 {
		return errUnplaceable
	}
	file, at := uint32(value.Fetcher.BlobFileID), blob.DecodeHandleSuffix(value.ValueOrHandle)
	blocks, isRead := s.offsets[file]
	if !isRead {
		var err error
		if blocks, err = readValueOffsets(s.db.dir, blobName(uint64(file))); err != nil {
			return err
		}
		s.offsets[file] = blocks
		s.inUse[file] = true
		s.db.places.lastFile.Store(max(file, s.db.places.lastFile.Load()))
	}
	if int(at.BlockID) >= len(blocks) || int(at.ValueID) >= len(blocks[at.BlockID]) {
		return errUnplaceable
	}
	s.db.places.set(key[1:], file, blocks[at.BlockID][at.ValueID], s.inUse)
	return s.db.latch.err()
}

// readValueOffsets returns where each value of each block begins. It reads only the blocks' headers,
// and so checks none of them: a wrong offset gives bytes that fail their reader's checksum.
func readValueOffsets(dir folder, name string) ([][]uint32, error) {
	readable, err := openReadable(dir.fs, dir.join(name))
	if err != nil {
		return nil, err
	}
	r := &blobReader{readable: readable}
	defer r.close()
	if err := r.readIndex(); err != nil {
		return nil, err
	}
	blocks := make([][]uint32, len(r.blocks))
	var header []byte
	for i, b := range r.blocks {
		size := min(mostHeaderBytes(int(b.Length)), int(b.Length))
		header = slices.Grow(header[:0], size)[:size]
		if err := readable.ReadAt(context.Background(), header, int64(b.Offset)); err != nil {
			return nil, err
		}
		h, ok := parseValueHeader(header)
		if !ok {
			return nil, errUnplaceable
		}
		blocks[i] = make([]uint32, h.rows)
		for row := range h.rows {
			blocks[i][row] = uint32(b.Offset) + uint32(h.offset(row))
		}
	}
	return blocks, nil
}

// references tells a reader of a table which blob files that has. Pebble does not export the type of their ids.
type references[ID comparable] []ID

func referencesOf[ID comparable](ids []ID) references[ID] { return ids }

func (r references[ID]) BlobFileIDByID(i blob.ReferenceID) ID { return r[i] }

func (r references[ID]) IDByBlobFileID(id ID) (blob.ReferenceID, bool) {
	i := slices.Index(r, id)
	return blob.ReferenceID(i), i >= 0
}
