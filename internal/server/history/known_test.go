package history

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// trim has a member that is down drop the events of a path, as it would for want of room.
func (m *member) trim(path string) {
	h := New(m.cfg, m)
	err := h.load()
	if err == nil {
		err = newKeeper(h).rewrite(m.rig.t.Context(), h.snapshot().segments, func(r *record) bool { return r.path == path })
	}
	if err != nil {
		m.rig.t.Fatal(err)
	}
}

func TestKnownIssueWhatEachReplicaHasKeptOfTrimmedRevisionsIsNotJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 2, Config{})
		r.save(put("/a", "v"), put("/b", "v"), put("/a", "w"), put("/b", "w"))
		for _, m := range r.members {
			m.stop()
			m.trim("/" + m.name)
		}
		for _, m := range r.members {
			m.start()
		}
		r.idle(10 * retryLost)
		knownbug.Expect(t, func() error {
			if got := r.members[0].count("/"); got[pb.HistoryEvent_PUT] != 4 {
				return fmt.Errorf("it has %v, and its peer has the rest", got)
			}
			return nil
		})
	})
}

func TestKnownIssueAPurgeThatEveryPeerHasForgottenIsNotObeyed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 2, Config{})
		r.save(put("/keys/db", "hunter2"))
		r.save(put("/keys/db", "rotated"))
		peer, late := r.members[0], r.members[1]
		late.stop()
		r.save(change{op: pb.HistoryEvent_PURGE, path: "/keys"})
		peer.stop()
		peer.cfg.FS = vfs.NewMem()
		peer.start()
		late.start()
		r.idle(3 * retryLost)
		knownbug.Expect(t, func() error {
			if bytes.Contains(late.disk(), []byte("hunter2")) {
				return errors.New("the secret is still on the disk of the replica that was down")
			}
			return nil
		})
	})
}

// A replica cannot tell them from the events of a past that it is catching up with, which must go at once.
func TestKnownIssueEventsOfAMasterWhoseClockIsBehindExpireEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const age = 10 * time.Minute
		r := newRig(t, 1, Config{Age: age})
		then := r.save(change{path: "/f", value: []byte("a"), age: age / 2})
		r.save(change{path: "/f", value: []byte("b"), age: age / 2})
		r.idle(age * 3 / 4)
		knownbug.Expect(t, func() error {
			_, err := r.members[0].contentsAt("/f", then)
			return err
		})
	})
}
