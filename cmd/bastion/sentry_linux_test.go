package main

// These are tests of the sentry, and of the mark by which it finds a job that has no cgroup.

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// dropMarks resets the limits that carry a mark, as sudo may, and runs its arguments.
const dropMarks = "prlimit --locks=unlimited --rttime=unlimited --rss=unlimited "

func needDropMarks(t *testing.T) {
	if exec.Command("sh", "-c", dropMarks+"true").Run() != nil {
		t.Skip("needs prlimit, and no hard limit on locks, real time or resident memory")
	}
}

// sentriesOf returns the holder's children that have sessions of their own: the sentry, and a cgroup's shell.
func sentriesOf(t *testing.T, holder int) []int {
	t.Helper()
	sentries := slices.DeleteFunc(childrenOf(holder), func(pid int) bool {
		session, _ := unix.Getsid(pid)
		return session != pid
	})
	if len(sentries) == 0 {
		t.Fatal("the holder has no sentry")
	}
	return sentries
}

// sentryOf returns the one that runs the holder's own program.
func sentryOf(t *testing.T, holder int) int {
	t.Helper()
	program := func(pid int) string { return expect.That(os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))).OK(t) }
	for _, pid := range sentriesOf(t, holder) {
		if program(pid) == program(holder) {
			return pid
		}
	}
	t.Fatal("the holder has no sentry but a shell")
	return 0
}

// killSentry kills a cgroup's shell too. It is for the tests of the other defences, whose failure these would hide.
func killSentry(t *testing.T, holder int) {
	t.Helper()
	for _, pid := range sentriesOf(t, holder) {
		kill(t, pid, syscall.SIGKILL)
		awaitAll(t, dead, pid)
	}
}

func (c *cell) killBoth(holder *process, guardian int) {
	c.freezeBoth(holder, guardian)
	kill(c.t, guardian, syscall.SIGKILL)
	holder.signal(syscall.SIGKILL)
}

// stopSentry returns the sentry, which does nothing until it is continued.
func stopSentry(t *testing.T, holder *process) int {
	t.Helper()
	sentry := sentryOf(t, holder.cmd.Process.Pid)
	killAtTheEnd(t, sentry)
	kill(t, sentry, syscall.SIGSTOP)
	awaitAll(t, stopped, sentry)
	return sentry
}

// killBothAtOnce keeps the sentry from acting between the two deaths, when it could still find the job below the holder.
func (c *cell) killBothAtOnce(holder *process, guardian int) {
	sentry := stopSentry(c.t, holder)
	c.killBoth(holder, guardian)
	eventually(c.t, "the sentry is an orphan", func() bool { return parentOf(c.t, sentry) != holder.cmd.Process.Pid })
	kill(c.t, sentry, syscall.SIGCONT)
}

func TestJobCannotEscapeWithoutACgroup(t *testing.T) {
	t.Parallel()
	for name, escape := range hardEscapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCell(t)
			c.wantNoWrites(escape(c))
		})
	}
}

func TestSentryKillsAChainOfProcesses(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	holder, guardian, log := c.startChain()
	sentry := sentryOf(t, holder.cmd.Process.Pid)
	c.killBoth(holder, guardian)
	c.wantNoWrites(log)
	awaitAll(t, dead, sentry)
	if sizeOf(t, log) == chainLength {
		t.Error("the chain ran to its end")
	}
}

// The tracer holds the guardian at the start of its exit, with its files still open, as a lack of processor time would.
func TestSentryDoesNotWaitForTheGuardianToDie(t *testing.T) {
	t.Parallel()
	for _, setting := range []string{"without a cgroup", "with a cgroup"} {
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			c := startCell(t)
			if setting == "with a cgroup" {
				c.withCgroup()
			}
			ticker, log := newTicker(t)
			holder, guardian, _ := c.startWorker("exec " + ticker)
			c.freezeBoth(holder, guardian)
			trace(t, guardian, unix.PTRACE_O_TRACEEXIT)
			c.wantNoWrites(log)
		})
	}
}

func TestShellKillsTheCgroupWhenAllThatRunOurProgramAreKilled(t *testing.T) {
	t.Parallel()
	needPIDNamespace(t)
	c := startCell(t, "--session-lease=1m").withCgroup()
	ticker, _ := newTicker(t)
	holder, guardian, pid := c.startWorker("unshare --pid --fork " + ticker)
	dir := cgroupOf(pid)
	removeAtTheEnd(t, dir)
	sentry := sentryOf(t, holder.cmd.Process.Pid)
	kill(t, sentry, syscall.SIGKILL)
	awaitAll(t, dead, sentry)
	c.killBoth(holder, guardian)
	eventually(t, "the cgroup is removed", func() bool { return !exists(dir) })
}

// The inner lock's own processes are all killed, so only the outer sentry is left.
func TestSentryKillsTheJobOfANestedLock(t *testing.T) {
	t.Parallel()
	needPIDNamespace(t)
	c := startCell(t, "--session-lease=1m")
	ticker, _ := newTicker(t)
	holder, guardian, pid := c.startWorker("bastion lock /inner -- unshare --pid --fork " + ticker)
	innerGuardian := parentOf(t, parentOf(t, pid))
	innerHolder := parentOf(t, innerGuardian)
	killSentry(t, innerHolder)
	kill(t, innerHolder, syscall.SIGSTOP)
	awaitAll(t, stopped, innerHolder)
	for _, watcher := range []int{innerGuardian, innerHolder} {
		kill(t, watcher, syscall.SIGKILL)
		awaitAll(t, dead, watcher)
	}
	expect.Equal(t, livenessOf(pid), running)
	c.killBoth(holder, guardian)
	awaitAll(t, dead, pid)
}

func TestSentrySparesTheJobAroundItsLock(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	holder, _, pid := c.startWorker("bastion lock /inner -- " + worker + "; echo status $?; read line")
	innerGuardian := parentOf(t, pid)
	innerHolder := parentOf(t, innerGuardian)
	sentry := sentryOf(t, innerHolder)
	kill(t, innerHolder, syscall.SIGSTOP)
	awaitAll(t, stopped, innerHolder)
	kill(t, innerGuardian, syscall.SIGKILL)
	awaitAll(t, dead, pid, sentry)
	kill(t, innerHolder, syscall.SIGCONT)
	holder.stdout.await(t, "status 5")
	io.WriteString(holder.stdin, "\n")
	holder.wantExit(0)
}

func TestSentryIsNotNamedAfterTheProgram(t *testing.T) {
	t.Parallel()
	sentry := sentryOf(t, startCell(t).startJob().cmd.Process.Pid)
	for _, file := range []string{"comm", "cmdline"} {
		name := expect.That(os.ReadFile(fmt.Sprintf("/proc/%d/%s", sentry, file))).OK(t)
		if strings.Contains(string(name), "bastion") {
			t.Errorf("pkill would find the sentry by its %s, %q", file, name)
		}
	}
}

func TestCgroupIsKilledAndRemovedWithoutAShell(t *testing.T) {
	t.Parallel()
	needPIDNamespace(t)
	needDropMarks(t)
	c := startCell(t).withCgroup()
	const hideShell = `cp /bin/sh $0/sh && mount --bind /dev/null /bin/sh && PATH=$0:$PATH exec "$@"`
	if exec.Command("unshare", "--mount", "sh", "-c", hideShell, t.TempDir(), "env", "true").Run() != nil {
		t.Skip("needs permission to mount")
	}
	c.launcher = append(c.launcher, "unshare", "--mount", "sh", "-c", hideShell, t.TempDir())
	ticker, log := newTicker(t)
	holder, guardian, pid := c.startWorker(dropMarks + "unshare --pid --fork " + ticker)
	c.launcher = nil
	dir := cgroupOf(pid)
	removeAtTheEnd(t, dir)
	c.killBoth(holder, guardian)
	c.wantNoWrites(log)
	eventually(t, "the cgroup is removed", func() bool { return !exists(dir) })
}

func needAnotherUser(t *testing.T) {
	if exec.Command("setpriv", "--reuid=65534", "true").Run() != nil {
		t.Skip("needs setpriv and root")
	}
}

func TestAnotherUsersOrphanDoesNotRunWithoutTheLock(t *testing.T) {
	t.Parallel()
	needAnotherUser(t)
	startOrphan := func(c *cell) (holder *process, pid int) {
		const orphan = ` setpriv --reuid=65534 setsid -f sh -c 'read self rest </proc/self/stat; echo $self; exec sleep 300 >&- 2>&-'`
		holder, _, pid = c.startWorker(enterPIDNamespace(c.t) + orphan + "; read line")
		return holder, pid
	}
	t.Run("the command ends", func(t *testing.T) {
		t.Parallel()
		holder, pid := startOrphan(startCell(t))
		io.WriteString(holder.stdin, "\n")
		holder.wantExit(0)
		holder.stderr.await(t, fmt.Sprintf("killed process %d of another user", pid))
		awaitAll(t, dead, pid)
	})
	t.Run("the holder is frozen", func(t *testing.T) {
		t.Parallel()
		c := startCell(t)
		holder, pid := startOrphan(c)
		witness := c.startWitness([]int{pid, pid})
		holder.signal(syscall.SIGSTOP)
		wantSeenDead(witness)
	})
}

// The idle processes make a search of the machine take longer than a process of the chain lives.
func TestLockIsHeldWhileAnOrphanInAnothersPIDNamespaceForks(t *testing.T) {
	t.Parallel()
	enter := enterPIDNamespace(t)
	idle := start(t, "unshare", "--pid", "--fork", "sh", "-c", "for i in $(seq 300); do sleep 300 & done; echo ready; read line")
	defer idle.stdin.Close()
	idle.stdout.await(t, "ready")
	c := startCell(t, "--session-lease=1m")
	const chain = `hop() { if [ $1 -lt 500 ]; then hop $(($1+1)) & else read self rest </proc/self/stat; echo $self >$0; exec sleep 300; fi; }; hop 1`
	file := t.TempDir() + "/pid"
	holder := c.bastion("lock", "/l", "--", "sh", "-c", enter+` setsid -f sh -c "$0" "$1" >/dev/null 2>&1`, chain, file)
	var pid int
	eventually(t, "the chain has reached its last process", func() bool {
		text, _ := os.ReadFile(file)
		_, err := fmt.Sscan(string(text), &pid)
		return err == nil
	})
	c.bastion("lock", "-n", "/l", "--", "true").wantExit(exitNo)
	kill(t, pid, syscall.SIGKILL)
	holder.wantExit(0)
}

// Anybody can read a mark, and put it on a process of their own.
func TestAnotherUsersCopyOfTheMarkDoesNotKeepTheLock(t *testing.T) {
	t.Parallel()
	needPIDNamespace(t)
	testcell.Tool(t, "prlimit")
	needAnotherUser(t)
	j := startCell(t).startJob()
	var limit unix.Rlimit
	expect.Is(t, unix.Prlimit(j.group[0], unix.RLIMIT_LOCKS, nil, &limit), nil)
	stranger := start(t, "unshare", "--pid", "--fork", "prlimit", fmt.Sprintf("--locks=%d:", limit.Cur), "setpriv", "--reuid=65534", "sh", "-c", "echo copied; read line")
	defer stranger.stdin.Close()
	stranger.stdout.await(t, "copied")
	j.finish()
}

func TestSentryKillsAFrozenHoldersJobThatDropsItsMark(t *testing.T) {
	t.Parallel()
	needPIDNamespace(t)
	needDropMarks(t)
	c := startCell(t)
	ticker, log := newTicker(t)
	holder, guardian, _ := c.startWorker(dropMarks + "unshare --pid --fork " + ticker)
	c.freezeBoth(holder, guardian)
	c.wantNoWrites(log)
}

func TestSentrySparesAnotherLocksJob(t *testing.T) {
	t.Parallel()
	other := startCell(t, "--session-lease=1m").startJob()
	c := startCell(t, "--session-lease=1m")
	holder, guardian, _ := c.startWorker(worker)
	sentry := sentryOf(t, holder.cmd.Process.Pid)
	c.freezeBoth(holder, guardian)
	kill(t, guardian, syscall.SIGKILL)
	awaitAll(t, dead, sentry)
	other.finish()
}

// The daemon is hidden before it makes its process group, so that group gets no tripwire.
func TestSentryKillsADaemonThatItCannotSee(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--session-lease=1m")
	holder, guardian, pid := c.startUnderHidepid(likeAgent + " " + hiddenDaemon + " & wait")
	start(t, "sh", "-c", "for i in $(seq 100); do env true; done").wantExit(0) // the sentry tries the newest numbers in any case
	c.killBothAtOnce(holder, guardian)
	awaitAll(t, dead, pid)
}

// The death of holder and guardian orphans the job's process group, and the kernel would continue
// one that was only stopped. That races with the sentry, which the test stops to draw the moment out.
func TestKernelDoesNotWakeAStoppedJobWithoutACgroup(t *testing.T) {
	t.Parallel()
	needPIDNamespace(t)
	c := startCell(t)
	ticker, log := newTicker(t)
	const afterALine = `sh -c 'read self rest </proc/self/stat; echo $self; read line; exec "$@" >/dev/null' sh `
	holder, guardian, pid := c.startWorker("exec unshare --pid --fork " + afterALine + ticker)
	stopSentry(t, holder)
	holder.signal(syscall.SIGSTOP)
	c.bastion("lock", "/l", "--", "true").wantExit(0)
	io.WriteString(holder.stdin, "\n")
	kill(t, guardian, syscall.SIGKILL) // the frozen holder has not reaped it
	eventually(t, "the holder has adopted what is left of the job", func() bool {
		return livenessOf(pid) == dead || slices.Contains(childrenOf(holder.cmd.Process.Pid), pid)
	})
	holder.signal(syscall.SIGKILL)
	c.wantNoWrites(log)
}

func TestJobThatDropsItsMarkCannotEscapeWithoutACgroup(t *testing.T) {
	t.Parallel()
	needPIDNamespace(t)
	needDropMarks(t)
	c := startCell(t)
	ticker, log := newTicker(t)
	holder, guardian, _ := c.startWorker(dropMarks + "unshare --pid --fork " + ticker)
	c.killBothAtOnce(holder, guardian)
	c.wantEscape(log)
}
