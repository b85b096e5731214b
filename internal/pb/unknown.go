package pb

// A decoder keeps the fields that it does not know, and encodes them again. In a
// log entry such a field is a meaning that this program would miss, so a master
// logs none and a replica applies none (V2).
//
// Every entry passes here, so the messages are listed by hand and not found by
// reflection. TestUnknownFieldIsFoundAnywhereInABatch fails if a message is left out here.

// HasUnknown reports whether any part of the batch has a field that this program does not know.
func (b *Batch) HasUnknown() bool { return hasUnknown(b.eachUnknown) }

// DropUnknown removes those fields.
func (b *Batch) DropUnknown() {
	b.eachUnknown(func(fields *[]byte) {
		if len(*fields) > 0 { // the message may be shared, and then has none
			*fields = nil
		}
	})
}

func hasUnknown(each func(visit func(fields *[]byte))) (found bool) {
	each(func(fields *[]byte) { found = found || len(*fields) > 0 })
	return found
}

func (b *Batch) eachUnknown(visit func(*[]byte)) {
	visit(&b.unknownFields)
	for _, c := range b.Commands {
		c.eachUnknown(visit)
	}
	for _, in := range b.Gained {
		visit(&in.unknownFields)
	}
	for _, in := range b.Lost {
		visit(&in.unknownFields)
	}
	if b.Audit != nil {
		visit(&b.Audit.unknownFields)
	}
}

func (c *Command) eachUnknown(visit func(*[]byte)) {
	visit(&c.unknownFields)
	if c.Refusal != nil {
		visit(&c.Refusal.unknownFields)
	}
	if c.Change != nil {
		c.Change.eachUnknown(visit)
	}
	if c.Open != nil {
		visit(&c.Open.unknownFields)
	}
	if p := c.Open.GetPrincipal(); p != nil {
		visit(&p.unknownFields)
	}
	if c.EndDelay != nil {
		visit(&c.EndDelay.unknownFields)
	}
	if c.Leases != nil {
		visit(&c.Leases.unknownFields)
	}
}

func (c *Change) eachUnknown(visit func(*[]byte)) {
	visit(&c.unknownFields)
	if c.Acquire != nil {
		visit(&c.Acquire.unknownFields)
	}
	if c.Quota != nil {
		visit(&c.Quota.unknownFields)
	}
	if c.Txn != nil {
		visit(&c.Txn.unknownFields)
	}
	for _, op := range c.Txn.GetOps() {
		visit(&op.unknownFields)
		if op.IfHeld != nil {
			visit(&op.IfHeld.unknownFields)
		}
		if op.Acl != nil {
			visit(&op.Acl.unknownFields)
		}
	}
}
