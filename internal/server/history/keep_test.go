package history

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

type counts = map[pb.HistoryEvent_Op]int

func wantCounts(t *testing.T, m *member, path string, want counts) {
	t.Helper()
	if got := m.count(path); !maps.Equal(got, want) {
		t.Fatalf("%s has %v in %s, want %v", m.name, got, path, want)
	}
}

func wantContents(t *testing.T, m *member, path string, revision uint64, want string) {
	t.Helper()
	if got, err := m.contentsAt(path, revision); err != nil || got != want {
		t.Fatalf("%s gives %q, %v for %s at %d; want %q", m.name, got, err, path, revision, want)
	}
}

// wantAllTold wants each of a query's events either given, or inside a gap that is shown.
func wantAllTold(t *testing.T, m *member, q *pb.HistoryQuery) {
	t.Helper()
	events, err := m.ask(q)
	if err != nil {
		t.Fatal(err)
	}
	isTold := map[uint64]bool{}
	for _, e := range events {
		for revision := e.Revision; revision <= max(e.Revision, e.Until); revision++ {
			isTold[revision] = true
		}
	}
	for revision, path := range m.rig.pathAt {
		if q.Covers(path) && !isTold[revision] {
			t.Fatalf("%s says nothing in %s of revision %d", m.name, q.Path, revision)
		}
	}
}

func TestABusySubtreeDoesNotPushOutAQuietOnesPast(t *testing.T) {
	value := strings.Repeat("v", 1000)
	for _, c := range []struct {
		name, quiet string
		busy        func(i int) string
	}{
		{"a hot file beside it", "/app/config", func(int) string { return "/app/heartbeat" }},
		{"many files beside it", "/app/config/limits", func(i int) string { return fmt.Sprint("/app/f", i%3000) }},
		{"many busy neighbours", "/teams/quiet/limits", func(i int) string { return fmt.Sprintf("/teams/t%d/f%d", i%40, i%7) }},
		{"names that never repeat", "/teams/quiet/limits", func(i int) string { return fmt.Sprintf("/teams/busy/%d/%s", i, value[:200]) }},
		{"deep below it", "/a/limits", func(i int) string { return fmt.Sprintf("/a/b/c/d%d/e/f%d", i%50, i%11) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 1, Config{Bytes: MinBytes})
				m := r.members[0]
				first := r.save(put(c.quiet, "first"))
				r.save(put(c.quiet, "second"))
				const saves, each = 400, 100
				for s := range saves {
					var changes []change
					for i := range each {
						changes = append(changes, put(c.busy(s*each+i), value))
					}
					if s%100 == 0 {
						changes = append(changes, put(c.quiet, value))
					}
					r.save(changes...)
					if size := m.Stats().Bytes; size > MinBytes {
						t.Fatalf("the history takes %d bytes", size)
					}
				}
				wantCounts(t, m, c.quiet, counts{pb.HistoryEvent_PUT: 2 + saves/100})
				wantContents(t, m, c.quiet, first, "first")
				all := m.count("/")
				if all[pb.HistoryEvent_TRIMMED] == 0 || all[pb.HistoryEvent_GAP] > 0 || all[pb.HistoryEvent_PUT] < 10*each {
					t.Errorf("the whole tree has %v; want its trims shown, and its newest events kept", all)
				}
				if size := len(m.disk()); size > MinBytes {
					t.Errorf("the files take %d bytes", size)
				}
			})
		})
	}
}

// That holds at a replica which has copied them too.
func TestEveryMissingEventIsInAGapThatIsShown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 2, Config{Bytes: MinBytes})
		r.members[1].stop()
		dice := rand.New(rand.NewPCG(1, 2))
		skewed := rand.NewZipf(dice, 1.1, 1, 5000)
		for range 200 {
			var changes []change
			for range 100 {
				n := skewed.Uint64()
				path := fmt.Sprintf("/t%d/d%d/f%d", n%3, n%50, n)
				changes = append(changes, put(path, strings.Repeat("v", 1+dice.IntN(2000))))
			}
			r.save(changes...)
		}
		r.members[1].start()
		r.save()
		time.Sleep(5 * beat)
		for _, m := range r.members {
			for _, q := range []*pb.HistoryQuery{{Path: "/", Recursive: true}, {Path: "/t1/d7", Recursive: true}, {Path: "/t0/d0/f0"}, {Path: "/t1/d0/f100"}} {
				wantAllTold(t, m, q)
			}
		}
	})
}

func TestEventsExpireAndTheirAbsenceIsShown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 2, Config{Age: time.Minute})
		old := r.save(put("/f", "a secret"))
		r.save(put("/f", "b"))
		idle := func(d time.Duration) {
			for range d / (beat / 10) {
				r.save()
			}
		}
		idle(55 * time.Second)
		wantContents(t, r.members[0], "/f", old, "a secret")
		recent := r.save(put("/g", "c"))
		r.save(put("/f", "d"))
		idle(15 * time.Second)
		for _, m := range r.members {
			wantCounts(t, m, "/f", counts{pb.HistoryEvent_GAP: 1, pb.HistoryEvent_PUT: 1})
			wantContents(t, m, "/f", recent, "b") // though the event that wrote it has gone
			if _, err := m.contentsAt("/f", old); !isCode(err, pb.Code_MISSED) {
				t.Errorf("got %v from before the gap", err)
			}
			if bytes.Contains(m.disk(), []byte("a secret")) {
				t.Error("it is still on the disk")
			}
		}
	})
}

func TestAQuietCellsHistoryTakesFewFilesAndBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, Config{})
		const saves = 20_000
		for i := range saves {
			r.save(put(fmt.Sprint("/f", i%10), "v"))
		}
		blocks, files := 0, r.members[0].snapshot()
		for _, s := range files.segments {
			blocks += len(s.blocks)
		}
		if len(files.segments) > 10 || blocks > maxOpenCount+100 {
			t.Errorf("%d files, with %d blocks", len(files.segments), blocks)
		}
		wantCounts(t, r.members[0], "/", counts{pb.HistoryEvent_PUT: saves})
	})
}

// A sizedFS is a disk of 160 MiB, of which something else takes a part.
type sizedFS struct {
	vfs.FS
	others *atomic.Uint64
}

func (fs sizedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	const total = 160 << 20
	used := fs.others.Load()
	names, _ := fs.List(path)
	for _, file := range names {
		if info, err := fs.Stat(fs.PathJoin(path, file)); err == nil {
			used += uint64(info.Size())
		}
	}
	return vfs.DiskUsage{TotalBytes: total, AvailBytes: total - min(used, total)}, nil
}

func TestTheHistoryGivesWayAsTheDiskFills(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var others atomic.Uint64
		r := newRig(t, 1, Config{FS: sizedFS{vfs.NewMem(), &others}})
		for _, step := range []struct{ others, most int }{{0, 10 << 20}, {144 << 20, 2 << 20}} {
			others.Store(uint64(step.others))
			for range 300 {
				r.save(put("/f", strings.Repeat("v", 50<<10)))
			}
			if size := len(r.members[0].disk()); size > step.most || size < step.most/2 {
				t.Errorf("beside %d bytes it takes %d, want up to %d", step.others, size, step.most)
			}
		}
	})
}

func TestADiskThatHangsOrFailsHoldsUpNoSaveAndItsLossIsMadeGood(t *testing.T) {
	for _, fault := range []string{"hangs", "is full"} {
		t.Run(fault, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 2, Config{})
				m := r.members[0]
				var isFaulty atomic.Bool
				m.stop()
				m.cfg.FS = errorfs.Wrap(m.cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
					for isFaulty.Load() && op.Kind == errorfs.OpFileWrite {
						if fault == "is full" {
							return syscall.ENOSPC
						}
						time.Sleep(beat)
					}
					return nil
				}))
				m.start()
				first := r.save(put("/f", "first"))
				isFaulty.Store(true)
				const saves = 2 * maxQueuedChunks
				for i := range saves {
					began := time.Now()
					r.give(Save{Flush: i%100 == 0}, put("/f", "v"))
					if took := time.Since(began); took > flushWait || took > 0 && i%100 != 0 {
						t.Fatalf("a Save waited for %v", took)
					}
					time.Sleep(beat / 10)
				}
				isFaulty.Store(false)
				time.Sleep(2 * beat)
				r.save()
				time.Sleep(2 * beat)
				wantCounts(t, m, "/", counts{pb.HistoryEvent_PUT: 1 + saves})
				wantContents(t, m, "/f", first, "first")
			})
		})
	}
}

func TestAFloodThatTheDiskCannotTakeCostsAQuietSubtreeNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite {
				time.Sleep(beat / 40)
			}
			return nil
		}))
		r := newRig(t, 1, Config{FS: slow, Bytes: 64 << 20})
		m := r.members[0]
		large := change{path: "/busy/f", value: make([]byte, pb.MaxFile)}
		const saves, each = 400, 12
		var revisions []uint64
		for i := range saves {
			revisions = append(revisions, r.save(append(slices.Repeat([]change{large}, each), put("/quiet/f", fmt.Sprint(i)))...))
			if queued := m.queue.bytes.Load(); queued > thinAbove*5/4 {
				t.Fatalf("%d bytes are waiting", queued)
			}
		}
		time.Sleep(2 * lateAfter)
		wantCounts(t, m, "/quiet", counts{pb.HistoryEvent_PUT: saves})
		wantContents(t, m, "/quiet/f", revisions[saves/2], fmt.Sprint(saves/2))
		if busy := m.count("/busy"); busy[pb.HistoryEvent_TRIMMED] == 0 || busy[pb.HistoryEvent_PUT] == saves*each {
			t.Errorf("the busy subtree has %v", busy)
		}
		wantAllTold(t, m, &pb.HistoryQuery{Path: "/busy", Recursive: true})
	})
}

func TestUsageIsEmptyOnceAllThatWasAddedIsRemoved(t *testing.T) {
	dice := rand.New(rand.NewPCG(3, 4))
	var u usage
	var added []string
	for range 300_000 {
		if i := dice.IntN(len(added) + 1); i < len(added) && dice.IntN(3) == 0 {
			u.remove(u.leafOf(added[i]), len(added[i]))
			added[i], added = added[len(added)-1], added[:len(added)-1]
			continue
		}
		path := ""
		for range 1 + dice.IntN(4) {
			path += fmt.Sprint("/", dice.IntN(1+dice.IntN(200)))
		}
		if dice.IntN(1000) == 0 {
			path = "/"
		}
		u.add(path, len(path))
		added = append(added, path)
	}
	if u.accounts.Len() > 3*maxWithTopDirs {
		t.Errorf("%d accounts", u.accounts.Len())
	}
	for _, path := range added {
		u.remove(u.leafOf(path), len(path))
	}
	if u.accounts.Len() != 0 || u.root.bytes != 0 || len(u.root.children) != 0 {
		t.Errorf("%d accounts and %d bytes are left", u.accounts.Len(), u.root.bytes)
	}
}

func (ts trimSet) addRecord(r *record) {
	t := trimOf(r)
	ts.add(t.trimmed, t.revisions)
}

func TestEveryWayToALeafAgrees(t *testing.T) {
	dice := rand.New(rand.NewPCG(9, 10))
	var byPath, byLeaf usage
	var records []record
	for range 100_000 {
		path := ""
		for range 1 + dice.IntN(4) {
			path += fmt.Sprint("/", dice.IntN(1+dice.IntN(200)))
		}
		records = append(records, record{path: path})
	}
	for block := range slices.Chunk(records, maxBlockRecords) {
		byLeaf.findLeaves(block)
		for i := range block {
			byLeaf.addRecord(&block[i])
			byPath.add(block[i].path, block[i].weight())
		}
	}
	byLeaf.findLeaves(records)
	for _, r := range records {
		if want := byPath.leafOf(r.path); r.leaf.key != want.key || r.leaf.bytes != want.bytes || r.leaf.parent.bytes != want.parent.bytes {
			t.Fatalf("%s has the account %+v, want %+v", r.path, r.leaf, want)
		}
	}
}

func TestFittedTrimsSayAtLeastAsMuch(t *testing.T) {
	dice := rand.New(rand.NewPCG(5, 6))
	randomPath := func() (path string) {
		for range 1 + dice.IntN(5) {
			path += fmt.Sprint("/", dice.IntN(6))
		}
		return path
	}
	for _, limit := range []int{0, 300, 3000} {
		exact := trimSet{}
		exact.addRecord(&record{path: "/"})
		for range 400 {
			exact.addRecord(&record{path: randomPath(), op: pb.HistoryEvent_Op(dice.IntN(50))})
		}
		fitted := maps.Clone(exact)
		fitted.fit(limit)
		summary := fitted.summary()
		if fitted.bytes() > max(limit, 100) {
			t.Errorf("%d bytes, for a limit of %d", fitted.bytes(), limit)
		}
		for range 2000 {
			if q := (&pb.HistoryQuery{Path: randomPath(), Recursive: dice.IntN(2) == 0}); exact.concerns(q) && !(fitted.concerns(q) && summary.concerns(q)) {
				t.Fatalf("within %d bytes it says nothing of %v", limit, q)
			}
		}
	}
}

func TestGatheredTrimsTellOfEveryRecordAndSpareTheNeighboursOfFew(t *testing.T) {
	dice := rand.New(rand.NewPCG(7, 8))
	for _, limit := range []int{0, 3000, math.MaxInt} {
		set := trimSet{}
		gatherer := newTrimGatherer(set, limit)
		var records []record
		for revision := range uint64(3000) {
			r := record{at: pb.Position{Revision: revision}, path: fmt.Sprintf("/job/d%d/f%d", dice.IntN(4), dice.IntN(400))}
			switch dice.IntN(20) {
			case 0:
				r.op = pb.HistoryEvent_IMPORT
			case 1, 2, 3:
				r.path = fmt.Sprint("/app/hot", dice.IntN(3))
			}
			records = append(records, r)
			gatherer.add(&r)
		}
		gatherer.finish()
		for _, r := range records {
			q, isTold := &pb.HistoryQuery{Path: r.path}, false
			if r.reachesBelow() {
				q.Path += "/a/b"
			}
			for one, span := range set {
				isTold = isTold || span.from <= r.at.Revision && r.at.Revision <= span.until && one.concerns(q)
			}
			if !isTold {
				t.Fatalf("within %d bytes it says nothing of %s at %d", limit, q.Path, r.at.Revision)
			}
		}
		if set.concerns(&pb.HistoryQuery{Path: "/app/quiet"}) {
			t.Errorf("within %d bytes it tells of a file beside three hot ones", limit)
		}
		if isJoined := set.concerns(&pb.HistoryQuery{Path: "/job/d0/quiet"}); isJoined != (limit < math.MaxInt) {
			t.Errorf("within %d bytes a crowded directory stands for its files: %v", limit, isJoined)
		}
	}
}

func TestKnownIssueAQuietDirectoryAmongCountlessBusyNamesShowsAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, Config{Bytes: MinBytes})
		r.save(put("/app/config/limits", "v"))
		padding := strings.Repeat("n", 200)
		for s := range 200 {
			var changes []change
			for i := range 100 {
				changes = append(changes, put(fmt.Sprintf("/app/job-%d-%d-%s", s, i, padding), "v"))
			}
			r.save(changes...)
		}
		got := r.members[0].count("/app/config")
		if got[pb.HistoryEvent_PUT] != 1 {
			t.Fatalf("its events are %v", got)
		}
		knownbug.Expect(t, func() error {
			if got[pb.HistoryEvent_TRIMMED] > 0 {
				return fmt.Errorf("it has lost nothing, and its events are %v", got)
			}
			return nil
		})
	})
}
