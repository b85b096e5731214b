package clock

import (
	"context"
	"time"
)

// Sleep waits for d or the end of ctx, and reports whether ctx lives on.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 { // see After
		return ctx.Err() == nil
	}
	t := time.NewTimer(d)
	defer t.Stop()
	select {
	case <-t.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// After is like time.After. But under testing/synctest and the race detector, Go 1.26 can crash
// when a goroutine selects on a timer's channel that is already due: see journal/flakes.md.
// Use it if d may be zero, or if the channel is used in more than one select.
func After(d time.Duration) <-chan struct{} {
	due := make(chan struct{})
	if d <= 0 {
		close(due)
	} else {
		time.AfterFunc(d, func() { close(due) })
	}
	return due
}
