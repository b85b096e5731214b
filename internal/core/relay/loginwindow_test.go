package relay

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// settle answers Opens, each after a time that depends on the window, and returns the last of those.
func (w *loginWindow) settle(crowd int, delay func(size float64) time.Duration) time.Duration {
	for range 5000 {
		w.adjust(0, delay(w.size), time.Millisecond, crowd)
	}
	return delay(w.size)
}

// The queue is in the log and the proxies, so credit says nothing of it.
func TestACrowdAddsLittleToTheDelayThatItFound(t *testing.T) {
	const cost = 500 * time.Microsecond
	for _, found := range []time.Duration{time.Millisecond, 50 * time.Millisecond} {
		w := loginWindow{size: firstLoginWindow}
		took := w.settle(16_000, func(size float64) time.Duration { return found + time.Duration(size)*cost })
		if added := took - found; added < pb.QueueTarget || added > 3*pb.QueueTarget {
			t.Errorf("it found %v, and added %v", found, added)
		}
	}
}

func TestACellThatSlowsDuringACrowdStillLetsItIn(t *testing.T) {
	const crowd = 16_000
	w := loginWindow{size: firstLoginWindow}
	w.settle(crowd, func(float64) time.Duration { return time.Millisecond })
	took := w.settle(crowd, func(float64) time.Duration { return 100 * time.Millisecond })
	if all := time.Duration(crowd/w.size) * took; all > 21*time.Second {
		t.Errorf("with a window of %.0f it would take %v", w.size, all)
	}
}
