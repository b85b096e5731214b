//go:build !linux

package main

import "testing"

func TestCommandRunsOutsideLinuxOnlyIfItMayEscape(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	refused := c.bastion("lock", "/l", "--", "echo", "ran")
	refused.wantFailure(exitCannotRun, "--allow-escape")
	if out := refused.stdout.String(); out != "" {
		t.Errorf("the command wrote %q", out)
	}
	c.bastion("lock", "--allow-escape", "/l", "--", "sh", "-c", "exit 9").wantExit(9)
}
