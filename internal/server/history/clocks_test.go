package history

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// idle lets time pass, with a Save every second.
func (r *rig) idle(d time.Duration) {
	for range d / beat {
		r.give(Save{})
		time.Sleep(beat)
	}
}

func TestATimeOnlySaysWhereTheHistoryBegins(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, c := range []struct {
		ages  []time.Duration
		first int
	}{
		{[]time.Duration{time.Hour, 0, 2 * time.Minute, 0}, 1},
		{[]time.Duration{0, 7 * 24 * time.Hour, time.Hour}, 0},
		{[]time.Duration{-year, time.Hour, 0, time.Hour}, 0},
		{[]time.Duration{time.Hour, -year, 0}, 1},
		{[]time.Duration{time.Hour, -year}, 1},
		{[]time.Duration{time.Hour, time.Hour}, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 1, Config{})
			var revisions []uint64
			for _, age := range c.ages {
				revisions = append(revisions, r.save(change{path: "/f", age: age}))
				r.idle(2 * beat)
			}
			for skipped := range revisions { // as for a later page
				q := &pb.HistoryQuery{Path: "/f", SinceTime: state.StampOf(time.Now().Add(-time.Minute)), After: pb.EndOfRevision(revisions[skipped] - 1).Proto()}
				events, err := r.members[0].ask(q)
				var got []uint64
				for _, e := range events {
					got = append(got, e.Revision)
				}
				if want := revisions[max(c.first, skipped):]; err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
					t.Errorf("with the ages %v it gives %v, %v; want %v", c.ages, got, err, want)
				}
			}
		})
	}
}

func TestAnEventFromTheFutureKeepsNoLaterOneBeyondItsAge(t *testing.T) {
	const age = 10 * time.Minute
	for _, ahead := range []time.Duration{age / 2, age, 100 * age} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 1, Config{Age: age})
			r.save(change{path: "/other", age: -ahead})
			then := r.save(put("/f", "a secret"))
			r.save(put("/f", "b"))
			r.idle(age - beat)
			wantContents(t, r.members[0], "/f", then, "a secret")
			if r.idle(age / 5); bytes.Contains(r.members[0].disk(), []byte("a secret")) {
				t.Errorf("it is still on the disk after an event from %v ahead", ahead)
			}
		})
	}
}

func TestAMasterWhoseClockIsBehindHasNoEarlierEventDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const age = 10 * time.Minute
		r := newRig(t, 1, Config{Age: age})
		then := r.save(put("/f", "a"))
		r.save(put("/f", "b"))
		r.idle(age / 2)
		for range age / 4 / beat {
			r.give(Save{}, change{path: "/other", age: 2 * age})
			time.Sleep(beat)
		}
		wantContents(t, r.members[0], "/f", then, "a")
	})
}

// The earlier events are in one file that spans no time, and nothing is saved until the clock goes wrong.
func TestAClockThatIsBehindForLongHasNoEarlierEventDropped(t *testing.T) {
	const age = 10 * time.Minute
	for _, behind := range []time.Duration{age / 4, age / 2, age, 2 * age} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 1, Config{Age: age})
			then := r.save(put("/f", "a"))
			r.save(put("/f", "b"))
			for range age / 2 / beat {
				r.give(Save{}, change{path: "/other", age: behind})
				time.Sleep(beat)
			}
			r.idle(age/2 - 10*beat)
			wantContents(t, r.members[0], "/f", then, "a")
		})
	}
}
