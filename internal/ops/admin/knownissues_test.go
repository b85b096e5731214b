package admin

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/knownbug"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestKnownIssueReplacementOfANameThatNeverWasSucceeds(t *testing.T) {
	t.Parallel()
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	knownbug.Expect(t, func() error {
		err := Cell{Addrs: cell.Addrs()}.ReplaceMember(withLongTimeout(t), "newcomer", cell.Configs[0].Name, cell.Addrs())
		if errors.Is(err, bastion.ErrNotFound) {
			return nil
		}
		must(t, err)
		return errors.New("with its names in the wrong order, it succeeded")
	})
}

// Servers of b30bd03c report no run, so nothing shows whether a command has restarted them.
func TestKnownIssueRollGoesOnFromAnOldServerThatHasNotRestarted(t *testing.T) {
	unchanged := statusWith("follower follower master", 1)
	roll := Roll{runs: runsOf(unchanged)}
	knownbug.Expect(t, func() error {
		if roll.advance(unchanged, Server{RoleReplica, "r1", ""}, statusAge) == nil {
			return fmt.Errorf("it goes on after %v", statusAge)
		}
		return nil
	})
}

func TestKnownIssueRestoreFoundsATwinOfACellThatServes(t *testing.T) {
	t.Parallel()
	ctx, backup := withLongTimeout(t), filepath.Join(t.TempDir(), "backup")
	cell, err := testcell.Start(1, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	_, err = Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, backup)
	must(t, err)
	must(t, cell.Replicas[0].Close())
	cell.Configs[0].Cell = "restored"
	cell.Configs[0].Dir = filepath.Join(filepath.Dir(backup), "data")
	_, err = Restore(backup, Restoration{Incarnation: 1}, cell.Configs[0], nil)
	must(t, err)
	must(t, cell.Restart(0))
	_, err = cell.AwaitHealthy()
	must(t, err)

	twin := replica.Config{Cell: "restored", Name: "r", Members: []replica.Member{{Name: "r", Addr: testcell.PortsFor(t).Addr(0)}}, Dir: filepath.Join(t.TempDir(), "data")}
	knownbug.Expect(t, func() error {
		for {
			_, err := Restore(backup, Restoration{Incarnation: 1}, twin, nil)
			switch {
			case err == nil:
				return errors.New("a second cell of that name was founded, with other members")
			case strings.Contains(err.Error(), "is still running"):
				return nil
			case ctx.Err() != nil || !strings.Contains(err.Error(), "does not answer"): // as a starved server may not
				t.Fatal(err)
			}
		}
	})
}
