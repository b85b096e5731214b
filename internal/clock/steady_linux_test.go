package clock

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A machine has clocks that a test moves. It can hold the thread that reads them before any one reading.
type machine struct {
	raw, monotonic, wall, slept time.Duration

	readings int
	holdAt   int // the reading before which the thread is held
	holdFor  time.Duration
}

func (m *machine) run(d time.Duration) { m.raw, m.monotonic, m.wall = m.raw+d, m.monotonic+d, m.wall+d }

func (m *machine) suspend(d time.Duration) { m.slept, m.wall = m.slept+d, m.wall+d }

func (m *machine) read(clocks ...*time.Duration) (sum time.Duration) {
	m.readings++
	if m.readings == m.holdAt {
		m.run(m.holdFor)
	}
	for _, c := range clocks {
		sum += *c
	}
	return sum
}

// start returns what Now would do on this machine.
func (m *machine) start() (now func() time.Duration) {
	c := newSteadyClock(kernelClocks{
		raw:       func() time.Duration { return m.read(&m.raw) },
		monotonic: func() time.Duration { return m.read(&m.monotonic) },
		boot:      func() time.Duration { return m.read(&m.monotonic, &m.slept) },
	})
	return func() time.Duration { return c.elapsed(m.read(&m.wall) - m.read(&m.monotonic)) }
}

// check takes each step in turn, and compares the time that then seems to have passed with the truth.
func (m *machine) check(t *testing.T, allowed time.Duration, steps ...func()) {
	t.Helper()
	now := m.start()
	first := now()
	began := m.raw + m.slept
	for i, step := range steps {
		step()
		got := now() - first
		if want := m.raw + m.slept - began; (got - want).Abs() > allowed {
			t.Fatalf("step %d, held for %v at reading %d: %v seem to have passed, not %v", i, m.holdFor, m.holdAt, got, want)
		}
	}
}

func TestSleepCountsAndWallClockJumpsDoNot(t *testing.T) {
	m := &machine{slept: time.Hour}
	m.check(t, 0,
		func() { m.run(time.Second) },
		func() { m.wall += time.Hour },
		func() { m.wall -= 48 * time.Hour },
		func() { m.suspend(time.Minute) },
		func() { m.suspend(time.Minute); m.wall -= time.Hour },
		func() { m.run(time.Second) },
	)
}

func TestThreadThatIsHeldBetweenAnyTwoReadingsDoesNotMoveTheClock(t *testing.T) {
	for _, holdFor := range []time.Duration{tolerance / 2, tolerance, 2 * tolerance, 5 * time.Second} {
		for holdAt, reached := 1, true; reached; holdAt++ {
			awake := &machine{slept: time.Hour, holdAt: holdAt, holdFor: holdFor}
			jump := func() { awake.wall += time.Hour }
			awake.check(t, 0, jump, func() {}, jump, jump)

			m := &machine{slept: time.Hour, holdAt: holdAt, holdFor: holdFor}
			sleep := func() { m.suspend(time.Minute) }
			m.check(t, tolerance, sleep, func() {}, sleep, sleep)
			reached = m.readings >= holdAt
		}
	}
}

func TestSlewingDoesNotChangeTheRate(t *testing.T) {
	m := &machine{}
	slew := func(by time.Duration) func() {
		return func() {
			m.run(12 * time.Second)
			m.monotonic, m.wall = m.monotonic+by, m.wall+by
		}
	}
	m.check(t, 0, slew(time.Second), slew(-time.Second), slew(-time.Second), func() { m.suspend(time.Minute) })
}

// The process has more threads than CPUs, so each often waits for its turn among the real readings.
func TestBusyProcessFindsNoSuspension(t *testing.T) {
	threads := 2 * runtime.NumCPU()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threads))
	c, began := newSteadyClock(process.kernel), time.Now()
	var busy sync.WaitGroup
	for range threads {
		busy.Go(func() {
			for skew := time.Hour; time.Since(began) < 300*time.Millisecond; skew = -skew {
				c.elapsed(skew)
			}
		})
	}
	busy.Wait()
	// In this order a pause can only add to the difference, which is therefore an upper bound.
	mostSlept := -read(unix.CLOCK_MONOTONIC) + read(unix.CLOCK_BOOTTIME) - c.sleptAtStart
	if slept := time.Duration(c.slept.Load()); slept > mostSlept {
		t.Errorf("the clock has jumped ahead by %v", slept)
	}
}

func BenchmarkNow(b *testing.B) {
	for b.Loop() {
		Now()
	}
}
