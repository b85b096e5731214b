package pb

import (
	"math"
	"slices"

	"github.com/tallowmere/bastion/internal/name"
)

// UsesStaging reports whether a Txn, which may be nil, needs a cell that has staged subtrees.
func (t *Txn) UsesStaging() bool { return t.GetImportNumber() != 0 || t.Discards() }

// Discards reports whether a Txn, which may be nil, is a step in the removal of a staged subtree.
func (t *Txn) Discards() bool { return len(t.GetOps()) == 1 && t.Ops[0].GetKind() == Op_DISCARD }

// validateStaging keeps all that could outlive or undo a staged subtree out of an import's transactions.
func (t *Txn) validateStaging() *Error {
	if t.Discards() && !t.Ops[0].Stage {
		return nil
	}
	for _, op := range t.Ops {
		mayStage := op.Kind == Op_MKDIR || op.Kind == Op_IMPORT_ZK
		switch {
		case op.Kind == Op_DISCARD:
			return Errorf(Code_INVALID, "%s: a DISCARD must be alone in its transaction", op.Path)
		case t.ImportNumber == 0 && (op.Stage || op.Kind == Op_PUBLISH):
			return Errorf(Code_INVALID, "%s: only an import can stage or publish", op.Path)
		case t.ImportNumber == 0:
		case t.ImportNumber == math.MaxUint64:
			return Errorf(Code_INVALID, "no import can have the highest number")
		case op.Ephemeral, op.Sequential, op.Parents, slices.Contains([]Op_Kind{Op_DELETE, Op_ADD}, op.Kind):
			return Errorf(Code_INVALID, "%s: an import cannot delete, add, or make parents, ephemeral files or sequential names", op.Path)
		case op.Stage && (!mayStage || name.IsWithin(op.Path, ListDir)): // a list would be in force at once
			return Errorf(Code_INVALID, "%s: only a directory or a ZooKeeper node can be staged, and none in %s", op.Path, ListDir)
		}
	}
	return nil
}
