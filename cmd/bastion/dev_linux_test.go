package main

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func (c *cell) pids() (pids []int) {
	for _, p := range c.Processes {
		pids = append(pids, p.PID)
	}
	return pids
}

func (c *cell) wantValue(path, want string) {
	c.t.Helper()
	if got := c.bastion("get", path).wantExit(0); got != want {
		c.t.Fatalf("%s is %q, want %q", path, got, want)
	}
}

func (c *cell) wantWithinPorts() {
	c.t.Helper()
	for _, p := range c.Processes {
		for _, addr := range []string{p.Addr, p.HTTP} {
			_, text, _ := net.SplitHostPort(addr)
			if port, _ := strconv.Atoi(text); port < c.port || port > c.port+99 {
				c.t.Errorf("%s uses %s, outside its ports", p.Name, addr)
			}
		}
	}
}

func TestDevFindsItsDataAgain(t *testing.T) {
	t.Parallel()
	c := &cell{t: t, dir: t.TempDir(), port: testcell.PortsFor(t).First}
	c.start("--proxies=2")
	c.wantWithinPorts()
	var roles []string
	for _, p := range c.Processes {
		roles = append(roles, p.Role)
	}
	if want := append(slices.Repeat([]string{"replica"}, 5), "proxy", "proxy"); !slices.Equal(roles, want) {
		t.Fatalf("roles %q, want %q", roles, want)
	}
	c.bastion("put", "/a", "stopped").wantExit(0)

	kill(t, c.Processes[0].PID, syscall.SIGSTOP)
	c.dev.signal(syscall.SIGTERM)
	c.dev.wantExit(0)
	for _, pid := range c.pids() {
		if livenessOf(pid) != dead {
			t.Errorf("process %d outlived dev", pid)
		}
	}
	c.launch("--replicas=3").wantFailure(2, "--replicas 5")
	c.start("--port=0")
	c.wantWithinPorts()
	c.wantValue("/a", "stopped")
	c.bastion("put", "/a", "killed").wantExit(0)

	c.dev.signal(syscall.SIGKILL)
	awaitAll(t, dead, c.pids()...)
	c.dev.wantExit(-1)                  // they die with one of its threads, but its lock goes with the last
	c.port = testcell.PortsFor(t).First // the whole cell moves
	c.start()
	c.wantWithinPorts()
	c.wantValue("/a", "killed")
}

func TestDevStartsAwayFromItsWitnesses(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--replicas=3", "--proxies=0")
	c.bastion("put", "/a", "kept").wantExit(0)
	c.dev.signal(syscall.SIGTERM)
	c.dev.wantExit(0)

	c.container = []string{"unshare", "--mount", "sh", "-c", `mount -t tmpfs tmpfs /dev/shm && exec "$@"`, "-"}
	if err := exec.Command("unshare", append(c.container[1:], "true")...).Run(); err != nil {
		t.Skip("no mount namespace can be made:", err)
	}
	c.start("--replicas=3", "--proxies=0")
	c.wantValue("/a", "kept")
}

func TestDevStartsWithoutTheMembersThatWereRemoved(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--replicas=5")
	c.bastion("put", "/a", "kept").wantExit(0)
	c.bastion("member", "remove", "r4", "r5").wantExit(0)
	c.dev.signal(syscall.SIGTERM)
	c.dev.wantExit(0)
	c.start()
	c.wantValue("/a", "kept")
}

func TestDevLeavesRestartsToArgv(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	c.bastion("put", "/a", "kept").wantExit(0)
	r1 := c.Processes[0]
	kill(t, r1.PID, syscall.SIGKILL)
	c.dev.stderr.await(t, "name=r1")
	c.bastion("status", "--timeout=200ms").wantExit(3)

	again := start(t, r1.Argv...)
	c.wantValue("/a", "kept")
	again.signal(syscall.SIGTERM)
	again.wantExit(0)

	// P7: with its disk gone, it must not answer that the file is absent.
	if err := os.RemoveAll(r1.Data); err != nil {
		t.Fatal(err)
	}
	wiped := start(t, r1.Argv...)
	c.bastion("get", "/a", "--timeout=3s").wantExit(3)
	wiped.cmd.Process.Kill()
	<-wiped.done
	c.dev.signal(syscall.SIGTERM)
	c.dev.wantExit(0)
	c.launch("--timeout=3s").wantExit(3)
}

func TestDevRefusesWhatIsInUse(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	c.launch("--port", strconv.Itoa(testcell.PortsFor(t).First)).wantFailure(2, "in use by another bastion dev")
	other := t.TempDir()
	c.launch("--dir", other).wantFailure(2, "choose another --port")
	if _, err := os.Stat(filepath.Join(other, "data")); err == nil {
		t.Error("a refused dev founded a cell")
	}
	if _, err := os.Stat(filepath.Join(c.dir, "cell.json")); err != nil {
		t.Errorf("a refused dev disturbed the running one: %v", err)
	}
	c.bastion("put", "/a", "b").wantExit(0)
}

func TestDevSaysWhyAReplicaDidNotStart(t *testing.T) {
	t.Parallel()
	c := &cell{t: t, dir: t.TempDir(), port: testcell.PortsFor(t).First}
	c.launch("--replicas=1", "--cache-lease=1h").wantFailure(2, "r1 did not start (exit status 2): bastion: ")
}

func TestDevRedoesAnInterruptedFounding(t *testing.T) {
	t.Parallel()
	c := &cell{t: t, dir: t.TempDir(), port: testcell.PortsFor(t).First}
	start(t, "bastion", "init", "--cell-name=half", "--name=r1", "--members=r1="+loopback(c.port), "--data", filepath.Join(c.dir, ".founding", "r1")).wantExit(0)
	c.start("--replicas=3")
	c.bastion("put", "/a", "b").wantExit(0)
}

// A proxy warns if it finds no cell for a few seconds, which is no news while the cell is being started.
func TestDevStartsItsProxiesOnceTheCellIsUp(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	slow := filepath.Join(dir, "slow")
	script := "#!/bin/sh\ncase \"$*\" in *'--name r3'*) sleep 3;; esac\nexec bastion \"$@\"\n"
	succeed(t, os.WriteFile(slow, []byte(script), 0o700))
	cfg := devcell.Config{
		Program: slow, Dir: dir, Port: testcell.PortsFor(t).First, Replicas: 3, Proxies: 1,
		StartTimeout: timeout, Logger: slog.New(slog.DiscardHandler),
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	succeed(t, devcell.Run(ctx, cfg, func(devcell.Manifest) error {
		defer stop()
		log, err := os.ReadFile(filepath.Join(dir, "logs", "p1.log"))
		if bytes.Contains(log, []byte("cannot reach the cell")) {
			t.Errorf("the proxy says: %s", log)
		}
		return err
	}))
}

func TestDevRunsOnAnyFileSystem(t *testing.T) {
	t.Setenv("BASTION_ALLOW_NO_JOURNAL", "")
	c := startCell(t, "--replicas=1")
	if argv := c.Processes[0].Argv; !slices.Contains(argv, "--allow-no-journal") {
		t.Errorf("it runs %q", argv)
	}
}
