package main

// The other tests of bastion lock turn its cgroup off. These have one, or compare the two ways.

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// cgroupOf returns the directory of a process's cgroup, or the empty string.
func cgroupOf(pid int) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", pid))
	_, path, found := strings.Cut("\n"+string(text), "\n0::")
	for _, mount := range []string{"/sys/fs/cgroup", "/sys/fs/cgroup/unified"} {
		dir := filepath.Join(mount, strings.TrimSpace(path))
		if found && exists(dir+"/cgroup.controllers") {
			return dir
		}
	}
	return ""
}

func isFrozen(pid int) bool {
	events, _ := os.ReadFile(cgroupOf(pid) + "/cgroup.events")
	return strings.Contains(string(events), "frozen 1")
}

func awaitFrozen(t *testing.T, want bool, pids ...int) {
	t.Helper()
	for _, pid := range pids {
		eventually(t, fmt.Sprintf("process %d's being frozen is %v", pid, want), func() bool { return isFrozen(pid) == want })
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func needCgroup(t *testing.T) {
	const probe = `d=$(mktemp -d "$0/probe-XXXXXX") || exit; test -e $d/cgroup.kill && sh -c "echo 0 >$d/cgroup.procs"; ok=$?; rmdir $d; exit $ok`
	if own := cgroupOf(os.Getpid()); own == "" || exec.Command("sh", "-c", probe, own).Run() != nil {
		t.Skip("needs permission to make a cgroup of version 2")
	}
}

// withCgroup lets the cell's clients use cgroups.
func (c *cell) withCgroup() *cell {
	needCgroup(c.t)
	c.launcher = []string{"env", "BASTION_CGROUP=auto"}
	return c
}

// newTicker returns a worker that appends to a log for as long as the test runs.
func newTicker(t *testing.T) (command, log string) {
	log = filepath.Join(t.TempDir(), "log")
	expect.Is(t, os.WriteFile(log, nil, 0o600), nil)
	return fmt.Sprintf(`sh -c 'trap "" HUP; read self rest </proc/self/stat; echo $self; while [ -e %[1]s ]; do echo >>%[1]s; sleep 0.05; done'`, log), log
}

func sizeOf(t *testing.T, log string) int64 { return expect.That(os.Stat(log)).OK(t).Size() }

func awaitWrite(t *testing.T, log string) {
	t.Helper()
	before := sizeOf(t, log)
	eventually(t, "the job writes", func() bool { return sizeOf(t, log) > before })
}

// wantEscape shows an open bug, in which a job writes while the lock is somebody else's.
func (c *cell) wantEscape(log string) {
	c.bastion("lock", "/l", "--", "sh", "-c", "echo held; read line").stdout.await(c.t, "held")
	knownbug.Expect(c.t, func() error {
		grows := fmt.Sprintf(`size=$(wc -c <$0); for i in $(seq %d); do sleep 1; [ $(wc -c <$0) = $size ] || exit 0; done; exit 1`, int(timeout.Seconds()))
		if exec.Command("sh", "-c", grows, log).Run() == nil {
			return errors.New("the job wrote beside the next holder")
		}
		return nil
	})
}

func TestCgroupIsFrozenKilledAndRemoved(t *testing.T) {
	forEachEscape(t, func(t *testing.T, script string) {
		c := startCell(t).withCgroup()
		ticker, log := newTicker(t)
		holder, _, pid := c.startWorker(strings.Replace(script, worker, ticker, 1))
		dir := cgroupOf(pid)
		holder.signal(syscall.SIGSTOP)
		c.wantNoWrites(log)
		holder.signal(syscall.SIGCONT)
		holder.wantFailure(exitLockLost, "lock lost")
		if livenessOf(pid) != dead || exists(dir) {
			t.Errorf("bastion lock has exited, and the worker is %s, or %s is still there", livenessOf(pid), dir)
		}
	})
}

func TestCgroupIsThawedAfterJeopardy(t *testing.T) {
	forEachEscape(t, func(t *testing.T, script string) {
		c := startCell(t, "--grace=45s").withCgroup()
		ticker, log := newTicker(t)
		holder, _, _ := c.startWorker(strings.Replace(script, worker, ticker, 1))
		kill(t, c.Processes[0].PID, syscall.SIGSTOP)
		holder.stderr.await(t, "jeopardy")
		kill(t, c.Processes[0].PID, syscall.SIGCONT)
		holder.stderr.await(t, "safe again")
		awaitWrite(t, log)
	})
}

func TestOuterThawLeavesTheInnerCgroupFrozen(t *testing.T) {
	t.Parallel()
	outer, inner := startCell(t, "--grace=5m").withCgroup(), startCell(t, "--grace=5m")
	ticker, log := newTicker(t)
	holder, _, pid := outer.startWorker(fmt.Sprintf(`bastion --cell %s lock /l -- %s`, inner.Cell, ticker))
	kill(t, outer.Processes[0].PID, syscall.SIGSTOP)
	holder.stderr.await(t, "jeopardy")
	inner.bastion("lock", "/l", "--", "true").wantExit(0) // the inner holder is frozen, and has lost its lock
	expect.Equal(t, livenessOf(pid), running)             // as a frozen process appears, so no watchdog has killed it
	before := sizeOf(t, log)
	kill(t, outer.Processes[0].PID, syscall.SIGCONT)
	holder.wantFailure(exitLockLost, "lock lost")
	expect.Equal(t, sizeOf(t, log), before)
}

func TestInteractiveShellSurvivesAFreeze(t *testing.T) {
	t.Parallel()
	needCgroup(t)
	testcell.Tool(t, "bash")
	c := startConsole(t, `HISTFILE= BASTION_CGROUP=auto bastion lock /l -- bash --norc; echo status $?`, "--grace=45s")
	c.answer("bash", "sh -c 'echo ready$((1+1)); read x; echo got $x'\n")
	c.screen.await(t, "ready2")
	kill(t, c.cell.Processes[0].PID, syscall.SIGSTOP)
	c.screen.await(t, "jeopardy")
	kill(t, c.cell.Processes[0].PID, syscall.SIGCONT)
	c.answer("safe again", "on\n")
	c.answer("got on", "exit 7\n")
	c.screen.await(t, "status 7")
}

func TestCgroupHoldsAChainOfProcesses(t *testing.T) {
	t.Parallel()
	c := startCell(t).withCgroup()
	holder, _, log := c.startChain()
	holder.signal(syscall.SIGSTOP)
	c.wantNoWrites(log)
}

func TestProcessThatLeavesTheCgroupIsKilled(t *testing.T) {
	t.Parallel()
	c := startCell(t).withCgroup()
	holder, _, pid := c.startWorker(worker)
	expect.Is(t, os.WriteFile(cgroupOf(os.Getpid())+"/cgroup.procs", []byte(strconv.Itoa(pid)), 0), nil)
	witness := c.startWitness([]int{pid, pid})
	holder.signal(syscall.SIGSTOP)
	wantSeenDead(witness)
}

// hardEscapes are the ways in which a job gets away from signals. Each returns a log that it then writes to.
var hardEscapes = map[string]func(*cell) (log string){
	"continued before the guardian looks again": func(c *cell) string {
		ticker, log := newTicker(c.t)
		holder, guardian, pid := c.startWorker("exec " + ticker)
		watcher, job := expect.That(os.FindProcess(guardian)).OK(c.t), expect.That(os.FindProcess(pid)).OK(c.t)
		holder.signal(syscall.SIGSTOP)
		c.bastion("lock", "/l", "--", "true").wantExit(0)
		watcher.Signal(syscall.SIGSTOP) // without a cgroup both should have ended
		eventually(c.t, "the guardian no longer runs", func() bool { return livenessOf(guardian) != running })
		if job.Signal(syscall.SIGCONT) == nil {
			syscall.Kill(-pid, syscall.SIGCONT)
		}
		return log
	},
	// A chain of processes that outruns a guardian on a busy machine ends in the same way.
	"in a new group when holder and guardian are frozen": func(c *cell) string {
		ticker, log := newTicker(c.t)
		holder, guardian, _ := c.startWorker(`trap "" HUP; echo $$; read line; setsid ` + ticker)
		c.freezeBoth(holder, guardian)
		io.WriteString(holder.stdin, "\n")
		awaitWrite(c.t, log)
		kill(c.t, guardian, syscall.SIGKILL) // as its watchdog would, when the lease ends
		return log
	},
	"first in a PID namespace when holder and guardian are killed": func(c *cell) string {
		needPIDNamespace(c.t)
		ticker, log := newTicker(c.t)
		holder, guardian, _ := c.startWorker("unshare --pid --fork " + ticker)
		c.killBothAtOnce(holder, guardian)
		return log
	},
	"an orphan in a new group and another's PID namespace": func(c *cell) string {
		ticker, log := newTicker(c.t)
		holder, _, _ := c.startWorker(enterPIDNamespace(c.t) + " setsid -f " + ticker)
		holder.cmd.Process.Signal(syscall.SIGSTOP) // without a cgroup it may have exited
		return log
	},
}

func (c *cell) freezeBoth(holder *process, guardian int) {
	for _, pid := range []int{holder.cmd.Process.Pid, guardian} {
		kill(c.t, pid, syscall.SIGSTOP)
		awaitAll(c.t, stopped, pid)
	}
}

func needPIDNamespace(t *testing.T) {
	if exec.Command("unshare", "--pid", "--fork", "nsenter", "--version").Run() != nil {
		t.Skip("needs unshare, nsenter and permission to make a PID namespace")
	}
}

// enterPIDNamespace makes one, as a container has, and returns a command that runs its arguments there.
func enterPIDNamespace(t *testing.T) string {
	needPIDNamespace(t)
	container := start(t, "unshare", "--pid", "--fork", "sh", "-c", "read self rest </proc/self/stat; echo $self; read line")
	t.Cleanup(func() { container.stdin.Close() })
	container.stdout.await(t, "\n")
	return "nsenter --pid --target " + strings.TrimSpace(container.stdout.String())
}

func TestJobCannotEscapeFromACgroup(t *testing.T) {
	t.Parallel()
	for name, escape := range hardEscapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCell(t).withCgroup()
			c.wantNoWrites(escape(c))
		})
	}
}

func TestCgroupIsRemovedWhenHolderAndGuardianAreKilled(t *testing.T) {
	t.Parallel()
	c := startCell(t).withCgroup()
	holder, guardian, pid := c.startWorker(escapes["a job of a nested lock"])
	outer := filepath.Dir(cgroupOf(pid))
	c.freezeBoth(holder, guardian)
	kill(t, guardian, syscall.SIGKILL)
	holder.signal(syscall.SIGKILL)
	eventually(t, "the cgroup is removed", func() bool { return !exists(outer) })
}

func TestOrphanInAnothersPIDNamespaceIsPartOfTheJob(t *testing.T) {
	t.Parallel()
	t.Run("with its mark", func(t *testing.T) { testOrphanInAnothersPIDNamespace(t, "") })
	t.Run("known only by its process group", func(t *testing.T) {
		needDropMarks(t)
		testOrphanInAnothersPIDNamespace(t, dropMarks)
	})
}

func testOrphanInAnothersPIDNamespace(t *testing.T, prefix string) {
	t.Parallel()
	c := startCell(t)
	ticker, log := newTicker(t)
	holder, _, pid := c.startWorker(fmt.Sprintf(`%s%s sh -c '"$@" &' sh %s`, prefix, enterPIDNamespace(t), ticker))
	eventually(t, "the command has ended", func() bool { return holder.exited() || strings.Contains(holder.stderr.String(), "still running") })
	c.bastion("lock", "-n", "/l", "--", "true").wantExit(exitNo)
	holder.signal(syscall.SIGSTOP)
	c.wantNoWrites(log)
	holder.signal(syscall.SIGCONT)
	holder.wantFailure(exitLockLost, "lock lost")
	awaitAll(t, dead, pid)
}

// bastion lock is the root of a user namespace, as in an unprivileged container, and its job becomes another user.
func TestKernelKillsAnotherUsersJobInAContainer(t *testing.T) {
	t.Parallel()
	testcell.Tool(t, "setpriv")
	c := startCell(t, "--session-lease=1m")
	dir := t.TempDir()
	start(t, "sh", "-ec", "cd $1; chmod 755 . ..; install $0 bastion", expect.That(os.Executable()).OK(t), dir).wantExit(0)
	var stdout transcript
	holder := exec.Command(dir+"/bastion", "--cell", c.Cell, "lock", "/l", "--", "sh", "-c", "echo $PPID; setpriv --reuid=1000 "+worker)
	holder.Dir, holder.Stdout, holder.Env = dir, &stdout, append(os.Environ(), "PATH="+dir+":"+os.Getenv("PATH"))
	ids := []syscall.SysProcIDMap{{HostID: 100_000, Size: 65536}}
	holder.SysProcAttr = &syscall.SysProcAttr{
		Setsid: true, Cloneflags: syscall.CLONE_NEWUSER, UidMappings: ids, GidMappings: ids, Credential: &syscall.Credential{NoSetGroups: true},
	}
	holder.WaitDelay = 1
	if err := holder.Start(); err != nil {
		t.Skipf("needs root, and user namespaces: %v", err)
	}
	defer holder.Wait()
	defer holder.Process.Kill()
	eventually(t, "the worker runs", func() bool { return strings.Count(stdout.String(), "\n") >= 2 })
	var guardian, pid int
	fmt.Sscan(stdout.String(), &guardian, &pid)
	killAtTheEnd(t, pid)
	eventually(t, "the guardian has noticed the worker's user", func() bool { return tripwires(guardian) >= 2 })
	killSentry(t, holder.Process.Pid)
	c.freezeBoth(&process{cmd: holder}, guardian)
	kill(t, guardian, syscall.SIGKILL)
	awaitAll(t, dead, pid)
}

func removeAtTheEnd(t *testing.T, cgroup string) {
	t.Cleanup(func() {
		os.WriteFile(cgroup+"/cgroup.kill", []byte("1"), 0)
		eventually(t, "the cgroup is removed", func() bool { return syscall.Rmdir(cgroup) == nil || !exists(cgroup) })
	})
}

// The sentry is all that kills what the tripwires spare.
func TestJobDoesNotOutliveHolderGuardianAndSentry(t *testing.T) {
	t.Parallel()
	needPIDNamespace(t)
	c := startCell(t).withCgroup()
	ticker, log := newTicker(t)
	holder, guardian, pid := c.startWorker("unshare --pid --fork " + ticker)
	removeAtTheEnd(t, cgroupOf(pid))
	killSentry(t, holder.cmd.Process.Pid)
	c.killBoth(holder, guardian)
	c.wantEscape(log)
}

// When a suspended machine wakes, the lease is over and the watchdog has fired. But the guardian needs a processor
// even to die, as the sentry does to act, and the job may get one first. The test draws that moment out: it stops
// the sentry, and a tracer holds the guardian in its exit.
func TestJobDoesNotRunBeforeItsGuardianWhenTheMachineWakes(t *testing.T) {
	t.Parallel()
	c := startCell(t).withCgroup()
	ticker, log := newTicker(t)
	holder, guardian, _ := c.startWorker("exec " + ticker)
	stopSentry(t, holder)
	c.freezeBoth(holder, guardian)
	trace(t, guardian, unix.PTRACE_O_TRACEEXIT)
	c.bastion("lock", "/l", "--", "true").wantExit(0)
	if livenessOf(guardian) == dead {
		t.Skip("this kernel lets no tracer hold a process that has been killed")
	}
	c.wantEscape(log)
}
