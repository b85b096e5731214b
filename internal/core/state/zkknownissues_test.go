package state

import (
	"fmt"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueMultisOnNodesWithDifferingACLsEndOthersFeeds(t *testing.T) {
	c := newZKCellAt(t, ZKReadersVersion)
	c.feed.limit = 4 << 20
	var writes []*pb.ZKOp
	for i := range 200 {
		op := zkMake(fmt.Sprint("/", i), 0)
		op.OpenAcl = false
		op.Acl = []*pb.ZKGrant{{Perms: pb.ZKPermWrite, Scheme: "world", Id: "anyone"}}
		for reader := range 50 {
			op.Acl = append(op.Acl, &pb.ZKGrant{Perms: pb.ZKPermRead, Scheme: "x509", Id: fmt.Sprintf("CN=r%d-%040d", i, reader)})
		}
		c.want("OK", c.write(op)...)
		writes = append(writes, zkSet(op.Path, nil))
	}
	since := c.Revision()
	for range 10 {
		c.write(zkMulti(writes...)...)
	}
	knownbug.Expect(t, func() error { return c.missed(&pb.Feed{Path: "/other", Since: since}) })
}

// The port hangs up on the watchers of a principal whose events have been missed.
func TestKnownIssueLargestMultisLeaveOthersWatchesBehind(t *testing.T) {
	c := newZKCell(t)
	c.zkEvents.limit = 2 << 20
	var ops []*pb.ZKOp
	for i := range pb.MaxZKOps / 2 {
		path := fmt.Sprintf("/%0150d", i)
		ops = append(ops, zkMake(path, 0), zkRemove(path))
	}
	since := c.Revision()
	for range 5 {
		c.write(zkMulti(ops...)...)
	}
	other := c.open(principals[1])
	knownbug.Expect(t, func() error { return other.missed(&pb.Feed{Path: testMount, Since: since, ZkEvents: true}) })
}

func (c *zkConn) missed(f *pb.Feed) error {
	if _, _, err := c.Feed(c.Session(c.token), f, 0); err.GetCode() == pb.Code_MISSED {
		return err
	}
	return nil
}
