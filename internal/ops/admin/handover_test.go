package admin

import (
	"errors"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestHandoverUnseatsNoMoreMastersThanItMust(t *testing.T) {
	elected := func(master string, epoch uint64) bastion.Status { return bastion.Status{Master: master, Epoch: epoch} }
	handed := func(from, master string, epoch uint64) bastion.Status {
		return bastion.Status{Master: master, Epoch: epoch, Succession: "just now: " + from + " resigned because " + consensus.HandoverReason}
	}
	for _, c := range []struct {
		name, to string
		seen     []bastion.Status
		agree    int // so many masters hand over, and the next refuses
		asks     int
		want     error
	}{
		{"the status is slow to change", "b", []bastion.Status{elected("a", 1), elected("a", 1), {}, handed("a", "b", 2)}, 9, 1, nil},
		{"another command names c", "b", []bastion.Status{elected("a", 1), handed("b", "c", 3)}, 9, 1, bastion.ErrUnknownOutcome},
		{"another command moves it back", "", []bastion.Status{elected("a", 1), handed("b", "a", 3)}, 9, 1, bastion.ErrUnknownOutcome},
		{"the successor is slow once", "b", []bastion.Status{elected("a", 1), handed("a", "c", 3), handed("c", "b", 4)}, 9, 2, nil},
		{"the successor dies meanwhile", "b", []bastion.Status{elected("a", 1), handed("a", "c", 2)}, 1, 2, bastion.ErrUnknownOutcome},
		{"it never wins", "b", []bastion.Status{elected("a", 1), handed("a", "c", 2), elected("a", 4), handed("a", "c", 5)}, 9, 3, bastion.ErrUnknownOutcome},
		{"it is refused at once", "b", []bastion.Status{elected("a", 1)}, 0, 1, bastion.ErrConflict},
	} {
		h, asks := handover{to: c.to}, 0
		var err error
		for _, status := range c.seen {
			err = h.attempt(status, func() error {
				asks++
				if asks > c.agree {
					return pb.Errorf(pb.Code_CONFLICT, "it is not fit")
				}
				return nil
			})
		}
		if err = errors.Join(err, h.failure); asks != c.asks || !errors.Is(err, c.want) {
			t.Errorf("if %s, it asks %d times and ends with %v", c.name, asks, err)
		}
	}
}
