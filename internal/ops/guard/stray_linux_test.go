package guard

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"
)

// startStray returns a process with the mark, which is in a PID namespace of its own and no descendant of ours.
// It is run through the prefix, if there is one.
func startStray(t *testing.T, m mark, prefix ...string) (pid int) {
	const script = `unshare --pid --fork "$@" sh -c 'read self rest </proc/self/stat; echo $self; exec sleep 120 >&-' 2>/dev/null &`
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	cmd := exec.Command("sh", append([]string{"-c", script, "sh"}, prefix...)...)
	cmd.Stdout = w
	if err := errors.Join(cmd.Run(), w.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := fmt.Fscan(r, &pid); err != nil {
		t.Skip("this user cannot make a PID namespace, or run the prefix")
	}
	m.put(pid)
	if m != noMark && !m.isPlainlyOn(pid) {
		killStray(pid)
		t.Skip("no limit is free to carry a mark")
	}
	return pid
}

func killStray(pid int) {
	for readProcess(pid).alive() {
		_ = syscall.Kill(pid, syscall.SIGKILL)
		time.Sleep(time.Millisecond)
	}
}

// startChain returns a job of one stray. Just after /proc has been listed, the stray is replaced by another, unless it has been
// killed. The chain ends before it can use up a search's passes, but is longer than a search that finds nothing.
func startChain(t *testing.T) (job *tree, newest func() *process) {
	job = &tree{root: os.Getpid(), mark: newJobMark()}
	pid, left := startStray(t, job.mark), 10
	t.Cleanup(func() { killStray(pid) })
	if readProcess(pid).descendsFromUs() {
		t.Skip("this process adopts orphans, so it can have no stray")
	}
	list := listProcesses
	t.Cleanup(func() { listProcesses = list })
	listProcesses = func() ([]int, error) {
		all, err := list()
		if p := readProcess(pid); left > 0 && p.alive() {
			pid, left = startStray(t, job.mark), left-1
			killStray(p.pid)
		}
		return all, err
	}
	return job, func() *process { return readProcess(pid) }
}

func TestForkingOrphanInAnothersPIDNamespaceIsFoundToBeKilled(t *testing.T) {
	job, newest := startChain(t)
	if survivors := job.kill(); survivors != nil || newest().alive() {
		t.Errorf("the job was taken for dead, apart from %v, and its process is in state %c", survivors, newest().state)
	}
}

func TestJobIsNotTakenForDeadIfTheSearchCannotFinish(t *testing.T) {
	list := listProcesses
	defer func() { listProcesses = list }()
	listProcesses = func() ([]int, error) { return nil, syscall.ENOMEM }
	job := &tree{root: os.Getpid(), mark: newJobMark()}
	if done, _ := job.converge(passesPerSearch, killIfAlive); done {
		t.Error("the guardian would disarm its watchdog, without having looked for strays")
	}
}

// evictStray starts another user's stray, and returns what lingers says as it kills that.
func evictStray(t *testing.T, job *tree) (lingers bool) {
	pid := startStray(t, noMark, "prlimit", fmt.Sprintf("--locks=%d:", job.mark), "setpriv", "--reuid=65534")
	defer killStray(pid)
	for deadline := time.Now().Add(45 * time.Second); time.Now().Before(deadline); { // a search fails if the numbers wrap around
		if lingers, evicted := job.lingers(); slices.Contains(evicted, pid) {
			return lingers
		}
	}
	t.Fatal("the stray was not killed")
	return false
}

func TestLockIsKeptUntilAnotherUsersOrphanIsSeenToBeDead(t *testing.T) {
	job := &tree{root: os.Getpid(), mark: newJobMark(), evicted: map[int]bool{}, evictedFirst: now() + time.Hour}
	if !evictStray(t, job) {
		t.Error("the lock would be released as the signal is sent")
	}
}

func TestAnotherUserCannotKeepTheLockWithProcessesThatAreDying(t *testing.T) {
	job := &tree{root: os.Getpid(), mark: newJobMark()}
	evictStray(t, job)
	if job.evictedFirst == 0 {
		t.Fatal("the time of the first eviction was not noted")
	}
	job.evictedFirst -= evictionTimeout
	for range 20 { // a search that fails keeps the lock too
		if !evictStray(t, job) {
			return
		}
	}
	t.Error("each new copy of the mark keeps the lock for longer")
}

// A descendant that cannot die, as in a read from a dead disk, keeps the walks busy for ever.
func TestStrayIsReachedThoughTheDescendantsNeverSettle(t *testing.T) {
	job := &tree{root: os.Getpid(), mark: newJobMark()}
	stray := startStray(t, job.mark)
	defer killStray(stray)
	descendant := exec.Command("sleep", "120")
	if err := descendant.Start(); err != nil {
		t.Fatal(err)
	}
	defer descendant.Wait()
	defer descendant.Process.Kill()
	reached := false
	job.converge(passesPerSearch, func(p, _ *process) (bool, error) {
		reached = reached || p.pid == stray
		return true, nil
	})
	if !reached {
		t.Error("the stray was left alone")
	}
}
