package main

// These are troubles of the process that holds the lock, and not of its job.

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/test/expect"
)

// fullPipe returns the name of a pipe that nobody reads, and that has no room.
func fullPipe(t *testing.T) string {
	name := filepath.Join(t.TempDir(), "pipe")
	expect.Is(t, unix.Mkfifo(name, 0o600), nil)
	fd := expect.That(unix.Open(name, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)).OK(t)
	t.Cleanup(func() { unix.Close(fd) })
	for err := error(nil); err == nil; {
		_, err = unix.Write(fd, make([]byte, 4096))
	}
	return name
}

// The first message says that the command has ended, a second after it has.
func TestFullStderrDoesNotKeepTheJobStopped(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--grace=45s").withCgroup()
	c.launcher = append(c.launcher, "sh", "-c", `exec "$@" 2>"$0"`, fullPipe(t))
	holder, _, pid := c.startWorker(worker + " &")
	c.launcher = nil
	eventually(t, "the holder waits to write", func() bool { return waitsToWrite(holder.cmd.Process.Pid) })
	kill(t, c.Processes[0].PID, syscall.SIGSTOP)
	awaitFrozen(t, true, pid)
	kill(t, c.Processes[0].PID, syscall.SIGCONT)
	awaitFrozen(t, false, pid)
	holder.signal(syscall.SIGTERM)
	holder.wantExit(143)
}

func waitsToWrite(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", pid))
	for _, thread := range threads {
		call, err := os.ReadFile(thread)
		if os.IsPermission(err) || strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_WRITE, " 0x2 ")) {
			return true // if we may not look, the test goes on and is weaker
		}
	}
	return len(threads) == 0
}

func TestWaiterRunsItsCommandAfterItsProgramIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	first := c.startJob()
	program := filepath.Join(t.TempDir(), "bastion")
	start(t, "cp", expect.That(os.Executable()).OK(t), program).wantExit(0)
	waiter := start(t, program, "--cell", c.Cell, "lock", "/l", "--", "echo", "ran")
	c.awaitWaiters(1)
	start(t, "sh", "-ec", `printf '#!/bin/sh\nexit 1\n' >$0.new; chmod +x $0.new; mv $0.new $0`, program).wantExit(0)
	first.finish()
	if out := waiter.wantExit(0); !strings.HasPrefix(out, "ran\n") {
		t.Errorf("the command wrote %q", out)
	}
}

func TestGuardianIgnoresSettingsThatFlagsOverrode(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	c.launcher = []string{"env", "BASTION_TIMEOUT=soon"}
	c.bastion("--timeout=30s", "lock", "/l", "--", "true").wantExit(0)
}

// As under cron, or env -i.
func TestCommandIsFoundAsFlockFindsIt(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	program := expect.That(exec.LookPath("bastion")).OK(t)
	dir := t.TempDir()
	expect.Is(t, os.WriteFile(dir+"/here", []byte("exit 7\n"), 0o700), nil)
	expect.Is(t, os.WriteFile(dir+"/true", nil, 0o600), nil)
	for _, tc := range []struct {
		setting, command string
		status           int
	}{
		{"NO_PATH=", "true", 0},
		{"NO_PATH=", "here", 127},
		{"PATH=", "here", 7},
		{"PATH=" + dir + ":/bin:/usr/bin", "true", 0},
		{"PATH=" + dir, "true", 126},
	} {
		start(t, "env", "-i", "-C", dir, tc.setting, program, "--cell", c.Cell, "lock", "/l", "--", tc.command).wantExit(tc.status)
	}
}

func TestCommandIsRefusedWithoutProcBeforeTheLockIsAskedFor(t *testing.T) {
	t.Parallel()
	hideProc := []string{"unshare", "--mount", "sh", "-c", `mount -t tmpfs empty /proc && exec "$@"`, "sh"}
	if exec.Command(hideProc[0], append(hideProc[1:], "true")...).Run() != nil {
		t.Skip("needs unshare, and permission to mount")
	}
	start(t, append(hideProc, "bastion", "lock", "/l", "--", "true")...).wantFailure(exitCannotRun, "/proc is not mounted")
}
