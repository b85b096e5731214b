package guard

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/expect"
)

const steppedHolderArg = "stepped-holder"

// A scriptedSession has a lease of an hour whenever it is safe.
type scriptedSession struct {
	mu      sync.Mutex
	state   State
	changed chan struct{}
}

func (s *scriptedSession) Err() error { return nil }

func (s *scriptedSession) Lease() (State, time.Duration, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state, time.Hour, s.changed
}

func (s *scriptedSession) become(state State) {
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.changed)
	s.state, s.changed = state, make(chan struct{})
}

// runSteppedHolder runs a job of two process groups, which prints their leaders. Descriptor 3 says what happens to its session and its clock.
func runSteppedHolder() int {
	var stepped atomic.Int64
	wallClockSteps = func() time.Duration { return time.Duration(stepped.Load()) }
	session := &scriptedSession{state: Safe, changed: make(chan struct{})}
	syscall.CloseOnExec(3)
	go func() {
		states := map[string]State{"safe": Safe, "jeopardy": Jeopardy, "expired": Ended}
		for events := bufio.NewScanner(os.NewFile(3, "events")); events.Scan(); {
			if events.Text() == "step" {
				stepped.Add(int64(2 * time.Hour))
			} else {
				session.become(states[events.Text()])
			}
		}
	}()
	result, err := Run(session, Command{
		Argv:     []string{"sh", "-c", "setsid sleep 1000 & echo $$ $!; wait"},
		Guardian: []string{os.Args[0], promptGuardianArg},
		Signals:  CatchSignals(),
		NoCgroup: true,
		Notify:   func(string) {},
	})
	if err != nil {
		return statusLost
	}
	return result.Status
}

const statusLost = 5

type steppedJob struct {
	t      *testing.T
	holder *exec.Cmd
	events *os.File
	pids   [2]int
}

func startSteppedJob(t *testing.T) *steppedJob {
	theirs, events, err := os.Pipe()
	expect.Is(t, err, nil)
	defer theirs.Close()
	j := &steppedJob{t: t, holder: exec.CommandContext(t.Context(), os.Args[0], steppedHolderArg), events: events}
	j.holder.Env, j.holder.ExtraFiles = append(os.Environ(), "GORACE=atexit_sleep_ms=0"), []*os.File{theirs}
	output := expect.That(j.holder.StdoutPipe()).OK(t)
	expect.Is(t, j.holder.Start(), nil)
	t.Cleanup(func() {
		events.Close()
		j.holder.Wait()
	})
	awaitHeldSentry(t, j.holder).Signal(syscall.SIGCONT)
	expect.That(fmt.Fscan(output, &j.pids[0], &j.pids[1])).OK(t)
	return j
}

// after waits until the events have left both processes in a state, as /proc gives it.
func (j *steppedJob) after(events string, state byte) {
	j.t.Helper()
	fmt.Fprintln(j.events, events)
	expect.Eventually(j.t, fmt.Sprintf("the job is in state %c after %q", state, events), func() bool {
		first, second := readProcess(j.pids[0]), readProcess(j.pids[1])
		if !first.alive() || !second.alive() {
			j.t.Fatalf("the job was killed after %q", events)
		}
		return first.state == state && second.state == state
	})
}

func (j *steppedJob) wantLost() {
	j.t.Helper()
	j.holder.Wait()
	expect.Equal(j.t, j.holder.ProcessState.ExitCode(), statusLost)
	expect.Equal(j.t, readProcess(j.pids[0]).alive() || readProcess(j.pids[1]).alive(), false)
}

func TestStepOfTheWallClockPausesAJobUntilTheCellAnswers(t *testing.T) {
	j := startSteppedJob(t)
	for range 2 {
		j.after("jeopardy\nstep", 'T')
		j.after("safe", 'S')
	}
	j.after("jeopardy\nstep", 'T')
	fmt.Fprintln(j.events, "expired")
	j.wantLost()
}

func TestPausedJobThatIsContinuedIsKilled(t *testing.T) {
	j := startSteppedJob(t)
	j.after("jeopardy\nstep", 'T')
	expect.Eventually(t, "the job is killed", func() bool { return syscall.Kill(j.pids[1], syscall.SIGCONT) != nil })
	j.wantLost()
}

func TestStepsBringAJobsPauseForwardButNotItsKill(t *testing.T) {
	first := *newLease(0, time.Minute)
	stepped := first.afterStep(time.Second, 10*time.Second).afterStep(2*time.Second, time.Hour)
	expect.Equal(t, stepped, lease{StopAt: first.StopAt - 10*time.Second - time.Hour, End: 2*time.Second + maxMargin, KillAt: first.StopAt, DeadBy: first.End})

	shortened := newLease(time.Second, 50*time.Second).keepingKill(stepped)
	expect.Equal(t, shortened.DeadBy, first.End)
	whole := *newLease(time.Second, time.Minute)
	expect.Equal(t, whole.keepingKill(shortened), whole)
}
