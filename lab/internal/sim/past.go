package sim

// checkPast holds a proxy to refusing neither its master nor a client that has seen a revision. No cell here loses its past (R2).
func (p *proxy) checkPast(seenByClient uint64) {
	if refusal := p.relay.WentBack(seenByClient); refusal != nil {
		p.fail("P10", "%s says of a sound cell: %s", p.name, refusal.Message)
	}
}
