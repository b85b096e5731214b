package main

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion"
)

// whileRead is untilInterrupted for a task that exists only to print. It also
// ends, with success, as soon as the reader of its output has gone. A failed
// write would say so too, but the next write may never come.
func (conn *connector) whileRead(task func(context.Context, *bastion.Client) error) error {
	return conn.untilInterrupted(func(ctx context.Context, c *bastion.Client) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		go func() {
			if awaitHangup(int32(unix.Stdout)) {
				cancel(unix.EPIPE)
			}
		}()
		err := task(ctx, c)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return err
	})
}

// awaitHangup returns true once nobody can read what is written to a descriptor,
// and false if the system cannot tell. For a regular file it may never return.
func awaitHangup(fd int32) bool {
	// Errors and hangups are always reported, but some systems watch a descriptor
	// only if an event is asked for. A pipe never has this one.
	polled := []unix.PollFd{{Fd: fd, Events: unix.POLLPRI}}
	for {
		if _, err := unix.Poll(polled, -1); !errors.Is(err, unix.EINTR) {
			return err == nil && polled[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0
		}
	}
}
