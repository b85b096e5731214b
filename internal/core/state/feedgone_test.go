package state

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestAFeedIsMissedIfItPassesAFileThatWasClosedAndDeleted(t *testing.T) {
	closing, opening, deleting := settingReaders("/d/e/f", ""), settingReaders("/d/e/f", "team"), deletion("/d/e/f")
	for i, test := range []struct {
		transactions [][]*pb.Op
		isMissed     bool
	}{
		{[][]*pb.Op{{closing}, {deleting}}, true},
		{[][]*pb.Op{{closing}, {deleting}, {writing("/d/e/f", 1)}}, true},
		{[][]*pb.Op{{closing, deleting}}, true},
		{[][]*pb.Op{{closing, deleting, writing("/d/e/f", 1)}}, true},
		{[][]*pb.Op{{settingReaders("/d/e", "")}, {deleting}, {deletion("/d/e")}}, true},
		{[][]*pb.Op{{closing}, {opening}, {deleting}}, false},
		{[][]*pb.Op{{deleting}, {settingReaders("/d", pb.Everyone)}}, false},
		{[][]*pb.Op{{deleting}, {writing("/d/e/f", 1), closing}, {settingReaders("/d/e/f", "others")}, {deleting}}, false},
	} {
		c := newFollowedCell()
		c.meta.version = earlierVersion
		c.meta.reseal()
		since := c.do(writing("/d/e/f", 1))
		c.do(writing("/d/e/f", 7))
		for _, ops := range test.transactions {
			c.do(ops...)
		}
		for _, s := range []*State{c.State, heirOf(t, c.State)} {
			for _, root := range []string{"/d", "/d/e"} {
				if got := feedAnswer(s, c.alice.Token, &pb.Feed{Path: root, Since: since}); (got == "MISSED") != test.isMissed {
					t.Errorf("case %d: a feed of %s is told %s", i, root, got)
				}
			}
		}
	}
}

// A modelNode is one instance, with the readers that it has now or had last.
type modelNode struct {
	dir     *modelNode
	isOpen  bool
	entries int
}

// Each write has a size of its own, by which the model knows its node.
func TestAFeedGivesNoContentsOfANodeThatEndedClosed(t *testing.T) {
	paths, given := []string{"/d/a", "/d/a/b", "/d/f", "/d/a/f", "/d/a/b/f"}, 0
	for seed := range uint64(300) {
		c, dice := newFollowedCell(), rand.New(rand.NewPCG(seed, 0))
		tree := map[string]*modelNode{"/d": {isOpen: true}}
		written := []*modelNode{nil}
		step := func(path string) *pb.Op {
			dir, _ := name.Split(path)
			n, above, choice := tree[path], tree[dir], dice.IntN(3)
			if above == nil {
				return opAt(pb.Op_CHECK, "/d")
			} else if n == nil {
				n = &modelNode{dir: above, isOpen: above.isOpen}
				tree[path] = n
				if above.entries++; !strings.HasSuffix(path, "f") {
					return opAt(pb.Op_MKDIR, path)
				}
			} else if choice == 0 && n.entries == 0 {
				delete(tree, path)
				above.entries--
				return deletion(path)
			} else if choice == 1 || !strings.HasSuffix(path, "f") {
				n.isOpen = dice.IntN(3) > 0
				return settingReaders(path, map[bool]string{true: "team"}[n.isOpen])
			}
			written = append(written, n)
			return writing(path, len(written)-1)
		}
		revisions := []uint64{c.Revision()}
		for range 30 {
			var ops []*pb.Op
			for range 1 + dice.IntN(3) {
				ops = append(ops, step(paths[dice.IntN(len(paths))]))
			}
			c.do(ops...)
			revisions = append(revisions, c.Revision())
			for _, since := range slices.Compact(slices.Clone(revisions)) {
				page, _, _ := c.Feed(c.alice, &pb.Feed{Path: "/d", Since: since, Net: dice.IntN(2) == 0}, 0)
				for _, change := range decodeChanges(page.GetChanges()) {
					for n := written[len(change.Contents)]; n != nil; n = n.dir {
						if given++; !n.isOpen {
							t.Fatalf("seed %d: a feed after %d gives %v", seed, since, change)
						}
					}
				}
			}
		}
	}
	if given < 10_000 {
		t.Errorf("only %d nodes were judged", given)
	}
}
