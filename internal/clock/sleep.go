package clock

import (
	"context"
	"time"
)

// Sleep waits for d or the end of ctx, and reports whether ctx lives on.
func Sleep(ctx context.Context, d time.Duration) bool {
	t := time.NewTimer(d)
	defer t.Stop()
	select {
	case <-t.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
