package replica

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tallowmere/bastion/internal/core/node"
)

// A replica that has halted stays up, with its data untouched, so that status and the
// metrics can say why. Its embedded proxy goes on serving clients from the other replicas.

const haltedMessage = `this replica has halted, and keeps its data; see "A replica has halted" in docs/runbook.md`

// Halted implements node.Effects.
func (e effects) Halted(cause error) {
	r := e.r
	r.cfg.Logger.Error(haltedMessage, "error", cause)
	if !errors.Is(cause, node.ErrDisputed) {
		return // the same data halts it again, until it is run by a program that can read it
	}
	r.running.Go(func() {
		if err := r.disk.dir.MarkDisputed(cause.Error()); err != nil {
			r.cfg.Logger.Error("cannot record the dispute, so a restart would forget it", "error", err)
		}
	})
}

// recordedDispute returns the node.ErrDisputed that an earlier run halted with, if any.
func (d *disk) recordedDispute() (dispute, err error) {
	why, disputed, err := d.dir.Disputed()
	if !disputed || err != nil { // mutant:V4-recordedDispute
		return nil, err
	}
	dispute = fmt.Errorf("%w: %s", node.ErrDisputed, strings.TrimPrefix(why, node.ErrDisputed.Error()+": "))
	d.logger.Error(haltedMessage, "error", dispute)
	return dispute, nil
}
