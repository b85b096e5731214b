package master_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// A test can quickly fill this pool for sessions, and this cap.
const (
	tinyPool    = 256 << 10
	tinyDiskCap = 16 << 10
)

// A hog is a cell with a tiny pool, in which mallory has opened as many sessions as she may.
type hog struct {
	*tenants
	sessions []string
}

// newHog gives each session so many lanes.
func newHog(t *testing.T, lanes int) hog {
	h := hog{tenants: newTenantsAt(t, version.Cell.Newest, 0)}
	h.master.SetSpace(master.Space{Cap: state.Footprint{Disk: tinyDiskCap, Memory: tinyPool / 2}})
	for {
		session := fmt.Sprint("m", len(h.sessions))
		h.open(session, &pb.Principal{Name: "mallory"})
		h.settle()
		if h.client(session).session.Refusal() != nil {
			return h
		}
		h.sessions = append(h.sessions, session)
		if lanes > 0 {
			h.call(session, txnIn(lanes-1, writeOp("/mallory/f", nil)))
		}
	}
}

// fill has each session send a request for each number below n.
func (h hog) fill(n int, request func(i int) *pb.Request) {
	for _, session := range h.sessions {
		for i := range n {
			h.call(session, request(i))
		}
	}
}

// checkShare returns an error if mallory has much more than her share.
func (h hog) checkShare() error {
	if used := h.state.Size().SessionMemory; used > tinyPool*7/10 {
		return fmt.Errorf("one principal has taken %d bytes of a pool of %d", used, tinyPool)
	}
	return nil
}

func failingCheck(lane int) *pb.Request {
	return txnIn(lane, &pb.Op{Kind: pb.Op_CHECK, Path: "/mallory/" + strings.Repeat("x", 119), IfInstance: new(uint64(1))})
}

// The master does not foresee this error, because only the state judges the cap. Nor does it foresee who loses a race.
func writeOverTheCap(lane int) *pb.Request {
	return txnIn(lane, writeOp("/mallory/g", make([]byte, tinyDiskCap)))
}

func cancellation(i int) *pb.Request {
	return &pb.Request{Change: &pb.Change{Release: uint64(i + 1), Cancel: true}}
}

// Each of these goes on for a principal that has used its share, and so must add nothing to it.
func TestWhatGoesOnBeyondTheShareCannotOverfillThePool(t *testing.T) {
	for _, attack := range []struct {
		name            string
		lanes, requests int
		request         func(int) *pb.Request
	}{
		{"first lanes", 0, 1, failingCheck},
		{"brief errors", 64, 64, failingCheck},
		{"cancellations", 1, 16, cancellation},
		{"the last lane", pb.MaxLanes * 15 / 16, 0, nil},
		{"errors that the master does not foresee", 64, 64, writeOverTheCap},
	} {
		t.Run(attack.name, func(t *testing.T) {
			h := newHog(t, attack.lanes)
			h.fill(attack.requests, attack.request)
			if err := h.checkShare(); err != nil {
				t.Error(err)
			}
			h.script("as alice b\nb write /alice/f v\nb acquire /alice/f")
			h.expect("b holding /alice/f", "b: holding /alice/f: ok")
		})
	}
}
