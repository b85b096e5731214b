package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/figures"
)

const writers = `
filesets: {f: {count: 50, size: {fixed: 1KiB}}}
locksets: {l: {count: 2}}
groups:
  g:
    sessions: 10
    elect: {on: l, check: true}
    ops: [{op: read, on: f, rate: 100}, {op: write, on: f, rate: 100}]
`

// play runs the writers through some events, and skips the test if the machine forbids those.
func play(t *testing.T, seconds int, events string, args ...string) figures.Result {
	t.Helper()
	file := write(t, fmt.Appendf(nil, "%sduration: %ds\nevents: [%s]", writers, seconds, events))
	result := filepath.Join(t.TempDir(), "result.json")
	out, status := lab(t, append([]string{"run", file, "--bastion", filepath.Join(bin, "bastion"), "--json", result}, args...)...)
	if status == trouble && (strings.Contains(out, cell.ErrNoNetwork.Error()) || strings.Contains(out, "this machine does not permit")) {
		t.Skip(out) // the tests of package cell tell this from a mistake of ours
	}
	t.Log(out)
	if status != 0 {
		t.Fatalf("exit status %d", status)
	}
	return readResult(t, result)
}

// Each event must hold some change up for as long as no system could avoid, or
// else be met by a change of master. A slow machine can only add to a wait.
func TestSickCellsAreSlower(t *testing.T) {
	events := []struct {
		fields string
		waitMs float64
		escape bool // by a change of master
	}{
		{"slow_links, delay: 60ms", 60, false},
		{"slow_disks, delay: 60ms", 60, false},
		{"cut_proxies", 500, false},
		{"slow_master, delay: 60ms", 60, true},
		{"narrow_master, rate: 20KiB", 100, true},
		{"starve_master, share: 0.9", 30, true},
		{"starve_servers, share: 0.75", 25, false},
	}
	var list []string
	for i, e := range events {
		list = append(list, fmt.Sprintf("{at: %ds, for: 1s, do: %s}", 2*i, e.fields))
	}
	t.Parallel()
	r := play(t, 2*len(events), strings.Join(list, ", "))
	for i, e := range events {
		if got := r.Events[i]; got.During.P99Ms < e.waitMs && (!e.escape || *got.MasterChanges == 0) {
			t.Errorf("%s: the p99 was only %v ms, with %d changes of master", e.fields, got.During.P99Ms, *got.MasterChanges)
		}
	}
}

// etcd's clients stay with their servers for so short a fault, and its servers dial from no address in particular.
func TestFaultsOfLinksStrikeAPeer(t *testing.T) {
	t.Parallel()
	const events = "{at: 0s, for: 1s, do: slow_links, delay: 60ms, loss: 0.01}, {at: 2s, for: 0.6s, do: cut_link}, " +
		"{at: 4s, for: 0.6s, do: cut_master_from_proxies}, {at: 5s, for: 1s, do: slow_disk, delay: 1s}"
	r := play(t, 6, events, "--system", "etcd", "--without", "slow_disk", "--set", "groups: {g: {sessions: 60, ops: [{op: write, on: f, rate: 200}]}}")
	for i, waitMs := range []float64{120, 200, 200} {
		if e := r.Events[i]; e.During.P99Ms < waitMs {
			t.Errorf("%s: the p99 was only %v ms", e.Do, e.During.P99Ms)
		}
	}
}

// A third of the leaders die with the master. With the default grace period none would be replaced within the run.
// The first elections are ordered, since in a free race one zone may lose them all.
func TestALostZoneReturns(t *testing.T) {
	t.Parallel()
	const groups = "groups: {g: {sessions: 90, lease: 3s, grace: 5s, elect: {on: l, ordered: true}}, " +
		"w: {sessions: 9, ops: [{op: read, on: f, rate: 50, working_set: 20, watch: true}, {op: write, on: f, rate: 50}]}}"
	r := play(t, 15, "{at: 0.5s, do: lose_zone, for: 3s}", "--set", groups, "--set", "locksets: {l: {count: 30}}")
	if len(r.Starts) != 2 || r.Starts[0].Sessions != 99 || r.Starts[1].Sessions != 33 || r.Starts[1].CurrentS > 12 {
		t.Errorf("starts %+v, want 99 sessions and then 33", r.Starts)
	}
	if len(r.Rejoins) != 2 || r.Rejoins[0].CurrentS > 60 || r.Rejoins[1].CurrentS > 60 {
		t.Errorf("%d replicas were restarted, or they did not catch up", len(r.Rejoins))
	}
	if len(r.MasterChanges) == 0 || !r.MasterChanges[0].Provoked {
		t.Errorf("changes of master: %+v", r.MasterChanges)
	}
	if r.HandoverMs.Silent.Count == 0 || r.Held.Count == 0 || r.Held.Share > 0.6 || r.WatchMs.Count == 0 {
		t.Errorf("handovers %+v, held %+v, watches %+v", r.HandoverMs, r.Held, r.WatchMs)
	}
}

func TestAHerdIsTimedApartAndLapsesAreCounted(t *testing.T) {
	t.Parallel()
	const groups = "groups: {g: {sessions: 5, ops: [{op: read, on: f, rate: 50}]}, h: {sessions: 2, herd: true, ops: [{op: write, on: f, rate: 50}]}}"
	const events = "{at: 0s, do: stop_replica, for: 0s}, {at: 1s, do: cut_proxies, for: 2.6s}, {at: 4s, do: stop_replica, for: 0s}"
	r := play(t, 5, events, "--set", groups, "--tls", "--replicas", "3")
	// After so many timeouts a session may shed changes for a while, and those alone are failures.
	shed := int64(r.Errors["herd_write: "+bastion.ErrOverloaded.Error()])
	if herd := r.Ops["herd_write"]; herd.Completed == 0 || herd.Completed+herd.Failed == herd.Offered || herd.Failed != shed || r.WorstSecondP99Ms != 0 {
		t.Errorf("the herd's writes: %+v, want some given up and %d failed; the others' worst second is %v, want none", herd, shed, r.WorstSecondP99Ms)
	}
	if r.CachesLapsed == 0 {
		t.Error("no cache lapsed while every proxy was cut off")
	}
	if len(r.Rejoins) != 2 || r.Rejoins[0].Replica == r.Rejoins[1].Replica {
		t.Errorf("%d replicas were restarted, or one twice", len(r.Rejoins))
	}
}
