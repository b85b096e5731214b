package diag_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/diag"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// The principals fill more than a page, and more than a step of the master's ranking.
func TestEveryPrincipalIsListedAndTheLargestAreRanked(t *testing.T) {
	t.Parallel()
	const tenants = 1100
	cell := expect.That(testcell.Start(1, replica.Config{})).OK(t)
	defer cell.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	admin := expect.That(bastion.Dial(ctx, cell.Addrs())).OK(t)
	defer admin.Close()
	expect.That(admin.Commit(ctx, bastion.OpMkdir("/t"), bastion.OpSetACL("/t", bastion.ACL{Read: "*", Write: "*"}))).OK(t)
	expect.Is(t, admin.SetQuota(ctx, "idle", bastion.Quota{Files: 7}), nil)
	expect.Is(t, admin.SetQuota(ctx, bastion.Everyone, bastion.Quota{Files: 9}), nil)

	var want []string
	var writers errgroup.Group
	writers.SetLimit(32)
	for i := range tenants {
		name, size := fmt.Sprint("t", i), 1+i
		if i%220 == 0 {
			size = 100_000 + 100*i
		}
		want = append(want, fmt.Sprintf("%06d %s 1/9", size, name))
		writers.Go(func() error {
			c, err := bastion.Dial(ctx, cell.Addrs(), bastion.WithPrincipal(name, false))
			if err == nil {
				defer c.Close()
				_, err = c.Write(ctx, "/t/"+name, make([]byte, size))
			}
			return err
		})
	}
	expect.Is(t, writers.Wait(), nil)
	slices.Sort(want)
	slices.Reverse(want)
	want = append(want, "000000 anonymous 1/9", "000000 idle 0/7")

	operator := &diag.Client{Addrs: []string{cell.Addrs()}, Dial: wire.DialerFrom(nil)}
	defer operator.Close()
	var got []string
	for _, u := range expect.That(operator.Accounts(ctx, testcell.Timeout)).OK(t) {
		got = append(got, fmt.Sprintf("%06d %s %d/%d", u.Bytes, u.Principal, u.Files, u.Quota.Files))
	}
	expect.Equal(t, got, want)

	tenant := &diag.Client{Addrs: operator.Addrs, Dial: operator.Dial, Principal: &pb.Principal{Name: "t1"}}
	defer tenant.Close()
	expect.That(tenant.Accounts(ctx, testcell.Timeout)).Fails(t, bastion.ErrPermission)

	awaitRanking(ctx, t, cell, []string{"t880", "t660", "t440", "t220", "t0"})
	awaitRanking(ctx, t, cell, []string{"", "", "", "", ""}, bastion.WithPrincipal("t1", false))
}

func awaitRanking(ctx context.Context, t *testing.T, cell *testcell.Cell, want []string, options ...bastion.Option) {
	t.Helper()
	for got := []string(nil); !slices.Equal(got, want); {
		if !clock.Sleep(ctx, 20*time.Millisecond) {
			t.Fatalf("the largest are %q, and not %q", got, want)
		}
		got = nil
		if h := expect.That(bastion.FetchStatus(ctx, cell.Addrs(), options...)).OK(t).Headroom; h != nil {
			for _, tenant := range h.Tenants {
				got = append(got, tenant.Principal)
			}
		}
	}
}
