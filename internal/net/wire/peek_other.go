//go:build !linux

package wire

// UnreadBytes returns how many the kernel is known to hold, which here is none.
func (*Conn) UnreadBytes() int { return 0 }

// Peek copies those bytes.
func (*Conn) Peek([]byte) int { return 0 }
