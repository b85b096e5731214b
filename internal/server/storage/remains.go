package storage

// A scan of a Store ends at its first bad block. What remains beyond is found otherwise: each table's sound blocks give
// the keys, and a Get gives each one's newest value. That fails if a bad block may have a later one, so nothing old comes back.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// A Gap is a range of keys, both included, in which records may have been lost.
type Gap struct{ First, Last string }

// OpenRemains is OpenDamagedSalvage for a Store that has lost more than contents. It mends nothing, since no sum could check that.
func OpenRemains(path string, opts Options) (*Salvage, error) {
	opts.mayBeDamaged = true
	return OpenSalvage(path, opts)
}

// Remains returns the records before a key that can still be read, and in order the gaps in which there may have been others.
func (s *Salvage) Remains(ctx context.Context, end string) (records map[string][]byte, gaps []Gap, err error) {
	levels, err := s.db.pebble.SSTables()
	if err != nil {
		return nil, nil, err
	}
	found := &keySurvey{db: s.db, end: end, keys: map[string]bool{}}
	for _, table := range slices.Concat(levels...) {
		if err := cmp.Or(ctx.Err(), found.addTable(ctx, table)); err != nil {
			return nil, nil, err
		}
	}
	records = map[string][]byte{}
	lost, err := ReadEach(slices.Sorted(maps.Keys(found.keys)), func(key string) error {
		value, err := s.db.getDespiteDamage(key)
		if err == nil {
			records[key] = value
		} else if !errors.Is(err, pebble.ErrNotFound) {
			return classifyError(err)
		}
		return ctx.Err()
	})
	for _, key := range lost {
		found.gaps = append(found.gaps, Gap{key, key})
	}
	return records, joinGaps(found.gaps), err
}

func joinGaps(gaps []Gap) (joined []Gap) {
	slices.SortFunc(gaps, func(a, b Gap) int { return cmp.Compare(a.First, b.First) })
	for _, gap := range gaps {
		if n := len(joined); n > 0 && gap.First <= joined[n-1].Last {
			joined[n-1].Last = max(joined[n-1].Last, gap.Last)
		} else {
			joined = append(joined, gap)
		}
	}
	return joined
}

// A keySurvey gathers the keys before an end that tables have, even as deletions, and the ranges that they cannot show.
type keySurvey struct {
	db   *database
	end  string
	keys map[string]bool
	gaps []Gap
}

// recordKey returns the least record's key that is not below one of Pebble's.
func (k *keySurvey) recordKey(stored []byte) string {
	switch {
	case len(stored) == 0 || stored[0] < recordPrefix:
		return ""
	case stored[0] > recordPrefix:
		return k.end
	}
	return min(string(stored[1:]), k.end)
}

// orGap notes a range as a gap if it cannot be read, and returns any other failure.
func (k *keySurvey) orGap(first, last []byte, read func() error) error {
	if k.recordKey(first) == k.end {
		return nil
	}
	err := RetryBadReads(func() error { return classifyError(read()) })
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	k.gaps = append(k.gaps, Gap{k.recordKey(first), k.recordKey(last)})
	return nil
}

func (k *keySurvey) addTable(ctx context.Context, table pebble.SSTableInfo) error {
	first, last := table.Smallest.UserKey, table.Largest.UserKey
	return k.orGap(first, last, func() error {
		readable, err := openReadable(k.db.options.FS, k.db.dir.join(fmt.Sprint(table.BackingSSTNum, tableSuffix)))
		if err != nil {
			return err
		}
		r, err := sstable.NewReader(ctx, readable, k.db.options.MakeReaderOptions())
		if err != nil {
			return errors.Join(err, readable.Close())
		}
		defer func() { _ = r.Close() }() // only read
		ends, err := blockEnds(ctx, r, readable)
		if err != nil {
			return err
		}
		from := first
		for _, end := range ends {
			to := slices.MinFunc([][]byte{end, last}, bytes.Compare)
			if err := k.orGap(from, to, func() error { return k.addBlock(r, from, to) }); err != nil {
				return err
			}
			from = append(slices.Clone(end), 0)
		}
		return nil
	})
}

// addBlock takes the range of one block.
func (k *keySurvey) addBlock(r *sstable.Reader, first, last []byte) error {
	iter, err := r.NewIter(sstable.NoTransforms, nil, nil, sstable.DebugHandlesBlobContext)
	if err != nil {
		return err
	}
	defer func() { _ = iter.Close() }() // repeats the error that a read has reported
	kv := iter.SeekGE(first, 0)
	if kv == nil {
		return iter.Error()
	}
	for ; kv != nil && bytes.Compare(kv.K.UserKey, last) <= 0; kv = iter.Next() { // a failure now is the next block's
		if key := k.recordKey(kv.K.UserKey); key != "" && key != k.end {
			k.keys[key] = true
		}
	}
	return nil
}

// blockEnds returns, for each of a table's blocks, a key that is not below its own, and is below those of the next.
func blockEnds(ctx context.Context, r *sstable.Reader, file objstorage.Readable) (ends [][]byte, err error) {
	layout, err := r.Layout()
	if err != nil {
		return nil, err
	}
	for _, handle := range layout.Index {
		read := make([]byte, handle.Length+block.TrailerLen) // no block is compressed
		if err := file.ReadAt(ctx, read, int64(handle.Offset)); err != nil {
			return nil, err
		}
		var index colblk.IndexIter
		if err := index.Init(r.Comparer, read[:handle.Length], sstable.NoTransforms); err != nil {
			return nil, err
		}
		for ok := index.First(); ok; ok = index.Next() {
			ends = append(ends, slices.Clone(index.Separator()))
		}
	}
	return ends, nil
}
