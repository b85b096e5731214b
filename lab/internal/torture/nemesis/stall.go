package nemesis

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// A sleep or a sync that takes longer than its limit is a stall, from the limit on.
const (
	wakePace, wakeLimit = 5 * time.Millisecond, 25 * time.Millisecond
	syncPace, syncLimit = 50 * time.Millisecond, 200 * time.Millisecond
)

// A stallMeter measures when the machine fails to keep up: when this process is
// woken late, or waits for the disk that the replicas use. It asks the cell
// nothing, and no fault touches it, so an outage cannot pass for a stall.
type stallMeter struct {
	file    *os.File
	stop    context.CancelFunc
	running sync.WaitGroup
	failure error // of the disk; read once running is over

	mu     sync.Mutex
	stalls record.Stalls
}

func startStallMeter(dir string) (*stallMeter, error) {
	file, err := os.CreateTemp(dir, "stalls-")
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	m := &stallMeter{file: file, stop: stop}
	m.running.Go(func() {
		for last := history.Now(); sleep(ctx, wakePace); {
			last = m.note(last.Add(wakeLimit))
		}
	})
	m.running.Go(func() {
		for m.failure == nil && sleep(ctx, syncPace) {
			began := history.Now()
			_, err := file.Write([]byte{0})
			m.failure = errors.Join(err, file.Sync())
			m.note(began.Add(syncLimit))
		}
	})
	return m, nil
}

// note takes the end of something that should have ended by due, and returns the time.
func (m *stallMeter) note(due history.Time) history.Time {
	now := history.Now()
	if now > due {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.stalls = append(m.stalls, record.Span{From: due, To: now})
	}
	return now
}

// measured returns the stalls that have ended.
func (m *stallMeter) measured() record.Stalls {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.SortedFunc(slices.Values(m.stalls), func(a, b record.Span) int { return cmp.Compare(a.From, b.From) })
}

// outlast waits until the machine has kept up for d, or for RecoverWithin if it never does.
func (m *stallMeter) outlast(ctx context.Context, d time.Duration) {
	for span := (record.Span{From: history.Now()}); sleep(ctx, pollPace); {
		span.To = history.Now()
		if passed := span.To.Sub(span.From); passed-m.measured().Within(span) >= d || passed >= RecoverWithin {
			return
		}
	}
}

func (m *stallMeter) close() error {
	m.stop()
	m.running.Wait()
	return errors.Join(m.failure, m.file.Close(), os.Remove(m.file.Name()))
}
