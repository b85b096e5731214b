package recipe

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/bastion"
)

// A write that is refused for a quota is tried again every quotaPause, for quotaTimeout.
const (
	quotaPause   = 250 * time.Millisecond
	quotaTimeout = 30 * time.Second
	// quotaNoticeAfter lets a busy moment pass unmentioned.
	quotaNoticeAfter = 4 * quotaPause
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
		if notify, _ := ctx.Value(noticeKey{}).(func(error)); notify != nil && waited == quotaNoticeAfter {
			notify(fmt.Errorf("waiting up to %v for room: %w", quotaTimeout-waited, err))
		}
		select {
		case <-time.After(quotaPause):
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		}
	}
}

type noticeKey struct{}

// WithQuotaNotices has RetryOverQuota say why it waits, once for each write that is refused for more than a moment.
func WithQuotaNotices(ctx context.Context, notify func(error)) context.Context {
	return context.WithValue(ctx, noticeKey{}, notify)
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
