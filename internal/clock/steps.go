package clock

// A virtual machine that is paused or migrated may lose that time on all of its clocks. The only sign of
// it comes when a guest agent or a time daemon steps the wall clock forward. A step may also mend a mere
// error of that clock, so Now does not count it: a master would end leases that still run. A client does (L2).

import (
	"sync"
	"sync/atomic"
	"time"
)

// minStep is the least that counts. Python's client has the same, which must be well above a tick of Windows.
const minStep = 100 * time.Millisecond

// Stepped returns how far the wall clock has been stepped forward in all, as of the latest Now or NowAgainst. It never falls.
func Stepped() time.Duration { return time.Duration(wallSteps.total.Load()) }

var wallSteps = newStepMeter(wall, unstepped)

func wall() time.Duration { return time.Duration(time.Now().UnixNano()) }

// A stepMeter adds up the forward steps of the wall clock.
type stepMeter struct {
	wall, unstepped func() time.Duration // the second is slewed like the first, and goes on in a suspension

	total atomic.Int64
	skew  atomic.Int64 // as in a steadyClock, when offset was last measured

	measuring sync.Mutex
	offset    time.Duration // wall less unstepped, after the last step either way
}

func newStepMeter(wall, unstepped func() time.Duration) *stepMeter {
	m := &stepMeter{wall: wall, unstepped: unstepped}
	m.offset = m.readOffset()
	return m
}

// readOffset is right however long the thread is held between its readings.
func (m *stepMeter) readOffset() time.Duration {
	for {
		before, wall, after := m.unstepped(), m.wall(), m.unstepped()
		if after-before <= minStep/10 {
			return wall - after
		}
	}
}

// observe takes the difference between the wall clock and the monotonic one, which every step changes.
func (m *stepMeter) observe(skew time.Duration) {
	if (skew - time.Duration(m.skew.Load())).Abs() <= minStep/10 {
		return
	}
	m.measuring.Lock()
	defer m.measuring.Unlock()
	if step := m.readOffset() - m.offset; step.Abs() > minStep {
		m.offset += step
		m.total.Add(int64(max(step, 0)))
	}
	m.skew.Store(int64(skew))
}
