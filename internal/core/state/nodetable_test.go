package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/pb"
)

// The tree grows over many slabs and leaves, and then shrinks to nothing. A map says what it should hold.
func TestTreeHoldsWhatAMapWouldAndWastesNothing(t *testing.T) {
	const rounds, steps = 6, 8000
	s, random, want := New(), rand.New(rand.NewPCG(1, 1)), map[string]*node{}
	for round := range rounds {
		for step := range steps {
			i := random.IntN(steps)
			if round == rounds-1 {
				i = step
			}
			path := fmt.Sprintf("/%0*d/%d", 1+i%2*200, i%40, i)
			var n *node
			if random.IntN(rounds-1) >= round {
				n = newNode(2, s.Accounts.account(fmt.Sprint(step%3)))
				n.contents = strings.Repeat(fmt.Sprint(step%10), random.IntN(3)*150)
				n.checksum = xxhash.Sum64String(n.contents)
				n.acl = &pb.ACL{Read: fmt.Sprint(random.IntN(2 * maxSharedACLs))}
			}
			s.replace(path, s.tree.get(path), n)
			if want[path] = n; n == nil {
				delete(want, path)
			}
		}
		var listed []string
		s.tree.walk("", func(path string, n *node) bool {
			listed = append(listed, path)
			return n.contents == want[path].contents && n.computeSum(path) == want[path].computeSum(path)
		})
		inOrder := slices.SortedFunc(maps.Keys(want), func(a, b string) int { return childAt(a).compare(childAt(b)) })
		if !slices.Equal(listed, inOrder) || s.Damage() != nil {
			t.Fatalf("round %d: %d of %d nodes are right: %v", round, len(listed), len(want), s.Damage())
		}
		items, leaves := len(slices.Collect(s.tree.nodes.all())), s.tree.index.leaves.Len()
		if items != 1+len(want) || leaves > 1+len(want)/minRunChildren {
			t.Fatalf("round %d: %d nodes take %d items and %d leaves", round, len(want), items, leaves)
		}
	}
	if slabs := &s.tree.nodes.items.slabs; len(slabs.values)-len(slabs.free) != 1 {
		t.Errorf("the root alone has %d slabs", len(slabs.values)-len(slabs.free))
	}
	if held := &s.tree.nodes.held; len(held.free) != len(held.values) || len(s.tree.nodes.acls.byNames) > 0 {
		t.Error("contents or ACLs have outlasted their nodes")
	}
}

func TestAnswersAndSavesKeepTheirContentsWhenAnItemIsUsedAgain(t *testing.T) {
	s := &storedState{New(), map[string][]byte{}}
	s.write("/f", "one")
	answer := s.Read(&pb.Read{Name: "/f"})
	do(s.State, nil, &pb.Op{Kind: pb.Op_SET_ACL, Path: "/f", Acl: &pb.ACL{Read: "a"}})
	do(s.State, nil, &pb.Op{Kind: pb.Op_SET_ACL, Path: "/f", Acl: &pb.ACL{Read: "b"}})
	taken := s.TakeChanges()
	s.write("/f", "two")
	s.write("/g", "two")
	s.store(taken)
	loaded, err := load(s.disk)
	if err != nil || string(answer.Contents) != "one" || loaded.tree.get("/f").contents != "one" {
		t.Errorf("the answer has %q, and the save loads with %v", answer.Contents, err)
	}
}

func TestLoadFindsAlteredContentsInANodesRecord(t *testing.T) {
	s := &storedState{New(), map[string][]byte{}}
	s.write("/f", "one")
	s.save()
	s.disk[nodeKey("/f")] = []byte(strings.Replace(string(s.disk[nodeKey("/f")]), "one", "two", 1))
	if _, err := load(s.disk); err == nil {
		t.Error("they were loaded")
	}
}

// A deletion can end the search for a name before the group whose parity shows that its bucket is altered.
func TestAlteredBucketIsNotTakenForAbsentOnceItsNeighbourHasGone(t *testing.T) {
	const buckets, last = 2 * groupBuckets, groupBuckets - 1
	s := New()
	index := s.tree.nodes.byPath
	inShard := (index.hashName("/") + 1) % indexShards
	homes := []uint32{0, 1, 2, 3, 4, last - 1, last, last - 1} // five make the shard grow, and the eighth is pushed into the next group
	var paths []string
	for i := 0; len(paths) < len(homes); i++ {
		if path := shortPath(i); index.hashName(path)%(buckets*indexShards) == homes[len(paths)]*indexShards+inShard {
			do(s, principals[0], writeOf(path, 2*itemUnit*len(paths))) // of different sizes, so that no item moves
			paths = append(paths, path)
		}
	}
	index.shards[inShard].buckets[last+1].hash ^= indexShards // the lowest bit of its home
	do(s, principals[0], &pb.Op{Kind: pb.Op_DELETE, Path: paths[5]})
	if version := s.Lookup(paths[7]).Version(); s.Damage() == nil {
		t.Errorf("%s is served at version %d", paths[7], version)
	}
}
