package guard

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// FindsDescendants is whether a job includes the processes that leave the command's process group.
const FindsDescendants = true

// guardianName is a guardian's process name, by which an enclosing guardian knows it.
// Other processes are named after their files, so the slash keeps one from being taken for a guardian.
const guardianName = "bastion/guard"

// ownProgram is the file that this process runs, even if an upgrade has since replaced it.
const ownProgram = "/proc/self/exe"

const (
	// thoroughReads bounds how often a walk that freezes or kills reads the children of a process that keeps getting new ones.
	thoroughReads = 100
	// quickReads is that bound for all other walks. A list costs a read for each thread, and they must not take long.
	// The second read finds a child that the first skipped because an older one was reaped meanwhile.
	quickReads = 2
	// passesPerSearch is how often converge looks for strays although the descendants have not settled, as they may never.
	// A search of the machine costs far more than a walk, and a guardian that is short of processor time has none to waste.
	passesPerSearch = 5
	// evictionTimeout is how long the lock is kept for the death of another user's strays.
	evictionTimeout = 10 * time.Second
)

// A tree is the descendants of this process, which is a subreaper.
//
// The kernel keeps them below us, but has no call that signals them all. So we
// walk the tree, and signal each. A walk can miss a process that is forked or
// orphaned meanwhile, and so it is repeated until nothing has changed (see converge).
//
// Where the job has a cgroup that does the work, and the walk finds only the processes that have left it.
type tree struct {
	root int // this process, except in the sentry, which walks the holder's tree
	// outsiders are children of the root that are no part of the job, such as the sentry, with their start times.
	outsiders map[int]uint64
	guardian  int // zero in the guardian's own tree
	cgroup    cgroup
	mark      mark         // the job's
	group     atomic.Int64 // the command's, until it is seen to be empty

	evicted      map[int]bool  // the strays of other users that lingers has killed
	evictedFirst time.Duration // when it killed the first
}

// checkProc returns why descendants cannot be found here, if they cannot.
func checkProc() error {
	self := os.Getpid()
	if name, _ := os.Readlink("/proc/self"); name != strconv.Itoa(self) {
		return errors.New("/proc is not mounted, or belongs to another PID namespace")
	}
	if _, err := os.Stat(fmt.Sprintf("/proc/%d/task/%[1]d/children", self)); err != nil {
		return fmt.Errorf("the kernel lacks CONFIG_PROC_CHILDREN: %w", err)
	}
	return nil
}

// mayHaveBystanders reports whether this process has children, or is the first of a container, and so adopts everybody's orphans.
func mayHaveBystanders() bool {
	err := unix.Waitid(unix.P_ALL, 0, &unix.Siginfo{}, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT|unix.WALL, nil)
	return os.Getpid() == 1 || !errors.Is(err, unix.ECHILD)
}

func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

// adoptOrphans makes this process a subreaper, and returns the tree of the processes that it starts from now on.
func adoptOrphans() (*tree, error) {
	if err := checkProc(); err != nil {
		return nil, err
	}
	t := &tree{root: os.Getpid(), outsiders: map[int]uint64{}}
	for _, pid := range readProcess(t.root).children() {
		t.spare(pid)
	}
	return t, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
}

// markAsGuardian may fail without harm to this lock. An enclosing guardian then treats us as any other process.
func markAsGuardian() { _ = os.WriteFile("/proc/self/comm", []byte(guardianName), 0) }

func (t *tree) setGroup(g group)   { t.group.Store(int64(g)) }
func (t *tree) setCgroup(c cgroup) { t.cgroup = c }
func (t *tree) setMark(m mark)     { t.mark = m }

func (t *tree) setGuardian(pid int) { t.guardian = pid }

// spare notes that a child of ours is no part of the job.
func (t *tree) spare(pid int) { t.outsiders[pid] = readProcess(pid).started }

func (t *tree) isOutsider(p *process) bool {
	started, ok := t.outsiders[p.pid]
	return ok && started == p.started
}

// A visitor is given a process and its parent, and returns whether to go on to what is below it.
type visitor func(p, parent *process) bool

// walk takes one quick look at the job. It reports false if it knows that it may have missed a process.
func (t *tree) walk(visit visitor) (complete bool) {
	seen, complete := t.walkDescendants(quickReads, visit)
	return t.walkStrays(everyListedProcess, seen, visit) && complete
}

// walkDescendants visits parents before their children. It reports false if it may have missed some because a read failed.
func (t *tree) walkDescendants(reads int, visit visitor) (seen map[int]bool, complete bool) {
	self := readProcess(t.root)
	seen, queue, unread := map[int]bool{}, []*process{self}, false
	for ; len(queue) > 0; queue = queue[1:] {
		for pid := range newestChildren(queue[0], reads) {
			p := readProcess(pid)
			seen[pid] = true
			if queue[0] == self && t.isOutsider(p) {
				continue
			}
			if visit(p, queue[0]) { // mutant:L3-walkDescendants
				queue = append(queue, p)
			}
		}
		unread = unread || queue[0].unread
	}
	return seen, !unread
}

// walkStrays visits each as soon as it is found, since it may be about to fork and exit. We stand in for its parent.
func (t *tree) walkStrays(search search, seen map[int]bool, visit visitor) (complete bool) {
	self, unread := readProcess(t.root), false
	searched := t.everyStray(search, seen, func(p *process) bool {
		if !p.isThread() && !p.descendsFromUs() {
			seen[p.pid] = true
			p.nested = t.cgroup == noCgroup && t.mark.isNestedOn(p.pid)
			visit(p, self)
			unread = unread || p.unread
		}
		return true
	})
	return searched && !unread
}

// everyStray reports whether ok is true of each of the job's live processes that may not be below us, and false if it cannot tell.
// An orphan that has entered an existing PID namespace, as under nsenter, is adopted by the first process there and not by a subreaper.
//
// Without a cgroup we find those that have the job's mark, or are still in the command's process group.
// That takes a search of the machine, since the kernel has no list of either.
func (t *tree) everyStray(search search, except map[int]bool, ok func(*process) bool) bool {
	okOrNoStray := func(pid int) bool {
		p := readProcess(pid)
		stray := p.alive() && p.inInnerNamespace()
		return !p.unread && (!stray || ok(p))
	}
	if t.cgroup != noCgroup {
		return every(t.cgroup.members(), func(pid int) bool { return except[pid] || okOrNoStray(pid) })
	}
	g := t.liveGroup()
	if g == 0 && t.mark == noMark {
		return true
	}
	return search(func(pid int) bool {
		return except[pid] || (!isInOurSessionsGroup(pid, g) && !t.mark.isPlainlyOn(pid)) || okOrNoStray(pid)
	})
}

// liveGroup returns the command's group, or zero once that has been seen to be empty.
func (t *tree) liveGroup() group {
	g := group(t.group.Load())
	if g != 0 && g.empty() {
		t.group.CompareAndSwap(int64(g), 0) // its number may be given to another
		return 0
	}
	return g
}

func isInOurSessionsGroup(pid int, g group) bool {
	if g == 0 {
		return false
	}
	if theirs, _ := syscall.Getpgid(pid); group(theirs) != g {
		return false
	}
	ours, _ := unix.Getsid(0)
	theirs, _ := unix.Getsid(pid)
	return theirs == ours
}

// lingers reports whether any of the job may be left, once we have no children.
//
// Another user could copy the mark, and must not keep the lock held with it. So a stray of another user that we know
// only by its mark is killed when the rest of the job has ended, and returned as evicted. We wait for its death, before
// which it may finish a system call, and keeps its files and ports. That wait is bounded, since its user can draw it out.
func (t *tree) lingers() (lingers bool, evicted []int) {
	if t.cgroup != noCgroup {
		return t.cgroup.populated(), nil
	}
	g, foreign := t.liveGroup(), false
	onlyForeign := t.everyStray(everyProcess, nil, func(p *process) bool {
		foreign = true
		return !isInOurSessionsGroup(p.pid, g) && p.owner() != os.Geteuid()
	})
	if !onlyForeign || !foreign {
		return !onlyForeign, nil
	}
	return t.evict()
}

// evict kills the strays. It returns those that it had not killed before, and whether to look again.
func (t *tree) evict() (lingers bool, evicted []int) {
	if t.evicted == nil {
		t.evicted, t.evictedFirst = map[int]bool{}, now()
	}
	dying := false
	allKilled := t.everyStray(everyProcess, nil, func(p *process) bool {
		isNew := !t.evicted[p.pid] && !p.isThread()
		if syscall.Kill(p.pid, syscall.SIGKILL) != nil {
			return true
		}
		dying = true
		if isNew {
			t.evicted[p.pid] = true
			evicted = append(evicted, p.pid)
		}
		return true
	})
	return !allKilled || (dying && now() < t.evictedFirst+evictionTimeout), evicted
}

// newestChildren yields each child once, the newest first, and then those that have come meanwhile.
// A process that forks and exits at once, as its child will too, can be caught only while the list is fresh.
func newestChildren(parent *process, reads int) iter.Seq[int] {
	return func(yield func(int) bool) {
		seen := map[int]bool{}
		for range reads {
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

// converge walks the tree until two walks in a row find the same processes, and act has nothing to do to any
// of them, nor then to any stray. It reports whether that happened within the given
// number of walks, and which processes act was not permitted to signal.
func (t *tree) converge(passes int, act func(p, parent *process) (acted bool, err error)) (done bool, refused []int) {
	var previous map[int]bool
	for pass := range passes {
		found, busy := map[int]bool{}, false
		refused = nil
		visit := func(p, parent *process) bool {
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
		}
		seen, complete := t.walkDescendants(thoroughReads, visit)
		settled := complete && !busy && previous != nil && maps.Equal(found, previous)
		previous = maps.Clone(found)
		if settled || (pass+1)%passesPerSearch == 0 {
			complete = t.walkStrays(everyProcess, seen, visit) && complete
		}
		switch {
		case busy || !complete:
			previous = nil
			time.Sleep(min(time.Duration(pass)*100*time.Microsecond, 5*time.Millisecond))
		case settled:
			return true, refused
		}
	}
	return false, refused
}

// freeze freezes the job's cgroup, and reports whether that is known to hold the whole job.
// If a process is not in it, or /proc hides one and so its children, freeze returns that one.
//
// The guardian of a nested lock is let out, or its watchdog would kill it.
// It does nothing while its holder is frozen, except to freeze or kill its own job.
func (t *tree) freeze() (done bool, escaped int) {
	if t.cgroup.freeze(true) != nil {
		return false, 0
	}
	done, _ = t.converge(stopPasses, func(p, _ *process) (lookAgain bool, err error) {
		switch {
		case p.pid == t.guardian:
		case p.isGuardian():
			if t.cgroup.holds(p) {
				t.cgroup.release(p.pid)
			}
		case !t.cgroup.holds(p):
			latest := readProcess(p.pid) // it may have ended between the reads
			if !latest.alive() {
				return false, nil
			}
			if p.unread || latest.unread || latest.exiting {
				return true, nil
			}
			escaped = p.pid
		}
		return false, nil
	})
	return done, escaped
}

// thaw is for the guardian alone, whose watchdog covers it if it is frozen just before.
func (t *tree) thaw() bool { return t.cgroup == noCgroup || t.cgroup.freeze(false) == nil }

// kill returns when the job is dead, apart from the processes that we are not permitted to kill.
func (t *tree) kill() (survivors []int) {
	for done := false; !done; {
		t.cgroup.kill()
		wasEmpty := !t.cgroup.populated() // or a survivor may be one that is dying
		done, survivors = t.converge(stopPasses, killIfAlive)
		done = done && wasEmpty
	}
	return survivors
}

func killIfAlive(p, _ *process) (acted bool, err error) {
	if !p.alive() {
		return false, nil
	}
	return true, syscall.Kill(p.pid, syscall.SIGKILL)
}

// signal sends sig once to each process outside the given group. The job of a nested lock gets it from its own holder.
func (t *tree) signal(sig syscall.Signal, except group) {
	var pids []int
	t.walk(func(p, _ *process) bool {
		if p.group != except && !p.nested {
			pids = append(pids, p.pid)
		}
		return p.name != guardianName
	})
	for _, pid := range pids {
		_ = syscall.Kill(pid, sig)
	}
}

// unstoppedIn returns our descendants in a group, apart from its leader, that no signal has stopped.
func (t *tree) unstoppedIn(g group) (pids []int) {
	t.walkDescendants(quickReads, func(p, _ *process) bool {
		if p.group == g && p.pid != int(g) && p.state != 'T' {
			pids = append(pids, p.pid)
		}
		return true
	})
	return pids
}

// groups returns the job's own process groups, with the users whose processes are in each.
// It leaves out any group that was made outside the job, and that it merely joined.
func (t *tree) groups() map[group][]int {
	groups, members := map[group][]int{}, map[int]bool{}
	t.walk(func(p, _ *process) bool {
		if owner := p.owner(); !slices.Contains(groups[p.group], owner) {
			groups[p.group] = append(groups[p.group], owner)
		}
		members[p.pid] = true
		return true
	})
	parents, _ := syscall.Getpgid(os.Getppid())
	maps.DeleteFunc(groups, func(g group, _ []int) bool {
		return g <= 0 || g == ownGroup() || int(g) == parents || (!members[int(g)] && exists(int(g)))
	})
	return groups
}
