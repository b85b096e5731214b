package history

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestHistoryOutlivesTheLossOfEachDiskInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, Config{})
		first := r.save(put("/f", "first"))
		puts := 1
		for _, m := range r.members {
			m.stop()
			for range 100 {
				r.save(put("/f", strings.Repeat("v", 100<<10)), put(fmt.Sprint("/d/", puts), "v"))
				puts += 2
			}
			m.cfg.FS = vfs.NewMem()
			m.start()
			r.give(Save{})
			synctest.Wait()
			if _, err := m.ask(&pb.HistoryQuery{Path: "/f"}); !isCode(err, pb.Code_OVERLOADED) || !m.IsCopying() {
				t.Fatalf("while it copies, it answers with %v", err)
			}
			time.Sleep(beat)
		}
		for _, m := range r.members {
			wantCounts(t, m, "/", counts{pb.HistoryEvent_PUT: puts})
			wantContents(t, m, "/f", first, "first")
		}
	})
}

func TestWhatNoReplicaHasIsAGapThatNothingIsGivenAcross(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 2, Config{})
		before := r.save(put("/f", "before"))
		r.save(put("/f", "then"))
		for _, m := range r.members {
			m.stop()
		}
		lost := r.save(put("/g", "lost"))
		for _, m := range r.members {
			m.start()
		}
		r.save(put("/f", "after"))
		time.Sleep(beat)
		for _, m := range r.members {
			events, err := m.ask(&pb.HistoryQuery{Path: "/g"})
			if err != nil || len(events) != 1 || events[0].Op != pb.HistoryEvent_GAP || events[0].Until != lost {
				t.Errorf("got %v, %v; want a gap until %d", events, err, lost)
			}
			if _, err := m.contentsAt("/f", before); !isCode(err, pb.Code_MISSED) {
				t.Errorf("across the gap it says %v", err)
			}
			wantContents(t, m, "/f", lost, "then")
		}
	})
}

func TestAPurgeHoldsAtAReplicaThatWasDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, Config{})
		secret := r.save(put("/keys/db", "hunter2"), put("/other", "harmless"))
		r.save(put("/keys/db", "rotated"), put("/other", "v"))
		late := r.members[2]
		late.stop()
		purged := r.save(change{op: pb.HistoryEvent_PURGE, path: "/keys"})
		r.save(put("/keys/db", "again"))
		if !bytes.Contains(late.disk(), []byte("hunter2")) {
			t.Fatal("the secret was never on the disk")
		}

		// Alone, it cannot learn of the purge, and so gives nothing from before what it missed.
		r.members[0].stop()
		r.members[1].stop()
		late.start()
		r.save()
		time.Sleep(2 * beat)
		if _, err := late.contentsAt("/keys/db", secret); !isCode(err, pb.Code_MISSED) {
			t.Errorf("alone it says %v", err)
		}
		r.members[0].start()
		r.members[1].start()
		r.save()
		time.Sleep(2 * retryLost)
		for _, m := range r.members {
			if bytes.Contains(m.disk(), []byte("hunter2")) {
				t.Errorf("%s still has the secret on its disk", m.name)
			}
			if _, err := m.contentsAt("/keys/db", secret); !isCode(err, pb.Code_MISSED) {
				t.Errorf("across the purge %s says %v", m.name, err)
			}
			wantContents(t, m, "/keys/db", purged, "rotated")
			wantContents(t, m, "/other", secret, "harmless")
			wantCounts(t, m, "/keys/db", counts{pb.HistoryEvent_PUT: 3, pb.HistoryEvent_PURGE: 1})
		}
	})
}

func TestAPowerCutKeepsAllBeforeAFlushAndTearsNothing(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			dice := rand.New(rand.NewPCG(seed, 0))
			r := newRig(t, 1, Config{Bytes: MinBytes})
			m := r.members[0]
			values := map[uint64]string{}
			write := func(s Save) {
				value := strings.Repeat(fmt.Sprint(r.revision), 1+dice.IntN(3000))
				r.give(s, put("/f", value))
				values[r.revision] = value
				time.Sleep(beat / 10)
			}
			for range dice.IntN(100) {
				write(Save{})
			}
			write(Save{Flush: true})
			flushed := r.revision
			for range dice.IntN(9) {
				write(Save{})
			}
			crashed := m.cfg.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 70, RNG: dice})
			m.stop()
			m.cfg.FS = crashed
			m.start()
			synctest.Wait()
			end := m.snapshot().end()
			if end.Revision < flushed || len(m.snapshot().holes(pb.Position{})) > 0 {
				t.Fatalf("it has come to %v, with the holes %v; it was flushed at %d", end, m.snapshot().holes(pb.Position{}), flushed)
			}
			r.index = end.Index()
			for revision := uint64(2); revision < end.Revision; revision++ {
				wantContents(t, m, "/f", revision, values[revision])
			}
		})
	}
}

func TestADamagedFileIsNeverGivenAndIsCopiedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 2, Config{})
		first := r.save(put("/f", "the first value"))
		r.save(put("/f", "v"))
		m := r.members[0]
		m.stop()
		names, _ := m.cfg.FS.List(m.cfg.Dir)
		at := bytes.Index(m.disk(), []byte("first"))
		f, _ := m.cfg.FS.OpenReadWrite(m.cfg.FS.PathJoin(m.cfg.Dir, names[0]), vfs.WriteCategoryUnspecified)
		if _, err := f.WriteAt([]byte("worst"), int64(at)); err != nil || f.Close() != nil {
			t.Fatal(err)
		}
		m.start()
		r.save()
		if got, err := m.contentsAt("/f", first); !isCode(err, pb.Code_OVERLOADED) {
			t.Fatalf("got %q, %v", got, err)
		}
		time.Sleep(beat)
		wantContents(t, m, "/f", first, "the first value")
	})
}

func TestAnAnswerWaitsForWhatTheMasterHasAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, Config{})
		r.save(put("/f", "v"))
		r.index++
		if events, err := r.members[0].ask(&pb.HistoryQuery{Path: "/f"}); !isCode(err, pb.Code_OVERLOADED) {
			t.Errorf("a replica that is behind gives %v, %v", events, err)
		}
	})
}

// A heldStore answers once for each token, and always once it is closed.
type heldStore chan struct{}

func (s heldStore) ReadPlaced(string, []byte) bool { return false }
func (s heldStore) Get(string) ([]byte, error)     { <-s; return nil, nil }
func (s heldStore) Close() error                   { return nil }

func TestAnAnswerWaitsForTheRestOfTheLastEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, Config{})
		r.save(put("/f", "v"))
		m, store := r.members[0], make(heldStore, 1)
		store <- struct{}{} // for the first of two rounds of reading
		defer close(store)
		s := Save{StoreIndex: r.index, Index: r.index + 1, View: func() (Store, error) { return store, nil }}
		s.Revision, s.LastRevision = r.revision, r.revision+1
		for i, old := range []*pb.PastNode{{Size: maxBlockBytes, Contents: make([]byte, maxBlockBytes)}, {Size: maxReadBytes, HasContents: true}, {Size: 1, HasContents: true}} {
			s.List = append(s.List, &pb.HistoryEvent{Path: "/f", Revision: s.LastRevision, Number: pb.FirstNumberIn(s.Index) + uint64(i), Old: old})
		}
		r.index++
		m.Record(s)
		if events, err := m.ask(&pb.HistoryQuery{Path: "/f"}); !isCode(err, pb.Code_OVERLOADED) {
			t.Errorf("a replica that has half of the entry gives %d events, %v", len(events), err)
		}
	})
}

func TestRightsAreNotJudgedByAStateThatIsBehindTheHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, Config{})
		r.save(put("/f", "v"))
		call := &pb.HistoryCall{Query: &pb.HistoryQuery{Path: "/f"}, Principal: &pb.Principal{Name: "alice", Role: pb.Principal_CLIENT}}
		if reply := r.members[0].Serve(t.Context(), call); reply.Error.GetCode() != pb.Code_OVERLOADED {
			t.Errorf("got %v", reply)
		}
	})
}

// A page's read has others inside it, for past rights.
func TestAFileIsNotDroppedBecauseAnotherHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, Config{})
		first := r.save(put("/f", "the first value"))
		r.save(put("/f", "another"))
		m := r.members[0]
		m.stop()
		m.start()
		r.save()
		if m.read(m.snapshot().segments[0], func(segmentFile) error { return m.read(&segment{id: 99}, nil) }) == nil {
			t.Fatal("it read a file that is not there")
		}
		time.Sleep(2 * beat)
		wantContents(t, m, "/f", first, "the first value")
	})
}
