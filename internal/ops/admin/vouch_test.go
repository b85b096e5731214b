package admin

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// The member is down. Both the status and --cell lead to an empty disk of its name.
func TestVouchForAnEmptyDiskGoesOnlyWhereItIsMeant(t *testing.T) {
	t.Parallel()
	cell, err := testcell.Start(3, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	status, err := cell.AwaitHealthy()
	must(t, err)
	must(t, cell.Replicas[2].Close())
	cfg, addr := cell.Configs[2], testcell.PortsFor(t).Addr(0)
	cfg.Dir = t.TempDir()
	cfg.Members = slices.Clone(cfg.Members)
	cfg.Members[2].Addr = addr
	cell.Configs[2] = cfg
	must(t, cell.Restart(2))
	i := slices.IndexFunc(status.Replicas, func(r bastion.ReplicaStatus) bool { return r.Name == cfg.Name })
	status.Replicas[i].Addr = addr
	status.Replicas[i].Applied = 0

	c := Cell{Addrs: cell.Addrs() + "," + addr}
	if c.vouchEmpty(withLongTimeout(t), status, cfg.Name) == nil {
		t.Error("the word went to an address that the log does not have")
	}
	status.Replicas[0].Detail = "run 'bastion vouch --empty " + cfg.Name + "=" + addr + "'"
	if err := c.vouchEmpty(withLongTimeout(t), status, cfg.Name); err == nil || isTransient(err) {
		t.Errorf("it does not stop at the advice to give an address: %v", err)
	}
	must(t, c.vouchEmpty(withLongTimeout(t), status, cfg.Name+"="+addr))
}

func TestEarlierReleaseIsNotVouchedFor(t *testing.T) {
	old := bastion.ReplicaStatus{Name: "r1", Addr: "r1:1", NewestVersion: 7}
	err := Cell{}.vouch(t.Context(), bastion.Status{Replicas: []bastion.ReplicaStatus{old}}, old.Name)
	if err == nil || !strings.Contains(err.Error(), "a release before 0.8") {
		t.Errorf("got %v", err)
	}
}
