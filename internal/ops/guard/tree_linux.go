package guard

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// guardianName is a guardian's process name, by which an enclosing guardian knows it.
// Other processes are named after their files, so the slash keeps one from being taken for a guardian.
const guardianName = "bastion/guard"

const (
	// stopPasses bounds one attempt to stop a job that somebody keeps continuing.
	stopPasses = 100
	// childListReads bounds how often one walk reads the children of a process that keeps getting new ones.
	childListReads = 100
	// shellTimeout is how long one attempt waits for shells to stop before their jobs.
	shellTimeout = 50 * time.Millisecond
)

// A tree is the descendants of this process, which is a subreaper.
//
// The kernel keeps them below us, but has no call that signals them all. So we
// walk the tree, and signal each. A walk can miss a process that is forked or
// orphaned meanwhile, and so it is repeated until nothing has changed (see converge).
type tree struct {
	// inherited are the children that this process had before its exec, such as
	// the tee in `bastion lock ... > >(tee log)`, with their start times. They are not ours to signal.
	inherited map[int]uint64
}

// adoptOrphans makes this process a subreaper, and returns the tree of the processes that it starts from now on.
func adoptOrphans() (*tree, error) {
	self := os.Getpid()
	if name, _ := os.Readlink("/proc/self"); name != strconv.Itoa(self) {
		return nil, errors.New("/proc is not mounted, or belongs to another PID namespace")
	}
	if _, err := os.Stat(fmt.Sprintf("/proc/%d/task/%[1]d/children", self)); err != nil {
		return nil, fmt.Errorf("the kernel lacks CONFIG_PROC_CHILDREN: %w", err)
	}
	t := &tree{inherited: map[int]uint64{}}
	for _, pid := range readProcess(self).children() {
		t.inherited[pid] = readProcess(pid).started
	}
	return t, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
}

// markAsGuardian may fail without harm to this lock. An enclosing guardian then treats us as any other process.
func markAsGuardian() { _ = os.WriteFile("/proc/self/comm", []byte(guardianName), 0) }

// setGroup and awaitUnadopted are for systems where the job is only a process group.
func (*tree) setGroup(group) {}
func awaitUnadopted(group)   {}

// walk visits the processes, parents before their children. It skips what is below one for which visit returns false.
func (t *tree) walk(visit func(p, parent *process) bool) {
	for queue := []*process{readProcess(os.Getpid())}; len(queue) > 0; queue = queue[1:] {
		for pid := range newestChildren(queue[0]) {
			p := readProcess(pid)
			if started, ok := t.inherited[pid]; ok && started == p.started {
				continue
			}
			if visit(p, queue[0]) {
				queue = append(queue, p)
			}
		}
	}
}

// newestChildren yields each child once, the newest first, and then those that have come meanwhile.
// A process that forks and exits at once, as its child will too, can be caught only while the list is fresh.
func newestChildren(parent *process) iter.Seq[int] {
	return func(yield func(int) bool) {
		seen := map[int]bool{}
		for range childListReads {
			before := len(seen)
			for _, pid := range slices.Backward(parent.children()) {
				if !seen[pid] && !yield(pid) {
					return
				}
				seen[pid] = true
			}
			if len(seen) == before {
				return
			}
		}
	}
}

// converge walks the tree until two walks in a row find the same processes, and
// act has nothing to do to any. It reports whether that happened within the given
// number of walks, and which processes act was not permitted to signal.
func (t *tree) converge(passes int, act func(p, parent *process) (acted bool, err error)) (done bool, refused []int) {
	var previous map[int]bool
	for pass := range passes {
		found, busy := map[int]bool{}, false
		refused = nil
		t.walk(func(p, parent *process) bool {
			acted, err := act(p, parent)
			switch {
			case errors.Is(err, syscall.EPERM):
				refused = append(refused, p.pid)
			case parent.refused:
				// A process that we cannot stop may go on making children for ever.
			default:
				found[p.pid] = true
				busy = busy || acted
			}
			p.refused = parent.refused || errors.Is(err, syscall.EPERM)
			return true
		})
		if !busy && previous != nil && maps.Equal(found, previous) {
			return true, refused
		}
		previous = found
		if busy {
			previous = nil
			time.Sleep(min(time.Duration(pass)*100*time.Microsecond, 5*time.Millisecond))
		}
	}
	return false, refused
}

// stop stops the job.
//
// The guardian of a nested lock is left running, or its watchdog would kill it.
// It does nothing while its holder is stopped, except to stop its own job.
func (t *tree) stop() (result stopResult) {
	deadline := now() + shellTimeout
	result.stopped, result.refused = t.converge(stopPasses, func(p, parent *process) (bool, error) {
		if p.name == guardianName {
			return false, nil
		}
		// A shell that sees its foreground job stop takes the terminal away from it.
		for parent.mayControl(p) && now() < deadline && !isStopped(parent.pid) {
			time.Sleep(100 * time.Microsecond)
		}
		acted, err := p.stop()
		if err == nil && !parent.refused {
			result.wasRunning = result.wasRunning || acted
			if p.hidden() {
				result.hidden = p.pid
			}
		}
		return acted, err
	})
	return result
}

// resume continues the job, children first so that no parent sees one stopped.
// The guardian of a nested lock continues its own job, if its own lease allows.
func (t *tree) resume() {
	var pids []int
	t.walk(func(p, _ *process) bool {
		pids = append(pids, p.pid)
		return p.name != guardianName
	})
	for _, pid := range slices.Backward(pids) {
		_ = syscall.Kill(pid, syscall.SIGCONT) // it has died, or we could not stop it either
	}
}

// resumeParents continues each stopped process that has a child. It leaves the job of a nested lock to that lock's guardian.
func (t *tree) resumeParents() {
	t.walk(func(p, parent *process) bool {
		if parent.stopped() {
			_ = syscall.Kill(parent.pid, syscall.SIGCONT)
		}
		return p.name != guardianName
	})
}

// kill returns when the job is dead, apart from the processes that we are not permitted to kill.
func (t *tree) kill() (survivors []int) {
	for done := false; !done; {
		done, survivors = t.converge(stopPasses, func(p, _ *process) (bool, error) {
			if !p.alive() {
				return false, nil
			}
			return true, syscall.Kill(p.pid, syscall.SIGKILL)
		})
	}
	return survivors
}

// signal sends sig once to each process outside the given group. The job of a nested lock gets it from its own holder.
func (t *tree) signal(sig syscall.Signal, except group) {
	var pids []int
	t.walk(func(p, _ *process) bool {
		if p.group != except {
			pids = append(pids, p.pid)
		}
		return p.name != guardianName
	})
	for _, pid := range pids {
		_ = syscall.Kill(pid, sig)
	}
}

// groups returns the job's own process groups, which leaves out any that was made outside it and that it merely joined.
func (t *tree) groups() map[group]bool {
	groups, members := map[group]bool{}, map[int]bool{}
	t.walk(func(p, _ *process) bool {
		groups[p.group], members[p.pid] = true, true
		return true
	})
	parents, _ := syscall.Getpgid(os.Getppid())
	maps.DeleteFunc(groups, func(g group, _ bool) bool {
		return g <= 0 || g == ownGroup() || int(g) == parents || (!members[int(g)] && exists(int(g)))
	})
	return groups
}
