package storage

import (
	"fmt"
	"os"
	"runtime/debug"
	"testing"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueTruncatedWitnessCrashesItsReplica(t *testing.T) {
	s := newWitnessSite(t)
	w := s.open(s.data)
	s.must(os.Truncate(s.file, 0))
	knownbug.Expect(t, func() (err error) {
		defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
		defer func() {
			if fault := recover(); fault != nil {
				err = fmt.Errorf("a fault at %#x", fault.(interface{ Addr() uintptr }).Addr())
			}
		}()
		w.Store(3, 8)
		return nil
	})
	s.must(os.Truncate(s.file, int64(len(w.mapping))))
	s.must(w.Close())
}
