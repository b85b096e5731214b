package pb

import "time"

// AnnounceEvery is how often a proxy tells the replicas how it is.
const AnnounceEvery = 500 * time.Millisecond

// The states of a proxy. Clients are sent only to one that is ready.
const (
	ProxyReady    = "ready"
	ProxyFull     = "full"
	ProxyHidden   = "hidden" // clients reach it only by an address that it does not know
	ProxyNoMaster = "adrift" // it is in touch with no master
	ProxyDraining = "draining"
)
