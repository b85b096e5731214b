package wire

import "golang.org/x/sys/unix"

// UnreadBytes returns how many the kernel is known to hold.
func (c *Conn) UnreadBytes() (n int) {
	if c.socket != nil {
		c.socket.inspect(func(fd int) { n, _ = unix.IoctlGetInt(fd, unix.SIOCINQ) }) // it fails only if closed
	}
	return n
}

// Peek copies the first of those bytes, as they came from the network, and leaves them unread. It does not wait.
func (c *Conn) Peek(p []byte) (n int) {
	if c.socket != nil {
		c.socket.inspect(func(fd int) { n, _, _ = unix.Recvfrom(fd, p, unix.MSG_PEEK|unix.MSG_DONTWAIT) }) // -1 if there are none
	}
	return max(n, 0)
}
