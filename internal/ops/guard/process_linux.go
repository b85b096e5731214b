package guard

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// A process is what /proc said of one at some moment. If /proc said nothing,
// because the process has gone or is hidden from us, it has only a pid.
type process struct {
	pid int
	stat
	refused bool // we are not permitted to signal it, or one of its ancestors
}

// A stat has the fields that we use from the stat file of a process or thread; see proc_pid_stat(5).
type stat struct {
	name    string
	state   byte // zero if the file could not be read
	group   group
	session int
	threads int
	started uint64
	pending uint64 // the signals that wait for this thread, with signal 1 in the lowest bit
}

func readStat(dir string) stat {
	text, _ := os.ReadFile(dir + "/stat")
	return parseStat(string(text))
}

func parseStat(text string) stat {
	// The name is in parentheses, and may contain any character.
	from, to := strings.IndexByte(text, '('), strings.LastIndexByte(text, ')')
	fields := strings.Fields(text[to+1:])
	if from < 0 || to < from || len(fields) < 29 {
		return stat{}
	}
	field := func(number int) uint64 { // as the manual numbers them
		n, _ := strconv.ParseUint(fields[number-3], 10, 64)
		return n
	}
	return stat{
		name: text[from+1 : to], state: fields[0][0], group: group(field(5)), session: int(field(6)),
		threads: int(field(20)), started: field(22), pending: field(31),
	}
}

func (s stat) stopped() bool { return s.state == 'T' || s.state == 't' }
func (s stat) dead() bool    { return s.state == 'Z' || s.state == 'X' }

// mayRun reports whether a thread may execute another instruction of its program.
// One with a SIGSTOP pending will not, however long it waits for a disk or a processor.
func (s stat) mayRun() bool {
	return !s.stopped() && !s.dead() && s.pending&(1<<(syscall.SIGSTOP-1)) == 0
}

func readProcess(pid int) *process {
	return &process{pid: pid, stat: readStat("/proc/" + strconv.Itoa(pid))}
}

func isStopped(pid int) bool { return readProcess(pid).stopped() }

func (p *process) threadDir(tid int) string { return fmt.Sprintf("/proc/%d/task/%d", p.pid, tid) }

func (p *process) threadIDs() []int {
	if p.threads == 1 {
		return []int{p.pid}
	}
	dir, err := os.Open(fmt.Sprintf("/proc/%d/task", p.pid))
	if err != nil {
		return nil
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(0)
	return numbers(names)
}

// children asks every thread, since the kernel lists a child under the one that forked it.
func (p *process) children() (pids []int) {
	for _, tid := range p.threadIDs() {
		text, _ := os.ReadFile(p.threadDir(tid) + "/children")
		pids = append(pids, numbers(strings.Fields(string(text)))...)
	}
	return pids
}

func numbers(words []string) (result []int) {
	for _, word := range words {
		if n, err := strconv.Atoi(word); err == nil && n > 0 {
			result = append(result, n)
		}
	}
	return result
}

// alive looks at every thread, since the state of a process is only that of its first.
func (p *process) alive() bool {
	if p.state == 0 {
		return exists(p.pid) && !isOurZombie(p.pid)
	}
	return !p.dead() || slices.ContainsFunc(p.threadIDs(), func(tid int) bool {
		thread := readStat(p.threadDir(tid))
		return thread.state != 0 && !thread.dead()
	})
}

// isOurZombie reports whether pid is a child of ours that has ended. It needs no /proc, and reaps nothing.
func isOurZombie(pid int) bool {
	var info unix.Siginfo
	err := unix.Waitid(unix.P_PID, pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
	return err == nil && info.Signo != 0
}

// hidden reports whether p exists although /proc says nothing of it, and so nothing of its children.
// With the mount option hidepid that is true of a process that forbids tracing, such as ssh-agent.
func (p *process) hidden() bool {
	return p.state == 0 && readProcess(p.pid).state == 0 && p.alive()
}

// mayControl reports whether p could be a shell of which child is a job.
func (p *process) mayControl(child *process) bool {
	return p.pid != os.Getpid() && p.name != guardianName && p.session == child.session && p.group != child.group && child.mayRun()
}

// stop sends SIGSTOP to each thread that may run, and reports whether there was one. A signal to the
// process would go to one thread, and the others would run on for as long as that one is stuck in the kernel.
func (p *process) stop() (acted bool, err error) {
	if p.state == 0 {
		return false, syscall.Kill(p.pid, syscall.SIGSTOP)
	}
	for _, tid := range p.threadIDs() {
		thread := p.stat
		if tid != p.pid {
			thread = readStat(p.threadDir(tid))
		}
		if thread.mayRun() {
			acted = true
			err = errors.Join(err, unix.Tgkill(p.pid, tid, syscall.SIGSTOP))
		}
	}
	return acted, err
}
