package zkimport

import (
	"errors"
	"testing"

	"github.com/go-zookeeper/zk"

	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/ops/transfer"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueCopyFromBeforeTheRiseOutlastsItsChroot(t *testing.T) {
	_, err := planOverOldCopy("deleted", &zk.Stat{Ctime: 8})
	knownbug.Expect(t, func() error {
		if err == nil {
			return errors.New("the import would succeed, and keep the copy")
		}
		return nil
	})
}

func TestKnownIssueNewItemIsTakenForFinishedAfterAChildIsMadeHere(t *testing.T) {
	source := &Tree{nodes: []*node{
		{path: "/", acl: open, stat: &zk.Stat{Ctime: 7, Cversion: 1, NumChildren: 1}},
		{path: "/item-0000000000", acl: open, stat: &zk.Stat{Ctime: 9}},
	}}
	_, err := source.Plan(&Destination{mount: "/zk", root: "/zk/q", nodes: map[string]*existing{
		"/zk/q":          {&pb.Stat{Created: 7, Instance: 1}, &pb.ZKNodeRecord{Created: 1, Children: 1, Pzxid: 2}},
		"/zk/q/consumer": {&pb.Stat{Created: 8, Instance: 2, Ephemeral: true}, &pb.ZKNodeRecord{}},
	}}, transfer.Options{Overwrite: true})
	knownbug.Expect(t, func() error { return err })
}

// The queue is outside the second run's subtree.
func TestKnownIssueRunThatCannotWriteAParentDoesNotStopAnother(t *testing.T) {
	c := bastiontest.Start(t, bastiontest.Leases(pb.DefaultSessionLease, pb.DefaultGrace)).Dial()
	plan := func(root string, source *Tree) []*pb.Txn {
		return must(source.Plan(must(Survey(t.Context(), c, "/zk", root, func(int) {})), transfer.Options{}))
	}
	queue := queueTree("/", pb.MaxOps, nil)
	last := "/zk/q" + queue.nodes[pb.MaxOps].path
	_, err := Commit(plan("/zk/q", queue), func(ops []*pb.Op) (uint64, error) {
		for _, op := range ops {
			if op.Path == last {
				must(transfer.Commit(t.Context(), c, plan(last, queueTree("/", 0, nil))[0].Ops))
				op.IfGeneration = nil // that guard holds again once a consumer has deleted the item
			}
		}
		return transfer.Commit(t.Context(), c, ops)
	}, t.Logf)
	knownbug.Expect(t, func() error {
		if err == nil {
			return errors.New("the first run made the other's root again")
		}
		return nil
	})
}
