package storage

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// Compactions are off, as if they had no core. Nothing slows the writes for that while the disk has room.
func TestKnownIssueOverwritesOutrunCompactionsAndSwellTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const files = 128
		s := newSmallStore(t, 100*files*smallValue)
		s.dir.opts.tunePebble = func(o *pebble.Options) { o.DisableAutomaticCompactions = true }
		s.reopen()
		knownbug.Expect(t, func() error {
			for range 6 {
				for i := range files {
					s.write(i, false)
				}
				if room := s.maintain(); room.Full || room.Bytes < files*smallValue {
					return nil
				}
			}
			if times := (s.capacity - s.space().Free) / (files * smallValue); times >= 5 {
				return fmt.Errorf("the store has %d times its live size, and takes more", times)
			}
			return nil
		})
	})
}
