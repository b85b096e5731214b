package history

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallowmere/bastion/internal/pb"
)

const purgeID = 9

// logPurge has a secret replaced, and logs its purge.
func (r *rig) logPurge() {
	r.save(put("/keys/db", "hunter2"))
	r.save(put("/keys/db", "rotated"))
	r.give(Save{}, change{op: pb.HistoryEvent_PURGE, path: "/keys", act: purgeID})
}

// purges asks so many times, as a client would, and reports whether the purge has returned.
func (m *member) purges(attempts int) bool {
	for range attempts {
		call := &pb.HistoryCall{Query: &pb.HistoryQuery{Path: "/keys", Purge: purgeID}, Principal: administrator}
		if m.Serve(m.rig.t.Context(), call).Error == nil {
			return true
		}
		time.Sleep(poll)
	}
	return false
}

// slowDown restarts a member on a disk whose operations of one kind take as long as the returned number says.
func (m *member) slowDown(kind errorfs.OpKind) *atomic.Int64 {
	var delay atomic.Int64
	m.stop()
	m.cfg.FS = errorfs.Wrap(m.cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind {
			time.Sleep(time.Duration(delay.Load()))
		}
		return nil
	}))
	m.start()
	return &delay
}

func TestAPurgeWaitsForASlowReplicaThatAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, Config{})
		slow := r.members[2]
		slow.slowDown(errorfs.OpRemove).Store(int64(10 * beat))
		r.logPurge()
		if !r.members[0].purges(10) || bytes.Contains(slow.disk(), []byte("hunter2")) {
			t.Error("the purge has not returned, or has left the secret")
		}
	})
}

func TestAPurgeOutwaitsThePagesThatProxiesShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, Config{})
		r.logPurge()
		if began := time.Now(); !r.members[0].purges(3) || time.Since(began) < pb.SharedPageLife {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestAPurgeNeedsAMajorityOfTheVoters(t *testing.T) {
	for _, test := range []struct {
		learners, down string
		returns        bool
	}{{"de", "bc", false}, {"ab", "cd", false}, {"de", "cde", true}} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 5, Config{})
			for _, m := range r.members {
				if m.isLearner = strings.Contains(test.learners, m.name); strings.Contains(test.down, m.name) {
					m.stop()
				}
			}
			r.logPurge()
			if got := r.members[0].purges(5); got != test.returns {
				t.Errorf("%+v: got %v", test, got)
			}
		})
	}
}

func TestAPurgeErasesButFailsWhileAReplicasFeedsMayIgnoreIt(t *testing.T) {
	for _, test := range []struct{ isBelow9, isOld, isDown, returns bool }{
		{isBelow9: true, isOld: true},
		{isBelow9: true, isDown: true},
		{isBelow9: true, returns: true},
		{isDown: true, returns: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 3, Config{})
			asked, other := r.members[0], r.members[2]
			asked.isBelow9, other.isOld = test.isBelow9, test.isOld
			if test.isDown {
				other.stop()
			}
			r.logPurge()
			if got := asked.purges(5); got != test.returns || bytes.Contains(r.members[1].disk(), []byte("hunter2")) {
				t.Errorf("%+v: got %v, or the secret is left", test, got)
			}
		})
	}
}

func TestAReplicaThatCatchesUpKeepsNothingBeyondItsAge(t *testing.T) {
	for _, lag := range []time.Duration{30 * time.Second, 2 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			const age = time.Minute
			r := newRig(t, 1, Config{Age: age})
			r.save(put("/f", "a secret"))
			time.Sleep(3 * time.Minute)
			r.save()
			r.give(Save{}, change{path: "/f", value: []byte("b"), age: lag}, put("/g", "c"), put("/g", "d"))
			recent := r.revision - 1
			for range (max(age*6/5-lag, 0) + beat) / (beat / 10) {
				r.save()
			}
			if bytes.Contains(r.members[0].disk(), []byte("a secret")) {
				t.Errorf("it is still on the disk of a replica that was %v behind", lag)
			}
			wantContents(t, r.members[0], "/g", recent, "c")
		})
	}
}

// The keeper's disk is slow, so the recorder fills the room as fast as that is made.
func TestAFloodThatOutrunsTheKeeperCostsAQuietSubtreeNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, Config{Bytes: MinBytes, FS: vfs.NewMem()})
		m := r.members[0]
		m.slowDown(errorfs.OpRemove).Store(int64(beat / 10))
		good := r.save(put("/quiet/limits", "good"))
		r.save(put("/quiet/limits", "bad"))
		for i := range 500 {
			var changes []change
			for n := range 1500 {
				changes = append(changes, change{path: fmt.Sprintf("/busy/d%d/f%d", (i*150+n/10)%5000, n%10)})
			}
			r.give(Save{}, changes...)
			for time.Sleep(poll); m.snapshot().size() > MinBytes/32*29; {
				time.Sleep(poll)
			}
		}
		time.Sleep(3 * lateAfter)
		wantCounts(t, m, "/quiet", counts{pb.HistoryEvent_PUT: 2})
		wantContents(t, m, "/quiet/limits", good, "good")
	})
}
