package pb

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
