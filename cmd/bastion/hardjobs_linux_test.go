package main

// These are jobs that are hard to stop, or hard to continue.

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// wantNoWrites takes /l, and checks that a log does not grow while it is held.
func (c *cell) wantNoWrites(log string) {
	c.t.Helper()
	sizes := strings.Fields(c.bastion("lock", "/l", "--", "sh", "-c", "wc -c <$0; sleep 1; wc -c <$0", log).wantExit(0))
	if sizes[0] != sizes[1] {
		c.t.Errorf("the job wrote beside the next holder: sizes %q", sizes)
	}
}

// passThroughJeopardy silences the cell until the holder has said so, and checks that the worker is neither stopped nor killed.
func (c *cell) passThroughJeopardy(holder *process, worker int) {
	c.t.Helper()
	kill(c.t, c.Processes[0].PID, syscall.SIGSTOP)
	holder.stderr.await(c.t, "jeopardy")
	during := livenessOf(worker)
	kill(c.t, c.Processes[0].PID, syscall.SIGCONT)
	holder.stderr.await(c.t, "safe again")
	expect.Equal(c.t, []liveness{during, livenessOf(worker)}, []liveness{running, running})
}

// chainLength is the number of generations after which a chain ends by itself.
const chainLength = 8000

// startChain runs a job in which each generation appends a byte to a log, starts the next in a new session, and
// exits. Many idle orphans come before it, so that a generation is over long before a walk has seen them all.
func (c *cell) startChain() (holder *process, guardian int, log string) {
	dir := c.t.TempDir() // whose removal ends the chain, if nothing else has
	script := fmt.Sprintf("echo >>%[1]s/log && [ $1 -lt %[2]d ] && { setsid sh %[1]s/hop $(($1+1)) & }", dir, chainLength)
	if err := os.WriteFile(dir+"/hop", []byte(script), 0o600); err != nil {
		c.t.Fatal(err)
	}
	holder, guardian, _ = c.startWorker(fmt.Sprintf("(for i in $(seq 300); do sleep 60 & done); sh %s/hop 1; %s", dir, worker))
	return holder, guardian, dir + "/log"
}

func TestLockCatchesAChainOfProcessesInALargeJob(t *testing.T) {
	t.Parallel()
	t.Run("the holder is frozen", func(t *testing.T) {
		c := startCell(t)
		holder, _, log := c.startChain()
		killSentry(t, holder.cmd.Process.Pid)
		holder.signal(syscall.SIGSTOP)
		c.wantNoWrites(log)
	})
	t.Run("the guardian is killed", func(t *testing.T) {
		holder, guardian, log := startCell(t).startChain()
		killSentry(t, holder.cmd.Process.Pid)
		kill(t, guardian, syscall.SIGKILL)
		holder.wantFailure(exitLockLost, "guardian")
		if text, _ := os.ReadFile(log); len(text) == chainLength {
			t.Error("the chain ran to its end")
		}
	})
}

// Somebody thaws the job, which needs so little time that it ends before the guardian freezes it again.
func TestLockFailsIfTheJobEndsWhileTheLockIsInDoubt(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--grace=5m").withCgroup()
	j := c.startJob()
	dir := cgroupOf(j.group[0])
	kill(t, c.Processes[0].PID, syscall.SIGKILL)
	j.stderr.await(t, "jeopardy")
	io.WriteString(j.stdin, "\n")
	eventually(t, "bastion lock exits", func() bool {
		_ = os.WriteFile(dir+"/cgroup.freeze", []byte("0"), 0) // it may have been removed
		return j.exited()
	})
	j.wantFailure(exitLockLost, "in doubt")
}

// Run under this name, the test binary does what ssh-agent does, which hides it where /proc is mounted
// with hidepid. It then runs its arguments.
const likeAgent = "like-agent"

// Given this argument, it starts a session, prints its number and sleeps instead.
const hiddenDaemon = "--daemon"

func init() {
	if filepath.Base(os.Args[0]) == likeAgent {
		unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0)
		if os.Args[1] == hiddenDaemon {
			unix.Setsid()
			fmt.Println(os.Getpid())
			time.Sleep(5 * time.Minute)
			os.Exit(0)
		}
		child := exec.Command(os.Args[1], os.Args[2:]...)
		child.Stdout = os.Stdout
		child.Run()
		os.Exit(0)
	}
}

// startHiddenJob runs bastion lock as an ordinary user, on a worker whose parent /proc does not show to that user.
func (c *cell) startHiddenJob() (holder *process, guardian, pid int) {
	return c.startUnderHidepid(likeAgent + " " + worker)
}

// startUnderHidepid is like startWorker, for an ordinary user whose /proc is mounted with hidepid.
func (c *cell) startUnderHidepid(script string) (holder *process, guardian, pid int) {
	t := c.t
	const hide = `mount -t proc -o hidepid=2 proc /proc && exec setpriv --reuid=65534 --regid=65534 --clear-groups "$@"`
	if exec.Command("unshare", "--mount", "sh", "-c", hide, "sh", "true").Run() != nil {
		t.Skip("needs unshare, setpriv and permission to mount /proc")
	}
	self, _ := os.Executable()
	dir := t.TempDir()
	start(t, "sh", "-ec", "cd $1; chmod 755 . ..; install $0 bastion; ln bastion "+likeAgent, self, dir).wantExit(0)
	holder = start(t, "env", "PATH="+dir+":"+os.Getenv("PATH"), "unshare", "--mount", "sh", "-c", hide, "sh",
		"bastion", "--cell", c.Cell, "lock", "/l", "--", "sh", "-c", "echo $PPID; "+script)
	eventually(t, "the worker runs", func() bool { return strings.Count(holder.stdout.String(), "\n") >= 2 })
	fmt.Sscan(holder.stdout.String(), &guardian, &pid)
	killAtTheEnd(t, pid)
	return holder, guardian, pid
}

func TestLockKillsAJobThatItCannotSee(t *testing.T) {
	t.Parallel()
	t.Run("the holder is frozen", func(t *testing.T) {
		t.Parallel()
		c := startCell(t)
		holder, _, pid := c.startHiddenJob()
		witness := c.startWitness([]int{pid, pid})
		holder.signal(syscall.SIGSTOP)
		wantSeenDead(witness)
		holder.signal(syscall.SIGCONT)
		holder.wantFailure(exitLockLost, "lock lost")
	})
	t.Run("the guardian is killed", func(t *testing.T) {
		t.Parallel()
		holder, guardian, pid := startCell(t).startHiddenJob()
		killSentry(t, holder.cmd.Process.Pid)
		kill(t, guardian, syscall.SIGKILL)
		holder.wantFailure(exitLockLost, "guardian")
		awaitAll(t, dead, pid)
	})
}

// The orphan of a child from before the exec is outside the job's cgroup, and must not be taken for a part that has left it.
func TestBystanderDoesNotEndAFrozenJob(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--grace=45s").withCgroup()
	const script = `mkfifo $1; (read line <$1; sleep 60 >&- 2>&- & echo $!) & BASTION_CGROUP=auto exec bastion --cell $0 lock /l -- sh -c 'echo $$; echo >$0; read line' $1`
	holder := start(t, "sh", "-c", script, c.Cell, filepath.Join(t.TempDir(), "started"))
	eventually(t, "both run", func() bool { return strings.Count(holder.stdout.String(), "\n") == 2 })
	pids := strings.Fields(holder.stdout.String())
	command, _ := strconv.Atoi(pids[0])
	bystander, _ := strconv.Atoi(pids[1])
	killAtTheEnd(t, bystander)
	c.passThroughJeopardy(holder, command)
	awaitAll(t, running, command, bystander)
}

// timeout(1) sends its signal to its whole process group, as a terminal does with ^C.
func TestTimeoutsSIGINTDoesNotInterruptTheScript(t *testing.T) {
	t.Parallel()
	testcell.Tool(t, "timeout")
	c := startConsole(t, `bastion lock /l -- timeout -s INT 1 sleep 60; echo status $?`)
	c.screen.await(t, "status 124")
}

// A tracer lets its process go on when it pleases.
func TestTracedJobIsKilled(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	holder, _, pid := c.startWorker(worker)
	trace(t, pid, 0)
	witness := c.startWitness([]int{pid, pid})
	holder.signal(syscall.SIGSTOP)
	wantSeenDead(witness)
}

// buildServer has many idle threads, and keeps starting short-lived processes.
const buildServer = `
import subprocess, threading, time
threading.stack_size(256 << 10)
for _ in range(2000): threading.Thread(target=threading.Event().wait, daemon=True).start()
end, running = time.monotonic() + 8, []
while time.monotonic() < end:
    running = [p for p in running if p.poll() is None] + [subprocess.Popen(["sleep", ".2"])]
    time.sleep(.01)
`

func TestJobWithThousandsOfThreadsKeepsItsLock(t *testing.T) {
	t.Parallel()
	testcell.Tool(t, "python3")
	startCell(t).bastion("lock", "/l", "--", "python3", "-c", buildServer).wantExit(0)
}

func TestJobThatCannotBeReadIsNotTakenForStopped(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	holder, guardian, pid := c.startWorker(worker)
	witness := c.startWitness([]int{pid, pid})
	killSentry(t, holder.cmd.Process.Pid)
	if err := unix.Prlimit(guardian, unix.RLIMIT_NOFILE, &unix.Rlimit{}, nil); err != nil {
		t.Fatal(err)
	}
	holder.signal(syscall.SIGSTOP)
	wantSeenDead(witness)
}

func TestProcessThatTakesTheGuardiansNameIsStopped(t *testing.T) {
	t.Parallel()
	c := startCell(t).withCgroup()
	holder, _, pid := c.startWorker(`read name </proc/$PPID/comm; printf %s $name >/proc/$$/comm && echo $$; read line`)
	holder.signal(syscall.SIGSTOP)
	c.bastion("lock", "/l", "--", "true").wantExit(0)
	expect.Equal(t, isFrozen(pid), true)
}

// A limit of zero is to holder and guardian what a limit that the job has used up is.
// Without their spare threads they would need more of them, the more processors they have.
func TestJobThatUsesUpTheLimitOnProcessesKeepsItsLock(t *testing.T) {
	t.Parallel()
	needAnotherUser(t)
	testcell.Tool(t, "prlimit")
	c := startCell(t, "--grace=5m")
	dir := t.TempDir()
	start(t, "sh", "-ec", "cd $1; chmod 755 . ..; install $0 bastion", expect.That(os.Executable()).OK(t), dir).wantExit(0)
	asNobody := []string{"setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"}
	c.launcher = slices.Concat([]string{"env", "GOMAXPROCS=32", "PATH=" + dir + ":" + os.Getenv("PATH")}, asNobody)
	holder, guardian, pid := c.startWorker("echo $$; read line; exit 9")
	for _, watcher := range []int{holder.cmd.Process.Pid, guardian} {
		start(t, slices.Concat(asNobody, []string{"prlimit", "--nproc=0", "--pid", strconv.Itoa(watcher)})...).wantExit(0)
	}
	c.passThroughJeopardy(holder, pid)
	io.WriteString(holder.stdin, "\n")
	holder.wantExit(9)
}
