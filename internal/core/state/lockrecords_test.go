package state

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// checkLockedFiles writes, locks and releases files, and returns an error if they are stored in more than their footprint.
func checkLockedFiles(version uint32, pathLen, size int) error {
	return checkStored(lockedFiles(version, pathLen, size))
}

func lockedFiles(version uint32, pathLen, size int) *filler {
	f := newFiller(version)
	token := f.open()
	for i := range 100 {
		path := longestPath(i)
		if pathLen < name.MaxPath {
			path = fmt.Sprintf("/%0*d", pathLen-1, i)
		}
		f.change(token, oneOp(0, &pb.Op{Kind: pb.Op_WRITE, Path: path, Contents: make([]byte, size), Parents: true}))
		f.change(token, &pb.Change{Release: f.change(token, &pb.Change{Acquire: &pb.Acquire{Path: path}})})
	}
	f.expire(token)
	return f
}

func checkStored(f *filler) error {
	f.save()
	stored := 0
	for key, value := range f.disk {
		stored += len(key) + len(value)
	}
	if footprint := f.Size().Footprint.Disk; stored > footprint || len(f.Locks.byPath) != 100 {
		return fmt.Errorf("%d files that have been locked are stored in %d bytes, and their footprint is %d", len(f.Locks.byPath), stored, footprint)
	}
	return nil
}

func TestFootprintsCoverTheRecordsOfLocks(t *testing.T) {
	for _, pathLen := range []int{longLockPath, longLockPath + 1, 256, name.MaxPath} {
		for _, size := range []int{0, inlineBytes, inlineBytes + 1, 10_000} {
			if err := checkLockedFiles(New().VersionToPropose(), pathLen, size); err != nil {
				t.Errorf("paths of %d bytes and contents of %d: %v", pathLen, size, err)
			}
		}
	}
}

func TestFootprintsCoverTheRecordsOfLocksAtVersionTwo(t *testing.T) {
	knownbug.Expect(t, func() error { return checkLockedFiles(2, name.MaxPath, inlineBytes+1) })
}

func TestFootprintsCoverTheRecordsOfLocksFromBeforeTheRaise(t *testing.T) {
	f := lockedFiles(2, name.MaxPath, inlineBytes+1)
	f.version = lockInNodeVersion
	for range 100 { // in case the records move a few at a time
		f.apply(&pb.Batch{})
	}
	if f.meta.version != lockInNodeVersion {
		t.Fatalf("the cell is at version %d", f.meta.version)
	}
	knownbug.Expect(t, func() error { return checkStored(f) })
}

// A file that has been overwritten has its path in two strings, and its lock has a third.
func TestFootprintsCoverTheMemoryOfLocks(t *testing.T) {
	const files = 2000
	f := newFiller(New().VersionToPropose())
	token := f.open()
	heapBefore := liveHeap()
	for i := range files {
		for range 2 {
			f.change(token, oneOp(0, &pb.Op{Kind: pb.Op_WRITE, Path: longestPath(i), Parents: true}))
		}
		f.change(token, &pb.Change{Release: f.change(token, &pb.Change{Acquire: &pb.Acquire{Path: longestPath(i)}})})
		f.TakeChanges()
		f.Saved()
	}
	held := liveHeap() - heapBefore
	if len(f.Locks.byPath) != files {
		t.Fatalf("there are %d locks", len(f.Locks.byPath))
	}
	knownbug.Expect(t, func() error {
		if footprint := f.Size().Footprint.Memory; held > footprint {
			return fmt.Errorf("%d files that have been locked hold %d bytes, and their footprint is %d", files, held, footprint)
		}
		return nil
	})
}

// lengthen gives a random batch long paths in place of all but those of lists.
func lengthen(s *State, b *pb.Batch) {
	long := strings.NewReplacer("/a", "/"+strings.Repeat("a", longLockPath), "/b", "/"+strings.Repeat("b", longLockPath))
	for _, c := range b.Commands {
		if a := c.Change.GetAcquire(); a != nil {
			a.Path = long.Replace(a.Path)
		}
		for _, op := range c.Change.GetTxn().GetOps() {
			if !strings.HasPrefix(op.Path, pb.ListDir) {
				op.Path = long.Replace(op.Path)
			}
		}
		if c.Change != nil {
			c.Invalidated = s.Touches(c)
		}
	}
}

// One replica saves seldom and never restarts. The other often does both, so that the raises find them with different things unsaved.
func TestLocksAreSavedAlikeThroughRaisesAndRestarts(t *testing.T) {
	inNodes := 0
	for seed := range uint64(5) {
		steady, restarted := newRandomDriver(seed), newRandomDriver(seed)
		for step := range 600 {
			b := steady.batch()
			lengthen(steady.State, b)
			b.Version = min(1+uint32(step/150), New().VersionToPropose())
			restarted.Apply(0, proto.CloneOf(b))
			steady.Apply(0, b)
			if restarted.rand.IntN(10) == 0 {
				restarted.State = restarted.reload(t)
			}
			if auditAll(steady.State) != auditAll(restarted.State) {
				t.Fatalf("seed %d, step %d: the states differ", seed, step)
			}
			if step%100 == 99 {
				steady.save()
				restarted.save()
				if !maps.EqualFunc(steady.disk, restarted.disk, bytes.Equal) {
					t.Fatalf("seed %d, step %d: the stores differ", seed, step)
				}
				for path := range steady.Locks.byPath {
					if steady.disk[lockKey(path)] == nil {
						inNodes++
					}
				}
			}
		}
	}
	if inNodes == 0 {
		t.Error("no lock was saved in its node's record")
	}
}
