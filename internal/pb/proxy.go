package pb

import "time"

// AnnounceEvery is how often a proxy tells the replicas how it is.
const AnnounceEvery = 500 * time.Millisecond

// MaxPingPadding is more than a jumbo frame holds.
const MaxPingPadding = 9000

var pingPadding [MaxPingPadding]byte

// PingPadding returns so many bytes, up to MaxPingPadding. They are shared, and must not be written.
func PingPadding(size int) []byte { return pingPadding[:min(size, MaxPingPadding)] }

// The states of a proxy. Clients are sent only to one that is ready.
const (
	ProxyReady    = "ready"
	ProxyFull     = "full"
	ProxyBusy     = "busy"
	ProxyHidden   = "hidden" // clients reach it only by an address that it does not know
	ProxyNoMaster = "adrift" // it is in touch with no master, or cannot get calls to it
	ProxyDraining = "draining"
)
