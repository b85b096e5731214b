package bastion

// A Placement says where a client may connect.
type Placement int

const (
	// Spread, the default, finds the cell's proxies from any one address,
	// prefers them to replicas, and moves when a proxy asks. It never leaves
	// a working connection before it has the next.
	Spread Placement = iota
	// Sticky keeps to the addresses given, and turns to the replicas only
	// when all of those fail. It moves only off a proxy that is shutting down.
	Sticky
	// Pinned is Sticky, but never dials an address that it was not given.
	Pinned
)

// WithPlacement limits where the client connects.
//
// Sticky and Pinned gain control over which servers the client dials; that gain was not
// measured. They are off because such a client helps less to even out the proxies' load,
// and a pinned one is cut off when its own addresses fail. Use Sticky to keep a client near
// chosen servers, and Pinned if it must dial no others. See journal/proxies.md.
func WithPlacement(p Placement) Option { return func(o *options) { o.placement = p } }
