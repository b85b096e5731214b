package master_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// The claim is admitted while the node is absent, and waits behind a large write of its session's.
// When it is proposed the lock is still free, but a rival's claim and the node's end are ahead of it.
func TestClaimThatLosesToARivalAheadCreatesNothing(t *testing.T) {
	for _, end := range []string{"a delete /l", "a close"} {
		c := newCell(t)
		c.script("open a b c\nhold-log\na create /l ephemeral\nb write /large " + strings.Repeat("x", 64<<10))
		c.script("b try-acquire /l create\ncommit-one")
		c.script("c try-acquire /l\n" + end + "\ncommit-one\nresume-log\nb read /l")
		if want := "b: try-acquire /l: busy\nb: read /l: not found\n"; !strings.HasSuffix(c.out.String(), want) {
			t.Errorf("with %q the clients were told:\n%s", end, &c.out)
		}
	}
}

func TestWaiterThatCreatedItsFileIsNotToldThatNothingWasDone(t *testing.T) {
	c := newCell(t)
	c.script("open root\nas bob b\nroot acl / read=* write=*\nroot acquire /l create\nroot delete /l")
	var told error
	c.client("b").session.Acquire(c.now, &pb.Acquire{Path: "/l", Create: true, Wait: true}, func(_ *pb.Sequencer, err error) { told = err })
	c.settle()
	c.script("root acl /l read=*\nroot release /l")
	if outcome(told) != "permission" || !errors.Is(told, session.ErrUnknownOutcome) {
		t.Errorf("the waiter was told %v, and the others:\n%s", told, &c.out)
	}
}

// The claims are sent together, so each is admitted while the session still has room for it.
func TestClaimPastTheLimitCreatesNothing(t *testing.T) {
	const room, sent = 2, 5
	r := newRig(t, version.Cell.Newest)
	r.living = r.sessions("p", 1)
	r.acquire(r.living, state.MaxClaims-room, &pb.Acquire{Path: "/", Shared: true})

	token, claims := r.living[0], map[string]uint64{}
	for i := range sent {
		dir := fmt.Sprint("/d", i)
		claims[dir] = r.send(token, &pb.Request{Change: &pb.Change{Acquire: &pb.Acquire{Path: dir + "/l", Create: true, Wait: true}}})
	}
	r.finish()
	granted := 0
	for dir, id := range claims {
		err := r.replies[id].Error
		if err == nil {
			granted++
		} else if made := r.do(token, txn(&pb.Op{Kind: pb.Op_MKDIR, Path: dir})); err.Code != pb.Code_LIMIT || made.Error != nil {
			t.Errorf("a claim failed with %q, and then to make its directory gave %v", err, made.Error)
		}
	}
	if granted != room {
		t.Errorf("%d claims were granted, want %d", granted, room)
	}
}

// The session has room for one more claim, and always has another in the log, which will fail because its lock is busy.
func TestClaimNearTheLimitIsNotDeferredAgainAndAgain(t *testing.T) {
	r := newRig(t, version.Cell.Newest)
	r.living = r.sessions("p", 1)
	r.acquire(r.living, state.MaxClaims-1, &pb.Acquire{Path: "/", Shared: true})
	claim := func(a *pb.Acquire) uint64 { return r.send(r.living[0], &pb.Request{Change: &pb.Change{Acquire: a}}) }

	var log [][]byte
	var creating uint64
	for round := range 30 {
		claim(&pb.Acquire{Path: "/"})
		if round == 3 {
			creating = claim(&pb.Acquire{Path: "/new", Create: true, Wait: true})
		}
		r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), Calls: r.unsent})
		r.unsent = nil
		r.master.Propose(r.now, func(data []byte) bool { log = append(log, slices.Clone(data)); return true })
		for ; len(log) > 1; log = log[1:] {
			r.apply(log[0])
		}
		r.master.Flush(func(_ master.LinkID, d *pb.Downlink) { r.hear(d) })
	}
	waited := r.replies[creating] == nil
	for _, data := range log {
		r.apply(data)
	}
	if r.finish(); r.replies[creating].Error != nil {
		t.Fatalf("once the others had ended, it failed: %v", r.replies[creating].Error)
	}
	if waited {
		t.Error("the claim waited for as long as the others kept coming")
	}
}

// Claims that create their files keep coming too, and each is released once it is granted. No claim of either kind may starve.
func TestEveryClaimNearTheLimitIsAnswered(t *testing.T) {
	const callers, rounds, patience = 6, 200, 30
	r := newRig(t, version.Cell.Newest)
	r.living = r.sessions("p", 2)
	r.acquire(r.living[:1], state.MaxClaims-2, &pb.Acquire{Path: "/", Shared: true})

	var log [][]byte
	var calls [callers]uint64
	var sentAt [callers]int
	for round := range rounds {
		for i, id := range calls[:min(round+1, callers)] { // they begin out of step
			if id != 0 && r.replies[id] == nil {
				if round-sentAt[i] > patience {
					t.Fatalf("%v has waited for %d entries", r.calls[id].Request, patience)
				}
				continue
			}
			next := &pb.Change{Acquire: &pb.Acquire{Path: "/"}}
			if id != 0 && r.replies[id].Grant != nil {
				next = &pb.Change{Release: id}
			} else if i >= callers/2 {
				next.Acquire = &pb.Acquire{Path: fmt.Sprintf("/new-%d-%d", round, i), Create: true}
			}
			calls[i] = r.send(r.living[0], &pb.Request{Change: next})
			next.Lane = uint32(i)
			sentAt[i] = round
		}
		r.send(r.living[1], &pb.Request{Change: txn(&pb.Op{Kind: pb.Op_WRITE, Path: "/f"})}) // so that every round has an entry
		r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), Calls: r.unsent})
		r.unsent = nil
		r.master.Propose(r.now, func(data []byte) bool { log = append(log, slices.Clone(data)); return true })
		for ; len(log) > 1; log = log[1:] {
			r.apply(log[0])
		}
		r.master.Flush(func(_ master.LinkID, d *pb.Downlink) { r.hear(d) })
	}
}
