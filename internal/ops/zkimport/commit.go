package zkimport

import (
	"slices"

	"github.com/tallowmere/bastion/internal/ops/transfer"
	"github.com/tallowmere/bastion/internal/pb"
)

// Commit makes a plan's transactions in turn, and returns how many nodes it has written.
//
// A new node's own guard is only that it is absent, as it is again once a later run has made it and a queue's consumer
// has finished it. So every run first writes the root, and goes on only while nobody else has.
func Commit(txns []*pb.Txn, commit func([]*pb.Op) (revision uint64, _ error), progress func(format string, args ...any)) (written int, _ error) {
	var guard []*pb.Op
	for i, txn := range txns {
		progress("wrote %d nodes, %d%%", written, 100*i/len(txns))
		revision, err := commit(slices.Concat(guard, txn.Ops))
		if err != nil {
			return 0, transfer.Stopped(written, err)
		}
		if i == 0 {
			guard = []*pb.Op{{Kind: pb.Op_CHECK, Path: txn.Ops[0].Path, IfGeneration: &revision}}
		}
		written += len(txn.Ops)
	}
	return written, nil
}
