package main

// These are tests of a job that has no cgroup, and so runs on under its lock-delay.

import (
	"io"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// Each runs a command under the lock /l.
var holdingCommands = map[string][]string{"lock": {"lock", "/l"}, "elect": {"elect", "/l", "a:1"}}

// startSleeper runs a command that sleeps until it is given a line, and then exits 9.
func (c *cell) startSleeper(args ...string) (holder *process, pid int) {
	c.t.Helper()
	holder = c.bastion(append(args[:len(args):len(args)], "--", "sh", "-c", "echo $$; read line; exit 9")...)
	holder.stdout.await(c.t, "\n")
	return holder, expect.That(strconv.Atoi(strings.TrimSpace(holder.stdout.String()))).OK(c.t)
}

func TestJobWithoutACgroupRunsThroughJeopardy(t *testing.T) {
	t.Parallel()
	for name, args := range holdingCommands {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCell(t, "--grace=5m") // which is more than a lock-delay may be
			holder, pid := c.startSleeper(args...)
			c.passThroughJeopardy(holder, pid)
			c.bastion("lock", "-n", "/l", "--", "true").wantExit(exitNo)
			io.WriteString(holder.stdin, "\n")
			holder.wantExit(9)
		})
	}
}

// The holder is frozen, so nobody tells the job that its session has expired.
func TestLockDelayKeepsOthersOutWhileTheJobRunsOn(t *testing.T) {
	t.Parallel()
	for name, args := range holdingCommands {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCell(t, "--grace=5m")
			holder, pid := c.startSleeper(args...)
			rival := expect.That(bastion.Dial(t.Context(), c.Cell)).OK(t)
			defer rival.Close()
			holders := func() []bastion.Claim { return expect.That(rival.LockInfo(t.Context(), "/l")).OK(t).Holders }
			session := strconv.FormatUint(holders()[0].Session, 10)
			holder.signal(syscall.SIGSTOP)
			<-c.bastion("evict", session).done // which must not skip the lock-delay, and fails if the expiry came first
			eventually(t, "the session expires", func() bool { return len(holders()) == 0 || holders()[0].Delayed })
			c.bastion("rm", "/l").wantExit(0) // nor must this
			c.bastion("lock", "-n", "/l", "--", "true").wantExit(exitNo)
			expect.Equal(t, livenessOf(pid), running)

			holder.signal(syscall.SIGCONT)
			holder.wantFailure(exitLockLost, "expired")
			expect.Equal(t, livenessOf(pid), dead)
		})
	}
}

func TestDeadlineFollowsTheLockDelayAndNotTheGracePeriod(t *testing.T) {
	t.Parallel()
	for _, delay := range []string{"--lock-delay=0", "--lock-delay=1s"} {
		t.Run(delay, func(t *testing.T) {
			t.Parallel()
			c := startCell(t, "--grace=45s")
			holder, pid := c.startSleeper("lock", delay, "/l")
			witness := c.startWitness([]int{pid, pid})
			holder.signal(syscall.SIGSTOP)
			wantSeenDead(witness)
			holder.signal(syscall.SIGCONT)
			holder.wantFailure(exitLockLost, "lock lost")
		})
	}
}

func TestJobThatEndsWithinItsLockDelayKeepsItsStatus(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--grace=5m")
	holder, _ := c.startSleeper("lock", "/l")
	kill(t, c.Processes[0].PID, syscall.SIGKILL)
	holder.stderr.await(t, "jeopardy")
	io.WriteString(holder.stdin, "\n")
	holder.wantFailure(9, "may stay locked")
}

// The lock is asked for with no lock-delay, since a cgroup can be made then.
func TestJobThatIsDeniedItsCgroupDoesNotOutliveItsLease(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--grace=45s").withCgroup()
	first, _ := c.startSleeper("lock", "/l")
	dir := expect.That(os.MkdirTemp(cgroupOf(os.Getpid()), "test-")).OK(t)
	removeAtTheEnd(t, dir)
	const inCgroup = `echo 0 >$0/cgroup.procs && BASTION_CGROUP=auto exec "$@"`
	holder := start(t, "sh", "-c", inCgroup, dir, "bastion", "--cell", c.Cell, "lock", "/l", "--", "sh", "-c", "echo $$; read line")
	c.awaitWaiters(1)
	expect.Is(t, os.WriteFile(dir+"/cgroup.max.descendants", []byte("0"), 0), nil)
	io.WriteString(first.stdin, "\n")
	holder.stdout.await(t, "\n")
	pid := expect.That(strconv.Atoi(strings.TrimSpace(holder.stdout.String()))).OK(t)
	witness := c.startWitness([]int{pid, pid})
	holder.signal(syscall.SIGSTOP)
	wantSeenDead(witness)
}
