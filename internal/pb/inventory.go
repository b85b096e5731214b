package pb

// ZoneOf returns a member's zone, or "" if that is not known. The inventory may be nil.
func (x *Inventory) ZoneOf(member string) string {
	for _, z := range x.GetZones() {
		if z.Member == member {
			return z.Zone
		}
	}
	return ""
}
