package record

import (
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
)

// ZooKeeper is the kind under which ZKCalls are counted.
const ZooKeeper Kind = "zookeeper"

// A ZKHistory is what ZooKeeper's clients sent and got. Each of their writes is a multi that adds its tag
// to a log, as a sequential node, and sets two other nodes to that tag. So the log has the order of them all.
type ZKHistory struct {
	Calls []ZKCall // each client's are in the order in which it sent them
	// Log is nil unless the cell was read back.
	Log []ZKEntry
}

// A ZKEntry is a write that took effect.
type ZKEntry struct {
	Tag  string
	Zxid uint64
}

// A ZKKind says what a call asks.
type ZKKind string

// The first call of each connection is a ZKAddWatch. The last two kinds are those of an ordinary client, which caches.
const (
	ZKAddWatch ZKKind = "addWatch" // a persistent watch, on one of the two nodes
	ZKRead     ZKKind = "getData"  // of the other, with a watch that fires once
	ZKWrite    ZKKind = "multi"
	ZKEnrol    ZKKind = "create"      // the session's ephemeral node
	ZKList     ZKKind = "getChildren" // of those
	ZKCached   ZKKind = "cached read" // of one of the two nodes
	ZKAbsent   ZKKind = "cached absence"
)

// A ZKCall is one request, and its reply unless Return is zero.
type ZKCall struct {
	Kind         ZKKind
	Session      uint64
	Timeout      time.Duration // the session's
	Call, Return history.Time
	Zxid         uint64
	Code         int

	Tag    string   // that it wrote or read
	Length int      // of the log, by the version that it read, or the name that it made or found absent
	Living []uint64 // the sessions that it listed

	// Events counts those of the persistent watch that its connection had got before the reply.
	Events int
	// Watching is the mzxid of the session's last ZKRead if that one's watch had yet to fire, and otherwise zero.
	Watching uint64
}
