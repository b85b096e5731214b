package local

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/workload"
	"github.com/tallowmere/bastion/lab/workloads"
)

func TestProcessesLeaveRoomForADeadProxysClients(t *testing.T) {
	for _, c := range []struct {
		events          string
		proxies, shards int
	}{
		{"", 6, 12},
		{"  - {at: 1s, do: kill_proxy, count: 2, for: 1s}\n  - {at: 9s, do: pause_proxy, for: 1s}\n", 8, 12},
	} {
		w, err := workload.Parse([]byte(string(workloads.Tallowmere)+c.events), 1)
		if err != nil {
			t.Fatal(err)
		}
		if proxies, shards := proxiesFor(w, 19_000), shardsFor(w, 19_000); proxies != c.proxies || shards != c.shards {
			t.Errorf("with %q: %d proxies and %d shards, want %d and %d", c.events, proxies, shards, c.proxies, c.shards)
		}
	}
}

func TestPeerScaleAllowsForEachLoss(t *testing.T) {
	const fleet = "duration: 9s\ngroups: {g: {sessions: 100000}}\nevents: "
	for events, share := range map[string]float64{
		"[]":                                   1.0 / 4,
		"[{at: 1s, do: kill_master, for: 1s}]": 1.0 / 4,
		"[{at: 1s, do: kill_master, for: 1s, every: 5s}]": 5.0 / 16,
	} {
		scale, err := PeerScale([]byte(fleet + events))
		if most := connectionsPerProcess() * peerShare / imbalance / share / 100_000; err != nil || scale > most || scale <= most-0.01 {
			t.Errorf("with events %s: scale %v and %v, want just under %v", events, scale, err, most)
		}
	}
}

func TestAFaultAccountsForOneElection(t *testing.T) {
	m := &masterWatch{report: t.Logf, replicas: []*cell.Server{{Node: cell.Node{Name: "r1"}}, {Node: cell.Node{Name: "r2"}}}}
	now := time.Now()
	expect := func(what, master string, epoch uint64, after time.Duration, unprovoked int) {
		t.Helper()
		m.observe(master, epoch, now.Add(after))
		if _, got := m.changesSince(now, now); got != unprovoked {
			t.Fatalf("after %s: %d unprovoked elections, want %d", what, got, unprovoked)
		}
	}
	expect("the first master", "r1", 1, 0, 0)
	m.allowChanges(provoked(workload.KillMaster, false, now))
	expect("a failover", "r2", 2, 0, 0)
	expect("old news", "r1", 1, 0, 0)
	expect("a second failover", "r1", 3, 0, 1)
	m.allowChanges(provoked(workload.KillMaster, false, now))
	expect("a fault survived", "r1", 3, 2*settleTime, 1)
	expect("a failover long after it", "r2", 4, 3*settleTime, 2)
}

func TestHowManyChangesOfMasterEachEventProvokes(t *testing.T) {
	for want, actions := range [][]workload.Action{
		0: {workload.SlowLinks, workload.SlowDisks, workload.KillProxy, workload.PauseProxy, workload.CutProxies, workload.KillReplica, workload.StarveServers},
		1: {workload.KillMaster, workload.PauseMaster, workload.IsolateMaster, workload.StopMaster, workload.KillCell, workload.LoseZone},
		2: {workload.SlowMaster, workload.NarrowMaster, workload.StarveMaster, workload.CutMasterFromProxies, workload.SlowDisk, workload.CutLink},
	} {
		for _, do := range actions {
			m := &masterWatch{report: t.Logf, replicas: []*cell.Server{{Node: cell.Node{Name: "r1"}}}}
			now := time.Now()
			m.allowChanges(provoked(do, do.SlowsCell(), now))
			for epoch := range uint64(4) {
				m.observe("r1", epoch, now)
			}
			if changes, unprovoked := m.changesSince(now, now); len(changes) != 3 || unprovoked != 3-want {
				t.Errorf("%s: %d of %d changes were unprovoked, want %d of 3", do, unprovoked, len(changes), 3-want)
			}
		}
	}
}
