package wire

import (
	"net"
	"time"
)

// streamSilence allows for the other end's disk, which a stream may wait on.
const streamSilence = 15 * time.Second

// Impatient returns a connection for a long stream, which may take any time in
// all but fails when it is stuck.
func Impatient(nc net.Conn) net.Conn { return impatient{nc} }

type impatient struct{ net.Conn }

func (c impatient) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(streamSilence)) // if that fails, so does Read
	return c.Conn.Read(p)
}

func (c impatient) Write(p []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(streamSilence)) // if that fails, so does Write
	return c.Conn.Write(p)
}
