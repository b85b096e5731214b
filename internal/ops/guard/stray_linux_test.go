package guard

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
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
	_ = syscall.Kill(pid, syscall.SIGKILL)
	for readProcess(pid).alive() {
		time.Sleep(time.Millisecond)
	}
}

// Each process of the chain is replaced by the next just after /proc has been listed.
func TestForkingOrphanInAnothersPIDNamespaceIsFoundToBeStopped(t *testing.T) {
	job := &tree{root: os.Getpid(), mark: newJobMark()}
	pid := startStray(t, job.mark)
	defer func() { killStray(pid) }()
	if len(job.strays(nil)) == 0 {
		t.Skip("here even a stray that stays is not found, as when this process adopts orphans")
	}
	list := listProcesses
	defer func() { listProcesses = list }()
	listProcesses = func() ([]int, error) {
		all, err := list()
		previous := pid
		pid = startStray(t, job.mark)
		killStray(previous)
		return all, err
	}
	knownbug.Expect(t, func() error {
		if len(job.strays(nil)) == 0 {
			return errors.New("one process of the chain ran throughout the search, which found none")
		}
		return nil
	})
}
