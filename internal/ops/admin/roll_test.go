package admin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// statusWith returns the status of replicas r1, r2 and so on, which are in the states given.
func statusWith(states string, spare int) bastion.Status {
	status := bastion.Status{Spare: spare, Proxies: []bastion.ProxyStatus{{Addr: "p:1", State: "hidden"}, {Addr: "p:2", State: "adrift"}}}
	for i, state := range strings.Fields(states) {
		name := fmt.Sprint("r", i+1)
		status.Replicas = append(status.Replicas, bastion.ReplicaStatus{Name: name, State: state})
		if state == "master" {
			status.Master = name
		}
	}
	return status
}

func TestARollGoesOnOnlyInAWholeCell(t *testing.T) {
	for _, test := range []struct {
		states string
		spare  int
		whole  bool
	}{
		{"master", 0, true},
		{"master follower follower", 1, true},
		{"master follower follower follower", 1, true}, // one has no vote yet
		{"master follower follower follower follower", 2, true},
		{"master follower follower", 0, false},
		{"master follower follower follower follower", 1, false},
		{"follower follower follower", 1, false},
		// The master has yet to miss these.
		{"master follower unreachable", 1, false},
		{"master follower behind", 1, false},
		{"master unproven follower", 1, false},
	} {
		if err := checkWhole(statusWith(test.states, test.spare)); (err == nil) != test.whole {
			t.Errorf("%s, with %d spare: %v", test.states, test.spare, err)
		}
	}
}

func TestARollTakesEachServerOnceAndTheMasterLast(t *testing.T) {
	for targets, want := range map[string]string{
		"replicas proxies": "r1 r3 r2 p:1 p:2",
		"proxies replicas": "p:1 p:2 r1 r3 r2",
		"r3 replicas p:2":  "r3 r1 r2 p:2",
	} {
		plan, err := planRoll(statusWith("follower master follower", 1), []string{"p:1", "p:2"}, strings.Fields(targets))
		must(t, err)
		var names []string
		for _, s := range plan {
			names = append(names, s.Name)
		}
		if got := strings.Join(names, " "); got != want {
			t.Errorf("%s: got %s, want %s", targets, got, want)
		}
	}
}

func TestARollWaitsForAProxyThatIsAdriftOrGone(t *testing.T) {
	for addr, want := range map[string]bool{"p:1": true, "p:2": false, "p:3": false} {
		if got := proxyServes(statusWith("master", 0), addr); got != want {
			t.Errorf("%s: got %v", addr, got)
		}
	}
}

func TestARollGoesOnOnlyIfItsServerAloneHasRestarted(t *testing.T) {
	withRuns := func(r1, r2, proxy uint64) bastion.Status {
		status := statusWith("follower follower master", 1)
		status.Replicas[0].Run, status.Replicas[1].Run, status.Proxies[0].Run = r1, r2, proxy
		return status
	}
	r1, proxy := Server{RoleReplica, "r1", ""}, Server{RoleProxy, "p:1", "p:1"}
	roll := Roll{processes: processesOf(withRuns(1, 1, 1))}
	for i, step := range []struct {
		server Server
		status bastion.Status
		want   string
	}{
		{r1, withRuns(1, 1, 1), "r1 is not seen to have restarted"},
		{r1, withRuns(2, 2, 1), "r2 has restarted too"},
		{r1, withRuns(2, 1, 1), "<nil>"},
		{proxy, withRuns(2, 1, 1), "p:1 is not seen to have restarted"},
		{proxy, withRuns(3, 1, 2), "r1 has restarted too"},
		{proxy, withRuns(2, 1, 2), "<nil>"},
	} {
		if err := roll.advance(step.status, step.server); !strings.Contains(fmt.Sprint(err), step.want) {
			t.Fatalf("step %d: got %v, want %s", i, err, step.want)
		}
	}
}

func TestARollRefusesProxiesThatShareAnAddress(t *testing.T) {
	status := statusWith("master", 0)
	status.Proxies = []bastion.ProxyStatus{{Addr: "p:1", Run: 1}, {Addr: "p:1", Run: 2}}
	if _, err := planRoll(status, []string{"p:1"}, []string{"proxies"}); !strings.Contains(fmt.Sprint(err), "2 proxies advertise p:1") {
		t.Errorf("got %v", err)
	}
	_, err := planRoll(status, []string{"p:1"}, []string{"replicas"})
	must(t, err)
}

// A successor takes a handover for a failover unless it has seen commits for 1.5 s.
func TestARollLetsTheLastFollowerSettleBeforeTheMaster(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	cell, err := testcell.Start(3, replica.Config{})
	must(t, err)
	t.Cleanup(func() { must(t, cell.Close()) })
	operated := Cell{Addrs: cell.Addrs()}
	for { // until the master stays the same throughout
		before, err := cell.AwaitHealthy()
		must(t, err)
		roll, err := operated.PlanRoll(ctx, []string{"replicas"})
		must(t, err)
		last := roll.Servers[1]
		i := int(last.Name[1] - '0')
		must(t, cell.Replicas[i].Close())
		restartedAt := time.Now()
		must(t, cell.Restart(i))
		must(t, operated.AwaitReturn(ctx, roll, last))
		waited := time.Since(restartedAt)
		after, err := cell.AwaitHealthy()
		must(t, err)
		if after.Epoch != before.Epoch {
			continue
		}
		if waited < 1500*time.Millisecond {
			t.Errorf("the master's turn came after %v", waited)
		}
		return
	}
}

func TestARollTakesInAProxyThatIsListedLate(t *testing.T) {
	status := statusWith("master", 0)
	roll := Roll{Servers: []Server{{RoleProxy, "p:2", "p:2"}}, processes: processesOf(status)}
	roll.IncludeLateProxies(1)
	roll.IncludeLateProxies(1)
	if got := fmt.Sprint(roll.Servers); got != "[{proxy p:2 p:2} {proxy p:1 p:1}]" {
		t.Errorf("got %s", got)
	}
}

func TestAProxyThatIsListedLateKeepsTheOrderOfTheTargets(t *testing.T) {
	for _, test := range []struct {
		targets string
		done    int
		want    string
	}{
		{"replicas proxies", 1, "r2 r3 r1 p:2 p:1"},
		{"proxies replicas", 1, "p:2 p:1 r2 r3 r1"},
		{"proxies replicas", 2, "p:2 r2 p:1 r3 r1"},
		{"proxies replicas", 4, "p:2 r2 r3 r1 p:1"},
		{"r3 proxies replicas", 1, "r3 p:2 p:1 r2 r1"},
	} {
		status := statusWith("master follower follower", 1)
		roll := Roll{processes: processesOf(status)}
		must(t, roll.plan(status, []string{"p:2"}, strings.Fields(test.targets)))
		roll.IncludeLateProxies(test.done)
		var names []string
		for _, s := range roll.Servers {
			names = append(names, s.Name)
		}
		if got := strings.Join(names, " "); got != test.want {
			t.Errorf("%s, with %d done: got %s, want %s", test.targets, test.done, got, test.want)
		}
	}
}

func TestARollDoesNotTakeACutOffProxysReturnForARestart(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		status := statusWith("master", 0)
		s := Server{RoleProxy, "p:1", "p:1"}
		roll := Roll{processes: processesOf(status)}
		roll.processes[s.Name] = process{isProxy: true, isCutOff: true}
		err := roll.Restart(s, func() error {
			if restarts {
				status.Proxies[0].Run++
			}
			return roll.advance(status, s)
		})
		if restarts != (err == nil) {
			t.Errorf("the command restarts it: %v; got %v", restarts, err)
		}
	}
}
