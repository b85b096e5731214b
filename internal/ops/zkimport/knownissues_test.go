package zkimport

import (
	"errors"
	"testing"

	"github.com/go-zookeeper/zk"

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
