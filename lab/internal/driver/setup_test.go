package driver

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tallowmere/bastion"
)

func TestSetupRepeatsOnlyAChangeThatHadNoEffect(t *testing.T) {
	for _, last := range []error{nil, bastion.ErrUnknownOutcome, bastion.ErrOverloaded} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			tries := 0
			err := untilAdmitted(ctx, func() error {
				if tries++; tries < 3 {
					return bastion.ErrOverloaded
				}
				return last
			})
			if !errors.Is(err, last) || ctx.Err() == nil && tries != 3 {
				t.Errorf("it returned %v after %d tries, and not %v", err, tries, last)
			}
		})
	}
}
