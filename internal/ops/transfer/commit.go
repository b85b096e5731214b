package transfer

import (
	"errors"
	"sync"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxRoundBytes bounds the weight of the batches that are under way together: about 2,000 small files, or 8 MiB of large ones.
const maxRoundBytes = 8 * pb.MaxRequest

// NextRound returns how many of the first batches may be committed together, in any order.
// One that changes a directory or a list of principals goes alone, since later nodes take their ACLs from it, or the importer its rights.
func NextRound(batches []Batch) int {
	bytes := 0
	for i, b := range batches {
		if bytes += b.bytes; b.affectsOthers || bytes > maxRoundBytes {
			return max(i, 1)
		}
	}
	return len(batches)
}

// CommitRound commits some batches at once, and returns how many nodes are known to be written.
// If any outcome is unknown, so is the error.
func CommitRound(round []Batch, commit func([]bastion.Op) error) (written int, err error) {
	errs := make([]error, len(round))
	var commits sync.WaitGroup
	for i, b := range round {
		commits.Go(func() { errs[i] = commit(b.Ops) })
	}
	commits.Wait()
	for i, failure := range errs {
		if failure == nil {
			written += round[i].Nodes
		} else if err == nil || errors.Is(failure, bastion.ErrUnknownOutcome) {
			err = failure
		}
	}
	return written, err
}
