package dialer

import "sync/atomic"

// A Dialer's sockets beyond its first are spare. When a process has many, only the Dialers that have
// some already may have more, so that those find a server and make room for the rest.
const (
	manySpareSockets = 256
	maxSpareSockets  = 3 * manySpareSockets
)

// spareSockets is global because descriptors are.
var spareSockets atomic.Int64

func mayHaveMore(sockets int) bool {
	if sockets == 1 {
		return spareSockets.Load() < manySpareSockets
	}
	return spareSockets.Load() < maxSpareSockets
}

// countSpareSockets is used under d.mu.
func (d *Dialer) countSpareSockets() {
	if spare := max(d.core.Sockets()-1, 0); spare != d.spare {
		spareSockets.Add(int64(spare - d.spare))
		d.spare = spare
	}
}
