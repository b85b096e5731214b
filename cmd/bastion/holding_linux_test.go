package main

// These are troubles of the process that holds the lock, and not of its job.

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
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
	c := startCell(t, "--grace=45s")
	c.launcher = []string{"sh", "-c", `exec "$@" 2>"$0"`, fullPipe(t)}
	holder, _, pid := c.startWorker(worker + " &")
	c.launcher = nil
	eventually(t, "the holder waits to write", func() bool { return waitsToWrite(holder.cmd.Process.Pid) })
	kill(t, c.Processes[0].PID, syscall.SIGSTOP)
	awaitAll(t, stopped, pid)
	kill(t, c.Processes[0].PID, syscall.SIGCONT)
	awaitAll(t, running, pid)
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

// startBesideAScript runs a job from a script whose background subshell, when orphan is
// called, starts a daemon and exits. That daemon is no part of the job, but the holder adopts it.
// The daemon is run through prefix.
func (c *cell) startBesideAScript(prefix string) (holder *process, guardian int, orphan func() (daemon int)) {
	t := c.t
	script := `exec 3<&0; (read line <&3; ` + prefix + `sh -c 'echo $$; exec sleep 300 >&- 2>&-' &) & exec "$@"`
	c.launcher = []string{"sh", "-c", script, "sh"}
	holder, guardian, _ = c.startWorker(worker)
	c.launcher = nil
	return holder, guardian, func() (daemon int) {
		io.WriteString(holder.stdin, "\n")
		eventually(t, "the daemon runs", func() bool { return strings.Count(holder.stdout.String(), "\n") == 3 })
		fmt.Sscan(holder.stdout.String(), new(int), new(int), &daemon)
		killAtTheEnd(t, daemon)
		eventually(t, "the holder has adopted it", func() bool { return parentOf(t, daemon) == holder.cmd.Process.Pid })
		return daemon
	}
}

func TestLostLockSparesAnAdoptedBystander(t *testing.T) {
	t.Parallel()
	needDropMarks(t)
	c := startCell(t)
	holder, _, orphan := c.startBesideAScript(dropMarks) // so that only the time of its adoption spares it
	daemon := orphan()
	kill(t, c.Processes[0].PID, syscall.SIGKILL)
	holder.wantFailure(exitLockLost, "lock lost")
	expect.Equal(t, livenessOf(daemon), running)
}

// adoptJustBeforeTheGuardianDies returns a daemon that the holder adopted while it was frozen, once the holder has exited.
func adoptJustBeforeTheGuardianDies(t *testing.T, prefix string) (daemon int) {
	holder, guardian, orphan := startCell(t, "--session-lease=1m").startBesideAScript(prefix)
	holder.signal(syscall.SIGSTOP)
	awaitAll(t, stopped, holder.cmd.Process.Pid)
	daemon = orphan()
	kill(t, guardian, syscall.SIGKILL)
	awaitAll(t, dead, guardian)
	holder.signal(syscall.SIGCONT)
	holder.wantFailure(exitLockLost, "guardian")
	return daemon
}

func TestBystanderAdoptedJustBeforeTheGuardianDiesIsSpared(t *testing.T) {
	t.Parallel()
	expect.Equal(t, livenessOf(adoptJustBeforeTheGuardianDies(t, "")), running)
}

func TestBystanderThatDropsItsMarkIsSpared(t *testing.T) {
	t.Parallel()
	needDropMarks(t)
	daemon := adoptJustBeforeTheGuardianDies(t, dropMarks)
	knownbug.Expect(t, func() error {
		if state := livenessOf(daemon); state != running {
			return fmt.Errorf("a process that was never part of the job is %s", state)
		}
		return nil
	})
}
