package storage

import (
	"testing"
	"testing/synctest"
)

// Pebble itself checks only the policy that it is opened with.
func TestEveryBlobPolicyIsValid(t *testing.T) {
	var r reclaimer
	for _, next := range []func(bool){r.hasManyOldValues.Store, r.lowOnSpace.Store, r.running.Store, r.rewriting.Store} {
		next(true)
		o := pebbleOptions(InMemory().withDefaults(), newFailureLatch(), func() {})
		o.Experimental.ValueSeparationPolicy = r.blobPolicy
		o.EnsureDefaults()
		if err := o.Validate(); err != nil {
			t.Error(err)
		}
	}
}

// Pebble will not rewrite such a file, at any valid depth.
func TestOldValuesLeaveAStoreThatHasOneBlobFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 64
		s := newRewrittenStore(t, files, 45)
		// The last record is saved again before each compaction. A large one would make a second blob file.
		s.index++
		s.want["last"] = "small"
		check(s.Save(nil, s.index, []Record{{Key: []byte("last"), Value: []byte("small")}}))
		for i := range files {
			if i%8 != 0 {
				s.write(i, true)
			}
		}
		for range 3 {
			s.maintain()
		}
		if used := s.capacity - s.space().Free; used > s.capacity/5 || !s.hasWhatWasWritten() {
			t.Errorf("the disk is %d%% full, or the store has other contents", used*100/s.capacity)
		}
	})
}
