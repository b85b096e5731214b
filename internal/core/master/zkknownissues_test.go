package master_test

import (
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueOrdinaryClientCannotCacheAZooKeeperNodeWithALongName(t *testing.T) {
	z := newZKRig(t)
	path := "/" + strings.Repeat("n", 300)
	z.change(z.call(zkCreate(path, 0, nil)))
	reply := z.await(z.send(z.admin, &pb.Request{Read: &pb.Read{Name: "/zk" + path, Interest: 1}}))
	knownbug.Expect(t, func() error {
		if reply.Error != nil {
			return reply.Error
		}
		return nil
	})
}
