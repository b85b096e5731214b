package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/ops/guard/early"
)

// An import that makes the guard wait for these packages makes every job start later, and breaks nothing else.
func TestGuardianRunsBeforeTheServersPackagesAreInitialized(t *testing.T) {
	guardian := exec.Command(os.Args[0], early.GuardianCommand)
	guardian.Env = append(os.Environ(), "GODEBUG=inittrace=1")
	output, _ := guardian.CombinedOutput()
	trace := string(output)
	if !strings.Contains(trace, "init os ") || !strings.Contains(trace, "not by hand") || guardian.ProcessState.ExitCode() != exitUsage {
		t.Fatalf("a guardian that is started by hand ended with %v:\n%s", guardian.ProcessState, trace)
	}
	for _, late := range []string{"net/http", "crypto/tls", "github.com/tallowmere/bastion/internal/pb"} {
		if strings.Contains(trace, "init "+late+" ") {
			t.Errorf("the guardian waited for %s", late)
		}
	}
}
