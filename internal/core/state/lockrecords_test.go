package state

import (
	"bytes"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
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
	if footprint := f.Size().Footprint.Disk; stored > footprint || f.Locks.len() != 100 {
		return fmt.Errorf("%d files that have been locked are stored in %d bytes, and their footprint is %d", f.Locks.len(), stored, footprint)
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

func TestFootprintsCoverTheRecordsOfLocksFromBeforeTheRaise(t *testing.T) {
	f := lockedFiles(2, name.MaxPath, inlineBytes+1)
	if checkStored(f) == nil {
		t.Fatal("the old records fit already")
	}
	f.version = lockMigrationVersion
	f.apply(&pb.Batch{})
	for f.Audit(&pb.Audit{}); f.meta.auditCursor != ""; {
		f.Audit(&pb.Audit{})
	}
	if err := checkStored(f); err != nil {
		t.Error(err)
	}
	restarted := New()
	for _, key := range slices.Sorted(maps.Keys(f.disk)) {
		if err := restarted.Restore([]byte(key), f.disk[key]); err != nil {
			t.Fatal(err)
		}
	}
	if err := restarted.Restored(); err != nil || restarted.Sum() != f.Sum() || restarted.Locks.len() != f.Locks.len() {
		t.Errorf("%d locks were read back, and the state differs; %v", restarted.Locks.len(), err)
	}
}

// checkHeld has a principal with a short name make so many nodes, and returns an error if they hold more memory than their footprint.
// The number should dwarf a slab, and be one at which the index has just grown, and so is at its emptiest.
func checkHeld(nodes int, makeNode func(f *filler, token uint64, i int)) error {
	f := newFiller(New().VersionToPropose())
	token := f.do(&pb.Command{Open: &pb.Open{Principal: &pb.Principal{Name: "alice", Role: pb.Principal_ADMIN}}}).Opened.Token
	heapBefore := liveHeap()
	for i := range nodes {
		makeNode(f, token, i)
		f.TakeChanges()
		f.Saved()
	}
	held := liveHeap() - heapBefore
	if footprint := f.Size().Footprint.Memory; held > footprint || f.tree.nodes.len() < nodes {
		return fmt.Errorf("%d nodes hold %d bytes, and their footprint is %d", f.tree.nodes.len(), held, footprint)
	}
	return nil
}

func TestFootprintsCoverTheMemoryOfLocks(t *testing.T) {
	for _, pathLen := range []int{32, 774, name.MaxPath} { // the allocator rounds the second up to 896
		err := checkHeld(9500, func(f *filler, token uint64, i int) {
			path := fmt.Sprintf("/%0*d", pathLen-1, i)
			if pathLen > name.MaxComponent {
				path = fmt.Sprintf("%s%04d", longestPath(0)[:pathLen-4], i)
			}
			for range 2 {
				f.change(token, oneOp(0, &pb.Op{Kind: pb.Op_WRITE, Path: path, Parents: true}))
			}
			f.change(token, &pb.Change{Release: f.change(token, &pb.Change{Acquire: &pb.Acquire{Path: path}})})
			if f.Locks.len() != i+1 {
				t.Fatalf("there are %d locks of %d files", f.Locks.len(), i+1)
			}
		})
		if err != nil {
			t.Errorf("with paths of %d bytes: %v", pathLen, err)
		}
	}
}

func TestADirectoryKeepsNoPartOfAChildsPath(t *testing.T) {
	err := checkHeld(9500, func(f *filler, token uint64, i int) {
		child := fmt.Sprintf("/%031d/%s", i, strings.Repeat("c", name.MaxComponent))
		f.change(token, oneOp(0, &pb.Op{Kind: pb.Op_WRITE, Path: child, Parents: true}))
		f.change(token, oneOp(0, &pb.Op{Kind: pb.Op_DELETE, Path: child}))
	})
	if err != nil {
		t.Error(err)
	}
}

func TestFootprintsCoverANodesOwnACL(t *testing.T) {
	err := checkHeld(38_000, func(f *filler, token uint64, i int) {
		path := shortPath(i)
		f.change(token, oneOp(0, &pb.Op{Kind: pb.Op_WRITE, Path: path}))
		f.change(token, oneOp(0, &pb.Op{Kind: pb.Op_SET_ACL, Path: path, Acl: &pb.ACL{Read: fmt.Sprint("a", i), Write: "b", Change: "c"}}))
		f.change(token, &pb.Change{Release: f.change(token, &pb.Change{Acquire: &pb.Acquire{Path: path}})})
	})
	if err != nil {
		t.Error(err)
	}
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
				for path := range steady.tree.copies() {
					if steady.Locks.find(path) != nil && steady.disk[lockKey(path)] == nil {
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

// The receiver of a snapshot holds this beside its old state.
func TestLoadOfLockedFilesHoldsLittleMoreThanTheirFootprint(t *testing.T) {
	f := newFiller(CompactVersion)
	token := f.open()
	for i := range 4000 {
		path := fmt.Sprintf("/%0*d", longLockPath, i)
		f.change(token, &pb.Change{Release: f.change(token, &pb.Change{Acquire: &pb.Acquire{Path: path, Create: true}})})
	}
	f.save()
	keys := slices.Sorted(maps.Keys(f.disk))
	part, before := NewLoadPart(), liveHeap()
	for _, key := range keys {
		if err := part.Add([]byte(key), f.disk[key]); err != nil {
			t.Fatal(err)
		}
	}
	if held, footprint := liveHeap()-before, f.Size().Footprint.Memory; held > footprint*5/4 {
		t.Errorf("their load holds %d bytes, and their footprint is %d", held, footprint)
	}
	runtime.KeepAlive([]any{part, keys, f})
}
