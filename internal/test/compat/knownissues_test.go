package compat

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/proxy"
	"github.com/tallowmere/bastion/internal/test/knownbug"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// The other two would elect the old replica, and the proxy would then have no master.
func TestKnownIssueProxyRefusesAReplicaThatHasGoneBack(t *testing.T) {
	cell := releasedCell(t, "a02c09d")
	for i := range cell.Configs {
		cell.Configs[i].RaiseAfter = time.Hour
		check(t, cell.Restart(i))
	}
	defer func() { check(t, errors.Join(cell.Replicas[1].Abort(), cell.Replicas[2].Abort())) }()
	_, err := cell.Await(func(s bastion.Status) bool { return s.Spare == 1 && s.Version == 3 })
	check(t, errors.Join(err, cell.Replicas[0].Close()))
	startOldReplica(t, cell.Configs[0].ListenAddr())

	refused, seen := context.WithCancel(t.Context())
	log := slog.New(slog.NewTextHandler(logWatch{"upgrade the replicas first", seen}, nil))
	p, err := proxy.Start(proxy.Config{Listen: "127.0.0.1:0", Cell: cell.Configs[1].ListenAddr(), Logger: log})
	check(t, err)
	defer func() { check(t, p.Close()) }()
	knownbug.Expect(t, func() error {
		select {
		case <-refused.Done():
			return errors.New("the proxy refuses a member that the upgraded replicas work with")
		case <-time.After(testcell.Timeout):
			return nil
		}
	})
}
