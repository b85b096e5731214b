package state

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/zkrandom"
	"github.com/tallowmere/bastion/internal/version"
)

func drawOne[T any](z *zkCell, among ...T) T { return among[z.rand.IntN(len(among))] }

// lastMixedKind is the last that can be in a commit without an import's number. staging_test.go mixes the others.
const lastMixedKind = pb.Op_IMPORT_ZK

// mixedOp draws an operation of any kind. Most are of a kind that suits their node, so that long commits succeed too.
func (z *zkCell) mixedOp() *pb.Op {
	op := &pb.Op{Kind: pb.Op_Kind(z.rand.IntN(int(lastMixedKind) + 1)), Parents: z.rand.IntN(4) > 0}
	mount := drawOne(z, testMount, testMount, testMount, testMount+"/a", "/b/m")
	ordinary := drawOne(z, z.path(), z.path(), z.path(), listPath("x"))
	mounted := mount + drawOne(z, "", "/a", "/b", "/a/a")
	op.Path = drawOne(z, ordinary, ordinary, ordinary, ordinary, mounted)
	data := drawOne(z, nil, []byte("7"), bytes.Repeat([]byte{byte(z.request)}, 250+z.rand.IntN(20)))
	switch op.Kind {
	case pb.Op_IMPORT_ZK:
		op.Path = mounted
		op.Contents = pb.Encode(&pb.ZKImport{
			Mount: mount, Data: data, Acl: []*pb.ZKGrant{grantAnyone(drawOne[int32](z, 31, 31, 15))},
			Stat: &pb.ZKStat{Version: z.rand.Int32N(3), Cversion: z.rand.Int32N(9), Mtime: z.now.UnixMilli()},
		})
	case pb.Op_SET_ACL:
		op.Path = drawOne(z, ordinary, mounted)
		op.Acl = &pb.ACL{Read: drawOne(z, "", "x", pb.Everyone), Write: drawOne(z, "", pb.Everyone, pb.Everyone)}
	case pb.Op_WRITE, pb.Op_CREATE:
		op.Contents = data
		op.Ephemeral = z.rand.IntN(4) == 0
		op.Sequential = op.Kind == pb.Op_CREATE && z.rand.IntN(4) == 0
	case pb.Op_ADD:
		op.Delta = 1
	default:
	}
	return op
}

// mixedChange draws a valid commit, or a run of ZooKeeper's writes.
func (c *zkConn) mixedChange() *pb.Change {
	if c.rand.IntN(4) == 0 {
		return &pb.Change{Zk: c.call(zkrandom.Source{Rand: c.rand, TTL: 5000}.Run()...)}
	}
	for {
		change := &pb.Change{Lane: 1, Txn: &pb.Txn{}}
		for range 1 + c.rand.IntN(5) {
			change.Txn.Ops = append(change.Txn.Ops, c.mixedOp())
		}
		if (&pb.Request{Change: change}).Validate() == nil {
			return change
		}
	}
}

func TestNoMixOfOperationsDamagesTheState(t *testing.T) {
	for v := uint32(ZKVersion); v <= version.Cell.Newest; v++ {
		committed := map[[2]pb.Op_Kind]bool{}
		for seed := range uint64(8) {
			t.Run(fmt.Sprintf("version %d seed %d", v, seed), func(t *testing.T) { mixOperations(t, v, seed, committed) })
		}
		kinds := int(lastMixedKind) + 1
		if v >= StagingVersion {
			kinds-- // IMPORT_ZK needs a number too
		}
		if len(committed) != kinds*kinds {
			t.Errorf("at version %d only %d of %d ordered pairs of operations were in a commit that succeeded", v, len(committed), kinds*kinds)
		}
	}
}

func mixOperations(t *testing.T, cellVersion uint32, seed uint64, committed map[[2]pb.Op_Kind]bool) {
	admin := newZKCellAt(t, cellVersion)
	z := admin.zkCell
	z.rand = newRandomDriver(seed<<8 | uint64(cellVersion)).rand
	conns := []*zkConn{admin, z.open(principals[1]).reconnect()}
	for range 1500 {
		z.now = z.now.Add(time.Second)
		who := drawOne(z, 0, 0, 0, 1)
		command := conns[who].command(conns[who].mixedChange())
		ops := slices.Clone(command.Change.Txn.GetOps())
		if z.log(command).Reply.Error == nil {
			for i, later := range ops {
				for _, earlier := range ops[:i] {
					committed[[2]pb.Op_Kind{earlier.Kind, later.Kind}] = true
				}
			}
		}
		if err := z.Damage(); err != nil {
			t.Fatalf("%v, after %v", err, command)
		}
		if reap := z.Reap(clock.Instant(z.now.UnixNano()), z.now); reap != nil {
			z.log(reap)
		}
		switch n := z.rand.IntN(100); {
		case n == 0:
			z.log(conns[who].command(&pb.Change{Lane: 1, Close: true}))
			conns[who] = z.open(principals[who]).reconnect()
		case n < 5:
			running := z.State
			z.reloadZK(t)
			z.State = drawOne(z, running, z.State)
		}
	}
}
