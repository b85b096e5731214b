package loader

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/server/tuning"
)

var (
	benchFiles    = flag.Int("files", 2_300_000, "how many files BenchmarkStart loads, beside one for each session")
	benchSessions = flag.Int("sessions", 250_000, "and how many sessions")
	benchDir      = flag.String("dir", "", "where it keeps its store from run to run")
)

// A region makes a state like a fleet's. Each session has an ephemeral file, and a
// dozen interests that it gained in no order, of which some are in popular names.
type region struct {
	*state.State
	random  *rand.Rand
	request uint64
	save    func([]state.Record)
}

func newRegion(files, sessions int, save func([]state.Record)) *region {
	r := &region{State: state.New(), random: rand.New(rand.NewPCG(1, 2)), save: save}
	var tokens []uint64
	r.inEntries(sessions, func(i int, b *pb.Batch) {
		b.Commands = append(b.Commands, &pb.Command{Open: &pb.Open{Nonce: uint64(i), Principal: &pb.Principal{Name: "fleet", Role: pb.Principal_ADMIN}}})
	})
	for _, sess := range r.Sessions.Slots() {
		tokens = append(tokens, sess.Token)
	}
	r.inEntries(1, func(_ int, b *pb.Batch) {
		r.do(b, tokens[0], &pb.Op{Kind: pb.Op_SET_ACL, Path: "/", Acl: &pb.ACL{Read: pb.Everyone, Write: pb.Everyone, Change: pb.Everyone}})
	})
	zeros := make([]byte, 1<<18)
	r.inEntries(files, func(i int, b *pb.Batch) {
		r.do(b, tokens[0], &pb.Op{Kind: pb.Op_WRITE, Path: filePath(i), Parents: true, Contents: zeros[:int(300*math.Exp(r.random.NormFloat64()))]})
	})
	r.inEntries(sessions, func(i int, b *pb.Batch) {
		r.do(b, tokens[i], &pb.Op{Kind: pb.Op_WRITE, Path: fmt.Sprintf("/lab/workers/%d/%d", i%(1+sessions/500), i), Parents: true, Ephemeral: true, Contents: zeros[:200]})
	})
	r.inEntries(sessions/6, func(i int, b *pb.Batch) { r.change(b, tokens[i], &pb.Change{Acquire: &pb.Acquire{Path: filePath(i)}}) })
	names := rand.NewZipf(r.random, 1.01, 1, uint64(files/3))
	for round := range uint64(12) {
		r.random.Shuffle(sessions, func(i, j int) { tokens[i], tokens[j] = tokens[j], tokens[i] })
		r.inEntries(sessions, func(i int, b *pb.Batch) {
			b.AddedInterests = append(b.AddedInterests, &pb.Interest{Session: tokens[i], Name: filePath(int(names.Uint64())), Number: round + 1})
		})
	}
	return r
}

func filePath(i int) string { return fmt.Sprintf("/lab/addresses/%d/%d", i/1000, i) }

func (r *region) inEntries(n int, add func(i int, b *pb.Batch)) {
	for i := 0; i < n; {
		b := &pb.Batch{Version: r.VersionToPropose(), Time: 1_800_000_000_000 + r.request}
		for end := min(i+1000, n); i < end; i++ {
			add(i, b)
		}
		r.Apply(0, b)
		r.save(slices.Collect(r.TakeChanges().Records()))
		r.Saved()
	}
}

func (r *region) do(b *pb.Batch, token uint64, op *pb.Op) {
	r.change(b, token, &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{op}}})
}

func (r *region) change(b *pb.Batch, token uint64, change *pb.Change) {
	r.request++
	c := &pb.Command{Session: token, Request: r.request, Change: change}
	c.Invalidated = r.Touches(c)
	b.Commands = append(b.Commands, c)
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t testing.TB, path string) *storage.Store {
	dir, err := storage.OpenDir(path, storage.Identity{Cell: "cell", Replica: "a"}, storage.Options{})
	check(t, err)
	if dir.Empty() {
		check(t, dir.Format())
	}
	store, err := dir.OpenStore(0)
	check(t, err)
	t.Cleanup(func() { check(t, errors.Join(store.Close(), dir.Close())) })
	return store
}

func saveTo(t testing.TB, store *storage.Store) func([]state.Record) {
	index := uint64(0)
	return func(records []state.Record) {
		index++
		check(t, store.Save([]byte("position"), index, records))
	}
}

// BenchmarkStart pays for fresh memory, as a start does, only if it is run with -benchtime 1x on a store that -dir has kept.
func BenchmarkStart(b *testing.B) {
	tuning.Start(b.Context(), tuning.Replica)
	store := openStore(b, cmp.Or(*benchDir, b.TempDir()))
	if store.Durable() == 0 {
		newRegion(*benchFiles, *benchSessions, saveTo(b, store))
	}
	var st *state.State
	for b.Loop() {
		st = state.New()
		check(b, errors.Join(FromStore(st, store), st.Restored()))
	}
	runtime.GC()
	began := time.Now()
	runtime.GC()
	b.ReportMetric(time.Since(began).Seconds(), "collection-s")
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "live-MiB")
	b.Logf("%+v", st.Size())
}

// BenchmarkWrite times what a master's loop does with the state in a burst: it prefetches,
// previews and applies 50 writes at a time, and takes a save after each hundred such entries.
func BenchmarkWrite(b *testing.B) {
	tuning.Start(b.Context(), tuning.Replica)
	r := newRegion(*benchFiles, *benchSessions, func([]state.Record) {})
	b.Run("overwrite", func(b *testing.B) { r.timeWrites(b, "") })
	b.Run("create", func(b *testing.B) { r.timeWrites(b, fmt.Sprint(".", r.request)) })
}

func (r *region) timeWrites(b *testing.B, suffix string) {
	const perEntry, perSave = 50, 100
	var prefetcher state.WritePrefetcher
	var spent time.Duration
	for entry := range b.N/perEntry + 1 {
		batch := &pb.Batch{Version: r.VersionToPropose(), Cap: &pb.Footprint{Disk: 8 << 30, Memory: 4 << 30}}
		for range perEntry {
			r.request++
			op := &pb.Op{Kind: pb.Op_WRITE, Path: filePath(r.random.IntN(*benchFiles)) + suffix, Contents: make([]byte, int(300*math.Exp(r.random.NormFloat64())))}
			writer := r.Sessions.Slots()[r.random.IntN(min(30_000, *benchSessions))]
			batch.Commands = append(batch.Commands, &pb.Command{Session: writer.Token, Request: r.request, Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{op}}}})
		}
		began := time.Now()
		for _, c := range batch.Commands {
			prefetcher.Add(c.Session, c.Change)
		}
		prefetcher.Paths()
		prefetcher.ForAdmission(&r.View)
		for _, c := range batch.Commands {
			c.Invalidated = r.Touches(c)
		}
		r.Apply(0, batch)
		if entry%perSave == 0 {
			for !r.PrepareChanges() {
			}
			r.TakeChanges()
			r.Saved()
		}
		spent += time.Since(began)
	}
	b.ReportMetric(float64(spent)/float64(b.N), "ns/op")
}
