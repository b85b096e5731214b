package master_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
	"github.com/tallowmere/bastion/internal/version"
)

func TestKnownIssueIdleSessionKeepsTheMemoryOfItsPeak(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	r.living = r.sessions("a", 1)
	token := r.living[0]
	r.must(token, txn(writeOp("/f", nil)))
	before := r.state.Size().SessionMemory
	for range pb.MaxLanes {
		r.send(token, &pb.Request{Change: txn(writeOp("/f", nil))})
	}
	r.finish()
	for range 600 {
		r.tick(100 * time.Millisecond)
	}
	knownbug.Expect(t, func() error {
		if after := r.state.Size().SessionMemory; after > before+100*pb.MaxLanes {
			return fmt.Errorf("a minute after its burst it takes %d bytes, where it took %d", after, before)
		}
		return nil
	})
}
