package history_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
	"github.com/tallowmere/bastion/internal/version"
)

// A cell is real replicas in this process, with an administrator's session.
type cell struct {
	*testcell.Cell
	t    *testing.T
	ctx  context.Context
	root *bastion.Client
}

// startCell keeps no saved contents in memory, so that old ones must be read from the store.
func startCell(t *testing.T, replicas int, cfg replica.Config) *cell {
	t.Helper()
	return startCellAt(t, version.Cell.Newest, replicas, cfg)
}

func startCellAt(t *testing.T, cellVersion uint32, replicas int, cfg replica.Config) *cell {
	t.Helper()
	t.Parallel()
	cfg.ContentsBytes = 1
	started, err := testcell.StartAt(cellVersion, replicas, cfg)
	is(t, err, nil)
	t.Cleanup(func() { is(t, started.Close(), nil) })
	ctx, cancel := context.WithTimeout(context.Background(), 2*testcell.Timeout)
	t.Cleanup(cancel)
	c := &cell{Cell: started, t: t, ctx: ctx}
	c.root = c.dial(c.Addrs(), bastion.WithPrincipal("root", true))
	return c
}

func (c *cell) dial(addrs string, opts ...bastion.Option) *bastion.Client {
	c.t.Helper()
	client, err := bastion.Dial(c.ctx, addrs, opts...)
	is(c.t, err, nil)
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (c *cell) as(principal string) *bastion.Client {
	return c.dial(c.Addrs(), bastion.WithPrincipal(principal, false))
}

func is(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

// do commits as the administrator, and returns the revision.
func (c *cell) do(ops ...bastion.Op) uint64 {
	c.t.Helper()
	revision, err := c.root.Commit(c.ctx, ops...)
	is(c.t, err, nil)
	return revision
}

func write(path, value string, opts ...bastion.WriteOption) bastion.Op {
	return bastion.OpWrite(path, []byte(value), append(opts, bastion.Parents())...)
}

func readers(path, list string) bastion.Op {
	return bastion.OpSetACL(path, bastion.ACL{Read: list, Write: list})
}

func (c *cell) records(client *bastion.Client, path string) []bastion.Record {
	c.t.Helper()
	records, err := client.History(bastion.HistoryQuery{Path: path, Recursive: true}).All(c.ctx)
	is(c.t, err, nil)
	return records
}

// wantHistory takes each event of a subtree as "PRINCIPAL KIND PATH".
func (c *cell) wantHistory(client *bastion.Client, path string, want ...string) {
	c.t.Helper()
	var got []string
	for _, r := range c.records(client, path) {
		got = append(got, strings.TrimSpace(fmt.Sprint(r.Principal, " ", r.Kind, " ", r.Path)))
	}
	if got, want := strings.Join(got, "\n"), strings.Join(want, "\n"); got != want {
		c.t.Fatalf("the history of %s is\n%s\nwant\n%s", path, got, want)
	}
}

func (c *cell) wantAt(client *bastion.Client, path string, revision uint64, want string) {
	c.t.Helper()
	if f, err := client.ReadAt(c.ctx, path, revision); err != nil || f.Data != want {
		c.t.Fatalf("%s at %d is %.40q, %v; want %.40q", path, revision, f.Data, err, want)
	}
}

func (c *cell) refusesAt(client *bastion.Client, path string, revision uint64, want error) {
	c.t.Helper()
	_, err := client.ReadAt(c.ctx, path, revision)
	is(c.t, err, want)
}

func (c *cell) plan(path string, to uint64) *bastion.Revert {
	c.t.Helper()
	plan, err := c.root.PlanRevert(c.ctx, path, to)
	is(c.t, err, nil)
	return plan
}

func (c *cell) revert(path string, to uint64) uint64 {
	c.t.Helper()
	revision, err := c.root.Revert(c.ctx, c.plan(path, to))
	is(c.t, err, nil)
	return revision
}

// describe returns all of a subtree that a revert restores.
func (c *cell) describe(path string) string {
	c.t.Helper()
	tree, err := c.root.ReadTree(c.ctx, path)
	is(c.t, err, nil)
	var b strings.Builder
	for path, f := range tree.All() {
		fmt.Fprintln(&b, path, f.Dir, f.ACL, f.Checksum, f.Size)
	}
	return b.String()
}
