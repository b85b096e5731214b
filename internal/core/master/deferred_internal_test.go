package master

import (
	"sync"
	"testing"

	"github.com/tallowmere/bastion/internal/core/state"
)

// The race detector is what fails this test if a reader looks at the shared budget without its lock.
func TestReadersTakeTheirDeferredCallsSideBySide(t *testing.T) {
	const turns = 1000
	shared := &admission{cpu: newCPUBudget()}
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			rd := &reader{state: &state.New().View, admission: shared}
			for range turns {
				rd.deferred.Push("alice", 0, deferredCall{principal: "alice"})
				for !rd.deferred.IsEmpty() {
					shared.cpu.endTurn()
					rd.BeginTurn(1)
				}
			}
			if rd.charged != turns*deferredCost {
				t.Errorf("a reader counts %d as its own work, not %d", rd.charged, turns*deferredCost)
			}
		})
	}
	readers.Wait()
}
