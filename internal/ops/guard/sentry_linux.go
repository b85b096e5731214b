package guard

// The sentry kills the job when the guardian dies, even if the holder is frozen or dead. It reaches what the
// tripwires do not: a new process group, and the first process of a PID namespace.
//
// It has a session of its own, which gives it a share of the processors however busy the job is. It is nobody's
// parent, because the kernel continues a stopped process group whose parent is in another session.

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// sentryName is all of the sentry's command line, so that what stops or kills every "bastion" misses it.
	sentryName = "lock-sentry"
	// sentryTimer is its descriptor of the timer that follows the guardian's watchdog.
	sentryTimer = 3
	// newestPIDs is how many of the latest process numbers each sweep tries first.
	newestPIDs = 32
	// maxEmptySweeps bounds the sweeps in a row that find nothing, on a machine where processes keep ending.
	maxEmptySweeps = 100
)

// sentryScript waits for the end of its input, and then kills and removes the cgroup, unless that has gone.
const sentryScript = `trap "" HUP INT QUIT TERM USR1 USR2
read line
for try in 1 2 3 4 5 6 7 8 9 10; do
	echo 1 >"$DIR/cgroup.kill" || exit
	find "$DIR" -depth -type d -exec rmdir {} + && exit
	sleep 1
done`

// The sentry has no arguments by which the program's main function could know it.
func init() {
	if len(os.Args) == 1 && os.Args[0] == sentryName {
		m, err := strconv.ParseInt(os.Getenv("MARK"), 10, 64)
		if err != nil {
			os.Exit(statusCannotRun)
		}
		holder, _ := strconv.Atoi(os.Getenv("HOLDER"))
		runSentry(cgroup(os.Getenv("DIR")), mark(m), holder)
		os.Exit(0)
	}
}

// startSentry does not wait for the sentry, which gets ready while the guardian starts.
//
// A cgroup gets a shell as a second sentry. That has no timer, but survives the killing of all that run our program's file.
func startSentry(c cgroup, m mark) (sentry, error) {
	fd, err := unix.TimerfdCreate(sharedClock, unix.TFD_CLOEXEC)
	if err != nil {
		return sentry{}, err
	}
	timer := os.NewFile(uintptr(fd), "sentry's timer")
	input, pipe, err := os.Pipe()
	if err != nil {
		_ = timer.Close()
		return sentry{}, err
	}
	defer input.Close()

	// With one processor Go needs the fewest threads (see reserveThreads).
	env := []string{"DIR=" + string(c), fmt.Sprint("MARK=", m), fmt.Sprint("HOLDER=", os.Getpid()), "PATH=/usr/bin:/bin", "GOMAXPROCS=1"}
	program := selfCommand([]string{sentryName})
	output, err := program.StdoutPipe()
	if err != nil {
		_, _ = timer.Close(), pipe.Close()
		return sentry{}, err
	}
	if err := startDetached(program, env, input, timer); err != nil {
		_, _ = timer.Close(), pipe.Close()
		return sentry{}, err
	}
	started := []*exec.Cmd{program}
	if shell := exec.Command("/bin/sh", "-c", sentryScript); c != noCgroup && startDetached(shell, env, input, timer) == nil {
		started = append(started, shell)
	}
	ready := make(chan bool, 1)
	go func() {
		n, _ := output.Read(make([]byte, 1))
		ready <- n == 1
	}()
	return sentry{forGuardian: []*os.File{timer, pipe}, ready: ready, dismiss: func() {
		for _, cmd := range started {
			group(cmd.Process.Pid).signal(syscall.SIGKILL)
			_ = cmd.Wait()
		}
	}}, nil
}

// startDetached starts a sentry in a session of its own. Its input also stands in for the outputs that nobody reads,
// since writes to that end of a pipe simply fail. For an output that is nil, Start would need /dev/null, which a chroot may lack.
func startDetached(cmd *exec.Cmd, env []string, input, timer *os.File) error {
	cmd.Env, cmd.Dir, cmd.Stdin, cmd.Stderr, cmd.ExtraFiles = env, "/", input, input, []*os.File{timer}
	if cmd.Stdout == nil {
		cmd.Stdout = input
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return cmd.Start()
}

func (l sentryLink) setTimer(setting *unix.ItimerSpec) {
	if l.timer == 0 {
		return
	}
	if err := unix.TimerfdSettime(l.timer, unix.TFD_TIMER_ABSTIME, setting, nil); err != nil {
		panic(fmt.Sprintf("guard: cannot set the sentry's timer: %v", err))
	}
}

func runSentry(c cgroup, m mark, holder int) {
	signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2)
	_ = os.WriteFile("/proc/self/comm", []byte(sentryName), 0)
	reserveThreads(sentryThreads)
	_, _ = syscall.Write(syscall.Stdout, []byte("\n")) // says that we are ready; fails only if the holder is dead
	if guardianFails() {
		c.kill()
		killMarked(m, 1)
		killHoldersDescendants(holder) // which must not wait for all the sweeps that follow
		killMarked(m, maxEmptySweeps)
		if procHidesProcesses() {
			killHidden(m)
		}
	}
	for try := 0; try < 100 && c.populated(); try++ {
		time.Sleep(100 * time.Millisecond)
	}
	c.remove()
}

// guardianFails waits, and reports false if the guardian writes to say that the job has ended.
// It heeds the timer as well as the end of the pipe, because a guardian needs a processor even to die.
func guardianFails() bool {
	events := []unix.PollFd{{Fd: int32(syscall.Stdin), Events: unix.POLLIN}, {Fd: sentryTimer, Events: unix.POLLIN}}
	for {
		_, err := unix.Poll(events, -1)
		if err == nil {
			return events[0].Revents&unix.POLLIN == 0
		}
		time.Sleep(time.Millisecond) // it was interrupted, or the kernel is short of memory
	}
}

// killHoldersDescendants finds those that have dropped their mark, if the holder is alive to have adopted them.
func killHoldersDescendants(holder int) {
	if os.Getppid() != holder {
		return
	}
	self := readProcess(os.Getpid())
	job := &tree{root: holder, outsiders: map[int]uint64{self.pid: self.started}}
	job.converge(stopPasses, killIfAlive)
}

// killMarked sweeps the machine's processes until two sweeps in a row show that none with the mark is left, or maxEmpty in a row
// find no new one. One that has been sent SIGKILL has no more children, so it does not matter how long it takes to die.
func killMarked(m mark, maxEmpty int) {
	var previous map[int]bool
	for clean, empty := 0, 0; clean < 2 && empty < maxEmpty; {
		killed, complete := sweep(m)
		clean++
		empty++
		if !complete {
			clean = 0
		}
		for pid := range killed {
			if !previous[pid] {
				clean, empty = 0, 0
			}
		}
		previous = killed
	}
}

// sweep kills the processes that have the mark, the newest first. It is not complete
// if one ended before we could look at it, since that one may have left a child.
func sweep(m mark) (killed map[int]bool, complete bool) {
	killed = map[int]bool{}
	killIfMarked := func(pid int) bool {
		if m.isOn(pid) && syscall.Kill(pid, syscall.SIGKILL) == nil {
			killed[pid] = true
		}
		return killed[pid]
	}
	// In a chain of processes that fork and exit, each is gone in less time than it takes to list /proc.
	last := lastPID()
	for pid := last; pid > max(last-newestPIDs, 0); pid-- {
		killIfMarked(pid)
	}
	all, err := numberedEntries("/proc")
	complete = err == nil
	for _, pid := range slices.Backward(all) {
		if !killIfMarked(pid) && !exists(pid) {
			complete = false
		}
	}
	return killed, complete
}

// procHidesProcesses reports whether /proc may leave out our own user's processes that forbid tracing.
func procHidesProcesses() bool {
	mounts, _ := os.ReadFile("/proc/self/mounts")
	return strings.Contains(string(mounts), "hidepid=")
}

// killHidden tries every process number, the newest first, until it finds no new process with the mark.
// Each round may take a few seconds, so it comes after all else.
func killHidden(m mark) {
	limit := pidLimit()
	killed := map[int]bool{}
	for before := -1; len(killed) > before; {
		before = len(killed)
		last := lastPID()
		for age := range limit {
			if pid := (last + limit - age) % limit; pid != 0 && m.isOn(pid) && syscall.Kill(pid, syscall.SIGKILL) == nil {
				killed[pid] = true
			}
		}
	}
}

// pidLimit returns a number above that of every process.
func pidLimit() int {
	const kernelsLimit = 1 << 22
	text, _ := os.ReadFile("/proc/sys/kernel/pid_max")
	if limit := numbers(strings.Fields(string(text))); len(limit) == 1 {
		return limit[0]
	}
	return kernelsLimit
}

// lastPID returns the number that the kernel last gave to a process or thread, or zero.
func lastPID() int {
	text, _ := os.ReadFile("/proc/loadavg")
	line := strings.TrimSpace(string(text))
	pid, _ := strconv.Atoi(line[strings.LastIndexByte(line, ' ')+1:])
	return pid
}
