package node_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestMasterWithAnAlteredBitServesNothingAndIsRepaired(t *testing.T) {
	c := newCell(t)
	first, id := c.awaitMaster(), uint64(0)
	call := func(token uint64, r *pb.Request) {
		id++
		r.Id = id
		first.node.FromProxy(c.now, link, &pb.Uplink{Epoch: first.epoch(), Calls: []*pb.Call{{Client: 1, Session: token, Request: r}}})
		c.run(time.Second)
	}
	call(0, &pb.Request{Open: &pb.Open{Principal: &pb.Principal{Name: "root", Role: pb.Principal_ADMIN}}})
	token, read := first.state.Sessions.Slots()[0].Token, &pb.Read{Name: "/acl/f"} // a list never leaves memory
	contents := strings.Repeat("true\n", 100)                                      // enough that an answer shares them
	call(token, &pb.Request{Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: read.Name, Parents: true, Contents: []byte(contents)}}}}})
	call(token, &pb.Request{Read: read})

	first.state.Read(read).Contents[0] ^= 1
	call(token, &pb.Request{Read: read})
	if !slices.Equal(first.served, []string{contents}) || !errors.Is(first.damage, state.ErrCorrupt) {
		t.Errorf("it served %q, and stopped with %v", first.served, first.damage)
	}
	if !errors.Is(first.damage, node.ErrFaultInMemory) {
		t.Errorf("its disk would be set aside for %v", first.damage)
	}
	first.damage = nil
}

func TestReplicaWithAnAlteredMemberStopsAndKeepsItsDisk(t *testing.T) {
	c := newCellOf(t, 1)
	r, addr := c.replicas[0], []byte("z:1")
	at, err := consensus.Found([]consensus.Member{{Name: r.name, Addr: unsafe.String(&addr[0], len(addr))}}, r.name, 1, 0)
	if err != nil {
		t.Fatal(err)
	}
	if r.node, err = node.New(c.now, node.Config{Consensus: consensus.Config{Name: r.name}}, consensus.Disk{Position: at}, r.state, r); err != nil {
		t.Fatal(err)
	}
	addr[2] ^= 2
	c.run(10 * time.Millisecond)
	if !errors.Is(r.damage, consensus.ErrAlteredPosition) || !errors.Is(r.damage, node.ErrFaultInMemory) {
		t.Errorf("it stopped with %v", r.damage)
	}
	r.damage = nil
}
