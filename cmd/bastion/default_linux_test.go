package main

import (
	"os"
	"os/exec"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
)

// eitherWay are the tests of statuses, signals, terminals and nesting that do not depend on how the job is stopped.
var eitherWay = []func(*testing.T){
	TestLockWaitsForLeftoversBeforeTheRelease,
	TestLockIsHeldUntilADaemonEnds,
	TestLockDoesNotReportSuccessForADaemonThatItEnded,
	TestLockCommandDiesWithItsWatchers,
	TestLockSparesChildrenThatItInherited,
	TestLockForwardsSignals,
	TestLockIsLostAfterTheGracePeriod,
	TestLockCanBeEndedInJeopardy,
	TestSIGTERMReachesAStepInAnotherGroup,
	TestLockLendsTheTerminalAndTakesItBack,
	TestLockLeavesTheTerminalToAPager,
	TestLockControlC,
	TestLockControlZ,
	TestControlCStopsTheScriptAroundALock,
	TestLockDoesNotInterruptTheScriptUnlessTheUserDid,
}

// TestMain turns the cgroup off, but users have it on. It is a setting of the whole process, so this starts another.
func TestLockBehavesTheSameWithACgroup(t *testing.T) {
	t.Parallel()
	needCgroup(t)
	var names []string
	for _, test := range eitherWay {
		name := runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()
		names = append(names, name[strings.LastIndexByte(name, '.')+1:])
	}
	tests := exec.Command(expect.That(os.Executable()).OK(t), "-test.v", "-test.parallel=4", "-test.run=^("+strings.Join(names, "|")+")$")
	tests.Env = append(os.Environ(), "BASTION_CGROUP=auto")
	out, err := tests.CombinedOutput()
	if err != nil || !strings.Contains(string(out), "--- PASS: "+names[0]) {
		t.Errorf("%v:\n%s", err, out)
	}
}
