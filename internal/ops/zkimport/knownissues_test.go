package zkimport

import (
	"errors"
	"testing"

	"github.com/go-zookeeper/zk"

	"github.com/tallowmere/bastion/internal/ops/transfer"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueCopyFromBeforeTheRiseOutlastsItsSource(t *testing.T) {
	source := &Tree{chroot: "/app", nodes: []*node{{path: "/", acl: open, stat: &zk.Stat{Ctime: 5, Mtime: 5, Cversion: 2}}}}
	_, err := source.Plan(&Destination{mount: "/zk", root: "/zk/app", nodes: map[string]*existing{
		"/zk/app":         {&pb.Stat{Created: 5, Modified: 5}, &pb.ZKNodeRecord{NullData: true, Created: 1, Children: 1}},
		"/zk/app/deleted": {&pb.Stat{Created: 6, Modified: 6}, &pb.ZKNodeRecord{}},
	}}, transfer.Options{Overwrite: true})
	knownbug.Expect(t, func() error {
		if err == nil {
			return errors.New("the import would succeed, and keep the copy")
		}
		return nil
	})
}
