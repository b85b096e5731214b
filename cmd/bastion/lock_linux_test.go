package main

import (
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// A job is bastion lock on /l, running a shell that has a child of its own and
// ends both, with status 9, when given a line. Both ignore the SIGHUP that the kernel
// sends to an orphaned group, and the child outlives the end of the shell's
// input, so only we can be the cause of its death.
type job struct {
	*process
	guardian int
	group    []int // the shell and its child
}

func (c *cell) startJob() job {
	c.t.Helper()
	j := job{group: make([]int, 2)}
	j.process = c.bastion("lock", "/l", "--", "sh", "-c", `trap "" HUP; sleep 300 & echo $PPID $$ $!; read line && kill $!; exit 9`)
	j.stdout.await(c.t, "\n")
	if _, err := fmt.Sscan(j.stdout.String(), &j.guardian, &j.group[0], &j.group[1]); err != nil {
		c.t.Fatal(err)
	}
	return j
}

func (j job) finish() {
	j.t.Helper()
	io.WriteString(j.stdin, "\n")
	j.wantExit(9)
}

// startWitness queues for /l. Once it has the lock, it prints the state of each of pids that still exists.
func (c *cell) startWitness(pids []int, flags ...string) *process {
	c.t.Helper()
	script := fmt.Sprintf(`cut -d" " -f3 /proc/%d/stat /proc/%d/stat; true`, pids[0], pids[1])
	p := c.bastion(append(flags, "lock", "/l", "--", "sh", "-c", script)...)
	c.awaitWaiters(1)
	return p
}

func wantSeenDead(witness *process) {
	witness.t.Helper()
	if states := witness.wantExit(0); strings.Trim(states, "ZX\n") != "" {
		witness.t.Fatalf("the next holder saw processes in states %q, want them dead", states)
	}
}

func (c *cell) awaitWaiters(n int) {
	c.t.Helper()
	eventually(c.t, fmt.Sprintf("%d wait for the lock", n), func() bool { return query[statResult](c, "stat", "/l").LockWaiters == n })
}

func TestLockWaitsForLeftoversBeforeTheRelease(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	j := c.startJob()
	witness := c.startWitness(j.group)
	j.stdin.Close()
	j.stderr.await(t, "still running")
	c.awaitWaiters(1)
	kill(t, j.group[1], syscall.SIGTERM)
	j.wantExit(9) // the command's status, not that of the last process
	if states := witness.wantExit(0); states != "" {
		t.Errorf("the next holder saw processes in states %q", states)
	}
}

func TestLockSurvivesJeopardyWithNobodyReadingItsMessages(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--grace=45s")
	holder := start(t, "sh", "-c", `exec 3>&1; { bastion --cell $0 lock /l -- sh -c 'echo $$; read line' 2>&1 >&3; echo status $? >&3; } | true`, c.Cell)
	holder.stdout.await(t, "\n")
	kill(t, c.Processes[0].PID, syscall.SIGSTOP)
	time.Sleep(4 * time.Second) // the lease is 3 s
	kill(t, c.Processes[0].PID, syscall.SIGCONT)
	io.WriteString(holder.stdin, "\n")
	if out := holder.wantExit(0); !strings.HasSuffix(out, "status 0\n") {
		t.Errorf("got %q, want status 0", out)
	}
}

func TestLockStopsTheCommandOfAFrozenHolder(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	j := c.startJob()
	witness := c.startWitness(j.group, "--timeout=2s") // which does not bound the wait
	kill(t, -j.cmd.Process.Pid, syscall.SIGSTOP)
	wantSeenDead(witness)

	io.WriteString(j.stdin, "\n") // if it ever runs again, it exits 9
	j.signal(syscall.SIGCONT)
	j.wantFailure(5, "lock lost")
	awaitAll(t, dead, j.group...)
}

func TestLockPausesInJeopardy(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--grace=45s").withCgroup()
	j := c.startJob()
	kill(t, c.Processes[0].PID, syscall.SIGSTOP)
	j.stderr.await(t, "jeopardy")
	awaitFrozen(t, true, j.group...)

	kill(t, c.Processes[0].PID, syscall.SIGCONT)
	awaitFrozen(t, false, j.group...)
	c.bastion("lock", "-n", "/l", "--", "true").wantExit(1)
	j.finish()
}

func TestLockCanBeEndedInJeopardy(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--grace=5m")
	j := c.startJob()
	kill(t, c.Processes[0].PID, syscall.SIGKILL)
	j.stderr.await(t, "jeopardy")
	want := 143
	if cgroupOf(j.group[0]) != cgroupOf(j.guardian) {
		want = 137 // a frozen job cannot act on a signal, so it is killed
	}
	j.signal(syscall.SIGTERM)
	j.wantExit(want)
	awaitAll(t, dead, j.group...)
}

func TestLockIsLostAfterTheGracePeriod(t *testing.T) {
	t.Parallel()
	for _, guardian := range []syscall.Signal{syscall.SIGCONT, syscall.SIGSTOP} {
		t.Run("guardian "+guardian.String(), func(t *testing.T) {
			t.Parallel()
			c := startCell(t)
			j := c.startJob()
			kill(t, j.guardian, guardian)
			kill(t, c.Processes[0].PID, syscall.SIGKILL)
			j.wantFailure(5, "lock lost")
			awaitAll(t, dead, j.group...)
		})
	}
}

// The holder continues a guardian that a signal has stopped, so it takes a debugger to keep one frozen.
func TestLockIsLostWhileTheGuardianStaysFrozen(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	j := c.startJob()
	killSentry(t, j.cmd.Process.Pid)
	trace(t, j.guardian, 0)
	kill(t, c.Processes[0].PID, syscall.SIGKILL)
	j.wantFailure(5, "lock lost")
	for _, pid := range j.group {
		if state := livenessOf(pid); state != dead {
			t.Errorf("bastion lock has exited, and process %d is %s", pid, state)
		}
	}
}

func TestLockSurvivesTheMastersDeath(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--replicas=3", "--grace=45s")
	j := c.startJob()
	master := query[cellStatus](c, "status").Master
	for _, p := range c.Processes {
		if p.Name == master {
			kill(t, p.PID, syscall.SIGKILL)
		}
	}
	c.bastion("lock", "-w", "4s", "/l", "--", "true").wantExit(1)
	j.finish()
	c.bastion("lock", "-n", "/l", "--", "true").wantExit(0)
}

// The lease is long, so that it is not what ends the command.
func TestLockCommandDiesWithItsWatchers(t *testing.T) {
	t.Parallel()
	for name, crash := range map[string]func(*testing.T, job){
		"holder": func(t *testing.T, j job) { kill(t, -j.cmd.Process.Pid, syscall.SIGKILL) },
		"guardian": func(t *testing.T, j job) {
			kill(t, j.guardian, syscall.SIGKILL)
			j.wantFailure(5, "guardian")
		},
		"both": func(t *testing.T, j job) {
			j.signal(syscall.SIGSTOP) // so that neither can act on the other's death
			awaitAll(t, stopped, j.cmd.Process.Pid)
			kill(t, j.guardian, syscall.SIGKILL)
			awaitAll(t, dead, j.guardian)
			j.signal(syscall.SIGKILL)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			j := startCell(t, "--session-lease=1m").startJob()
			if dir := cgroupOf(j.group[0]); dir != "" && dir != cgroupOf(j.guardian) {
				removeAtTheEnd(t, dir) // since nobody else may be left to
			}
			killSentry(t, j.cmd.Process.Pid)
			crash(t, j)
			awaitAll(t, dead, append(j.group, j.guardian)...)
		})
	}
}

func TestLockDelayFollowsAVanishedHolder(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	holder := c.bastion("lock", "--lock-delay=1m", "/l", "--", "sh", "-c", "echo held; read line")
	holder.stdout.await(t, "held")
	holder.signal(syscall.SIGKILL)
	eventually(t, "the session expires", func() bool { return query[cellStatus](c, "status").Sessions == 0 })
	c.bastion("lock", "-n", "/l", "--", "true").wantExit(1)
}

func TestLockForwardsSignals(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	holder := c.bastion("lock", "/l", "--", "sh", "-c", `trap "echo reload" USR1; trap "exit 42" TERM; echo held; while :; do sleep 0.05; done`)
	holder.stdout.await(t, "held")

	waiter := c.bastion("lock", "/l", "--", "echo", "ran")
	c.awaitWaiters(1)
	waiter.signal(syscall.SIGTERM)
	if strings.Contains(waiter.wantExit(143), "ran") {
		t.Error("an interrupted waiter ran its command")
	}

	holder.signal(syscall.SIGUSR1)
	holder.stdout.await(t, "reload")
	holder.signal(syscall.SIGTERM)
	holder.wantExit(42)
	c.bastion("lock", "-n", "/l", "--", "true").wantExit(0)
}

func TestKnownIssueJobDoesNotInheritAnIgnoredSIGTERM(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	const script = `trap "" TERM; exec bastion --cell "$0" lock /l -- sh -c 'sh -c "kill -TERM \$\$"; echo $?'`
	status := strings.TrimSpace(start(t, "sh", "-c", script, c.Cell).wantExit(0))
	knownbug.Expect(t, func() error {
		if status != "0" {
			return fmt.Errorf("a part of the job that was sent SIGTERM exited %s", status)
		}
		return nil
	})
}

// A collection takes a thread for every fourth processor, and Go never ends one.
func TestLockCollectsNoGarbageOnAllOfALargeMachinesProcessors(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--session-lease=1m")
	c.launcher = []string{"env", "GOMAXPROCS=128", "GOGC=100", "GODEBUG=gctrace=1"}
	p := c.bastion("lock", "/l", "--", "true")
	if p.wantExit(0); strings.Contains(p.stderr.String(), " 128 P") {
		t.Error("it collected garbage on 128 processors")
	}
}
