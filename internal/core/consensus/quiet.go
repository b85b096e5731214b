package consensus

// Fewer entries than quietEntries, of less than QuietBytes in all, usually take a millisecond or two to apply.
const (
	QuietBytes   = denseEntryBytes
	quietEntries = maxApplyEntries / 4
)

// IsQuietFollower reports whether this replica neither leads nor campaigns, and holds little that it has yet to apply.
func (n *Node) IsQuietFollower() bool {
	if n.leader != nil || n.election != nil || n.log.installing != nil {
		return false
	}
	applied := max(n.log.position.Index, n.log.tail.base)
	return n.log.tail.last() < applied+quietEntries && n.log.tail.bytesAfter(applied) < QuietBytes
}
