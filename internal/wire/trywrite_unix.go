//go:build unix

package wire

import "syscall"

// tryWrite returns how much of p the socket took without blocking. If that is
// not all, an ordinary write of the rest will wait, or find the error.
func tryWrite(raw syscall.RawConn, p []byte) (n int) {
	_ = raw.Write(func(fd uintptr) bool {
		n, _ = syscall.Write(int(fd), p)
		return true
	})
	return max(n, 0)
}
