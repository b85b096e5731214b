package guard

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// startStray returns a process with the mark, which is in a PID namespace of its own and no descendant of ours.
func startStray(t *testing.T, m mark) (pid int) {
	const script = `unshare --pid --fork sh -c 'read self rest </proc/self/stat; echo $self; exec sleep 120 >&-' 2>/dev/null &`
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	cmd := exec.Command("sh", "-c", script)
	cmd.Stdout = w
	if err := errors.Join(cmd.Run(), w.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := fmt.Fscan(r, &pid); err != nil {
		t.Skip("this user cannot make a PID namespace")
	}
	m.put(pid)
	return pid
}

func killStray(pid int) {
	for readProcess(pid).alive() {
		_ = syscall.Kill(pid, syscall.SIGKILL)
		time.Sleep(time.Millisecond)
	}
}

// startChain returns a job of one stray. Just after /proc has been listed, the stray is replaced by another, unless it has been
// stopped or killed. The chain ends before it can use up a search's passes, but is longer than a search that finds nothing.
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
		if p := readProcess(pid); left > 0 && p.alive() && p.mayRun() {
			pid, left = startStray(t, job.mark), left-1
			killStray(p.pid)
		}
		return all, err
	}
	return job, func() *process { return readProcess(pid) }
}

func TestForkingOrphanInAnothersPIDNamespaceIsFoundToBeStopped(t *testing.T) {
	job, newest := startChain(t)
	var result stopResult
	for !result.stopped { // as the guardian tries again, with its watchdog armed
		result = job.stop(stopPasses)
	}
	for deadline := time.Now().Add(45 * time.Second); !newest().stopped(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the job was taken for stopped, and its process is in state %c", newest().state)
		}
	}
}

func TestForkingOrphanInAnothersPIDNamespaceIsFoundToBeKilled(t *testing.T) {
	job, newest := startChain(t)
	if survivors := job.kill(); survivors != nil || newest().alive() {
		t.Errorf("the job was taken for dead, apart from %v, and its process is in state %c", survivors, newest().state)
	}
}

func TestJobIsNotTakenForStoppedIfTheSearchCannotFinish(t *testing.T) {
	list := listProcesses
	defer func() { listProcesses = list }()
	listProcesses = func() ([]int, error) { return nil, syscall.ENOMEM }
	job := &tree{root: os.Getpid(), mark: newJobMark()}
	if job.stop(restopPasses).stopped {
		t.Error("the guardian would disarm its watchdog, without having looked for strays")
	}
}
