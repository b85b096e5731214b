package consensus

import "github.com/tallowmere/bastion/internal/pb"

// A Connection is one of the two that a replica has to each other replica.
// There are two so that no heartbeat, vote or ping waits behind entries.
type Connection int

// The connections.
const (
	ControlConnection Connection = iota
	EntryConnection
)

var (
	byControl = []Connection{ControlConnection}
	byEntry   = []Connection{EntryConnection}
	byBoth    = []Connection{ControlConnection, EntryConnection}
)

// ConnectionsFor returns the connections on each of which a kind of message is to be sent.
//
// A resignation takes both, since either may be what made the master resign. Until a follower has
// heard it, whatever is still arriving from that master keeps the follower from campaigning (P10).
func ConnectionsFor(kind pb.PeerMessage_Kind) []Connection {
	switch kind {
	case pb.PeerMessage_APPEND, pb.PeerMessage_APPEND_REPLY:
		return byEntry
	case pb.PeerMessage_RESIGN, pb.PeerMessage_TIMEOUT_NOW:
		return byBoth
	default:
		return byControl
	}
}
