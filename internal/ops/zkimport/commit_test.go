package zkimport

import (
	"errors"
	"fmt"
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
