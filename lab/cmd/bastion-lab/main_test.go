package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/system"
)

const repository = "../../.."

// bin holds the bastion program, built for these tests.
var bin string

func TestMain(m *testing.M) {
	if os.Getenv("RUN_BASTION_LAB") != "" {
		main() // as the test binary, so that the race detector sees it
		return
	}
	var err error
	if bin, err = os.MkdirTemp("", "bastion-bin-"); err != nil {
		panic(err)
	}
	build := exec.Command("go", "build", "-o", bin, "./cmd/bastion")
	build.Dir, build.Stderr = repository, os.Stderr
	status := 1
	if build.Run() == nil {
		status = m.Run()
	}
	_ = os.RemoveAll(bin)
	os.Exit(status)
}

// lab runs bastion-lab, and returns its output and exit status.
func lab(t *testing.T, args ...string) (string, int) {
	cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
	cmd.Env = append(os.Environ(), "RUN_BASTION_LAB=1")
	out, _ := cmd.CombinedOutput() // the status says it all
	return string(out), cmd.ProcessState.ExitCode()
}

func write(t *testing.T, text []byte) string {
	t.Helper()
	file := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(file, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return file
}

func readResult(t *testing.T, file string) figures.Result {
	t.Helper()
	return readJSON[figures.Result](t, file)
}

func readJSON[T any](t *testing.T, file string) (r T) {
	t.Helper()
	text, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestEveryOperationAndEvent(t *testing.T)      { everyOperationAndEvent(t, "--tls=false") }
func TestEveryOperationAndEventInTLS(t *testing.T) { everyOperationAndEvent(t, "--tls") }

func everyOperationAndEvent(t *testing.T, flags ...string) {
	t.Parallel()
	text, err := os.ReadFile("testdata/everything.yaml")
	if err != nil {
		t.Fatal(err)
	}
	data, result := t.TempDir(), filepath.Join(t.TempDir(), "result.json")
	run := func() (string, int) {
		return lab(t, append([]string{"run", write(t, text), "--shards", "2", "--bastion", filepath.Join(bin, "bastion"), "--dir", data, "--json", result}, flags...)...)
	}
	out, status := run()
	if strings.Contains(out, cell.ErrNoNetwork.Error()) {
		t.Log("pausing instead of isolating:", out)
		text = bytes.ReplaceAll(text, []byte("isolate_"), []byte("pause_"))
		out, status = run()
	}
	if t.Log(out); status != 0 {
		t.Fatalf("exit status %d", status)
	}
	r := readResult(t, result)
	for _, op := range []string{"read", "write", "cas", "delete", "list", "lock", "release", "check", "leader"} {
		if o := r.Ops[op]; o.Completed == 0 || o.Failed != 0 {
			t.Errorf("%s: %+v", op, o)
		}
	}
	if len(r.Publishes) != 3 || r.Publishes[0].Watchers == 0 || r.HandoverMs.Resigned.Count == 0 || r.Held.Count == 0 || r.CPUSeconds == 0 {
		t.Errorf("some figures are missing: %+v", r)
	}
	if len(r.Starts) != 2 || r.Starts[0].Sessions != 32 || r.Starts[1].Sessions != 2 {
		t.Errorf("starts %+v", r.Starts)
	}
	if left, _ := os.ReadDir(data); len(left) > 0 {
		t.Errorf("it left %v behind", left)
	}
}

const brief = `
duration: 1s
filesets: {f: {count: 10, size: {fixed: 100}}}
groups:
  g:
    sessions: 4
    ops: [{op: read, on: f, rate: 200}, {op: write, on: f, rate: 50}]
`

func TestShardsAgainstACellThatIsUp(t *testing.T) {
	t.Parallel()
	c, err := cell.Start(cell.Config{Commands: system.Bastion{Program: filepath.Join(bin, "bastion")}, Dir: t.TempDir(), Replicas: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Stop()
	dir, file := t.TempDir(), write(t, []byte(brief))
	parts := []string{filepath.Join(dir, "setup"), filepath.Join(dir, "0"), filepath.Join(dir, "1")}
	expect := func(want int, args ...string) string {
		out, status := lab(t, args...)
		if status != want {
			t.Errorf("%v: exit status %d, want %d\n%s", args, status, want, out)
		}
		return out
	}
	setup := []string{"setup", file, "--cell", c.ClientAddrs()[0], "--out", parts[0]}
	expect(0, setup...)
	expect(trouble, setup...)
	start := fmt.Sprint(time.Now().Unix() + 8)
	var shards sync.WaitGroup
	for i, part := range parts[1:] {
		shards.Go(func() {
			expect(0, "shard", file, "--cell", c.ClientAddrs()[0], "--shard", fmt.Sprint(i), "--shards", "2", "--start", start, "--out", part)
		})
	}
	shards.Wait()
	merge := append([]string{"merge", "--clock-error", "1ms"}, parts...)
	expect(0, merge...)

	// Without the record of its writes, one shard's values come from nowhere.
	part, err := figures.Load(parts[1])
	if err != nil {
		t.Fatal(err)
	}
	part.History.Changes = nil
	if err := part.Save(parts[1]); err != nil {
		t.Fatal(err)
	}
	if out := expect(broken, merge...); !strings.Contains(out, "VIOLATION phantom") {
		t.Errorf("no violation was shown:\n%s", out)
	}
}

func TestRefusals(t *testing.T) {
	file := write(t, []byte(brief))
	for want, args := range map[string][]string{
		"there is no system":     {"run", file, "--system", "consul"},
		"leave out --tls":        {"run", file, "--tls", "--system", "etcd"},
		"field colour not found": {"run", write(t, []byte(brief+"colour: red\n"))},
		"run make build":         {"run", file},
		"give a factor above 0":  {"run", file, "--rate", "0"},
		"give --clock-error":     {"merge", file, file},
	} {
		if out, status := lab(t, args...); status != trouble || !strings.Contains(out, want) {
			t.Errorf("%v: exit status %d, want %d and %q:\n%s", args, status, trouble, want, out)
		}
	}
}

func TestRunThatFailsKeepsItsLogs(t *testing.T) {
	t.Parallel()
	broken, err := exec.LookPath("false")
	if err != nil {
		t.Fatal(err)
	}
	for _, command := range [][]string{{"run", write(t, []byte(brief))}, {"torture", "--duration", "1s"}} {
		dir := t.TempDir()
		out, status := lab(t, append(command, "--bastion", broken, "--dir", dir)...)
		if kept, _ := filepath.Glob(filepath.Join(dir, "*")); status == 0 || len(kept) == 0 || !strings.Contains(out, " in "+kept[0]) {
			t.Errorf("%s exited %d, and kept %v:\n%s", command[0], status, kept, out)
		}
	}
}
