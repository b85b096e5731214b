//go:build !linux

package devcell

import "syscall"

// childAttributes leaves a child in our process group. Here there is no
// parent-death signal, so only killing the group takes the children with us.
func childAttributes() *syscall.SysProcAttr { return nil }
