package recipe

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion"
)

func TestOnlyAWaitForRoomThatLastsIsMentionedAndOnlyOnce(t *testing.T) {
	for refusedFor, want := range map[time.Duration]int{quotaPause: 0, 10 * time.Second: 1, time.Hour: 1} {
		synctest.Test(t, func(t *testing.T) {
			began, notices := time.Now(), 0
			ctx := WithQuotaNotices(t.Context(), func(why error) {
				notices++
				if !errors.Is(why, bastion.ErrLimit) || time.Since(began) > time.Second {
					t.Errorf("after %v it said %v", time.Since(began), why)
				}
			})
			_ = RetryOverQuota(ctx, func() error {
				if time.Since(began) < refusedFor {
					return bastion.ErrLimit
				}
				return nil
			})
			if notices != want {
				t.Errorf("a refusal of %v was mentioned %d times", refusedFor, notices)
			}
		})
	}
}
