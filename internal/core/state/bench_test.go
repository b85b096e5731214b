package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A largeCell has too many files and sessions for the processor's caches.
type largeCell struct {
	*State
	rand    *rand.Rand
	tokens  []uint64
	paths   []string
	request uint64
}

func newLargeCell() *largeCell {
	const sessions, files, interests = 20_000, 200_000, 400_000
	c := &largeCell{State: New(), rand: rand.New(rand.NewPCG(1, 1))}
	for range sessions {
		open := &pb.Open{Principal: &pb.Principal{Name: "scheduler", Role: pb.Principal_ADMIN}}
		c.tokens = append(c.tokens, c.apply(&pb.Batch{Commands: []*pb.Command{{Open: open}}})[0].Opened.Token)
	}
	for i := range files {
		c.paths = append(c.paths, fmt.Sprintf("/config/service%04d/file%03d", i/100, i%100))
		op := &pb.Op{Kind: pb.Op_WRITE, Path: c.paths[i], Parents: true, Contents: make([]byte, 1<<10)}
		c.apply(&pb.Batch{Commands: []*pb.Command{c.command(op)}})
	}
	for range interests {
		c.apply(&pb.Batch{AddedInterests: []*pb.Interest{c.interest()}})
	}
	return c
}

func (c *largeCell) token() uint64 { return c.tokens[c.rand.IntN(len(c.tokens))] }
func (c *largeCell) path() string  { return c.paths[c.rand.IntN(len(c.paths))] }

func (c *largeCell) interest() *pb.Interest {
	return &pb.Interest{Session: c.token(), Name: c.path(), Number: 1}
}

func (c *largeCell) apply(b *pb.Batch) []Outcome {
	b.Version = c.VersionToPropose()
	return c.Apply(0, b)
}

func (c *largeCell) command(op *pb.Op) *pb.Command {
	c.request++
	command := &pb.Command{Session: c.token(), Request: c.request, Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{op}}}}
	command.Invalidated = c.Touches(command)
	return command
}

// BenchmarkLargeCell times what a master does with its state. A change is previewed, and then applied in an entry of 32.
func BenchmarkLargeCell(b *testing.B) {
	const perEntry = 32
	c := newLargeCell()
	records := slices.Collect(c.TakeChanges().Records())
	read := func(of func() string) func(*testing.B) {
		return func(b *testing.B) {
			for b.Loop() {
				r := &pb.Read{Name: of()}
				c.Lookup(r.Name).HasInterest(c.Session(c.token()), 1)
				c.Read(r)
			}
		}
	}
	change := func(op func(i int) *pb.Op) {
		batch := &pb.Batch{}
		for i := range perEntry {
			batch.Commands = append(batch.Commands, c.command(op(i)))
		}
		c.apply(batch)
	}
	b.Run("Load", func(b *testing.B) {
		var loaded *State
		before := liveHeap()
		for b.Loop() {
			loaded = New()
			for _, r := range records {
				if err := loaded.Restore(r.Key, r.Value); err != nil {
					b.Fatal(err)
				}
			}
		}
		b.ReportMetric(float64(liveHeap()-before), "heap-B")
		if err := loaded.Restored(); err != nil {
			b.Fatal(err)
		}
	})
	b.Run("Session", func(b *testing.B) {
		for b.Loop() {
			c.Session(c.token())
		}
	})
	b.Run("Read", read(c.path))
	b.Run("ReadAbsent", read(func() string { return c.path() + "x" }))
	b.Run("List100", read(func() string {
		dir, _ := name.Split(c.path())
		return name.Listing(dir)
	}))
	b.Run("GainAndLoseInterest", func(b *testing.B) {
		for range b.N / perEntry {
			interests := make([]*pb.Interest, perEntry)
			for i := range interests {
				interests[i] = c.interest()
			}
			c.apply(&pb.Batch{AddedInterests: interests})
			c.apply(&pb.Batch{RemovedInterests: interests})
			c.TakeChanges()
		}
	})
	b.Run("OverwriteAndSave", func(b *testing.B) {
		for entry := range b.N / perEntry {
			change(func(int) *pb.Op { return &pb.Op{Kind: pb.Op_WRITE, Path: c.path(), Contents: make([]byte, 1<<10)} })
			if entry%16 == 0 {
				c.TakeChanges()
				c.Saved()
			}
		}
	})
	b.Run("CreateAndDelete", func(b *testing.B) {
		var paths [perEntry]string
		for range b.N / perEntry {
			for i := range paths {
				paths[i] = c.path() + "x"
			}
			change(func(i int) *pb.Op { return &pb.Op{Kind: pb.Op_WRITE, Path: paths[i]} })
			change(func(i int) *pb.Op { return &pb.Op{Kind: pb.Op_DELETE, Path: paths[i]} })
			c.TakeChanges()
		}
	})
}
