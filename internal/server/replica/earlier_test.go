package replica_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/server/replica"
)

func TestFeedOutlastsAMasterThatHasJustLoadedItsState(t *testing.T) {
	const files = 100
	for _, how := range []string{"restarted", "behind", "wiped"} {
		t.Run(how, func(t *testing.T) {
			ctx, cell, c := start(t, replica.Config{LogBytes: 64 << 10})
			tree, err := c.ReadTree(ctx, "/")
			must(t, err)
			if how != "restarted" {
				must(t, cell.Replicas[2].Close())
			}
			for i := range files {
				_, err := c.Write(ctx, fmt.Sprint("/", i), []byte(contents(i)))
				must(t, err)
			}
			switch how {
			case "restarted":
				must(t, cell.Replicas[2].Close())
			case "wiped":
				must(t, os.RemoveAll(cell.Configs[2].Dir))
			}
			must(t, cell.Restart(2))
			awaitWhole(t, cell)
			_, err = admin.Cell{Addrs: cell.Addrs()}.HandOver(ctx, "r2")
			must(t, err)

			feed := c.Follow("/", tree.Revision)
			for i := range files {
				commit, err := feed.Next(ctx)
				must(t, err)
				if len(commit.Changes) != 1 || commit.Changes[0].Path != fmt.Sprint("/", i) || commit.Changes[0].File.Data != contents(i) {
					t.Fatalf("commit %d has %d changes, the first to %s", i, len(commit.Changes), commit.Changes[0].Path)
				}
			}
		})
	}
}

func TestFeedIsToldWhenNoReplicaHasItsChanges(t *testing.T) {
	ctx, cell, c := startWith(t, 1, replica.Config{LogBytes: 64 << 10})
	tree, err := c.ReadTree(ctx, "/")
	must(t, err)
	for i := range 100 {
		_, err := c.Write(ctx, fmt.Sprint("/", i), []byte(contents(i)))
		must(t, err)
	}
	must(t, cell.Replicas[0].Close())
	must(t, cell.Restart(0))
	if _, err := c.Follow("/", tree.Revision).Next(ctx); !errors.Is(err, bastion.ErrMissed) {
		t.Errorf("the feed gives %v", err)
	}
}

func TestFeedDoesNotWaitForADeadReplicasChanges(t *testing.T) {
	ctx, cell, c := start(t, replica.Config{LogBytes: 64 << 10})
	tree, err := c.ReadTree(ctx, "/")
	must(t, err)
	for i := range 100 {
		_, err := c.Write(ctx, fmt.Sprint("/", i), []byte(contents(i)))
		must(t, err)
	}
	for _, r := range cell.Replicas {
		must(t, r.Close())
	}
	must(t, cell.Restart(0))
	must(t, cell.Restart(1))
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second) // less than the master's patience
	defer cancel()
	if _, err := c.Follow("/", tree.Revision).Next(ctx); !errors.Is(err, bastion.ErrMissed) {
		t.Errorf("the feed gives %v", err)
	}
}
