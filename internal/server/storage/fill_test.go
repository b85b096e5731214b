package storage

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestFillWritesEachByteOnceAndLeavesNothingToCompact(t *testing.T) {
	s := openTestStore(vfs.NewMem())
	const records = 2000
	check(s.Fill(func(add func([]Record) error) (at Position, err error) {
		for i := range uint32(records) {
			err = errors.Join(err, add([]Record{{Key: binary.BigEndian.AppendUint32(nil, i), Value: make([]byte, i)}}))
		}
		return Position{Index: 7}, err
	}))
	metrics := s.current().pebble.Metrics()
	if all := metrics.Total(); metrics.Flush.Count < 10 || all.TablesCompacted > 0 || metrics.Levels[0].TablesCount > 1 {
		t.Errorf("after %d flushes, %d tables were rewritten and %d are in the top level", metrics.Flush.Count, all.TablesCompacted, metrics.Levels[0].TablesCount)
	}
	found := 0
	at := must(s.Load(func(_, _ []byte) error { found++; return nil }))
	if found != records || at.Index != 7 || s.Durable() != 7 {
		t.Errorf("it has %d records at index %d, and is durable up to %d", found, at.Index, s.Durable())
	}
	check(s.Close())
}
