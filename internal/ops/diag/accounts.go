package diag

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
)

var errListsNoAccounts = pb.Errorf(pb.Code_INVALID,
	"the master, or the server that was asked, is of a release that cannot list every principal; finish the upgrade, or name a principal")

// Accounts lists every principal that has a node, a session or a quota, with the most bytes first.
// It reads in pages, each within timeout, so it is not one snapshot.
func (c *Client) Accounts(ctx context.Context, timeout time.Duration) ([]bastion.Usage, error) {
	byName := map[string]bastion.Usage{}
	for cursor := new(pb.AccountCursor); cursor != nil; {
		page, err := c.accountPage(ctx, timeout, cursor)
		if err != nil {
			return nil, err
		}
		if page.First {
			clear(byName)
		}
		for _, a := range page.Accounts {
			byName[a.Principal] = usageOf(a)
		}
		cursor = page.Next
	}
	if old := byName[""]; old.Files <= 1 && old.Sessions == 0 {
		delete(byName, "") // it has only the root, and nothing from before there were principals
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b bastion.Usage) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(b.Files, a.Files), cmp.Compare(b.Sessions, a.Sessions), cmp.Compare(a.Principal, b.Principal))
	}), nil
}

func (c *Client) accountPage(ctx context.Context, timeout time.Duration, from *pb.AccountCursor) (*pb.AccountPage, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	found, err := c.Ask(ctx, &pb.Question{Accounts: from})
	if errors.Is(err, bastion.ErrInvalid) && strings.Contains(err.Error(), "must ask exactly one thing") || err == nil && found.GetAccounts() == nil {
		return nil, errListsNoAccounts
	}
	return found.GetAccounts(), err
}

func usageOf(a *pb.Account) bastion.Usage {
	used, q := a.GetUsed(), a.GetLimits()
	return bastion.Usage{
		Principal: a.Principal, Bytes: used.GetBytes(), Files: used.GetFiles(), Sessions: used.GetSessions(), Interests: used.GetInterests(),
		Quota: bastion.Quota{Bytes: q.GetBytes(), Files: q.GetFiles(), Sessions: q.GetSessions(), Interests: q.GetInterests(), Writes: q.GetWrites()},
	}
}
