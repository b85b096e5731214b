package guard

import (
	"debug/buildinfo"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// flagExiting is the kernel's PF_EXITING.
const flagExiting = 4

// A process is what /proc said of one at some moment. If /proc said nothing,
// because the process has gone or is hidden from us, it has only a pid.
type process struct {
	pid int
	stat
	refused bool // we are not permitted to signal it, or one of its ancestors
	nested  bool // it is a stray of a nested lock's job, and so not ours to signal
	unread  bool // a read of /proc failed for a reason that may pass, so we may have missed a thread or a child
}

// A stat has the fields that we use from the stat file of a process or thread; see proc_pid_stat(5).
type stat struct {
	name    string
	state   byte // zero if the file could not be read
	parent  int
	group   group
	session int
	hasTTY  bool
	threads int
	exiting bool
	started uint64
}

// read returns a file of the process, or the empty string. A walk reads several for each thread of
// the job while the lease runs out, and os.ReadFile would make twice as many system calls.
func (p *process) read(path string) string {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		p.noteFailure(err)
		return ""
	}
	defer unix.Close(fd)
	text := make([]byte, 0, 512)
	for {
		n, err := unix.Read(fd, text[len(text):cap(text)])
		if n <= 0 {
			p.noteFailure(err)
			return string(text)
		}
		text = slices.Grow(text[:len(text)+n], 1)
	}
}

// noteFailure disregards the errors that mean that a process or thread has gone, or is hidden.
func (p *process) noteFailure(err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ESRCH) && !errors.Is(err, fs.ErrPermission) {
		p.unread = true
	}
}

func (p *process) file(name string) string { return p.read(fmt.Sprintf("/proc/%d/%s", p.pid, name)) }
func (p *process) thread(tid int) stat     { return parseStat(p.read(p.threadDir(tid) + "/stat")) }

func parseStat(text string) stat {
	// The name is in parentheses, and may contain any character.
	from, to := strings.IndexByte(text, '('), strings.LastIndexByte(text, ')')
	fields := strings.Fields(text[to+1:])
	if from < 0 || to < from || len(fields) < 20 {
		return stat{}
	}
	field := func(number int) uint64 { // as the manual numbers them
		n, _ := strconv.ParseUint(fields[number-3], 10, 64)
		return n
	}
	return stat{
		name: text[from+1 : to], state: fields[0][0], parent: int(field(4)), group: group(field(5)), session: int(field(6)),
		exiting: field(9)&flagExiting != 0, threads: int(field(20)), started: field(22), hasTTY: field(7) != 0,
	}
}

func (s stat) dead() bool { return s.state == 'Z' || s.state == 'X' }

func readProcess(pid int) *process {
	p := &process{pid: pid}
	p.stat = parseStat(p.file("stat"))
	return p
}

// isSuspended reports whether a process on a terminal has been stopped by a signal.
func isSuspended(pid int) bool {
	p := readProcess(pid)
	return p.hasTTY && p.state == 'T'
}

func (p *process) threadDir(tid int) string { return fmt.Sprintf("/proc/%d/task/%d", p.pid, tid) }

func (p *process) threadIDs() []int {
	if p.threads == 1 {
		return []int{p.pid}
	}
	tids, err := numberedEntries(fmt.Sprintf("/proc/%d/task", p.pid))
	p.noteFailure(err)
	return tids
}

func numberedEntries(path string) ([]int, error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	return numbers(names), err
}

// children asks every thread, since the kernel lists a child under the one that forked it.
// The first thread adopts the orphans. It is asked last, so that its list is the freshest.
func (p *process) children() (pids []int) {
	for _, tid := range slices.Backward(p.threadIDs()) {
		pids = append(pids, numbers(strings.Fields(p.read(p.threadDir(tid)+"/children")))...)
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
		thread := p.thread(tid)
		return thread.state != 0 && !thread.dead()
	})
}

// isOurZombie reports whether pid is a child of ours that has ended. It needs no /proc, and reaps nothing.
func isOurZombie(pid int) bool {
	var info unix.Siginfo
	err := unix.Waitid(unix.P_PID, pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
	return err == nil && info.Signo != 0
}

// isGuardian reports whether p is the guardian of a nested lock. Any process can take the
// name, so it must also run our program, although that may be another copy or release.
func (p *process) isGuardian() bool {
	if p.name != guardianName {
		return false
	}
	theirs := fmt.Sprintf("/proc/%d/exe", p.pid)
	return sameFile(theirs, ownProgram) || sameMainPackage(theirs)
}

func sameFile(a, b string) bool {
	first, errFirst := os.Stat(a)
	second, errSecond := os.Stat(b)
	return errFirst == nil && errSecond == nil && os.SameFile(first, second)
}

func sameMainPackage(program string) bool {
	ours, known := debug.ReadBuildInfo()
	theirs, err := buildinfo.ReadFile(program)
	return known && err == nil && theirs.Path == ours.Path
}

// owner returns the process's effective user, or ours if it has gone.
func (p *process) owner() int {
	var info unix.Stat_t
	if unix.Stat(fmt.Sprintf("/proc/%d", p.pid), &info) != nil {
		return os.Getuid()
	}
	return int(info.Uid)
}

// inInnerNamespace reports whether p is in a PID namespace below ours, and so has several numbers.
func (p *process) inInnerNamespace() bool {
	_, rest, _ := strings.Cut(p.file("status"), "\nNSpid:")
	line, _, _ := strings.Cut(rest, "\n")
	return len(strings.Fields(line)) > 1
}

// isThread reports whether p's number is that of a later thread of some process, which /proc answers for but does not list.
func (p *process) isThread() bool { return errors.Is(unix.Tgkill(p.pid, p.pid, 0), syscall.ESRCH) }

// descendsFromUs reports false for a process that has gone.
func (p *process) descendsFromUs() bool {
	ancestor := p
	for ancestor.parent > 0 && ancestor.parent != os.Getpid() {
		ancestor = readProcess(ancestor.parent)
	}
	if ancestor != p && ancestor.state == 0 && !exists(ancestor.pid) {
		return readProcess(p.pid).descendsFromUs() // somebody else has just adopted it
	}
	return ancestor.parent == os.Getpid()
}
