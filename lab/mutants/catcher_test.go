package mutants

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
)

const repository = "../.."

// hangsAfter outlasts the catchers' own deadlines, of up to two minutes, so that one which waits in vain can fail.
const hangsAfter = "-test.timeout=3m"

// quickly spares the compiler and the linker their debugging data, and most of their garbage collection.
var quickly = []string{"-vet=off", "-gcflags=-dwarf=false", "-ldflags=-s -w", "-toolexec=env GOGC=off GOMEMLIMIT=1GiB GOMAXPROCS=4"}

// A catcher is a deterministic test of a package, which is named as packageDir has it.
type catcher struct{ pkg, test string }

func script(name string) catcher { return catcher{"master", "TestScripts/" + name} }

const commandPackage = "../cmd/bastion"

// command is a test of the bastion program itself.
func command(test string) catcher { return catcher{commandPackage, test} }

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

// compile makes a program of a package's tests, under the given flags of go test.
func compile(pkg, program string, flags ...string) error {
	cmd := exec.Command("go", slices.Concat([]string{"test", "-c", "-o", program}, quickly, flags, []string{"./" + packageDir(pkg)})...)
	cmd.Dir = repository
	if said, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", cmd, err, said)
	}
	return nil
}

// run returns the outcome under the given flags of go test, and all that was printed.
func (c catcher) run(t *testing.T, flags ...string) (outcome, string) {
	program := path.Join(t.TempDir(), path.Base(packageDir(c.pkg))+".test")
	if err := compile(c.pkg, program, flags...); err != nil {
		return unbuilt, err.Error()
	}
	return c.runIn(t, program)
}

func (c catcher) runIn(t *testing.T, program string, env ...string) (outcome, string) {
	t.Helper()
	only := "-test.run=^" + strings.ReplaceAll(c.test, "/", "$/^") + "$"
	cmd := exec.CommandContext(t.Context(), "go", "tool", "test2json", program, only, "-test.v=test2json", "-test.paniconexit0", hangsAfter)
	var said strings.Builder
	cmd.Dir, cmd.Stderr = path.Join(repository, packageDir(c.pkg)), &said
	cmd.Env = append(cmd.Environ(), env...)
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

// sharedPrograms have every mutant that can be switched on. Each package is compiled once.
type sharedPrograms struct {
	dir, overlay       string
	programs, unbroken sync.Map
}

func (s *sharedPrograms) run(t *testing.T, c catcher, mutant int) (outcome, string) {
	program := path.Join(s.dir, packageDir(c.pkg)+".test")
	compiled, _ := s.programs.LoadOrStore(program, sync.OnceValue(func() error { return compile(c.pkg, program, s.overlay) }))
	if err := compiled.(func() error)(); err != nil {
		return unbuilt, err.Error()
	}
	return c.runIn(t, program, fmt.Sprint(switchVariable, "=", mutant))
}

// runUnbroken runs each catcher only once, with no mutant switched on.
func (s *sharedPrograms) runUnbroken(t *testing.T, c catcher) (outcome, string) {
	result, _ := s.unbroken.LoadOrStore(c, sync.OnceValues(func() (outcome, string) { return s.run(t, c, noMutant) }))
	return result.(func() (outcome, string))()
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
