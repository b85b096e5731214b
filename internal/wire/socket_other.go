//go:build !linux

package wire

import (
	"net"
	"sync/atomic"
	"time"
)

// Bare returns the connection as it is: only on Linux is there more to be had of it.
func Bare(nc net.Conn) net.Conn { return nc }

// There are no values of these types here, and so their methods are never reached.
type (
	socket struct{ net.Conn }
	loop   struct{}
)

func (*socket) neverBlock(int)     {}
func (*socket) reportTo(*progress) {}
func (*socket) backlogged() bool   { return false }
func (*socket) underway(bool) bool { return false }
func (*socket) unread() bool       { return false }
func (*socket) drain() error       { return nil }

func newLoop(func(), *atomic.Bool) (*loop, error) { return nil, nil }
func (*loop) close()                              {}

func (*loop) adopt(*Conn, time.Duration, func([]byte) error, func(error)) {}
