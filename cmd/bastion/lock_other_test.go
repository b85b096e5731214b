//go:build !linux

package main

import "testing"

func TestNoCommandRunsOutsideLinux(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	refused := c.bastion("lock", "/l", "--", "echo", "ran")
	refused.wantFailure(exitCannotRun, "only on Linux")
	if out := refused.stdout.String(); out != "" {
		t.Errorf("the command wrote %q", out)
	}
}
