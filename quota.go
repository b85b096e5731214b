package bastion

import (
	"context"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Quota limits one principal, over all its sessions. Zero is no limit.
// What would go over one fails with ErrLimit. Deleting and releasing never do.
type Quota struct {
	Bytes    uint64 // in the files that it was the last to write
	Files    uint64 // those files, and the directories that it made
	Sessions uint64
	// Interests are names cached or watched. Past the limit reads are answered
	// but not cached, and a new Watcher ends with ErrLimit.
	Interests uint64
	Writes    uint64 // changes and lock requests a second
}

// Usage is what a principal has, counted as in its Quota.
type Usage struct {
	Principal                         string
	Quota                             Quota // its own, or else the default
	Bytes, Files, Sessions, Interests uint64
}

// SetQuota replaces a principal's quota or, for Everyone, that of those who
// have none of their own. The zero Quota removes it. Nothing is taken from a
// principal that is already over. Only administrators may call it, and no
// quota binds them.
//
// A quota keeps one principal from taking the files and sessions that a later one will
// need; that gain was not measured. There is none at first, because no one size suits
// both a small tenant and a fleet under one principal. Set a default as soon as several
// tenants share a cell. See journal/acls.md and journal/shares.md.
func (c *Client) SetQuota(ctx context.Context, principal string, q Quota) error {
	quota := &pb.Quota{Principal: principal, Bytes: q.Bytes, Files: q.Files, Sessions: q.Sessions, Interests: q.Interests, Writes: q.Writes}
	_, err := call(ctx, c, func(now clock.Instant, done func(*pb.Reply, error)) *session.Call {
		return c.driver.session.SetQuota(now, quota, done)
	})
	return err
}

// Usage returns that of the principal named, which must be the caller unless
// that is an administrator. With no name an administrator gets every principal
// that has a quota of its own, in order, and anybody else gets itself.
func (c *Client) Usage(ctx context.Context, principal string) ([]Usage, error) {
	reply, err := c.query(ctx, &pb.Request{Usage: &pb.UsageQuery{Principal: principal}})
	var all []Usage
	for _, u := range reply.GetUsage() {
		q := Quota{u.Quota.GetBytes(), u.Quota.GetFiles(), u.Quota.GetSessions(), u.Quota.GetInterests(), u.Quota.GetWrites()}
		all = append(all, Usage{u.Principal, q, u.Bytes, u.Files, u.Sessions, u.Interests})
	}
	return all, err
}
