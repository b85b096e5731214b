package zkimport

import (
	"errors"
	"fmt"
	"iter"
	"path"
	"strings"
	"testing"

	"github.com/go-zookeeper/zk"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/ops/transfer"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestARunThatAnotherHasOvertakenMakesNoNode(t *testing.T) {
	c := bastiontest.Start(t, bastiontest.Leases(pb.DefaultSessionLease, pb.DefaultGrace)).Dial()
	const items = 3 * pb.MaxOps
	source := &Tree{nodes: []*node{{path: "/", acl: open, stat: &zk.Stat{Cversion: items, NumChildren: items}}}}
	for i := range items {
		source.nodes = append(source.nodes, &node{path: fmt.Sprintf("/item-%010d", i), acl: open, stat: &zk.Stat{}})
	}
	for mount, root := range map[string]string{"/a": "/a", "/b": "/b/q"} {
		survey := func() *Destination { return must(Survey(t.Context(), c, mount, root, func(int) {})) }
		plan := func() []*pb.Txn { return must(source.Plan(survey(), transfer.Options{})) }
		commit := func(ops []*pb.Op) (uint64, error) { return transfer.Commit(t.Context(), c, ops) }
		commits := 0
		_, err := Commit(plan(), func(ops []*pb.Op) (uint64, error) {
			if commits++; commits == 2 { // these nodes are absent, as they would be once the other run's had been finished
				must(commit(plan()[0].Ops[:1]))
				ops = append(ops[:1:1], ops[len(ops)-1])
			}
			return commit(ops)
		}, t.Logf)
		if !errors.Is(err, bastion.ErrConflict) || commits != 2 {
			t.Errorf("%s: commit %d gave %v", root, commits, err)
		}
		must(Commit(plan(), commit, t.Logf))
		if left := plan(); len(left) > 0 {
			t.Errorf("%s: a whole import leaves %d transactions", root, len(left))
		}
	}
}

func queueTree(dir string, items int32, data []byte) *Tree {
	tree := &Tree{chroot: "/app/q"}
	if dir != "/" {
		tree.chroot = "/app"
		tree.nodes = []*node{{path: "/", acl: open, stat: &zk.Stat{Ctime: 4, Cversion: 1, NumChildren: 1}}}
	}
	tree.nodes = append(tree.nodes, &node{path: dir, data: data, acl: open, stat: &zk.Stat{Ctime: 5, Cversion: items, NumChildren: items}})
	for i := range items {
		tree.nodes = append(tree.nodes, &node{path: path.Join(dir, fmt.Sprintf("item-%010d", i)), data: data, acl: open, stat: &zk.Stat{Ctime: 6}})
	}
	return tree
}

func TestAHeldUpRunAddsNoItemOnceAnotherHasAddedAny(t *testing.T) {
	c := bastiontest.Start(t, bastiontest.Leases(pb.DefaultSessionLease, pb.DefaultGrace)).Dial()
	trees := map[string]*Tree{"/app": queueTree("/q", 4*pb.MaxOps, nil), "/app/q": queueTree("/", 4*pb.MaxOps, nil)}
	errStopped := errors.New("stopped")
	commit := func(ops []*pb.Op) (uint64, error) { return transfer.Commit(t.Context(), c, ops) }
	for mount, each := range map[string]struct {
		heldRoot, otherRoot string
		// Whose turn each step is. A run's first step is to plan, and each later one is a transaction.
		steps string
	}{
		"/narrower":          {"/app", "/app/q", "hhooh"},
		"/wider":             {"/app/q", "/app", "hhooh"},
		"/yet-to-write":      {"/app", "/app/q", "hooh"},
		"/planned-meanwhile": {"/app", "/app", "oohoh"},
	} {
		plan := func(root string) []*pb.Txn {
			return must(trees[root].Plan(must(Survey(t.Context(), c, mount, mount+root, func(int) {})), transfer.Options{}))
		}
		must(commit(plan("/app")[0].Ops))
		var isFinished bool
		run := func(root string) (step func() error) {
			next, stop := iter.Pull(func(yield func(error) bool) {
				_, err := Commit(plan(root), func(ops []*pb.Op) (uint64, error) {
					if !yield(nil) {
						return 0, errStopped
					}
					for _, op := range ops {
						if isFinished && strings.Contains(op.Path, "item-") {
							op.IfGeneration = nil // that guard holds again once a consumer has deleted the item
						}
					}
					return commit(ops)
				}, t.Logf)
				if !errors.Is(err, errStopped) {
					yield(err)
				}
			})
			t.Cleanup(stop)
			return func() error {
				err, _ := next()
				return err
			}
		}
		runs := map[rune]func() error{'h': run(each.heldRoot), 'o': run(each.otherRoot)}
		for i, turn := range each.steps {
			isFinished = i == len(each.steps)-1
			if err := runs[turn](); isFinished && !errors.Is(err, bastion.ErrConflict) || !isFinished && err != nil {
				t.Errorf("%s: step %d gave %v", mount, i, err)
			}
		}
	}
}

func TestParentsThatAreWrittenAgainFitAndRemainCopies(t *testing.T) {
	c := bastiontest.Start(t, bastiontest.Leases(pb.DefaultSessionLease, pb.DefaultGrace)).Dial()
	bushy := queueTree("/", 2*pb.MaxOps, nil)
	for _, parent := range bushy.nodes[1:] {
		parent.data = make([]byte, 20<<10)
		parent.acl = zk.DigestACL(zk.PermAll, "alice", "a")
		parent.stat = &zk.Stat{Ctime: 6, Version: 2, Aversion: 3, Cversion: 5, NumChildren: 1}
		bushy.nodes = append(bushy.nodes, &node{path: parent.path + "/child", acl: open, stat: &zk.Stat{Ctime: 7}})
	}
	for mount, source := range map[string]*Tree{
		"/bushy": bushy,
		"/large": queueTree("/q", 2, make([]byte, pb.MaxZKData/2)),
		"/huge":  queueTree("/q", 2, make([]byte, pb.MaxZKData)),
	} {
		survey := func() *Destination { return must(Survey(t.Context(), c, mount, mount+"/app", func(int) {})) }
		before := survey()
		written := must(Commit(must(source.Plan(before, transfer.Options{})), func(ops []*pb.Op) (uint64, error) { return transfer.Commit(t.Context(), c, ops) }, t.Logf))
		checkCopy(t, source, before, survey(), transfer.Options{})
		if left := must(source.Plan(survey(), transfer.Options{})); written != len(source.nodes) || len(left) > 0 {
			t.Errorf("%s: it wrote %d nodes of %d, and leaves %d transactions", mount, written, len(source.nodes), len(left))
		}
	}
}
