package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/test/expect"
)

// worker prints its process number and sleeps. It ignores the SIGHUP that the
// kernel sends to an orphaned group, so only bastion can be the cause of its death.
const worker = `sh -c 'trap "" HUP; echo $$; exec sleep 300'`

// escapes are the ways in which a worker leaves the command's process group.
var escapes = map[string]string{
	"a new session":          "setsid " + worker + " & read line",
	"a daemon":               "(setsid " + worker + " &); read line",
	"a step of timeout":      "timeout 300 " + worker + "; read line",
	"a job of a nested lock": "bastion lock /inner -- " + worker + "; read line",
}

// startWorker runs a script under /l, and returns the guardian and the worker that it starts.
func (c *cell) startWorker(script string) (holder *process, guardian, pid int) {
	c.t.Helper()
	holder = c.bastion("lock", "/l", "--", "sh", "-c", "echo $PPID; "+script)
	eventually(c.t, "the worker runs", func() bool { return strings.Count(holder.stdout.String(), "\n") >= 2 })
	if _, err := fmt.Sscan(holder.stdout.String(), &guardian, &pid); err != nil {
		c.t.Fatal(err)
	}
	killAtTheEnd(c.t, pid)
	return holder, guardian, pid
}

// killAtTheEnd keeps a test that fails from leaving a process behind.
func killAtTheEnd(t *testing.T, pid int) {
	p, _ := os.FindProcess(pid) // holds a pidfd, so a later process of that number is safe
	t.Cleanup(func() { p.Kill() })
}

func forEachEscape(t *testing.T, test func(t *testing.T, script string)) {
	t.Parallel()
	for name, script := range escapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, script)
		})
	}
}

func TestLockStopsEveryDescendantOfAFrozenHolder(t *testing.T) {
	forEachEscape(t, func(t *testing.T, script string) {
		c := startCell(t)
		holder, _, pid := c.startWorker(script)
		witness := c.startWitness([]int{pid, pid})
		holder.signal(syscall.SIGSTOP)
		wantSeenDead(witness)
		holder.signal(syscall.SIGCONT)
		holder.wantFailure(exitLockLost, "lock lost")
		if state := livenessOf(pid); state != dead {
			t.Errorf("bastion lock has exited, and the worker is %s", state)
		}
	})
}

func TestEveryDescendantRunsThroughJeopardy(t *testing.T) {
	forEachEscape(t, func(t *testing.T, script string) {
		c := startCell(t, "--grace=45s")
		holder, _, pid := c.startWorker(script)
		c.passThroughJeopardy(holder, pid)
	})
}

// The lease is long, so that it is not what ends the worker.
func TestLockKillsEveryDescendantIfEitherOfItsProcessesDies(t *testing.T) {
	forEachEscape(t, func(t *testing.T, script string) {
		for _, victim := range []string{"holder", "guardian"} {
			holder, guardian, pid := startCell(t, "--session-lease=1m").startWorker(script)
			killSentry(t, holder.cmd.Process.Pid)
			kill(t, map[string]int{"holder": holder.cmd.Process.Pid, "guardian": guardian}[victim], syscall.SIGKILL)
			awaitAll(t, dead, pid)
		}
	})
}

func TestKernelKillsEveryDescendantIfHolderAndGuardianAreFrozen(t *testing.T) {
	forEachEscape(t, func(t *testing.T, script string) {
		c := startCell(t)
		holder, guardian, pid := c.startWorker(script)
		witness := c.startWitness([]int{pid, pid})
		killSentry(t, holder.cmd.Process.Pid)
		groups := 2 + 2*strings.Count(script, "bastion lock") // the command's, the worker's, and those of a nested guardian and sentry
		eventually(t, "the guardian has noticed the worker's group", func() bool { return tripwires(guardian) >= groups })
		holder.signal(syscall.SIGSTOP)
		awaitAll(t, stopped, holder.cmd.Process.Pid)
		kill(t, guardian, syscall.SIGSTOP)
		wantSeenDead(witness)
		holder.signal(syscall.SIGCONT)
		holder.wantFailure(exitLockLost, "lock lost")
	})
}

// tripwires counts a guardian's pipes of which it holds both ends, for signals.
func tripwires(guardian int) int {
	ends := 0
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", guardian))
	for _, file := range files {
		text, _ := os.ReadFile(file)
		var position, flags int
		fmt.Sscanf(string(text), "pos: %d\nflags: %o", &position, &flags)
		if flags&syscall.O_ASYNC != 0 {
			ends++
		}
	}
	return ends / 2
}

// The inner lock moves on while the outer one is only in doubt. When the outer
// job continues, the inner one must not, even for a moment.
func TestNestedJobIsNotContinuedAfterItsOwnLockHasMoved(t *testing.T) {
	t.Parallel()
	outer, inner := startCell(t, "--grace=45s").withCgroup(), startCell(t)
	log := filepath.Join(t.TempDir(), "log")
	holder, _, pid := outer.startWorker(fmt.Sprintf(`BASTION_CGROUP=off bastion --cell %s lock /l -- sh -c 'echo $$; while :; do echo >>%s; done'`, inner.Cell, log))
	kill(t, outer.Processes[0].PID, syscall.SIGSTOP)
	awaitFrozen(t, true, pid)
	before := inner.bastion("lock", "/l", "--", "wc", "-c", log).wantExit(0)
	kill(t, outer.Processes[0].PID, syscall.SIGCONT)
	holder.wantFailure(exitLockLost, "safe again")
	if after := start(t, "wc", "-c", log).wantExit(0); after != before {
		t.Errorf("the job wrote after its lock had moved: %q, then %q", before, after)
	}
}

// Both locks are in doubt, and only the outer one becomes safe again. The inner job must not be thawed, even for a moment.
// The inner cell stays silent, or its holder would hear of the loss and kill the evidence.
func TestNestedJobIsNotWokenWhileItsOwnLockIsInDoubt(t *testing.T) {
	t.Parallel()
	outer, inner := startCell(t, "--grace=5m").withCgroup(), startCell(t, "--grace=5m")
	ticker, log := newTicker(t)
	_, _, pid := outer.startWorker(fmt.Sprintf(`bastion --cell %s lock /l -- %s`, inner.Cell, ticker))
	innerHolder := parentOf(t, parentOf(t, pid))
	kill(t, inner.Processes[0].PID, syscall.SIGSTOP)
	awaitFrozen(t, true, pid)
	before := sizeOf(t, log)
	kill(t, outer.Processes[0].PID, syscall.SIGSTOP)
	awaitFrozen(t, true, innerHolder)

	kill(t, outer.Processes[0].PID, syscall.SIGCONT)
	awaitFrozen(t, false, innerHolder)
	outer.bastion("lock", "-w", "500ms", "/l", "--", "true").wantExit(exitNo) // which gives the inner job time to write
	expect.Equal(t, sizeOf(t, log), before)
	kill(t, inner.Processes[0].PID, syscall.SIGCONT)
	awaitWrite(t, log)
}

func TestLockIsHeldUntilADaemonEnds(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	holder := c.bastion("lock", "/l", "--", "setsid", "sh", "-c", "read line; echo finished")
	holder.stderr.await(t, "still running")
	c.bastion("lock", "-n", "/l", "--", "true").wantExit(exitNo)
	io.WriteString(holder.stdin, "\n")
	if out := holder.wantExit(0); out != "finished\n" {
		t.Errorf("the daemon wrote %q", out)
	}
}

func TestLockDoesNotReportSuccessForADaemonThatItEnded(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		end    func(*cell, *process)
		status int
	}{
		"lock lost": {func(c *cell, _ *process) { kill(c.t, c.Processes[0].PID, syscall.SIGKILL) }, exitLockLost},
		"SIGTERM":   {func(_ *cell, holder *process) { holder.signal(syscall.SIGTERM) }, 143},
		"SIGINT":    {func(_ *cell, holder *process) { holder.signal(syscall.SIGINT) }, -1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCell(t)
			holder, _, pid := c.startWorker("setsid " + worker + " &")
			holder.stderr.await(t, "still running")
			tc.end(c, holder)
			holder.wantExit(tc.status)
			awaitAll(t, dead, pid)
		})
	}
}

func TestSIGTERMReachesAStepInAnotherGroup(t *testing.T) {
	t.Parallel()
	holder, _, pid := startCell(t).startWorker(escapes["a step of timeout"])
	holder.signal(syscall.SIGTERM)
	holder.wantExit(143)
	awaitAll(t, dead, pid)
}

// Each generation starts the next in a new session and exits, so that no list of processes is right for long.
func TestLockStopsAJobThatKeepsChangingItsProcess(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	dir := t.TempDir() // whose removal ends the job, if nothing else has
	script := fmt.Sprintf("echo >>%[1]s/log && setsid sh %[1]s/hop &", dir)
	if err := os.WriteFile(dir+"/hop", []byte(script), 0o600); err != nil {
		t.Fatal(err)
	}
	holder := c.bastion("lock", "/l", "--", "sh", dir+"/hop")
	holder.stderr.await(t, "still running")
	holder.signal(syscall.SIGSTOP)
	c.wantNoWrites(dir + "/log")
}

func TestLockSparesChildrenThatItInherited(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	holder := start(t, "sh", "-c", `sleep 300 >&- 2>&- & echo $!; exec bastion --cell $0 lock /l -- sh -c 'kill -KILL $PPID; sleep 300'`, c.Cell)
	holder.wantFailure(exitLockLost, "guardian")
	bystander, _ := strconv.Atoi(strings.TrimSpace(holder.stdout.String()))
	killAtTheEnd(t, bystander)
	if state := livenessOf(bystander); state != running {
		t.Errorf("a process that was not part of the job is %s", state)
	}
}

// trace stops a process as a debugger does, which SIGCONT does not undo, until the test ends.
func trace(t *testing.T, pid int, options uintptr) {
	traced := make(chan syscall.Errno)
	go func() {
		runtime.LockOSThread() // the tracer is this thread, which ends with the goroutine
		var refusal syscall.Errno
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, thread := range threads {
			tid, _ := strconv.Atoi(thread.Name())
			_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(tid), 0, options, 0, 0)
			refusal = cmp.Or(refusal, errno)
			unix.PtraceInterrupt(tid)
		}
		traced <- refusal
		<-t.Context().Done()
	}()
	if refusal := <-traced; refusal != 0 {
		t.Skipf("cannot trace here: %v", refusal)
	}
}

func TestJobDoesNotOutliveTheLeaseOfAFrozenGuardian(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	holder, guardian, pid := c.startWorker(escapes["a daemon"])
	witness := c.startWitness([]int{pid, pid})
	killSentry(t, holder.cmd.Process.Pid)
	trace(t, guardian, 0)
	wantSeenDead(witness)
	holder.wantFailure(exitLockLost, "guardian")
}

// The tracer holds the guardian at the start of its exit, with its files still open.
func TestHolderStopsTheJobOfAGuardianThatCannotDie(t *testing.T) {
	t.Parallel()
	strand := func(c *cell) (holder *process, pid int) {
		holder, pid = c.startSleeper("lock", "--lock-delay=1s", "/l")
		killSentry(c.t, holder.cmd.Process.Pid)
		trace(c.t, parentOf(c.t, pid), unix.PTRACE_O_TRACEEXIT)
		kill(c.t, c.Processes[0].PID, syscall.SIGKILL)
		return holder, pid
	}
	t.Run("without a cgroup", func(t *testing.T) {
		t.Parallel()
		_, pid := strand(startCell(t, "--grace=5m"))
		awaitAll(t, dead, pid)
	})
	t.Run("with a cgroup", func(t *testing.T) {
		t.Parallel()
		holder, pid := strand(startCell(t, "--grace=5m").withCgroup())
		eventually(t, "the worker no longer runs", func() bool { return isFrozen(pid) || livenessOf(pid) == dead })
		holder.cmd.Process.Signal(syscall.SIGTERM)
		awaitAll(t, dead, pid)
	})
}

func TestHolderContinuesAStoppedGuardian(t *testing.T) {
	t.Parallel()
	j := startCell(t).startJob()
	kill(t, j.guardian, syscall.SIGSTOP)
	j.finish()
}

// Run under this name, the test binary does what sudo does: it makes its effective user the real one.
const likeSudo = "like-sudo"

func init() {
	if filepath.Base(os.Args[0]) == likeSudo {
		user := os.Geteuid()
		syscall.Setresuid(user, user, user)
		fmt.Println(os.Getpid(), user)
		time.Sleep(2 * timeout)
		os.Exit(0)
	}
}

// startSetuidJob runs bastion lock as one user, on a program that is set-uid to another.
func (c *cell) startSetuidJob(flags ...string) (holder *process, pid int, privileged bool) {
	const nobody, daemon = 65534, 1
	t := c.t
	dir := t.TempDir()
	var fs unix.Statfs_t
	unix.Statfs(dir, &fs)
	noNewPrivs, _ := unix.PrctlRetInt(unix.PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0)
	if _, err := exec.LookPath("setpriv"); err != nil || os.Getuid() != 0 || fs.Flags&unix.ST_NOSUID != 0 || noNewPrivs == 1 {
		t.Skip("needs root, setpriv and a place where set-uid programs work")
	}
	self, _ := os.Executable()
	start(t, "sh", "-ec", fmt.Sprintf(`cd $1; chmod 755 . ..; install $0 bastion; install -o %d -g %d -m 4750 $0 %s`, daemon, nobody, likeSudo), self, dir).wantExit(0)
	argv := []string{"env", "PATH=" + dir + ":" + os.Getenv("PATH"), "setpriv", fmt.Sprint("--reuid=", nobody), fmt.Sprint("--regid=", nobody), "--clear-groups", dir + "/bastion", "--cell", c.Cell, "lock"}
	holder = start(t, append(append(argv, flags...), "/l", "--", filepath.Join(dir, likeSudo))...)
	holder.stdout.await(t, "\n")
	var user int
	fmt.Sscan(holder.stdout.String(), &pid, &user)
	killAtTheEnd(t, pid)
	return holder, pid, user == daemon
}

func TestSetuidProgramCannotLeaveTheLocksReach(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	holder, pid, privileged := c.startSetuidJob()
	if privileged {
		t.Fatal("the job became a user whom bastion cannot signal")
	}
	holder.stderr.await(t, "--allow-setuid")
	kill(t, c.Processes[0].PID, syscall.SIGKILL)
	holder.wantFailure(exitLockLost, "lock lost")
	awaitAll(t, dead, pid)
}

func TestLockSaysWhatItCouldNotStop(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"the job outlives the lock", "the job ends while the lock is in doubt"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			outlives := strings.Contains(ending, "outlives")
			c := startCell(t, map[bool]string{true: "--grace=2s", false: "--grace=5m"}[outlives])
			holder, pid, privileged := c.startSetuidJob("--allow-setuid", "--lock-delay=0")
			if !privileged {
				t.Fatal("--allow-setuid had no effect")
			}
			kill(t, c.Processes[0].PID, syscall.SIGKILL)
			holder.stderr.await(t, fmt.Sprintf("cannot stop process %d", pid))
			if outlives {
				holder.wantFailure(exitLockLost, fmt.Sprintf("cannot kill process %d", pid))
			} else {
				kill(t, pid, syscall.SIGTERM)
				holder.wantFailure(exitLockLost, "could not be stopped")
			}
			if text := holder.stderr.String(); strings.Contains(text, "is stopped") || strings.Contains(text, "was killed") {
				t.Errorf("bastion claimed what it had not done: %s", text)
			}
		})
	}
}

// The outer lock must leave the inner guardian running, or its watchdog would kill the job.
func TestNestedLockThatRunsAnotherCopyOfTheProgramKeepsItsGuardian(t *testing.T) {
	t.Parallel()
	outer, inner := startCell(t, "--grace=5m").withCgroup(), startCell(t, "--grace=5m")
	program := filepath.Join(t.TempDir(), "bastion")
	start(t, "cp", expect.That(os.Executable()).OK(t), program).wantExit(0)
	holder, _, pid := outer.startWorker(fmt.Sprintf(`%s --cell %s lock /l -- %s`, program, inner.Cell, worker))
	innerGuardian := parentOf(t, pid)
	kill(t, outer.Processes[0].PID, syscall.SIGSTOP)
	holder.stderr.await(t, "jeopardy")
	inner.bastion("lock", "/l", "--", "true").wantExit(0) // so the inner lease has ended
	expect.Equal(t, livenessOf(innerGuardian), running)
	expect.Equal(t, isFrozen(pid), true)
}
