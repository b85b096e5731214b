package node_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/budget"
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

// Overwrites of a few files never fill the store, and a start would have to apply 30 s of them.
func TestStoreIsFlushedAfterManyOverwrites(t *testing.T) {
	t.Parallel()
	c := newCellOf(t, 1)
	r := c.awaitMaster()
	var id uint64
	call := func(token uint64, request *pb.Request) {
		id++
		request.Id = id
		r.node.FromProxy(c.now, link, &pb.Uplink{Epoch: r.epoch(), Calls: []*pb.Call{{Client: 1, Session: token, Request: request}}})
	}
	call(0, &pb.Request{Open: &pb.Open{Principal: &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}}})
	c.run(time.Second)
	before := r.flushes
	ops := slices.Repeat([]*pb.Op{{Kind: pb.Op_WRITE, Path: "/f", Contents: []byte("x")}}, 100)
	for round, want := range []int{0, 0, 1} {
		for range 1000 {
			call(r.session(), &pb.Request{Change: &pb.Change{Txn: &pb.Txn{Ops: ops}}})
			c.run(time.Millisecond)
		}
		c.run(200 * time.Millisecond)
		if flushes := r.flushes - before; flushes != want {
			t.Fatalf("%d flushes were asked for in %d00,000 writes, want %d", flushes, round+1, want)
		}
	}
}

// A logKeeper is a replica whose log outlasts a restart.
type logKeeper struct {
	*replica
	disk consensus.Disk
}

func (k *logKeeper) Write(w consensus.Write) {
	k.disk.Entries = append(k.disk.Entries, w.Entries...)
	k.replica.Write(w)
}

// restart loses all that the store has not flushed, which must be everything.
func (k *logKeeper) restart() {
	var err error
	k.state, k.inbox, k.logging = state.New(), nil, nil
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	cfg := node.Config{Consensus: consensus.Config{Name: k.name, Seed: uint64(k.now)}, Leases: leases}
	if k.node, err = node.New(k.now, cfg, k.disk, k.state, k); err != nil {
		k.t.Fatal(err)
	}
	k.node.Durable(k.disk.Position.Index)
	k.awaitMaster()
}

// Otherwise each start has more to replay, and if that replica is elected the cell waits for it.
func TestStoreIsFlushedThoughItsReplicaKeepsRestarting(t *testing.T) {
	t.Parallel()
	c := newCellOf(t, 1)
	at, err := consensus.Found([]consensus.Member{{Name: "a", Addr: "a:1"}}, "a", 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	k := &logKeeper{c.replicas[0], consensus.Disk{Position: at, BaseIndex: at.Index, BaseTerm: at.Term}}
	for run, want := range []int{0, 0, 1} {
		k.restart()
		if c.run(12 * time.Second); k.flushes != want {
			t.Fatalf("%d flushes were asked for in %d runs of 12 s, want %d", k.flushes, run+1, want)
		}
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
	const entries = 150
	r := startWithLongLog(t, entries, budget.Server{})
	r.node.Process(r.now)
	if kept := r.node.Status(r.now).LogBytes >> 20; kept < entries {
		t.Errorf("it kept %d MiB of %d", kept, entries)
	}
}

func TestTheLogSuitsASmallMachine(t *testing.T) {
	const memory = 512 << 20
	r := startWithLongLog(t, 150, budget.Replica(memory))
	r.node.SetSpace(node.Space{Log: math.MaxInt, Store: math.MaxInt})
	r.node.Process(r.now)
	if kept := r.node.Status(r.now).LogBytes; kept > memory/8 {
		t.Errorf("a replica with %d bytes of memory kept %d of its log", memory, kept)
	}
}

// startWithLongLog starts a replica with 250 MiB of files, and so many entries of 1 MiB that its store has too.
func startWithLongLog(t *testing.T, entries int, b budget.Server) *replica {
	const mib = 1 << 20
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
	_ = r.state.Restored() // it lacks the contents, which nothing here reads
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
	if r.node, err = node.New(c.now, node.Config{Consensus: consensus.Config{Name: "a"}, Budget: b}, disk, r.state, r); err != nil {
		t.Fatal(err)
	}
	return r
}
