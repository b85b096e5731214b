package node_test

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// Otherwise a start would have to apply every audit since the last one.
func TestIdleStoreIsFlushedNowAndThen(t *testing.T) {
	c := newCellOf(t, 1)
	r := c.awaitMaster()
	c.run(time.Second)
	r.node.Durable(r.saved)
	before := r.flushes
	c.run(70 * time.Second)
	if flushes := r.flushes - before; flushes != 2 {
		t.Errorf("%d flushes were asked for in 70 s", flushes)
	}
}

func TestStoreThatFlushesItselfIsLeftAlone(t *testing.T) {
	c := newCellOf(t, 1)
	r := c.awaitMaster()
	c.run(time.Second)
	before := r.flushes
	for range 4 {
		r.node.Durable(r.saved)
		c.run(10 * time.Second)
	}
	if r.flushes != before {
		t.Error("a flush was asked for")
	}
}

// It may be the next master, and a follower that has been away would then need a snapshot.
func TestReplicaWithALargeStateKeepsItsLogAtAStart(t *testing.T) {
	const mib, entries = 1 << 20, 150
	c := newCell(t)
	r := c.replicas[0]
	r.state = state.New()
	const nodeKind = "\x04" // begins the key of a node's record
	root, _ := (&pb.NodeRecord{Dir: true}).MarshalVT()
	file, _ := (&pb.NodeRecord{ExternalSize: mib / 4}).MarshalVT()
	err := r.state.Restore([]byte(nodeKind+"/"), root)
	for i := 0; i < 1000 && err == nil; i++ {
		err = r.state.Restore(fmt.Appendf(nil, nodeKind+"/%04d", i), file)
	}
	if err != nil {
		t.Fatal(err)
	}
	at, err := consensus.Found([]consensus.Member{{Name: "a", Addr: "a:1"}, {Name: "b", Addr: "b:1"}, {Name: "c", Addr: "c:1"}}, "a", 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	disk, data := consensus.Disk{BaseIndex: at.Index, BaseTerm: at.Term}, make([]byte, mib)
	data[0] = 1 // the tag of an ordinary entry
	for range entries {
		at.Index++
		disk.Entries = append(disk.Entries, &raftpb.Entry{Index: new(at.Index), Term: new(at.Term), Data: data})
	}
	disk.Position = at
	if r.node, err = node.New(c.now, node.Config{Consensus: consensus.Config{Name: "a"}}, disk, r.state, r); err != nil {
		t.Fatal(err)
	}
	r.node.Process(c.now)
	if kept := r.node.Status(c.now).LogBytes / mib; kept < entries {
		t.Errorf("it kept %d MiB of %d", kept, entries)
	}
}
