package history

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/pb"
)

func (m *member) needs(peer string) bool {
	reply := m.Serve(m.rig.t.Context(), &pb.HistoryCall{Status: true, Revision: m.rig.revision})
	return reply.Sources != nil && !slices.Contains(reply.Sources.Exhausted, peer)
}

func (m *member) restartEmpty() {
	m.stop()
	m.cfg.FS = vfs.NewMem()
	m.start()
}

func TestAPeerThatCouldNotBeAskedIsStillNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 2, Config{})
		old, fresh := r.members[0], r.members[1]
		first := r.save(put("/f", "first"))
		r.save(put("/f", "second"))
		old.stop()
		fresh.restartEmpty()
		synctest.Wait()
		if fresh.NoteStoreIndex(r.index); !fresh.needs(old.name) || !fresh.IsCopying() {
			t.Fatal("before its first Save it takes its history to be whole")
		}
		r.save()
		for _, wait := range []time.Duration{silentAfter / 2, silentAfter} {
			time.Sleep(wait)
			sources := fresh.Serve(t.Context(), &pb.HistoryCall{Status: true}).Sources
			if isSilent := slices.Contains(sources.GetSilent(), old.name); !fresh.needs(old.name) || isSilent != (wait == silentAfter) {
				t.Fatalf("after %v more it says %v", wait, sources)
			}
		}
		old.start()
		time.Sleep(retryLost + 2*beat)
		if fresh.needs(old.name) || fresh.IsCopying() {
			t.Error("it never finished")
		}
		wantContents(t, fresh, "/f", first, "first")
	})
}

func TestAPeerThatHasSaidThatItLacksAHoleIsNotNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 2, Config{})
		r.save(put("/f", "lost"))
		r.members[0].stop()
		r.members[1].restartEmpty()
		r.members[0].restartEmpty()
		r.save()
		time.Sleep(2 * beat)
		r.members[1].stop()
		time.Sleep(2 * retryLost)
		if m := r.members[0]; m.needs("b") || m.IsCopying() {
			t.Error("it waits for what nobody has")
		}
	})
}

func TestTheHistoryIsCopiedOverANarrowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, Config{})
		const puts = 30
		for range puts {
			r.save(put("/f", strings.Repeat("v", 100<<10)))
		}
		m := r.members[2]
		m.stop()
		m.bytesPerSecond = 100 << 10
		m.restartEmpty()
		r.save()
		if time.Sleep(20 * beat); !m.IsCopying() || !m.needs("b") {
			t.Fatal("it has given up")
		}
		time.Sleep(40 * beat)
		wantCounts(t, m, "/", counts{pb.HistoryEvent_PUT: puts})
	})
}

func TestAPurgeHoldsAtAReplicaThatCannotCopyItsEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 2, Config{})
		r.save(put("/keys/db", "hunter2"))
		r.save(put("/keys/db", "rotated"))
		peer, late := r.members[0], r.members[1]
		late.stop()
		r.save(change{op: pb.HistoryEvent_PURGE, path: "/keys"})
		time.Sleep(2 * beat)
		peer.update(func() { peer.floor, peer.files.segments = peer.files.end(), nil }) // as it does for want of room
		late.start()
		r.save()
		time.Sleep(3 * beat)
		if bytes.Contains(late.disk(), []byte("hunter2")) {
			t.Error("it still has the secret on its disk")
		}
	})
}

// trimmedRig returns one in which the second member has trimmed an event, and both are down.
func trimmedRig(t *testing.T) (r *rig, leaver, stayer *member) {
	r = newRig(t, 2, Config{})
	r.save(put("/a", "v"), put("/b", strings.Repeat("v", 200<<10)), put("/b", "w"))
	leaver, stayer = r.members[0], r.members[1]
	leaver.stop()
	stayer.stop()
	stayer.trim("/a")
	return r, leaver, stayer
}

func TestAMemberIsNeededUntilTheOthersHaveTakenBackWhatTheyTrimmed(t *testing.T) {
	for _, bytesPerSecond := range []int{0, 50 << 10} {
		synctest.Test(t, func(t *testing.T) {
			r, leaver, stayer := trimmedRig(t)
			stayer.bytesPerSecond = bytesPerSecond
			stayer.start()
			for _, wait := range []time.Duration{beat, 30 * silentAfter} { // its attempts are then far apart
				r.idle(wait)
				sources := stayer.Serve(t.Context(), &pb.HistoryCall{Status: true}).Sources
				if isSilent := slices.Contains(sources.GetSilent(), leaver.name); isSilent != (wait > silentAfter) || len(sources.GetExhausted()) > 0 || sources == nil {
					t.Fatalf("after %v it says %v of the only replica that has /a's event", wait, sources)
				}
			}
			leaver.start()
			for began := time.Now(); stayer.needs(leaver.name); r.idle(beat) {
				if time.Since(began) > 3*retryLost {
					t.Fatal("it has not taken the event back")
				}
			}
			leaver.stop()
			wantCounts(t, stayer, "/", counts{pb.HistoryEvent_PUT: 3})
		})
	}
}

func TestAMemberThatHasTrimmedAsMuchIsNotNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, leaver, stayer := trimmedRig(t)
		leaver.trim("/a")
		leaver.start()
		stayer.start()
		r.idle(2 * beat)
		leaver.stop()
		for range 3 {
			if r.idle(2 * retryLost); stayer.needs(leaver.name) {
				t.Fatal("it waits for what nobody has")
			}
		}
	})
}
