package node

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tallowmere/bastion/internal/clock"
)

// StateHalted is the state, in a status, of a replica that has halted. It votes,
// applies, saves and serves no more, but it goes on saying why to those who ask.
const StateHalted = "halted"

var (
	// ErrDiverged is why a replica stops when an audit shows that its state is damaged.
	ErrDiverged = errors.New("this replica's state differs from the majority's")
	// ErrDisputed is why a replica halts when an audit shows that states differ,
	// but not which is right. Only an operator can settle that.
	ErrDisputed = errors.New("the replicas' states differ, and every copy is being kept")
	// ErrFaultInMemory is why a replica stops when a check of its running state fails. That says nothing against its
	// disk, which holds only states that passed, and is checked again at a start. If the cause is a bug, every
	// replica may meet it at once, so the disk must be kept.
	ErrFaultInMemory = errors.New("a check of this replica's memory failed")
)

// Halt stops the node for good, and keeps its data. The caller uses it for a snapshot that it cannot read (V2).
func (n *Node) Halt(now clock.Instant, cause error) {
	if n.stop(now, cause) {
		n.out.Halted(cause)
	}
}

// diverge stops a replica whose own data is known to be wrong, so that it can be repaired.
func (n *Node) diverge(now clock.Instant, cause error) {
	if n.stop(now, cause) {
		n.out.Diverged(cause)
	}
}

// stopIfDamaged reports whether a check of the state or of the members has failed, and if so diverges.
// Call it before anything that the state has said leaves the node.
func (n *Node) stopIfDamaged(now clock.Instant) bool {
	damage := cmp.Or(n.state.Damage(), n.consensus.Position().Check())
	if damage != nil {
		n.diverge(now, fmt.Errorf("%w: %w", ErrFaultInMemory, damage))
	}
	return damage != nil
}

// stop reports false if the node had stopped already.
func (n *Node) stop(now clock.Instant, cause error) bool {
	if n.halted != nil {
		return false
	}
	n.halted = cause
	n.dropMaster(now)
	return true
}
