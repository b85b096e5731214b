package main

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallowmere/bastion/lab/internal/fleet"
)

func TestFleetOnSharedConnectionsLivesThroughAFailover(t *testing.T) {
	t.Parallel()
	plot := filepath.Join(t.TempDir(), "fleet.svg")
	r := succeed[fleet.Report](t, "fleet", "--sessions", "500", "--scale", "0.01", "--window", "2s", "--svg", plot).Results[0]
	if r.KeepAlives.RenewalsPerS == 0 || r.KeepAlives.InvalidationsPerS > 0 || r.Steady.InvalidationsPerS == 0 {
		t.Errorf("without writes %+v, and with them %+v", r.KeepAlives, r.Steady)
	}
	if r.Failover.OutBytesPerS == 0 || r.HeapMiB == 0 || r.LogMiB == 0 || r.Writers.CheckedOps == 0 {
		t.Errorf("something was not measured: %+v", r)
	}
	text, err := os.ReadFile(plot)
	if err != nil || xml.Unmarshal(text, new(struct{})) != nil {
		t.Errorf("the plot is not XML (%v):\n%s", err, text)
	}
}
