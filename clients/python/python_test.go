// Package python_test runs the tests of the Python package, so that go test ./... covers it.
package python_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/coord"
)

// -mutants gains proof that the tests catch each broken rule; there is no gain in speed to measure. It is off because it runs
// tests again for every mutant. 'make mutants' and CI turn it on. See journal/test-review.md.
var mutants = flag.Bool("mutants", false, "break each rule in turn, and see that a test catches it")

// findPython returns an interpreter that has the modules. Without one the test is skipped, but in CI it fails.
func findPython(t *testing.T, modules, packages string) string {
	t.Helper()
	t.Parallel()
	for _, python := range []string{"/usr/bin/python3", "python3"} {
		if exec.Command(python, "-c", "import sys, "+modules+"; assert sys.version_info >= (3, 10)").Run() == nil {
			return python
		}
	}
	missing := "this needs Python 3.10 or later; on Debian, install " + packages
	if os.Getenv("CI") == "true" {
		t.Fatal(missing)
	}
	t.Skip(missing)
	return ""
}

// run requires a command to succeed, and returns its output.
func run(t *testing.T, dir string, env []string, argv ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Dir, cmd.Env = dir, slices.Concat(os.Environ(), env, []string{"PYTHONDONTWRITEBYTECODE=1"})
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", argv, err, out)
	}
	return string(out)
}

func runUnittest(t *testing.T, env []string, args ...string) {
	python := findPython(t, "ssl", "python3")
	program := filepath.Join(t.TempDir(), "bastion")
	run(t, "", nil, "go", "build", "-o", program, "../../cmd/bastion")
	t.Log(run(t, "", append(env, "BASTION_PROGRAM="+program), append([]string{python, "-m", "unittest"}, args...)...))
}

func TestPackage(t *testing.T) { runUnittest(t, nil) }

func TestKnownIssuesOfThePackage(t *testing.T) {
	runUnittest(t, []string{"BASTION_KNOWN_BUGS=1"}, "-k", "test_known_issue")
}

const partyInPython = `
import sys, bastion
from bastion import coord
with bastion.connect(sys.argv[1]) as client:
    for number in range(10):
        client.add(f"/arrived/{number}", parents=True)
        coord.Barrier(client, "/barrier", 2).wait("python", number, timeout=60)
        assert coord.Counter(client, f"/arrived/{number}").value() == 2
`

func TestGoAndPythonShareABarrier(t *testing.T) {
	python := findPython(t, "ssl", "python3")
	cell := bastiontest.Start(t)
	ctx, c := cell.Context(), cell.Dial()
	ended := make(chan error, 1)
	go func() {
		var err error
		for round := uint64(0); round < 10 && err == nil; round++ {
			arrived := coord.Counter{Client: c, Path: fmt.Sprint("/arrived/", round)}
			_, addErr := arrived.Add(ctx, 1)
			err = errors.Join(addErr, coord.Barrier{Client: c, Dir: "/barrier", Parties: 2}.Wait(ctx, "go", round))
			if n, readErr := arrived.Value(ctx); n != 2 {
				err = errors.Join(err, readErr, fmt.Errorf("round %d opened with %d", round, n))
			}
		}
		ended <- err
	}()
	run(t, "", nil, python, "-c", partyInPython, cell.Addrs())
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

func TestMutants(t *testing.T) {
	if !*mutants {
		t.Skip("run make mutants")
	}
	run(t, "", []string{"BASTION_MUTANTS=1"}, findPython(t, "ssl", "python3"), "-m", "unittest", "tests.test_mutants")
}

func TestTypes(t *testing.T) {
	python := findPython(t, "mypy", "mypy")
	run(t, "", nil, python, "-m", "mypy", "--cache-dir", os.DevNull, "bastion", "examples")
}

// Few machines have the oldest Python that the package allows. But mypy knows the syntax and the standard library of each.
func TestPackageNeedsOnlyPython310(t *testing.T) {
	python := findPython(t, "mypy", "mypy")
	run(t, "", nil, python, "-m", "mypy", "--cache-dir", os.DevNull, "--python-version", "3.10", "bastion", "examples")
	// With -S nothing that has been installed can be imported.
	run(t, "", nil, python, "-S", "-c", "import bastion")
}

// TestTooz installs the package, which registers its driver, and runs tooz's own tests as they are.
func TestTooz(t *testing.T) {
	python := findPython(t, "pip, wheel, tooz.tests", "python3-pip python3-wheel python3-tooz python3-testtools python3-fixtures")
	source, installed := t.TempDir(), t.TempDir()
	if err := os.CopyFS(source, os.DirFS(".")); err != nil { // a build writes beside its source
		t.Fatal(err)
	}
	run(t, "", nil, python, "-m", "pip", "install", "--no-index", "--no-build-isolation", "--no-deps", "--no-compile", "--target", installed, source)
	if _, err := os.Stat(filepath.Join(installed, "bastion", "py.typed")); err != nil {
		t.Error(err)
	}

	env := []string{"PYTHONPATH=" + installed, "TOOZ_TEST_URL=bastion://" + bastiontest.Start(t).Addrs()}
	out := run(t, installed, env, python, "-m", "unittest", "-v", "tooz.tests.test_coordination", "tooz.tests.test_partitioner.TestPartitioner")
	t.Log(out)
	// A call that the driver lacks only makes a test skip. README.md says why each of these does.
	want := []string{"test_get_lock_release_broken", "test_timeout", "test_watch_join_group_booted_out", "test_watch_join_group_disappear"}
	var skipped []string
	for _, match := range regexp.MustCompile(`(test_\w+)\)? \.\.\. skipped`).FindAllStringSubmatch(out, -1) {
		skipped = append(skipped, match[1])
	}
	if !slices.Equal(skipped, want) {
		t.Errorf("skipped %v, want %v", skipped, want)
	}
}
