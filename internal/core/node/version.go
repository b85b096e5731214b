package node

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// checksumVersion is the first cell version whose entries have checksums: see consensus/checksum.go.
const checksumVersion = 3

// oddVotersVersion is the first cell version that keeps its voters odd in number: see consensus/voters.go.
const oddVotersVersion = 3

var errNotRaised = errors.New("the cell's version has not been raised yet")

func thisProgram(release string) *pb.Program {
	return &pb.Program{Release: release, OldestVersion: version.Cell.Oldest, NewestVersion: version.Cell.Newest}
}

func supported(p *pb.Program) version.Range {
	return version.Range{Oldest: p.GetOldestVersion(), Newest: p.GetNewestVersion()}
}

// checkSupport returns nil if every member, learners included, supports the version to which
// the cell is to be raised (V1). It returns errNotRaised while it has yet to hear from some.
//
// A member says what it runs in each of its digests. One from after the request
// also shows that it is up, that it has caught up, and that its state is ours.
func (as *auditor) checkSupport(members []consensus.Member, r *pb.RaiseVersion) error {
	var silent []string
	for _, m := range members {
		program := as.programAfter(r.After, m)
		switch {
		case program == nil: // mutant:V1-checkSupport-2
			silent = append(silent, m.Name)
		case !supported(program).Has(r.Version): // mutant:V1-checkSupport
			return fmt.Errorf("%s supports cell version %v, not %d; upgrade it, or remove it from the cell", m.Name, supported(program), r.Version)
		}
	}
	if len(silent) > 0 {
		return fmt.Errorf("%w: waiting to hear from %s; every member must be up", errNotRaised, strings.Join(silent, ", "))
	}
	return nil
}
