package zkimport

import (
	"errors"
	"fmt"
	"path"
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

func TestKnownIssueRunFromAnotherRootDoesNotStopAnEarlierOne(t *testing.T) {
	c := bastiontest.Start(t, bastiontest.Leases(pb.DefaultSessionLease, pb.DefaultGrace)).Dial()
	const items = 2 * pb.MaxOps
	queueAt := func(dir string) []*node {
		nodes := []*node{{path: dir, acl: open, stat: &zk.Stat{Cversion: items, NumChildren: items}}}
		for i := range items {
			nodes = append(nodes, &node{path: path.Join(dir, fmt.Sprintf("item-%010d", i)), acl: open, stat: &zk.Stat{}})
		}
		return nodes
	}
	plan := func(root string, nodes []*node) []*pb.Txn {
		return must((&Tree{nodes: nodes}).Plan(must(Survey(t.Context(), c, "/zk", root, func(int) {})), transfer.Options{}))
	}
	top := &node{path: "/", acl: open, stat: &zk.Stat{Cversion: 1, NumChildren: 1}}
	commits := 0
	_, err := Commit(plan("/zk/app", append([]*node{top}, queueAt("/q")...)), func(ops []*pb.Op) (uint64, error) {
		if commits++; commits == 2 {
			must(transfer.Commit(t.Context(), c, plan("/zk/app/q", queueAt("/"))[0].Ops[:1]))
		}
		return transfer.Commit(t.Context(), c, ops)
	}, t.Logf)
	knownbug.Expect(t, func() error {
		if err == nil {
			return errors.New("the first run went on making items")
		}
		return nil
	})
}
