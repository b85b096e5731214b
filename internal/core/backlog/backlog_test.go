package backlog

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

// A line serves a Queue's calls in order.
type line struct {
	Queue
	now             clock.Instant
	calls           []clock.Instant
	served, refused int
	longest         time.Duration
}

// run passes the time in steps of 10 ms, in each of which so many calls are served, and then so many offered.
func (l *line) run(d time.Duration, serve int, offer func() int) {
	l.served, l.refused, l.longest = 0, 0, 0
	for end := l.now.Add(d); l.now < end; l.now = l.now.Add(10 * time.Millisecond) {
		for range min(serve, len(l.calls)) {
			waited := l.now.Sub(l.calls[0])
			l.calls = l.calls[1:]
			l.NoteServed(l.now, waited)
			l.Remove()
			l.served++
			l.longest = max(l.longest, waited)
		}
		for range offer() {
			if l.Admit(l.now) == 0 {
				l.calls = append(l.calls, l.now)
			} else {
				l.refused++
			}
		}
	}
}

func steadily(calls int) func() int { return func() int { return calls } }

func TestOnlyTheExcessIsRefused(t *testing.T) {
	for _, times := range []int{2, 3, 10} {
		l := &line{}
		l.run(20*time.Second, 10, steadily(10*times))
		if most := time.Duration(times) * MaxWait * 3 / 4; l.longest > most {
			t.Errorf("as %d times the load began, a call waited %v", times, l.longest)
		}
		l.run(10*time.Second, 10, steadily(10*times))
		if l.served != 10_000 || l.longest > MaxWait*5/4 {
			t.Errorf("at %d times the load, %d were served, after up to %v", times, l.served, l.longest)
		}
		l.run(2*MaxWait, 10, steadily(5))
		if l.run(slowWait, 10, steadily(100)); l.refused > 0 {
			t.Errorf("after %d times the load, %d of a burst were refused", times, l.refused)
		}
	}
}

func TestAQueueThatEndsByItselfRefusesNobody(t *testing.T) {
	for name, play := range map[string]func(l *line) (refused int){
		"a fixed number of callers": func(l *line) int {
			l.run(time.Minute, 10, func() int { return 20_000 - l.Len() })
			return l.refused
		},
		"such callers, answered in bulk": func(l *line) (refused int) {
			for range 20 {
				l.run(10*time.Millisecond, 550, func() int { return 1000 - l.Len() })
				refused += l.refused
				l.now = l.now.Add(2 * time.Second)
			}
			return refused
		},
		"one burst": func(l *line) int {
			l.run(500*time.Millisecond, 10, steadily(1000))
			refused := l.refused
			l.run(time.Minute, 10, steadily(5))
			return refused + l.refused
		},
		"an outage": func(l *line) int {
			l.run(time.Second, 10, steadily(9))
			l.run(20*time.Second, 0, steadily(9))
			refused := l.refused
			l.run(time.Minute, 10, steadily(9))
			return refused + l.refused
		},
		"a few that were held, and then a burst": func(l *line) int {
			l.run(100*time.Millisecond, 0, steadily(1))
			l.run(3*time.Second, 0, steadily(0))
			l.run(10*time.Millisecond, 10, steadily(1000))
			return l.refused
		},
	} {
		if refused := play(&line{}); refused > 0 {
			t.Errorf("%s: %d were refused", name, refused)
		}
	}
}

// Each call takes as long however few there are, as with slow disks. Refusals then shorten no wait.
func TestACellThatIsOnlySlowStillServesASecondsWorthAtATime(t *testing.T) {
	const perStep, stepsPerSecond = 10, 100
	for _, delay := range []time.Duration{1200 * time.Millisecond, 2500 * time.Millisecond} {
		l := &line{}
		served := 0
		for l.now < clock.Instant(2*time.Minute) {
			lately := min(time.Duration(l.now)/4, delay)
			done, _ := slices.BinarySearch(l.calls, l.now.Add(-lately)+1)
			if l.run(time.Second/stepsPerSecond, done, steadily(perStep)); l.now > clock.Instant(time.Minute) {
				served += l.served
			}
		}
		if least := int(0.7 * 60 * perStep * stepsPerSecond / delay.Seconds()); served < least {
			t.Errorf("with calls of %v, %d were served in a minute, and not %d", delay, served, least)
		}
	}
}

func TestTheQueueShrinksWithACellThatServesFarLess(t *testing.T) {
	l := &line{}
	l.run(10*time.Second, 10, steadily(30))
	l.run(30*time.Second, 1, steadily(30))
	if l.run(10*time.Second, 1, steadily(30)); l.served != 1000 || l.longest > slowCellWait*5/4 {
		t.Errorf("%d were served, after up to %v", l.served, l.longest)
	}
}
