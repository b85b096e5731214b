package admin

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxHandovers is how many masters one command may unseat, if each time another replica wins than the one that it wants.
const maxHandovers = 3

// HandOver moves the mastership to the replica named, or to any other if that
// is empty, and returns the new master's name. It fails with a definite no only if it has unseated nobody.
func (c Cell) HandOver(ctx context.Context, to string) (master string, err error) {
	h := handover{to: to}
	err = c.retry(ctx, func(status bastion.Status) error {
		return h.attempt(status, func() error {
			_, err := c.ask(ctx, status, status.Master, &pb.AdminRequest{HandOver: &to})
			return err
		})
	})
	return h.master, cmp.Or(err, h.failure)
}

// A handover is the progress of one command.
type handover struct {
	to            string
	first, master string // the first master that it saw, and the latest
	unseated      int    // how many masters have agreed to hand over
	from          string // the last of those
	epoch         uint64 // of that master
	failure       error  // why it gave up after one had
}

// attempt takes a fresh status, and asks its master to hand over if need be. It returns nil once the command is over.
func (h *handover) attempt(status bastion.Status, ask func() error) error {
	h.master, h.first = status.Master, cmp.Or(h.first, status.Master)
	switch {
	case h.master == "" || h.unseated > 0 && status.Epoch <= h.epoch:
		return unsentError{noMaster(status)}
	case h.master == h.to || h.to == "" && h.master != h.first:
		return nil
	case h.isSuperseded(status):
		// If each command insisted, they would pass the mastership back and forth.
		return h.giveUp("another handover followed this one")
	case h.unseated == maxHandovers:
		return h.giveUp("the successor did not win its election")
	}
	switch err := ask(); {
	case err == nil:
		h.unseated, h.from, h.epoch = h.unseated+1, status.Master, status.Epoch
		return errNoMaster
	case h.unseated > 0 && !isTransient(err):
		return h.giveUp(err.Error())
	default:
		return err
	}
}

// isSuperseded reports whether a later master than the one that this command unseated has handed over too.
func (h *handover) isSuperseded(status bastion.Status) bool {
	followsUnseated := strings.Contains(status.Succession, " "+h.from+" resigned")
	return h.unseated > 0 && !followsUnseated && strings.Contains(status.Succession, consensus.HandoverReason)
}

// giveUp ends a command that has changed the master, though not as it was asked to.
func (h *handover) giveUp(why string) error {
	h.failure = fmt.Errorf("%w: the master handed over, but %s is master now: %s", bastion.ErrUnknownOutcome, h.master, why)
	return nil
}
