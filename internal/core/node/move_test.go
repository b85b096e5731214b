package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

var (
	foundersList = []*pb.Address{{Name: "a", Addr: "a:1"}, {Name: "b", Addr: "b:1"}, {Name: "c", Addr: "c:1"}}
	listMovingC  = []*pb.Address{{Name: "a", Addr: "a:1"}, {Name: "b", Addr: "b:1"}, {Name: "c", Addr: "c:2"}}
)

// startC runs a replica called c, on an empty disk if the position is zero. It is sent nothing until it is put in the third's place.
func (c *cell) startC(seeds []*pb.Address, at consensus.Position) *replica {
	r := &replica{cell: c, name: "c", state: state.NewWith(state.ContentsLimits{}), store: map[string][]byte{}}
	cfg := node.Config{Consensus: consensus.Config{Name: r.name, Seed: uint64(10 + len(c.replicas))}, Seeds: seeds}
	var err error
	if r.node, err = node.New(c.now, cfg, consensus.Disk{Position: at}, r.state, r); err != nil {
		c.t.Fatal(err)
	}
	c.replicas = append(c.replicas, r)
	return r
}

func (r *replica) addressOfC() string { return pb.FindAddress(r.node.Replicas(), "c").GetAddr() }

// silenceLists loses the lists that c sends.
func silenceLists(m *pb.PeerMessage) *pb.PeerMessage {
	if m.From == "c" && m.Addresses != nil {
		return nil
	}
	return m
}

// addressAfterAnEmptyStart returns where the master calls c, once that has stopped and an empty replica runs at its new address.
func addressAfterAnEmptyStart(t *testing.T, othersLists []*pb.Address) string {
	c := newCellWith(t, 3, 0, othersLists...)
	c.network = silenceLists
	c.awaitMaster()
	c.run(time.Second)
	c.replicas[2].paused, c.network = true, nil
	c.startC(listMovingC, consensus.Position{})
	c.run(4 * time.Second)
	return c.awaitMaster().addressOfC()
}

func TestEmptyReplicaIsCalledAtItsNewAddress(t *testing.T) {
	if got := addressAfterAnEmptyStart(t, foundersList); got != "c:1" {
		t.Errorf("though no other lists it, the master calls %s", got)
	}
	knownbug.Expect(t, func() error {
		if got := addressAfterAnEmptyStart(t, listMovingC); got != "c:2" {
			return fmt.Errorf("though all list the new address, the master calls %s", got)
		}
		return nil
	})
}

// Two voters of three have been started with a list that is out of date, and so has a second process that calls itself c.
func TestStaleListsDoNotMoveAMemberThatStillRuns(t *testing.T) {
	for _, second := range []string{"an empty replica", "a copy"} {
		c := newCellWith(t, 3, 0, listMovingC...)
		founding, err := consensus.Found([]consensus.Member{{Name: "a", Addr: "a:1"}, {Name: "b", Addr: "b:1"}, {Name: "c", Addr: "c:1"}}, "c", 2, 0)
		if err != nil {
			t.Fatal(err)
		}
		original := c.startC(foundersList, founding)
		c.replicas = slices.Delete(c.replicas, 2, 3)
		var copysList *pb.PeerMessage
		c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
			if m.From == "c" && m.FromId != 0 {
				copysList = &pb.PeerMessage{Cell: m.Cell, From: m.From, FromId: m.FromId, Addresses: listMovingC}
			}
			return m
		}
		master := c.awaitMaster()
		c.run(time.Second)
		if second == "an empty replica" {
			c.startC(listMovingC, consensus.Position{})
		}
		run := func() {
			for range 100 {
				for _, r := range c.replicas[:2] {
					if second == "a copy" {
						r.node.FromPeer(c.now, copysList)
					}
				}
				c.run(50 * time.Millisecond)
			}
		}
		run()
		if got := master.addressOfC(); got != "c:1" {
			t.Errorf("the master leaves the original for %s at %s", second, got)
		}
		original.paused = true
		run()
		if got := c.awaitMaster().addressOfC(); (got == "c:2") != (second == "a copy") { // which looks just like a move
			t.Errorf("once the original has stopped beside %s, the master calls %s", second, got)
		}
	}
}

// The copy sends its list all the time, and the original only once it has heard a wrong one.
func TestReplicasThatHaveJustStartedGiveAMemberTimeToSayThatItStays(t *testing.T) {
	c := newCellWith(t, 3, 0, listMovingC...) // c's list stands for the copy's
	master := c.awaitMaster()
	if c.run(400 * time.Millisecond); master.addressOfC() != "c:1" {
		t.Error("the member was moved before it could answer")
	}
	if c.run(2 * time.Second); master.addressOfC() != "c:2" {
		t.Error("the member was never moved")
	}
}

// One of three is suspended, and returns when the machine of another is gone. That one can be heard only at a new address.
func TestVoterThatTheCellCannotDoWithoutIsSoughtAtItsListedAddress(t *testing.T) {
	t.Parallel()
	c, away := newCellWith(t, 3, 0, listMovingC...), ""
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.Addresses != nil || m.From == away || m.To == away {
			return nil
		}
		return m
	}
	survivor := c.replicas[0]
	c.awaitMaster()
	away = "c"
	if c.run(5 * time.Second); survivor.addressOfC() != "c:1" {
		t.Fatal("it is sought though the cell has a master")
	}
	away = ""
	c.run(time.Second)
	away = "b"
	c.run(55 * time.Second)
	survivor.paused, away = true, "c"
	c.run(3 * time.Second)
	survivor.paused = false
	if c.run(5 * time.Second); survivor.addressOfC() != "c:2" {
		t.Errorf("it is not sought, though the status is %v", survivor.node.Status(c.now))
	}
	if c.run(5 * time.Second); survivor.addressOfC() != "c:1" {
		t.Error("it is never called where the log has it, though the list may be out of date")
	}
	if c.run(5 * time.Second); survivor.addressOfC() != "c:2" {
		t.Error("its listed address gets no second turn")
	}
	away = ""
	if c.run(6 * time.Second); survivor.addressOfC() != "c:2" {
		t.Error("the search went on after it had answered")
	}
}

// The lists are out of date, and lead to a former member whose disk is empty or damaged. The real one is down, and has its data.
func TestDiskWithNoIDIsNotHeardWhereAVoterIsSought(t *testing.T) {
	t.Parallel()
	c, away := newCellWith(t, 3, 0, listMovingC...), "b"
	var disguise func(*pb.PeerMessage)
	c.network = silenceLists
	survivor := c.replicas[0]
	c.awaitMaster()
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		isOfFormer := disguise != nil && m.From == "c"
		switch {
		case m.Addresses != nil, m.From == away, m.To == away, isOfFormer && m.ToRun == 0, isOfFormer && m.Cell == 0: // it neither campaigns nor answers pings
			return nil
		case isOfFormer:
			disguise(m)
		}
		return m
	}
	c.run(55 * time.Second)
	survivor.paused, away = true, "c"
	c.run(3 * time.Second)
	survivor.paused = false
	c.run(2 * time.Second)
	away = ""
	for _, ownAddress := range []string{"", "c:2"} { // an earlier release gives none
		disguise = func(m *pb.PeerMessage) {
			m.RejoinState = pb.PeerMessage_LOST
			m.OwnAddress = ownAddress
		}
		c.run(1500 * time.Millisecond)
		detail := survivor.node.Status(c.now).Detail
		if !strings.Contains(detail, "waiting for c") || !strings.Contains(detail, "answers under its name at c:2") {
			t.Fatalf("with the address %q, the status is %q", ownAddress, detail)
		}
	}
}

// isTakenForAStranger gives r the answer of an empty disk called a, and reports whether it was set aside.
func (r *replica) isTakenForAStranger(ownAddress string) bool {
	r.node.FromPeer(r.cell.now, &pb.PeerMessage{Kind: pb.PeerMessage_HEARTBEAT_REPLY, From: "a", RejoinState: pb.PeerMessage_LOST, OwnAddress: ownAddress})
	return strings.Contains(r.node.Status(r.cell.now).Detail, "'bastion vouch --empty a=a:2'")
}

func TestEmptyDiskIsNotHeardAtAnAddressThatOnlyAListHas(t *testing.T) {
	for _, test := range []struct {
		what, ours, theirs string
		isStranger         bool
	}{
		{"a replica that has moved calls there", "c:2", "", true},
		{"it was called only where the log has it", "c:1", "a:2", false},
		{"it is where the log has it", "c:1", "a:1", false},
	} {
		c := newCellWith(t, 3, 0, foundersList...)
		at, err := consensus.Found([]consensus.Member{{Name: "a", Addr: "a:1"}, {Name: "b", Addr: "b:1"}, {Name: "c", Addr: "c:1"}}, "c", 2, 0)
		if err != nil {
			t.Fatal(err)
		}
		r := c.startC([]*pb.Address{{Name: "a", Addr: "a:2"}, {Name: "b", Addr: "b:1"}, {Name: "c", Addr: test.ours}}, at)
		if got := r.isTakenForAStranger(test.theirs); got != test.isStranger {
			t.Errorf("%s: got %v", test.what, got)
		}
	}
}

func TestEmptyDiskThatClaimsTheLoggedAddressIsCalledThere(t *testing.T) {
	c := newCellWith(t, 3, 0, &pb.Address{Name: "a", Addr: "a:2"}, &pb.Address{Name: "b", Addr: "b:1"}, &pb.Address{Name: "c", Addr: "c:2"})
	c.network = func(*pb.PeerMessage) *pb.PeerMessage { return nil }
	r := c.replicas[2]
	for range 30 {
		if c.run(100 * time.Millisecond); r.isTakenForAStranger("a:1") {
			t.Fatal("status asks for a vouch")
		}
	}
	if got := pb.FindAddress(r.node.Replicas(), "a").GetAddr(); got != "a:1" {
		t.Errorf("it is called at %s", got)
	}
	if !r.isTakenForAStranger("a:2") {
		t.Error("a late answer from the listed address is heard")
	}
}
