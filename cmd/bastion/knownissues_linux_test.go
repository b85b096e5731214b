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
