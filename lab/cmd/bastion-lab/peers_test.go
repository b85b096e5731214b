package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/lab/internal/compare"
	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/peak"
	"github.com/tallowmere/bastion/lab/internal/peer/zookeeper"
)

func TestCompareWithEtcd(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	log, status := lab(t, "compare", "testdata/peers.yaml", "--systems", "etcd", "--jobs", "main", "--scale", "1", "--out", out)
	var run compare.Run
	text, _ := os.ReadFile(filepath.Join(out, "runs", "main-etcd-1.json")) // if it is missing, it will not parse
	if err := json.Unmarshal(text, &run); status != 0 || err != nil {
		t.Fatalf("exit status %d, %v\n%s", status, err, log)
	}
	checkPeer(t, *run.Result)

	// A system that fails joins the table, at the scale of the runs before it.
	log, status = lab(t, "compare", "testdata/peers.yaml", "--systems", "bastion", "--bastion", "false", "--jobs", "main", "--out", out)
	if status != trouble {
		t.Errorf("exit status %d\n%s", status, log)
	}
	for file, want := range map[string]string{"comparison.md": "| `violations` | – | 0 |", "over-time.svg": "kill master", "percentiles.svg": "<polyline"} {
		if text, err := os.ReadFile(filepath.Join(out, file)); !strings.Contains(string(text), want) {
			t.Errorf("no %q in %s: %v\n%s", want, file, err, text)
		}
	}
}

func TestZooKeeper(t *testing.T) {
	if err := zookeeper.Installed(); err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err) // CI installs it
	} else if err != nil {
		t.Skip(err)
	}
	t.Parallel()
	// Without the race detector: its client library reads its last zxid
	// unguarded as it reconnects.
	program, result := filepath.Join(t.TempDir(), "bastion-lab"), filepath.Join(t.TempDir(), "result.json")
	if out, err := exec.Command("go", "build", "-o", program, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	run := exec.CommandContext(t.Context(), program, "run", "testdata/peers.yaml", "--system", "zookeeper", "--json", result)
	if log, err := run.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, log)
	}
	checkPeer(t, readResult(t, result))
}

func checkPeer(t *testing.T, r figures.Result) {
	t.Helper()
	for _, op := range []string{"read", "write", "cas", "delete", "list", "lock", "check", "leader"} {
		if o := r.Ops[op]; o.Completed == 0 || o.Failed != 0 {
			t.Errorf("%s: %+v", op, o)
		}
	}
	const never = 1e9
	if p := r.Publishes[0]; p.Watchers == 0 || p.LastWatcherMs >= never {
		t.Errorf("a watcher was never told: %+v", p)
	}
	if r.CacheHitRatio == 0 || len(r.Errors) > 0 {
		t.Errorf("hit ratio %v, errors %v", r.CacheHitRatio, r.Errors)
	}
}

// A busy machine may fail the trial, but only by being slow, which the trial's own
// figures must then show. The writes must have been made and checked in either case.
func TestPeakChecksItsTrials(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "peak.json")
	log, status := lab(t, "peak", "--from", "100", "--to", "100", "--trial", "1s", "--slack", "3m", "--shards", "1", "--bastion", filepath.Join(bin, "bastion"), "--json", file)
	var r peak.Result
	text, _ := os.ReadFile(file) // if it is missing, it will not parse
	if err := json.Unmarshal(text, &r); err != nil || len(r.Trials) != 1 || r.Trials[0].WritesPerS == 0 || r.CheckedOps == 0 || r.Violations > 0 {
		t.Fatalf("exit status %d, %v, %+v\n%s", status, err, r, log)
	}
	trial := r.Trials[0]
	if trial.FailedWrites > 0 || strings.Contains(trial.Failure, "lost sessions") { // either may make a trial slow too
		t.Errorf("the trial was worse than slow: %+v\n%s", trial, log)
	}
	wantStatus, wantRate := 0, trial.WritesPerS
	if slow := trial.P99Ms >= 100 || trial.Elections > 0; slow {
		wantStatus, wantRate = trouble, 0
	}
	if status != wantStatus || r.WritesPerS != wantRate {
		t.Errorf("exit status %d, want %d: %+v\n%s", status, wantStatus, r, log)
	}
}

// Whether the rate passes is up to the machine. The reads must have been made and checked.
func TestPeakOfReadsChecksItsAnswers(t *testing.T) {
	t.Parallel()
	for _, system := range []string{"bastion", "etcd"} {
		file := filepath.Join(t.TempDir(), "peak.json")
		log, status := lab(t, "peak", "--reads", "--system", system, "--from", "100", "--to", "100", "--trial", "1s", "--slack", "3m",
			"--bastion", filepath.Join(bin, "bastion"), "--json", file)
		var r peak.Result
		text, _ := os.ReadFile(file) // if it is missing, it will not parse
		if err := json.Unmarshal(text, &r); err != nil || len(r.Trials) != 1 || r.Trials[0].ReadsPerS == 0 || r.CheckedOps == 0 || r.Violations > 0 {
			t.Fatalf("%s: exit status %d, %v, %+v\n%s", system, status, err, r, log)
		}
		if trial := r.Trials[0]; trial.Failure == "" && (status != 0 || r.ReadsPerS != trial.ReadsPerS || !strings.Contains(log, "reads_per_s")) {
			t.Errorf("%s: exit status %d after a trial that passed: %+v\n%s", system, status, r, log)
		}
	}
}
