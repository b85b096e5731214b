package pb

// A decoder keeps the fields that it does not know, and encodes them again. In a
// log entry such a field is a meaning that this program would miss, so a master
// logs none and a replica applies none (V2).
//
// Every entry passes here, so the messages are listed by hand and not found by
// reflection. TestUnknownFieldIsFoundAnywhereInABatch fails if a message is left out here.

// HasUnknown reports whether any part of the batch has a field that this program does not know.
func (b *Batch) HasUnknown() bool {
	var search unknownSearch
	search.batch(b)
	return search.found
}

// DropUnknown removes those fields.
func (b *Batch) DropUnknown() {
	search := unknownSearch{drop: true}
	search.batch(b)
}

func (c *Change) hasUnknown() bool {
	var search unknownSearch
	search.change(c)
	return search.found
}

type unknownSearch struct{ drop, found bool }

// visit does not write to a message that has no unknown field, since it may be shared.
func (u *unknownSearch) visit(fields *[]byte) {
	if len(*fields) == 0 {
		return
	}
	u.found = true
	if u.drop {
		*fields = nil
	}
}

func (u *unknownSearch) batch(b *Batch) {
	u.visit(&b.unknownFields)
	for _, c := range b.Commands {
		u.command(c)
	}
	for _, in := range b.AddedInterests {
		u.visit(&in.unknownFields)
	}
	for _, in := range b.RemovedInterests {
		u.visit(&in.unknownFields)
	}
	if b.Audit != nil {
		u.visit(&b.Audit.unknownFields)
	}
	if b.Roster != nil {
		u.visit(&b.Roster.unknownFields)
	}
	if b.Cap != nil {
		u.visit(&b.Cap.unknownFields)
	}
	if b.Confirmed != nil {
		u.visit(&b.Confirmed.unknownFields)
	}
	if b.Inventory != nil {
		u.inventory(b.Inventory)
	}
	for _, c := range b.MemberCaps {
		u.visit(&c.unknownFields)
	}
}

func (u *unknownSearch) inventory(in *Inventory) {
	u.visit(&in.unknownFields)
	for _, z := range in.Zones {
		u.visit(&z.unknownFields)
	}
	for _, p := range in.Proxies {
		u.visit(&p.unknownFields)
	}
}

func (u *unknownSearch) command(c *Command) {
	u.visit(&c.unknownFields)
	if c.Refusal != nil {
		u.visit(&c.Refusal.unknownFields)
	}
	if c.Change != nil {
		u.change(c.Change)
	}
	if c.Open != nil {
		u.visit(&c.Open.unknownFields)
	}
	if p := c.Open.GetPrincipal(); p != nil {
		u.visit(&p.unknownFields)
	}
	if c.Act != nil {
		u.visit(&c.Act.unknownFields)
	}
	if c.EndDelay != nil {
		u.visit(&c.EndDelay.unknownFields)
	}
	if c.Leases != nil {
		u.visit(&c.Leases.unknownFields)
	}
}

func (u *unknownSearch) change(c *Change) {
	u.visit(&c.unknownFields)
	if c.Acquire != nil {
		u.visit(&c.Acquire.unknownFields)
	}
	if c.Quota != nil {
		u.visit(&c.Quota.unknownFields)
	}
	if c.Zk != nil {
		u.zkCall(c.Zk)
	}
	if c.Txn != nil {
		u.visit(&c.Txn.unknownFields)
	}
	for _, op := range c.Txn.GetOps() {
		u.visit(&op.unknownFields)
		if op.IfHeld != nil {
			u.visit(&op.IfHeld.unknownFields)
		}
		if op.Acl != nil {
			u.visit(&op.Acl.unknownFields)
		}
	}
}

func (u *unknownSearch) zkCall(c *ZKCall) {
	u.visit(&c.unknownFields)
	for _, id := range c.Identities {
		u.visit(&id.unknownFields)
	}
	for _, op := range c.Ops {
		u.visit(&op.unknownFields)
		for _, grant := range op.Acl {
			u.visit(&grant.unknownFields)
		}
	}
}
