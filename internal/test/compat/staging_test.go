package compat

import (
	"fmt"

	"github.com/tallowmere/bastion/internal/pb"
)

func (a testSession) importing(number uint64, ops ...*pb.Op) {
	a.do(&pb.Change{Lane: 1, Txn: &pb.Txn{ImportNumber: number, Ops: ops}})
}

func (a testSession) discard(path string) {
	a.do(&pb.Change{Lane: 1, Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_DISCARD, Path: path}}}})
}

// stageSubtrees publishes one, discards one in two steps, and leaves one staged.
func (a testSession) stageSubtrees(admin testSession) {
	for i, root := range []string{"/rare/published", "/rare/discarded", "/rare/staged"} {
		a.importing(uint64(i+1), &pb.Op{Kind: pb.Op_MKDIR, Path: root, Stage: true}, &pb.Op{Kind: pb.Op_MKDIR, Path: root + "/d"})
	}
	admin.do(write(&pb.Op{Path: "/rare/published/f"}))
	a.do(acquire("/rare/published/d"))
	a.importing(2, &pb.Op{Kind: pb.Op_WRITE, Path: "/rare/published/f"})
	a.importing(1, &pb.Op{Kind: pb.Op_PUBLISH, Path: "/rare/published"})
	a.importing(1, &pb.Op{Kind: pb.Op_WRITE, Path: "/rare/published/late"})

	for batch := range 5 {
		var ops []*pb.Op
		for i := range pb.MaxOps {
			ops = append(ops, &pb.Op{Kind: pb.Op_WRITE, Path: fmt.Sprintf("/rare/discarded/d/%d-%d", batch, i)})
		}
		a.importing(2, ops...)
	}
	for range 3 {
		admin.discard("/rare/discarded")
		a.importing(2, &pb.Op{Kind: pb.Op_PUBLISH, Path: "/rare/discarded"})
	}

	admin.importing(4, &pb.Op{Kind: pb.Op_MKDIR, Path: "/rare/published/d/inner", Stage: true})
	a.discard("/rare/published/d/inner")
	admin.do(txnOf(&pb.Op{Kind: pb.Op_DELETE, Path: "/rare/published/d"}))
	admin.do(txnOf(&pb.Op{Kind: pb.Op_SET_ACL, Path: "/rare/published/d"}))
	admin.importing(4, &pb.Op{Kind: pb.Op_PUBLISH, Path: "/rare/published/d/inner"})
}

// importStaged stages a ZooKeeper node, and then may add to it, publish it or discard it.
func (z *zkSession) importStaged(root string, node *pb.ZKImport) {
	z.importing(1, &pb.Op{Kind: pb.Op_IMPORT_ZK, Path: root, Contents: pb.Encode(node), Stage: true})
	z.importing(1, &pb.Op{Kind: pb.Op_IMPORT_ZK, Path: root + "/a", Contents: pb.Encode(node)})
	switch z.rand.IntN(4) {
	case 0:
		z.discard(root)
	case 1:
	default:
		z.importing(1, &pb.Op{Kind: pb.Op_PUBLISH, Path: root})
	}
}
