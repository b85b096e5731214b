package mutants

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path"
	"strings"
	"sync"
	"testing"
)

const repository = "../.."

// hangsAfter outlasts the catchers' own deadlines, of up to two minutes, so that one which waits in vain can fail.
const hangsAfter = "-timeout=3m"

// A catcher is a deterministic test of a package, which is named as packageDir has it.
type catcher struct{ pkg, test string }

func script(name string) catcher { return catcher{"master", "TestScripts/" + name} }

// command is a test of the bastion program itself.
func command(test string) catcher { return catcher{"../cmd/bastion", test} }

// packageDir returns the path from the repository's root of a package in internal. A
// package in one of the groups, such as core or server, is named without its group.
func packageDir(pkg string) string {
	top, _, _ := strings.Cut(pkg, "/")
	for _, group := range []string{"core", "server", "net", "front", "ops", "test"} {
		if _, err := os.Stat(path.Join(repository, "internal", group, top)); err == nil && top != ".." {
			return path.Join("internal", group, pkg)
		}
	}
	return path.Join("internal", pkg)
}

// An outcome is what came of running a catcher. Only failed is a catch.
type outcome string

const (
	passed  outcome = "passes"
	failed  outcome = "fails"
	unbuilt outcome = "does not compile"
	crashed outcome = "panics or hangs"
	absent  outcome = "does not run"
)

// run returns the outcome under the given flags of go test, and all that was printed.
func (c catcher) run(t *testing.T, flags ...string) (outcome, string) {
	t.Helper()
	only := "-run=^" + strings.ReplaceAll(c.test, "/", "$/^") + "$"
	cmd := exec.CommandContext(t.Context(), "go", append([]string{"test", "./" + packageDir(c.pkg), only, "-json", "-vet=off", hangsAfter}, flags...)...)
	var said strings.Builder
	cmd.Dir, cmd.Stderr = repository, &said
	events, err := cmd.Output()
	if len(events) == 0 {
		t.Fatalf("%v: %v\n%s", cmd, err, &said)
	}

	result := absent
	for line := range bytes.Lines(events) {
		var e struct{ Action, Test, Output string }
		if err := json.Unmarshal(line, &e); err != nil {
			t.Fatalf("%v printed %q: %v", cmd, line, err)
		}
		said.WriteString(e.Output)
		switch {
		case e.Action == "build-fail":
			result = unbuilt
		case strings.HasPrefix(e.Output, "panic: "), strings.HasPrefix(e.Output, "fatal error: "):
			result = crashed
		case e.Test == c.test && e.Action == "pass":
			result = passed
		case e.Test == c.test && e.Action == "fail" && result != crashed:
			result = failed
		}
	}
	return result, said.String()
}

var unbrokenRuns sync.Map // by catcher, since many mutants share one

// runUnbroken is run with no mutation, which is done once for each catcher.
func (c catcher) runUnbroken(t *testing.T) (outcome, string) {
	once, _ := unbrokenRuns.LoadOrStore(c, sync.OnceValues(func() (outcome, string) { return c.run(t) }))
	return once.(func() (outcome, string))()
}

func TestOnlyAFailureIsACatch(t *testing.T) {
	optIn(t)
	c := catcher{"session", "TestLeasesRunFromTheSendLessDrift"}
	for want, body := range map[outcome]string{passed: "return d - d/20", failed: "return d", unbuilt: "return", crashed: "panic(d)"} {
		t.Run(string(want), func(t *testing.T) {
			t.Parallel()
			if got, said := c.run(t, overlayFlag(t, edit("L2-LessDrift", "return d - d/margin", body))); got != want {
				t.Errorf("the test %s:\n%s", got, said)
			}
		})
	}
	if got, said := script("no_such_script").run(t); got != absent {
		t.Errorf("a test that is not there %s:\n%s", got, said)
	}
}
