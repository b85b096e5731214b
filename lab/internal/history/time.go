package history

import (
	"math"
	"time"
)

// A Time is nanoseconds since 1970, by a clock that is set from the wall clock
// when the process starts and is monotonic from then on.
type Time int64

// Never is later than every Time, with room to add to it.
const Never Time = math.MaxInt64 / 2

// LocalClockError bounds the difference between the clocks of two processes on
// one machine. They tick together, so it is only the error in setting them.
const LocalClockError = 10 * time.Microsecond

var origin = readBothClocks()

// readBothClocks returns a time whose wall and monotonic readings were not
// parted by an interruption.
func readBothClocks() time.Time {
	var best time.Time
	least := time.Duration(math.MaxInt64)
	for range 100 {
		before, t := time.Now(), time.Now()
		if took := t.Sub(before); took < least {
			best, least = t, took
		}
	}
	return best
}

// Now reads the clock.
func Now() Time { return At(origin).Add(time.Since(origin)) }

// At converts a wall-clock time.
func At(t time.Time) Time { return Time(t.UnixNano()) }

// Add returns the time d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time from u to t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// String gives the time of day in UTC, to match against logs.
func (t Time) String() string {
	if t >= Never {
		return "never"
	}
	return time.Unix(0, int64(t)).UTC().Format("15:04:05.000000")
}
