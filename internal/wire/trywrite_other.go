//go:build !unix

package wire

import "syscall"

func tryWrite(syscall.RawConn, []byte) int { return 0 }
