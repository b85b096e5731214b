package admin

import (
	"errors"
	"testing"

	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/knownbug"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestKnownIssueTwoRollsBothBegin(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	cell, err := testcell.Start(3, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	operated := Cell{Addrs: cell.Addrs()}
	_, err = operated.PlanRoll(ctx, []string{"r0"})
	must(t, err)
	knownbug.Expect(t, func() error {
		if second, _ := operated.PlanRoll(ctx, []string{"r1"}); len(second.Servers) > 0 {
			return errors.New("each may now stop a replica of three")
		}
		return nil
	})
}
