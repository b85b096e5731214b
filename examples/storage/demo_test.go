package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/testcell"
)

// TestFencingDemo is 'make fencing-demo' with short leases.
func TestFencingDemo(t *testing.T) {
	bin := t.TempDir()
	if out, err := exec.Command("go", "build", "-o", bin, ".", "../../cmd/bastion").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, want := range []struct {
		fencing, verdict string
		refusals         int
	}{
		{"-fencing=true", "\n0 of 6 acknowledged records lost", 3},
		{"-fencing=false", "\n3 of 9 acknowledged records lost", 0},
	} {
		t.Run(want.fencing, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			demo := exec.CommandContext(ctx, filepath.Join(bin, "storage"), "demo", want.fencing, "-freeze=1s", "-bastion", filepath.Join(bin, "bastion"),
				"--", "--replicas=1", "--session-lease=3s", fmt.Sprint("--port=", testcell.PortsFor(t).First))
			demo.Cancel = func() error { return demo.Process.Signal(os.Interrupt) }
			out, err := demo.CombinedOutput()
			if err != nil || !strings.Contains(string(out), want.verdict) || strings.Count(string(out), "412 sequencer is stale") != want.refusals {
				t.Errorf("%v:\n%s", err, out)
			}
		})
	}
}
