//go:build !linux

package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion/internal/test/knownbug"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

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

func TestStepInAnotherGroupIsStoppedOutsideLinux(t *testing.T) {
	t.Parallel()
	testcell.Tool(t, "perl")
	c := startCell(t)
	log := filepath.Join(t.TempDir(), "log") // whose removal ends the step
	const step = `echo >$0; echo started; while [ -e $0 ]; do echo >>$0; sleep 0.05; done`
	holder := c.bastion("lock", "--allow-escape", "/l", "--", "perl", "-e", `fork and exit wait; setpgrp; exec @ARGV`, "sh", "-c", step, log)
	holder.stdout.await(t, "started")
	holder.signal(syscall.SIGSTOP)
	sizes := strings.Fields(c.bastion("lock", "--allow-escape", "/l", "--", "sh", "-c", "wc -c <$0; sleep 3; wc -c <$0", log).wantExit(0))
	knownbug.Expect(t, func() error {
		if sizes[0] != sizes[1] {
			return fmt.Errorf("the job wrote beside the next holder: sizes %q", sizes)
		}
		return nil
	})
}
