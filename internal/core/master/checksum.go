package master

import "github.com/tallowmere/bastion/internal/pb"

// isNextEntrySound holds the changes in the entry that has just been encoded to their clients' checksums once
// more (S4). They may have lain in our memory for seconds, and every replica will store whatever the entry has.
func (m *Master) isNextEntrySound(entry []byte) bool {
	rest := pb.EncodedCommands(entry)
	for _, ch := range m.batcher.unproposed[0].changes {
		command := rest.Next()
		hasChecksum := ch.checksum != 0 && ch.command.Refusal == nil
		if hasChecksum && command.RequestChecksum() != ch.checksum { // mutant:S4-propose
			m.state.ReportDamage("a change was altered while it waited for the log")
			return false
		}
	}
	return true
}

// isAltered reports whether a client's change has been altered since it was screened. Ask before any answer that takes its place.
func (ch *change) isAltered() bool {
	request := pb.Request{Id: ch.command.Request, Change: ch.command.Change, Checksum: ch.checksum}
	return request.IsAltered()
}
