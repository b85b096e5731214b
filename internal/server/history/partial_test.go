package history_test

import (
	"errors"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/server/replica"
)

func TestAPurgeThatIsDoneInPartSaysSo(t *testing.T) {
	c := startCellAt(t, 8, 3, replica.Config{RaiseAfter: node.RaiseNever})
	secret := c.do(write("/key", "hunter2"))
	c.do(write("/key", "rotated"))
	is(t, c.Replicas[2].Close(), nil)
	_, err := c.root.Purge(c.ctx, "/key")
	is(t, err, bastion.ErrIncomplete)
	if is(t, err, bastion.ErrUnknownOutcome); errors.Is(err, bastion.ErrInvalid) {
		t.Errorf("it says that nothing has changed: %v", err)
	}
	c.refusesAt(c.root, "/key", secret, bastion.ErrMissed)
}
