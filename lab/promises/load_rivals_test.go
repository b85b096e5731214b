//go:build linux

package promises

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Rivals are processes that compete for one lock. They all write to one pipe, so
// the order of its lines is the order in which they acted. In a cell with short
// leases, the holder is frozen or killed again and again.
type rivals struct {
	*load
	processes [3]atomic.Pointer[os.Process]
	latest    atomic.Pointer[holder] // the highest that has acted
	takeovers atomic.Int64           // how often the lock moved from a holder that was still frozen
	lines     atomic.Int64
	exits     record[int]
}

// A holder is a rival's index, with the number of its sequencer.
type holder struct {
	Rival  int
	Number uint64
}

// startRivals keeps each rival's command running. It gives their lines to parse, which says who wrote each.
func (l *load) startRivals(command func(rival int) *exec.Cmd, parse func(line string) (holder, error)) *rivals {
	r := &rivals{load: l}
	r.latest.Store(new(holder))
	lines, out, err := os.Pipe()
	must(l.t, err)
	var running sync.WaitGroup
	for i := range r.processes {
		running.Go(func() { r.keepRunning(i, command, out) })
	}
	l.running.Go(func() { r.readLines(lines, parse) })
	l.running.Go(func() {
		for !l.stopping.Load() {
			lines := r.lines.Load()
			time.Sleep(rand.N(time.Second))
			if l.cell.setup == shortLeases && r.lines.Load() > lines { // only a holder that is at work
				r.disturbHolder()
			}
		}
		running.Wait()
		out.Close()
	})
	return r
}

func (r *rivals) readLines(lines *os.File, parse func(string) (holder, error)) {
	defer lines.Close()
	for scanner := bufio.NewScanner(lines); scanner.Scan(); {
		r.lines.Add(1)
		h, err := parse(scanner.Text())
		if err != nil {
			r.t.Errorf("a rival wrote %q: %v", scanner.Text(), err)
		} else if h.Number > r.latest.Load().Number {
			r.latest.Store(&h)
		}
	}
}

func (r *rivals) keepRunning(i int, command func(int) *exec.Cmd, out *os.File) {
	for !r.stopping.Load() {
		cmd := command(i)
		cmd.Stdout, cmd.Env = out, append(cmd.Environ(), "GOMAXPROCS=2")
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := cmd.Start(); err != nil {
			r.t.Error(err)
			return
		}
		r.processes[i].Store(cmd.Process)
		exited := later(func() (struct{}, error) { return struct{}{}, cmd.Wait() })
		for len(exited) == 0 && !r.stopping.Load() {
			time.Sleep(20 * time.Millisecond)
		}
		_ = cmd.Process.Kill() // it has usually exited
		<-exited
		r.exits.add(cmd.ProcessState.ExitCode())
	}
}

// disturbHolder kills the holder, or freezes it: for about a lease, or until another has the lock.
func (r *rivals) disturbHolder() {
	h := r.latest.Load()
	process := r.processes[h.Rival].Load()
	kind := rand.N(6)
	if kind == 0 {
		_ = process.Kill() // it may have exited
		return
	}
	if process.Signal(syscall.SIGSTOP) != nil {
		return
	}
	defer process.Signal(syscall.SIGCONT)
	frozen, length := time.Now(), 10*r.cell.lease
	if kind < 3 {
		length = r.cell.lease/2 + rand.N(r.cell.lease)
	}
	for time.Since(frozen) < length && r.latest.Load() == h && !r.stopping.Load() {
		time.Sleep(20 * time.Millisecond)
	}
	// A lock that moves at once had been released before the freeze.
	if r.latest.Load() != h && time.Since(frozen) > r.cell.lease/4 {
		r.takeovers.Add(1)
	}
	time.Sleep(rand.N(200 * time.Millisecond))
}

// awaitProgress waits for a new holder and, with short leases, for one to have succeeded a frozen holder.
func (r *rivals) awaitProgress() {
	r.t.Helper()
	before := r.latest.Load()
	eventually(r.t, "the rivals' lock moves", func() bool {
		return r.latest.Load() != before && (r.cell.setup != shortLeases || r.takeovers.Load() > 0)
	})
}

// exitCounts says how often each exit status was seen. That of a killed process is -1.
func (r *rivals) exitCounts() map[int]int {
	counts := map[int]int{}
	for _, status := range r.exits.entries {
		counts[status]++
	}
	return counts
}

// goesBack finds a holder that acted after a later one had, or two with one number.
func goesBack(acts []holder) error {
	for i := 1; i < len(acts); i++ {
		if a, b := acts[i-1], acts[i]; b.Number <= a.Number && a != b {
			return fmt.Errorf("%+v acted after %+v", b, a)
		}
	}
	return nil
}
