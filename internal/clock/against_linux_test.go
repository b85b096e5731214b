package clock

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

// Whatever befalls the machine after a reading, that never vouches for a deadline which Now has reached.
func TestAnOldReadingNeverOutlastsNow(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	span := func() time.Duration { return time.Duration(r.Int64N(1 << r.IntN(36))) }
	vouched := 0
	for range 50_000 {
		m := &machine{}
		now := m.start()
		m.holdAt = m.readings + r.IntN(6) // within the first reading: any answer is out of date if the thread is held after it
		m.holdFor = span()
		old := reading{m.read(&m.wall), m.read(&m.monotonic), Instant(now())}
		for range r.IntN(4) {
			switch d := span(); r.IntN(4) {
			case 0:
				m.run(d)
			case 1: // slowed as much as Linux allows
				m.run(d * 3 / 4)
				m.raw += d / 4
			case 2:
				m.suspend(d)
			case 3:
				m.wall += d - span()
			}
		}
		wall, monotonic, exact := m.wall, m.monotonic, Instant(now())
		if old.isSurelyBefore(exact, wall, monotonic) {
			t.Fatalf("%+v says that %v is still ahead on %+v", old, exact, m)
		}
		if old.isSurelyBefore(exact.Add(time.Second), wall, monotonic) {
			vouched++
		}
	}
	if vouched < 25_000 {
		t.Errorf("only %d readings could vouch for a deadline a second ahead", vouched)
	}
}

func TestNowAgainstAsksTheKernelOnlyNearItsDeadline(t *testing.T) {
	asked := 0
	for range 1000 {
		last := lastReading.Load()
		NowAgainst(Now().Add(time.Hour))
		if lastReading.Load() != last {
			asked++
		}
	}
	if asked > 500 { // a thread that is held within time.Now must ask
		t.Errorf("it asked %d times in 1000", asked)
	}
	if deadline := Now(); NowAgainst(deadline) < deadline {
		t.Error("a deadline that has passed seems to be ahead")
	}
}

func TestNowAgainstFollowsSimulatedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Minute)
		if got, want := NowAgainst(Never), Now(); got != want {
			t.Errorf("it is %v, not %v", got, want)
		}
	})
}
