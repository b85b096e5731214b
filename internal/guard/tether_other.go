//go:build !linux

package guard

import (
	"os/exec"

	"golang.org/x/sys/unix"
)

// sharedClock, on macOS, goes on counting while the machine is suspended (L2).
const sharedClock = unix.CLOCK_MONOTONIC

// tether only starts cmd: here the kernel cannot be asked to kill a group for
// us, so the holder or the guardian must survive to do it.
func tether(cmd *exec.Cmd) error { return cmd.Start() }

func keepTether() error { return nil }
