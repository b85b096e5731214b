package state

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestAFeedSaysWhenAZooKeeperNodesChildrenComeOrGo(t *testing.T) {
	root := newZKCell(t)
	alice := root.open(principals[1])
	root.write(zkMake("/parent", 0), zkMake("/parent/child", 0), zkMake("/leaf", 0))
	for _, readers := range []string{"", pb.Everyone} {
		for path, isMissed := range map[string]bool{"/zk/parent": true, "/zk/leaf": false} {
			since := root.Revision()
			root.native(settingReaders(path, readers))
			page, _, err := root.Feed(root.Session(alice.token), &pb.Feed{Path: testMount, Since: since}, 0)
			if (err.GetCode() == pb.Code_MISSED) != isMissed {
				t.Errorf("once %q could read %s, the feed gave %v and the error %v", readers, path, decodeChanges(page.GetChanges()), err)
			}
		}
	}
}
