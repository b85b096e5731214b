package main

import (
	"flag"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/lab/internal/overlay"
)

var raceLarge = flag.Bool("large.race", false, "run a cell that acts as a large one under the race detector")

// asIfCrowded lowers the sizes from which a master leaves a gap between entries and gathers its answers, and a proxy reads by turns.
var asIfCrowded = []overlay.Patch{
	{File: "internal/core/master/workers.go", Old: "largeFromSessions = 50_000", New: "largeFromSessions = 50"},
	{File: "internal/core/master/workers.go", Old: "set.lastLoad-defaultLightLoad", New: "set.lastLoad*200"},
	{File: "internal/net/wire/poll.go", Old: "debt <= burstBatches*longestTurn(peers)", New: "debt <= 0"},
	{File: "internal/net/wire/poll.go", Old: "peers <= fewPeers", New: "peers <= fewPeers/8"},
	{File: "internal/net/wire/poll.go", Old: "min(conns, manyConns)", New: "min(1000*conns, manyConns)"},
}

var crowdedLandmarks = []landmark{
	{"a thread ran one of several shards", "internal/server/workers/workers.go", "signal(p.finished)", "p.unfinished.Load() != 0"},
	{"a change waited for the gap", "internal/core/master/batcher.go", "return b.proposedAt.Add(b.gap)", "len(b.unproposed[0].changes) > 0"},
	{"a proxy read by turns", "internal/net/wire/poll.go", "return longestTurn(peers) *", "true"},
}

// Its leases are long and its load is light, since the detector makes the servers ten times as slow.
const racedWorkload = `
duration: 20s
filesets: {f: {count: 50, size: {fixed: 300}}}
locksets: {l: {count: 4}}
groups:
  g:
    sessions: 100
    ops:
      - {op: read,  on: f, rate: 1000}
      - {op: write, on: f, rate: 100}
      - {op: lock,  on: l, rate: 10, hold: 100ms}
`

const (
	failovers = "events: [{at: 5s, do: kill_master, for: 3s}, {at: 13s, do: pause_master, for: 2s}]"
	handovers = "events: [{at: 2s, do: stop_master, for: 1s}, {at: 8s, do: stop_master, for: 1s}, {at: 14s, do: stop_master, for: 1s}]"
)

// manyLinksLandmarks are reached only past 30 links, where a master uses more than its usual shards.
var manyLinksLandmarks = []landmark{
	{"a thread ran a sixth shard", "internal/server/workers/workers.go", "p.gate.RUnlock()", "shard >= 5"},
}

// A race ends its server, and the lab then fails the run.
func TestLargeCellUnderTheRaceDetector(t *testing.T) {
	patches := slices.Concat(landmarkPatches(crowdedLandmarks), landmarkPatches(manyLinksLandmarks), asIfLarge, asIfCrowded)
	if !*raceLarge {
		overlay.Flag(t, repository, patches...)
		t.Skip("the patches apply; make torture-test does the run")
	}
	t.Setenv("GOFLAGS", "-race")
	program := patched(t, patches...)
	run := func(t *testing.T, threads string, landmarks []landmark, args ...string) {
		t.Setenv("GOMAXPROCS", threads)
		dir := t.TempDir()
		out, status := lab(t, append([]string{"run", write(t, []byte(racedWorkload)), "--bastion", program, "--replicas", "3", "--keep", "--dir", dir}, args...)...)
		logs := readLogs(t, filepath.Join(dir, "*", "*.log"))
		if _, report, hasRace := strings.Cut(logs, "WARNING: DATA RACE"); hasRace || status != 0 {
			t.Fatalf("exit status %d:\n%s\n%.4000s", status, out, report)
		}
		wantLandmarks(t, logs, landmarks)
	}
	t.Run("five shards, with failovers", func(t *testing.T) {
		run(t, "8", crowdedLandmarks, "--proxies", "3", "--set", failovers)
	})
	t.Run("many links, with handovers", func(t *testing.T) {
		run(t, "16", manyLinksLandmarks, "--packed", "--proxies", "42", "--set", handovers)
	})
}
