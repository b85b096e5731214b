package state

import (
	"fmt"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueImportBeforeTheRiseLowersACversion(t *testing.T) {
	c := newZKCellAt(t, zkImportVersion-1)
	cversionAfter := func(path string, stat *pb.ZKStat) int32 {
		node := &pb.ZKImport{Mount: testMount, Stat: stat, Acl: zkACL("").grants()}
		if err := c.native(&pb.Op{Kind: pb.Op_IMPORT_ZK, Path: testMount + path, Contents: pb.Encode(node)}); err != nil {
			t.Fatal(err)
		}
		return c.read(pb.ZKOp_EXISTS, "/q").Stat.Cversion
	}
	before := cversionAfter("/q", &pb.ZKStat{Cversion: 1, NumChildren: 1})
	after := cversionAfter("/q/item", &pb.ZKStat{})
	knownbug.Expect(t, func() error {
		if after < before {
			return fmt.Errorf("it fell from %d to %d", before, after)
		}
		return nil
	})
}
