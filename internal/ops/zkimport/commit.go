package zkimport

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/ops/transfer"
	"github.com/tallowmere/bastion/internal/pb"
)

// Commit makes a plan's transactions in turn, and returns how many nodes it has written.
//
// Every run first writes the root, and goes on only while nobody else has. A node that it has written is guarded by that write from then on.
func Commit(txns []*pb.Txn, commit func([]*pb.Op) (revision uint64, _ error), progress func(format string, args ...any)) (written int, _ error) {
	generations := map[string]*uint64{} // of the nodes that it has written
	for i, txn := range txns {
		progress("wrote %d nodes, %d%%", len(generations), 100*i/len(txns))
		ops := txn.Ops
		if i > 0 {
			ops = slices.Concat([]*pb.Op{{Kind: pb.Op_CHECK, Path: txns[0].Ops[0].Path}}, ops)
		}
		for _, op := range ops {
			op.IfGeneration = cmp.Or(generations[op.Path], op.IfGeneration)
		}
		revision, err := commit(ops)
		if err != nil {
			return 0, transfer.Stopped(len(generations), err)
		}
		for _, op := range ops {
			if op.Kind == pb.Op_IMPORT_ZK {
				generations[op.Path] = &revision
			}
		}
	}
	return len(generations), nil
}
