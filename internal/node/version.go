package node

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

var errNotRaised = errors.New("the cell's version has not been raised yet")

func thisProgram(release string) *pb.Program {
	return &pb.Program{Release: release, OldestVersion: version.Cell.Oldest, NewestVersion: version.Cell.Newest}
}

func supported(p *pb.Program) version.Range {
	return version.Range{Oldest: p.GetOldestVersion(), Newest: p.GetNewestVersion()}
}

// raiseVersion raises the cell's version if every member, learners included,
// supports the new one (V1). It returns errNotRaised until that is committed.
//
// A member says what it runs in each of its digests. One from after the request
// also shows that it is up, that it has caught up, and that its state is ours.
func (n *Node) raiseVersion(r *pb.RaiseVersion) error {
	if n.state.Version() >= r.Version {
		return nil
	}
	var silent []string
	for _, m := range n.consensus.Position().Members() {
		program := n.audits.programAfter(r.After, m.Name)
		switch {
		case program == nil:
			silent = append(silent, m.Name)
		case !supported(program).Has(r.Version):
			return fmt.Errorf("%s supports cell version %v, not %d; upgrade it, or remove it from the cell", m.Name, supported(program), r.Version)
		}
	}
	if len(silent) > 0 {
		return fmt.Errorf("%w: waiting to hear from %s; every member must be up", errNotRaised, strings.Join(silent, ", "))
	}
	n.master.RaiseVersion(r.Version)
	return errNotRaised
}
