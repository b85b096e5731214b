package history

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/pb"
)

const squeezedPuts = 60

// newSqueezedRig returns three members, of which one has had its disk filled, and has trimmed. It has room again once others is zero.
func newSqueezedRig(t *testing.T, squeezed int, left uint64) (r *rig, others *atomic.Uint64) {
	r, others = newRig(t, 3, Config{}), new(atomic.Uint64)
	m := r.members[squeezed]
	m.stop()
	m.cfg.FS = sizedFS{vfs.NewMem(), others}
	m.start()
	for i := range squeezedPuts {
		r.save(put(fmt.Sprint("/d/f", i%5), strings.Repeat("v", 80<<10)))
	}
	others.Store(160<<20 - left)
	time.Sleep(3 * beat)
	if got := m.snapshot().size(); got > 3<<20 {
		t.Fatalf("it still has %d bytes", got)
	}
	return r, others
}

func TestARefilledReplicaCopiesFromThePeerThatHasMost(t *testing.T) {
	for squeezed := range 3 {
		for refilled := range 3 {
			if refilled == squeezed {
				continue
			}
			synctest.Test(t, func(t *testing.T) {
				r, _ := newSqueezedRig(t, squeezed, 16<<20)
				m := r.members[refilled]
				m.stop()
				m.cfg.FS = vfs.NewMem()
				m.start()
				r.give(Save{})
				time.Sleep(beat / 2) // too soon for it to have mended anything
				wantCounts(t, m, "/", counts{pb.HistoryEvent_PUT: squeezedPuts})
			})
		}
	}
}

func TestAReplicaTakesBackWhatOnlyItHasTrimmed(t *testing.T) {
	for _, left := range []uint64{16 << 20, 8 << 10} {
		synctest.Test(t, func(t *testing.T) {
			r, others := newSqueezedRig(t, 0, left)
			others.Store(0)
			r.save()
			time.Sleep(3 * retryLost)
			r.save()
			r.members[1].stop()
			r.members[2].stop()
			r.members[0].stop()
			r.members[0].start()
			r.save()
			wantCounts(t, r.members[0], "/", counts{pb.HistoryEvent_PUT: squeezedPuts})
		})
	}
}

// The proxy chooses among the replicas' pages by their gaps.
func TestATrimOnlyBeginsAPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newSqueezedRig(t, 0, 16<<20)
		q, trims := &pb.HistoryQuery{Path: "/", Recursive: true}, 0
		for more := true; more; {
			page := r.members[0].Serve(t.Context(), &pb.HistoryCall{Query: q, Principal: administrator}).Page
			for _, e := range page.Events {
				if e.Op == pb.HistoryEvent_TRIMMED {
					if trims++; e.Position() != q.After.Value() {
						t.Fatalf("the page after %v has %v", q.After, e)
					}
				}
			}
			q.After, more = page.Through, page.More
		}
		if trims == 0 {
			t.Fatal("nothing was trimmed")
		}
		wantAllTold(t, r.members[0], &pb.HistoryQuery{Path: "/", Recursive: true})
	})
}

func TestASearchForTheLastEventsGoesOnOverManyCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, Config{})
		m := r.members[0]
		m.guard = func(path string) (readers string) {
			if strings.HasSuffix(path, "closed") {
				time.Sleep(beat / 20)
				return ""
			}
			return pb.Everyone
		}
		var open []uint64
		for i := range 8 {
			open = append(open, r.save(put("/open", "v")))
			for n := range 10 {
				r.save(put(fmt.Sprint("/", i, n, "closed"), "v"))
			}
		}
		q, calls := &pb.HistoryQuery{Path: "/", Recursive: true, Last: 5}, 0
		var got []uint64
		for more := true; more; calls++ {
			page := m.Serve(t.Context(), &pb.HistoryCall{Query: q, Principal: alice}).Page
			if q.Search = page.Search; q.Search != nil {
				if gap := page.Events[0]; gap.Op != pb.HistoryEvent_TRIMMED || gap.Until < open[3] {
					t.Fatalf("a client that knows of no search is shown %v", page)
				}
				continue
			}
			for _, e := range page.Events {
				got = append(got, e.Revision)
			}
			q.After, q.Last, more = page.Through, 0, page.More
		}
		if fmt.Sprint(got) != fmt.Sprint(open[3:]) {
			t.Errorf("in %d calls it gave %v, want %v", calls, got, open[3:])
		}
	})
}

func TestAReplicaThatIsCopyingRefusesNobodyARight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 2, Config{})
		m := r.members[0]
		m.stop()
		then := r.save(put("/f", "v"))
		r.save(put("/f", "w"))
		r.members[1].stop()
		m.guard, m.aclSetAt = func(string) string { return pb.Everyone }, r.revision
		m.start()
		r.save()
		call := &pb.HistoryCall{Query: &pb.HistoryQuery{Path: "/f", AsOf: then}, Principal: alice}
		for _, want := range []pb.Code{pb.Code_OVERLOADED, pb.Code_MISSED} {
			if reply := m.Serve(t.Context(), call); reply.Error.GetCode() != want {
				t.Errorf("got %v, want %v", reply, want)
			}
			time.Sleep(2 * beat)
		}
	})
}

// A sample of a file's blocks can miss the one that has nearly all its bytes.
func TestTheOldestEventIsTrimmedFirstThoughItFollowsManySmallBlocks(t *testing.T) {
	for small := range 24 {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 1, Config{Bytes: MinBytes})
			for range small {
				r.save(put("/other", "v"))
			}
			r.save(put("/f", strings.Repeat("the first value", 10<<10)))
			for range 20 {
				r.save(put("/f", strings.Repeat("v", 200<<10)))
			}
			if strings.Contains(string(r.members[0].disk()), "the first value") {
				t.Errorf("after %d small blocks, it has been kept", small)
			}
		})
	}
}
