package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

func (c *listedCell) purge(path string) {
	c.Apply(0, &pb.Batch{Commands: []*pb.Command{{Act: &pb.Act{Id: 1, Purge: path}}}})
}

// A fileVersion is what a model of purges knows of one write.
type fileVersion struct {
	path                 string
	revision             uint64
	isReplaced, isPurged bool
}

func TestAFeedIsMissedExactlyIfItPassesAPurgedVersion(t *testing.T) {
	files, roots := []string{"/p/a/f", "/p/a/g", "/p/ab", "/q/f"}, []string{"/", "/p", "/p/a", "/p/a/f", "/q"}
	outcomes := map[bool]int{}
	for seed := range uint64(40) {
		c, dice := newListedCell(), rand.New(rand.NewPCG(seed, 0))
		c.meta.version = earlierVersion
		c.meta.reseal()
		var versions []*fileVersion
		for range 25 {
			path, root := files[dice.IntN(len(files))], roots[dice.IntN(len(roots))]
			present := slices.IndexFunc(versions, func(v *fileVersion) bool { return v.path == path && !v.isReplaced })
			switch n := dice.IntN(8); {
			case n == 0:
				c.purge(root)
				for _, v := range versions {
					v.isPurged = v.isPurged || v.isReplaced && name.IsWithin(v.path, root)
				}
				continue
			case n == 1 && present >= 0:
				c.do(deletion(path))
			default:
				versions = append(versions, &fileVersion{path: path, revision: c.do(writing(path, 5))})
			}
			if present >= 0 {
				versions[present].isReplaced = true
			}
		}
		for _, s := range []*State{c.State, heirOf(t, c.State)} {
			for _, first := range versions {
				for _, root := range roots {
					f := &pb.Feed{Path: root, Since: first.revision - 1, StatOnly: dice.IntN(2) == 0, Net: dice.IntN(2) == 0}
					want := slices.ContainsFunc(versions, func(v *fileVersion) bool {
						return v.isPurged && v.revision > f.Since && name.IsWithin(v.path, root)
					})
					if got := feedAnswer(s, c.token, f); (got == "MISSED") != want {
						t.Fatalf("seed %d: %v is told %s", seed, f, got)
					}
					outcomes[want]++
				}
			}
		}
	}
	if outcomes[true] < 100 || outcomes[false] < 100 {
		t.Errorf("the answers were only %v", outcomes)
	}
}

func TestAPurgeOutlastsCountlessOthersAndAReplicaThatKeepsNone(t *testing.T) {
	c := newListedCell()
	c.meta.version = earlierVersion
	c.meta.reseal()
	f := &pb.Feed{Path: "/secret", Since: c.Revision()}
	c.do(writing("/secret", 5))
	c.do(writing("/secret", 6))
	c.purge("/secret")
	for i := range 3000 {
		c.purge(fmt.Sprint("/", strings.Repeat("x", 100), i))
	}
	if got := feedAnswer(c.State, c.token, f); got != "MISSED" || c.feed.purges.bytes > maxPurgeBytes {
		t.Errorf("with %d bytes of purges, it is told %s", c.feed.purges.bytes, got)
	}

	heir := newReplicaCopy(c.State).loaded(t)
	call := heir.EarlierCall(false)
	piece := proto.CloneOf(c.GiveEarlier(call))
	piece.Purged = nil
	piece.Checksum = pieceChecksum(piece)
	if isTaken, err := heir.TakeEarlier(call, piece); !isTaken {
		t.Fatal(err)
	}
	if got := feedAnswer(heir, c.token, f); got != "MISSED" {
		t.Errorf("it is told %s", got)
	}
	if f.Since++; feedAnswer(heir, c.token, f) == "MISSED" {
		t.Error("the present version is refused")
	}
}
