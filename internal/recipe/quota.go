package recipe

import (
	"context"
	"errors"
	"time"

	"github.com/tallowmere/bastion"
)

// A write that is refused for a quota is tried again every quotaPause, for quotaTimeout.
const (
	quotaPause   = 250 * time.Millisecond
	quotaTimeout = 30 * time.Second
)

// RetryOverQuota repeats a write that a quota refuses. A principal's rate of writes is shared
// by all of its programs, so a busy moment in any of them could otherwise end every candidacy.
// It gives up in the end, because a winner that can never publish must let the next one try.
func RetryOverQuota(ctx context.Context, write func() error) error {
	for waited := time.Duration(0); ; waited += quotaPause {
		err := write()
		if !errors.Is(err, bastion.ErrLimit) || waited >= quotaTimeout {
			return err
		}
		select {
		case <-time.After(quotaPause):
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		}
	}
}

type retryKey struct{}

// WithQuotaRetries has election.Campaign make each of its writes through RetryOverQuota.
// To repeat the whole call would not do, since a quota may leave room for only one write at a time.
func WithQuotaRetries(ctx context.Context) context.Context {
	return context.WithValue(ctx, retryKey{}, true)
}

// RetryIfAsked is RetryOverQuota under WithQuotaRetries, and otherwise makes the write once.
func RetryIfAsked(ctx context.Context, write func() error) error {
	if ctx.Value(retryKey{}) == nil {
		return write()
	}
	return RetryOverQuota(ctx, write)
}
