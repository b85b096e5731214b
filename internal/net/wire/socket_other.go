//go:build !linux

package wire

import (
	"net"
	"sync/atomic"
	"time"
)

// WrapSocket returns the connection as it is: only on Linux is there more to be had of it.
func WrapSocket(nc net.Conn) net.Conn { return nc }

// There are no values of these types here, and so their methods are never reached.
type (
	socket struct{ net.Conn }
	loop   struct{}
)

func (*socket) setNonblocking(int)  {}
func (*socket) reportTo(*progress)  {}
func (*socket) backlogged() bool    { return false }
func (*socket) inFlight(bool) bool  { return false }
func (*socket) isUnreachable() bool { return false }
func (*socket) unread() bool        { return false }
func (*socket) acknowledgeNow()     {}
func (*socket) limitUnsent(int)     {}
func (*socket) awaitRoom() bool     { return false }
func (*socket) drain() error        { return nil }

func (*socket) failIfStuckFor(time.Duration) {}
func (*socket) roundTrip() time.Duration     { return 0 }

func newLoop(func(), *atomic.Bool, *batchShare, *Workers) (*loop, error) { return nil, nil }
func (*loop) close()                                                     {}

func (*loop) adopt(*Conn, time.Duration, func([]byte) error, func(error)) {}

func (*socket) belongTo(*Conn) {}
