package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/lab/internal/check"
	"github.com/tallowmere/bastion/lab/internal/overlay"
)

func TestEveryOperationAndEventPacked(t *testing.T) { everyOperationAndEvent(t, "--packed", "--tls") }

const watchedFile = `
duration: 4s
filesets: {f: {count: 1, size: {fixed: 100}}}
groups:
  readers: {sessions: 5, ops: [{op: read, on: f, rate: 2000, working_set: 1, watch: true}]}
  writer: {sessions: 1, ops: [{op: write, on: f, rate: 3}]}
`

// The master forgets only the file's first invalidation, so the watchers are current again by the end.
// Only the hits in between can show it, and those are the ones that a packed driver puts off.
func TestDeferredHitsShowAStaleCache(t *testing.T) {
	t.Parallel()
	const file = "internal/core/master/invalidation.go"
	const forgets = `
var rounds int

func forgets(name string) bool {
	if name != "/lab/files/f/d0/0" {
		return false
	}
	rounds++
	return rounds == 1
}
`
	program := patched(t,
		overlay.Patch{File: file, Old: "if len(cachers) == 0 {", New: "if len(cachers) == 0 || forgets(name) {"},
		overlay.Patch{File: file, Old: "// start starts an invalidation", New: forgets + "// start starts an invalidation"})
	result := filepath.Join(t.TempDir(), "result.json")
	out, status := lab(t, "run", write(t, []byte(watchedFile)), "--packed", "--bastion", program, "--json", result)
	if status != broken {
		t.Fatalf("exit status %d, want %d:\n%s", status, broken, out)
	}
	if kinds := readResult(t, result).ViolationsByKind; kinds[check.StaleRead] == 0 || kinds[check.StaleWatcher] != 0 {
		t.Errorf("violations %v, want a stale read and no stale watcher:\n%s", kinds, out)
	}
}

func TestAPackedRunSaysSoAndCountsWhatItLeftOut(t *testing.T) {
	t.Parallel()
	result := filepath.Join(t.TempDir(), "result.json")
	out, status := lab(t, "run", write(t, []byte(watchedFile)), "--packed", "--rate", "2", "--bastion", filepath.Join(bin, "bastion"), "--json", result)
	if t.Log(out); status != 0 {
		t.Fatalf("exit status %d", status)
	}
	r := readResult(t, result)
	if !r.Packed || r.Rate != 2 || r.Sessions != 6 || r.Connections != 0 || !strings.Contains(out, "and rate 2, packed") {
		t.Errorf("packed %v, rate %v, %d sessions, %d connections", r.Packed, r.Rate, r.Sessions, r.Connections)
	}
	if reads := r.Ops["read"]; reads.Completed < 15_000 || reads.Completed > 17_000 || r.CheckedOps >= uint64(reads.Completed) {
		t.Errorf("%d reads and %d answers checked, want about 16,000 and fewer", reads.Completed, r.CheckedOps)
	}
	if r.Syncs == nil || r.FinalRSSMiB == 0 || r.PeakRSSMiB < r.FinalRSSMiB*0.9 {
		t.Errorf("the syncs are %v, and the memory %v MiB at the end and %v at its peak", r.Syncs, r.FinalRSSMiB, r.PeakRSSMiB)
	}
	if _, isCounted := r.MasterTraffic["keep_alives"]; !isCounted || r.DriverDelayP99Ms == 0 {
		t.Errorf("the master's traffic is %v, and the drivers' delay %v", r.MasterTraffic, r.DriverDelayP99Ms)
	}
}

// A third of the proxies go silent, with a third of the sessions. Later one proxy is cut off and one hangs, each for longer than a lease.
func TestPackedSessionsOutliveTheirProxies(t *testing.T) {
	t.Parallel()
	const groups = "groups: {g: {sessions: 90, lease: 6s, elect: {on: l, check: true}, ops: [{op: write, on: f, rate: 100}]}}"
	const events = "{at: 0s, do: lose_zone, for: 1s}, {at: 4s, do: cut_proxies, count: 1, for: 8s}, {at: 4s, do: pause_proxy, count: 1, for: 8s}"
	r := play(t, 12, events, "--packed", "--set", groups)
	if len(r.Starts) != 2 || r.Starts[1].Sessions != 30 || r.Failed() != 0 {
		t.Errorf("starts %+v, and %d operations failed", r.Starts, r.Failed())
	}
	if waited := r.Ops["write"].MaxMs; waited < 100 || waited > 7000 {
		t.Errorf("the slowest write took %v ms: want it to notice a fault, and not to sit one out", waited)
	}
}

func TestWhatCannotBePackedIsRefused(t *testing.T) {
	run := []string{"run", write(t, []byte(brief)), "--packed", "--bastion", filepath.Join(bin, "bastion")}
	for want, args := range map[string][]string{
		"only Bastion's own sessions": {"--system", "etcd"},
		"need proxies":                {"--proxies", "0"},
		"cannot go to the replicas":   {"--set", "events: [{at: 0s, do: cut_proxies}]"},
	} {
		if out, status := lab(t, append(run, args...)...); status != trouble || !strings.Contains(out, want) {
			t.Errorf("%v: exit status %d, want %d and %q:\n%s", args, status, trouble, want, out)
		}
	}
}
