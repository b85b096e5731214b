package consensus

import "github.com/tallowmere/bastion/internal/pb"

// A Connection is one of the three that a replica has to each other replica. No heartbeat,
// vote or ping waits behind entries, and nothing waits behind a probe, which may never get through.
type Connection int

// The connections.
const (
	ControlConnection Connection = iota
	EntryConnection
	ProbeConnection
)

var (
	byControl = []Connection{ControlConnection}
	byEntry   = []Connection{EntryConnection}
	byProbe   = []Connection{ProbeConnection}
	byBoth    = []Connection{ControlConnection, EntryConnection}
)

// ConnectionsFor returns the connections on each of which a kind of message is to be sent.
//
// A resignation takes those for entries and for heartbeats, since either may be what made the master resign. Until a follower has
// heard it, whatever is still arriving from that master keeps the follower from campaigning (P10).
func ConnectionsFor(kind pb.PeerMessage_Kind) []Connection {
	switch kind {
	case pb.PeerMessage_APPEND, pb.PeerMessage_APPEND_REPLY:
		return byEntry
	case pb.PeerMessage_RESIGN, pb.PeerMessage_TIMEOUT_NOW:
		return byBoth
	case pb.PeerMessage_PROBE, pb.PeerMessage_PROBE_REPLY:
		return byProbe
	default:
		return byControl
	}
}
