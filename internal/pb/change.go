package pb

import "slices"

// Frees reports whether a change can only delete, release or close. No quota
// refuses such a change (Q1), and it may draw on the reserves of a full cell.
func (c *Change) Frees() bool {
	if c.GetZk() != nil {
		return OnlyDeletes(c.Zk.Ops)
	}
	if c.GetTxn() == nil {
		return c.GetRelease() != 0 || c.GetClose()
	}
	deletes := false
	for _, op := range c.Txn.Ops {
		switch op.GetKind() {
		case Op_DELETE:
			deletes = true
		case Op_CHECK:
		default:
			return false
		}
	}
	return deletes
}

// IsBulk reports whether a change gives way first in an overload. Those of locks, leaders, groups, rights and imports do not, nor any that frees something.
func (c *Change) IsBulk() bool {
	givesWayLast := func(op *Op) bool { return op.GetEphemeral() || op.GetIfHeld() != nil || op.GetKind() == Op_SET_ACL }
	return c.GetTxn() != nil && c.Txn.ImportNumber == 0 && !c.Frees() && !slices.ContainsFunc(c.Txn.Ops, givesWayLast)
}
