package caller

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestARequestEndsOnlyWhenItsServerHasLongBeenCutOff(t *testing.T) {
	const ms, answerAfter = time.Millisecond, time.Minute
	for name, c := range map[string]struct{ from, until, ends time.Duration }{ // from the start of the request
		"never":              {0, 0, answerAfter},
		"briefly":            {500 * ms, 2400 * ms, answerAfter},
		"during the request": {7300 * ms, time.Hour, 9300 * ms},
		"just before":        {-300 * ms, time.Hour, 1700 * ms},
		"long before":        {-time.Hour, time.Hour, 1000 * ms},
		"about to end":       {-time.Hour, 900 * ms, answerAfter},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				cutOffFor := func() time.Duration {
					if now := time.Since(began); c.from <= now && now < c.until {
						return now - c.from
					}
					return 0
				}
				err := UntilCutOff(t.Context(), cutOffFor, func(ctx context.Context) error {
					clock.Sleep(ctx, answerAfter)
					return ctx.Err()
				})
				expect.Equal(t, time.Since(began), c.ends)
				expect.Equal(t, errors.Is(err, bastion.ErrUnavailable), c.ends != answerAfter)
			})
		})
	}
}

func TestARequestThatIsCutOffKeepsItsOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ending := func(outcome error) error {
			return UntilCutOff(t.Context(), func() time.Duration { return time.Hour }, func(ctx context.Context) error {
				<-ctx.Done()
				return outcome
			})
		}
		sent := ending(fmt.Errorf("%w: %w", bastion.ErrUnknownOutcome, context.Canceled))
		expect.Is(t, sent, bastion.ErrUnknownOutcome)
		expect.Equal(t, errors.Is(sent, bastion.ErrUnavailable), false)

		// An answer may come at the same moment.
		expect.Is(t, ending(nil), nil)
		expect.Is(t, ending(bastion.ErrConflict), bastion.ErrConflict)

		// A caller that hangs up is not blamed on the server.
		hungUp := UntilCutOff(t.Context(), func() time.Duration { return 0 }, func(context.Context) error { return context.Canceled })
		expect.Is(t, hungUp, context.Canceled)
	})
}
