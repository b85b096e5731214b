package main

import (
	"path/filepath"
	"testing"

	"github.com/tallowmere/bastion/lab/internal/stress"
)

// succeed runs a command that starts a cell, and returns its JSON.
func succeed[T any](t *testing.T, args ...string) T {
	t.Helper()
	file := filepath.Join(t.TempDir(), "result.json")
	if out, status := lab(t, append(args, "--bastion", filepath.Join(bin, "bastion"), "--json", file)...); status != 0 {
		t.Fatalf("exit status %d:\n%s", status, out)
	}
	return readJSON[T](t, file)
}

func TestOverloadCountsOnlyWhatIsAnsweredInTime(t *testing.T) {
	offer := func(deadline string) stress.Outcome {
		return succeed[stress.Outcome](t, "overload", "--peak", "100", "--trial", "2s", "--deadline", deadline)
	}
	if o := offer("1m"); o.Completed.PerS == 0 || o.TimedOut.PerS > 0 || o.Refused.PerS > 0 {
		t.Errorf("with a minute to wait: %+v", o)
	}
	if o := offer("1ns"); o.ShareOfPeak > 0 || o.TimedOut.PerS == 0 {
		t.Errorf("with no time to wait: %+v", o)
	}
}

func TestNeighbourIsInOnlyOneOfTheRuns(t *testing.T) {
	r := succeed[[]stress.NeighbourResult](t, "neighbours", "fanout", "--scale", "0.002", "--trial", "2s", "--rewrites", "20")[0]
	if r.Alone.Ops["write"].Offered > 0 || r.WritesPerS == 0 || r.Beside.Sessions != r.Alone.Sessions+1 || r.Ratio == 0 {
		t.Errorf("%+v", r)
	}
}
