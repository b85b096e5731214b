package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

const (
	// The principals that have a quota: of files and bytes, and of sessions.
	tenant, guest = "tenant", "guest"
	tenantNames   = 2 * record.QuotaFiles
)

func (l Layout) tenantDir() string       { return l.Root + "/tenant" }
func (l Layout) tenantFile(i int) string { return fmt.Sprint(l.tenantDir(), "/", i) }

func dialAs(ctx context.Context, cfg Config, principal string) (goClient, error) {
	return dialGo(ctx, dialRequest{cfg.Cell, cfg.From, cfg.Placement, record.ShortestLease, cfg.Zone}, bastion.WithPrincipal(principal, false))
}

func setQuotas(ctx context.Context, cfg Config) error {
	admin, err := dialGo(ctx, dialRequest{Cell: cfg.Cell})
	if err != nil {
		return err
	}
	_, err = admin.Mkdir(ctx, cfg.tenantDir(), bastion.Parents())
	_, errACL := admin.SetACL(ctx, cfg.tenantDir(), bastion.ACL{Read: bastion.Everyone, Write: bastion.Everyone})
	return errors.Join(err, errACL,
		admin.SetQuota(ctx, tenant, bastion.Quota{Files: record.QuotaFiles, Bytes: record.QuotaBytes}),
		admin.SetQuota(ctx, guest, bastion.Quota{Sessions: record.QuotaSessions}),
		admin.Close())
}

// fillQuota is one of several sessions that keep the tenant at its limits.
func (u *RuleUsers) fillQuota(ctx context.Context, dialled goClient, cfg Config) {
	defer crash(dialled)
	rng := rand.New(rand.NewPCG(cfg.Seed, 2))
	for sleep(ctx, about(rng, paces[1])) {
		if c, err := dialled.Recover(ctx); err == nil {
			u.changeAsTenant(ctx, c, cfg.Layout, rng)
		}
	}
}

func (u *RuleUsers) changeAsTenant(ctx context.Context, c *bastion.Client, l Layout, rng *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, recipePatience)
	defer cancel()
	path := l.tenantFile(rng.IntN(tenantNames))
	change := record.TenantChange{IsDelete: rng.IntN(4) == 0}
	var err error
	if change.IsDelete {
		_, err = c.Delete(ctx, path)
	} else {
		_, err = c.Write(ctx, path, make([]byte, rng.IntN(2*record.QuotaBytes/record.QuotaFiles)))
	}
	if change.Refused = errors.Is(err, bastion.ErrLimit); err == nil || change.Refused {
		u.note(func(r *record.Rules) { r.Changes = append(r.Changes, change) })
	}
	if has, err := readHoldings(ctx, c, l); err == nil {
		u.note(func(r *record.Rules) { r.Trees = append(r.Trees, has) })
	}
}

func readHoldings(ctx context.Context, c *bastion.Client, l Layout) (has record.Holdings, err error) {
	tree, err := c.ReadTree(ctx, l.tenantDir())
	if err != nil {
		return has, err
	}
	for i := range tenantNames {
		if f, ok := tree.Get(l.tenantFile(i)); ok {
			has.Files++
			has.Bytes += len(f.Data)
		}
	}
	return has, nil
}

// visit tries to keep one of the guest's sessions for a moment.
func (u *RuleUsers) visit(ctx context.Context, cfg Config) {
	ctx, cancel := context.WithTimeout(ctx, recipePatience)
	defer cancel()
	c, err := dialAs(ctx, cfg, guest)
	if errors.Is(err, bastion.ErrLimit) {
		u.note(func(r *record.Rules) { r.GuestsRefused++ })
	}
	if err != nil {
		return
	}
	defer func() { _ = c.Shutdown(ctx) }() // or else it expires
	from := history.Now()
	sleep(ctx, 2*paces[3])
	to := history.Now()
	if _, err := c.Stat(ctx, cfg.tenantDir()); err == nil { // so it still lives, and not in a restored cell
		u.note(func(r *record.Rules) { r.Guests = append(r.Guests, record.Permit{From: from, To: to}) })
	}
}

// ReadUsage sets what the tenant has, and what it is charged for. It looks again if a late change comes between the two.
func (a *Auditor) ReadUsage(ctx context.Context, r *record.Rules) error {
	for {
		before, errBefore := readHoldings(ctx, a.client, a.layout)
		usage, errUsage := a.client.Usage(ctx, tenant)
		after, errAfter := readHoldings(ctx, a.client, a.layout)
		if err := errors.Join(errBefore, errUsage, errAfter); err != nil {
			return err
		}
		if before == after {
			r.Found = after
			r.Charged = record.Holdings{Files: int(usage[0].Files), Bytes: int(usage[0].Bytes)}
			return nil
		}
	}
}
