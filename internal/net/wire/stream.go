package wire

import (
	"net"
	"time"
)

// streamIdleTimeout allows for the other end's disk, which a stream may wait on.
const streamIdleTimeout = 15 * time.Second

// WithIdleTimeout returns a connection for a long stream, which may take any time in
// all but fails when it is stuck.
func WithIdleTimeout(nc net.Conn) net.Conn { return idleTimeoutConn{nc} }

type idleTimeoutConn struct{ net.Conn }

func (c idleTimeoutConn) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(streamIdleTimeout)) // if that fails, so does Read
	return c.Conn.Read(p)
}

func (c idleTimeoutConn) Write(p []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(streamIdleTimeout)) // if that fails, so does Write
	return c.Conn.Write(p)
}
