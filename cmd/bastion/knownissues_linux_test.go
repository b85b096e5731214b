package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// The job signals its own group, as timeout(1) does. The outer shell lives to report how the script ended.
func TestKnownIssueJobsOwnSIGINTInterruptsTheCallingScript(t *testing.T) {
	t.Parallel()
	c := startConsole(t, `trap : INT; sh -c 'bastion lock /l -- sh -c "echo held; read x; kill -INT 0"; echo next step'; echo status $?; echo ended`, "--session-lease=1m")
	c.answer("held", "\n")
	c.screen.await(t, "ended")
	knownbug.Expect(t, func() error {
		if strings.Contains(c.screen.String(), "next step") {
			return nil
		}
		c.screen.await(t, "status 130")
		return errors.New("the script was interrupted, though nobody typed ^C")
	})
}

// The shell goes on to its next line once bastion lock has stopped.
func TestKnownIssueControlZDoesNotStopARedirectedJob(t *testing.T) {
	t.Parallel()
	c := startConsole(t, "cd "+t.TempDir()+`; set -m; mkfifo go
		bastion lock /l -- sh -c 'echo $$ >pid; echo held >&2; read x <go' >/dev/null
		sleep 1; grep -q '^State:.T' /proc/$(cat pid)/status || echo it runs on
		echo >go &
		fg %1 >/dev/null; echo status $?`, "--session-lease=1m")
	c.answer("held", controlZ)
	c.screen.await(t, "status 0")
	knownbug.Expect(t, func() error {
		if strings.Contains(c.screen.String(), "it runs on") {
			return errors.New("^Z stopped bastion lock, but not its job")
		}
		return nil
	})
}
