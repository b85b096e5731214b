package main

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/version"
	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/torture"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// tortured runs the command, and requires the exit status.
func tortured(t *testing.T, want int, args ...string) torture.Result {
	t.Helper()
	file := filepath.Join(t.TempDir(), "result.json")
	out, status := lab(t, slices.Concat([]string{"torture", "--dir", t.TempDir(), "--json", file}, args)...)
	if t.Log(out); status != want {
		t.Fatalf("exit status %d, want %d", status, want)
	}
	return readJSON[torture.Result](t, file)
}

func TestTorture(t *testing.T) {
	r := tortured(t, 0, "--seed", "1", "--duration", "15s", "--bastion", filepath.Join(bin, "bastion"))
	if r.Faults == 0 || r.CheckedOps == 0 || r.Violations != 0 || !checkedFeeds(r) || r.CheckedByKind[record.ZooKeeper] == 0 {
		t.Errorf("result %+v", r)
	}
}

func checkedFeeds(r torture.Result) bool {
	return r.CheckedByKind[record.FeedEvent] > 0 && r.CheckedByKind[record.View] > 0
}

func TestTortureOfThePythonClient(t *testing.T) {
	r := tortured(t, 0, "--seed", "1", "--duration", "8s", "--bastion", filepath.Join(bin, "bastion"), "--python", pythonPackage(t))
	if r.Faults == 0 || r.CacheHits == 0 || r.CheckedByKind[record.Hold] == 0 || r.CheckedByKind[record.FileEvent] == 0 || !checkedFeeds(r) {
		t.Errorf("result %+v", r)
	}
}

func TestTortureCatchesAPythonClientThatIgnoresInvalidations(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(pythonPackage(t))); err != nil {
		t.Fatal(err)
	}
	file := filepath.Join(dir, "bastion/_core/reader.py")
	source, err := os.ReadFile(file)
	source = bytes.Replace(source, []byte("covers_cache(now) and self._cache.valid(entry)"), []byte("covers_cache(now)"), 1)
	if err = errors.Join(err, os.WriteFile(file, source, 0o600)); err != nil {
		t.Fatal(err)
	}
	c, err := cell.Start(cell.Config{Commands: forgetful{system.Bastion{Program: filepath.Join(bin, "bastion")}}, Dir: t.TempDir(), Replicas: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Stop()
	r := tortured(t, broken, append(briefLeases, "--cell", strings.Join(c.ClientAddrs(), ","), "--duration", "2s", "--python", dir)...)
	if r.ViolationsByPromise["P4"] == 0 {
		t.Errorf("violations %+v", r.ViolationList)
	}
}

func TestTortureOfJavaThroughAgents(t *testing.T) {
	if exec.Command("javac", "--release", "17", "-version").Run() != nil && os.Getenv("CI") != "true" {
		t.Skip("this needs a JDK, of Java 17 or later")
	}
	dir := t.TempDir()
	if out, err := exec.Command(filepath.Join(repository, "clients/java/build.sh"), dir).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	jar := filepath.Join(dir, "bastion-client-"+version.Number+".jar")
	r := tortured(t, 0, "--seed", "1", "--duration", "8s", "--bastion", filepath.Join(bin, "bastion"), "--java", jar, "--agent")
	if r.Faults == 0 || r.CacheHits == 0 || r.CheckedByKind[record.Hold] == 0 || r.CheckedByKind[record.FileEvent] == 0 {
		t.Errorf("result %+v", r)
	}
}

// pythonPackage returns the directory of the Python client. Without Python the test is skipped, but in CI it fails.
func pythonPackage(t *testing.T) string {
	if exec.Command("python3", "-c", "import ssl, sys; assert sys.version_info >= (3, 10)").Run() != nil {
		const missing = "this needs python3, of version 3.10 or later"
		if os.Getenv("CI") == "true" {
			t.Fatal(missing)
		}
		t.Skip(missing)
	}
	return filepath.Join(repository, "clients/python")
}

func TestTortureOfAnotherCellDrawsTwoHolders(t *testing.T) {
	program := sabotaged(t, "internal/core/state/lock.go", "l.holders.len == 0 || c.shared", "l.holders.len < 2 || c.shared")
	c, err := cell.Start(cell.Config{Commands: forgetful{system.Bastion{Program: program}}, Dir: t.TempDir(), Replicas: 3})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Stop()
	r := tortured(t, broken, append(briefLeases, "--cell", strings.Join(c.ClientAddrs(), ","), "--duration", "2s")...)
	if !slices.ContainsFunc(r.ViolationList, func(v record.Violation) bool { return v.Promise == "P2" && v.Page != "" }) {
		t.Errorf("violations %+v", r.ViolationList)
	}
}

func TestTortureCatchesAGapInAFeed(t *testing.T) {
	t.Parallel()
	program := sabotaged(t, "internal/core/master/feed.go", "hasNews :=", "if page.Through%5 == 0 {\npage.Changes = nil\npage.Checksum = page.ComputeChecksum(f)\n}\nhasNews :=")
	c, err := cell.Start(cell.Config{Commands: forgetful{system.Bastion{Program: program}}, Dir: t.TempDir(), Replicas: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Stop()
	r := tortured(t, broken, append(briefLeases, "--cell", strings.Join(c.ClientAddrs(), ","), "--duration", "2s")...)
	if r.ViolationsByPromise["P14"] == 0 {
		t.Errorf("violations %+v", r.ViolationList)
	}
}

// One program has no tunnels, and the other gives no grace period behind a lost proxy.
func TestTrialsCatchAnOutageAndAnImpatientMaster(t *testing.T) {
	for _, c := range []struct{ promise, trial, file, line, instead string }{
		{"P10", "cut_master_from_clients", "internal/core/relay/router.go", "\tif !rt.isRacing() {", "\tif true {"},
		{"P6", "cut_off_proxy", "internal/core/master/lease/contact.go", "v.grace = latest", ""},
	} {
		t.Run(c.trial, func(t *testing.T) {
			t.Parallel()
			trialCatches(t, sabotaged(t, c.file, c.line, c.instead), c.trial, c.promise)
		})
	}
}

// trialCatches requires a trial to show that a program breaks a promise. A run in which the
// machine's stalls excused what the program did shows nothing, so it is made again.
func trialCatches(t *testing.T, program, trial, promise string) {
	const attempts = 4
	for range attempts {
		file := filepath.Join(t.TempDir(), "result.json")
		out, status := lab(t, "torture", "--trials", trial, "--duration", "12s", "--bastion", program, "--dir", t.TempDir(), "--json", file)
		if status == trouble && strings.Contains(out, "this machine does not permit") {
			t.Skip(out)
		}
		if status == trouble {
			t.Fatal(out)
		}
		r := readJSON[torture.Result](t, file)
		caught := slices.ContainsFunc(r.ViolationList, func(v record.Violation) bool {
			return v.Promise == promise && strings.HasPrefix(v.What, "under "+trial)
		})
		if caught && status == broken {
			return
		}
		if caught || r.Excused == 0 {
			t.Fatalf("exit status %d, and no trial broke %s:\n%s", status, promise, out)
		}
		t.Log(out)
	}
	t.Errorf("in each of %d runs, stalls excused what the program did", attempts)
}

var briefLeases = []string{"--session-lease", "3s", "--cache-lease", "1s", "--grace", "1s"}

// forgetful is a cell that soon forgets a client that has crashed.
type forgetful struct{ system.Bastion }

func (b forgetful) Serve(self cell.Node, replicas []cell.Node) []string {
	return append(b.Bastion.Serve(self, replicas), briefLeases...)
}
