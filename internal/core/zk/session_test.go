package zk_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
)

func TestASilentClientIsNotRenewedAndIsHungUpOnBeforeItsLeaseEnds(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.send(ping)
	c.pass(time.Second)
	c.renew()
	c.expect("pong")
	c.keepAlives = nil // it was asked for again
	c.pass(timeout)
	c.receive(&pb.ServerFrame{})
	equal(t, len(c.keepAlives), 0)
	c.expect()
	c.pass(1500 * time.Millisecond)
	c.expect("hangup")
}

func TestAWriteWaitsForTheCallBeforeIt(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.ask(set("/a"))
	c.ask(set("/b"))
	equal(t, len(c.calls), 1)
}

func TestAServerThatIsCutOffSendsItsClientsAway(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.ask(set("/a"))
	c.pass(time.Second)
	c.receive(&pb.ServerFrame{Pong: true, NoMaster: true})
	c.pass(time.Second)
	c.expect() // that is only a failover
	c.receive(&pb.ServerFrame{Pong: true, CutOff: true})
	c.pass(zk.TickEvery)
	c.expect("hangup")
}

func TestAClientThatMovesWaitsForItsAttachAndARenewal(t *testing.T) {
	r := newRig(t)
	old := r.open(named("a"))
	c := r.dial(named("a"), zkpacket.Connect(40, time.Minute, 9, old.password))
	c.granted = old.granted
	equal(t, c.call().Change.Zk.Attach, true)
	c.attach(2)
	c.expect()
	c.renew()
	c.expect("session of 6s")
	c.ask(set("/a"))
	equal(t, c.call().Change.Zk.Attachment, 2)
	old.expect("hangup")

	c.answer(&pb.Reply{Error: &pb.Error{Code: pb.Code_STALE}}) // it has moved again, to another server
	c.expect("hangup")
}

func TestOnlyTheMasterOrAWrongPasswordSaysThatASessionHasExpired(t *testing.T) {
	r := newRig(t)
	again := zkpacket.Connect(0, timeout, 9, r.open(named("a")).password)
	r.dial(named("a"), zkpacket.Connect(0, timeout, 9, "given by another")).expect("session of 0s", "hangup")
	ended := r.dial(named("a"), again)
	ended.receive(&pb.ServerFrame{Ended: true})
	ended.expect("session of 0s", "hangup")
	unanswered := r.dial(named("a"), again)
	r.pass(2 * timeout)
	unanswered.expect("hangup")
}

func TestACloseIsAnsweredEvenIfTheEndOvertakesItsReply(t *testing.T) {
	c := newRig(t).watching(get("/a", true))
	c.ask(fields{jute.OpClose}, set("/a"))
	equal(t, c.call().Change.Close, true)
	equal(t, c.call().Change.Fingerprint, 1)
	c.receive(&pb.ServerFrame{Ended: true})
	c.expect("#2 at 10", "hangup")
	equal(t, c.front.Stats().Watches, 0)
}

func TestACloseIsCarriedOutThoughItsClientHasGone(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.ask(set("/a"), fields{jute.OpClose})
	c.front.Disconnect(c.id)
	c.expect()
	c.results(1, &pb.ZKResult{})
	equal(t, c.call().Change.Close, true)
}

func TestPipelinedRequestsGoInRunsAndAreAnsweredInOrder(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.ask(set("/a"), set("/b"), get("/a", false), get("/b", false), fields{jute.Opcode(77)}, set("/c"))
	equal(t, len(c.call().Change.Zk.Ops), 2)
	first := c.call()
	c.answer(&pb.Reply{Error: &pb.Error{Code: pb.Code_OVERLOADED}})
	c.pass(zk.TickEvery)
	equal(t, c.call(), first)
	c.results(12, &pb.ZKResult{Zxid: 11}, &pb.ZKResult{Zxid: 12, Code: pb.ZKCode_ZK_NO_NODE})
	c.results(13, &pb.ZKResult{}) // only the first of two reads
	equal(t, c.call().ZkRead.Ops[0].Path, "/b")
	c.results(14, &pb.ZKResult{})
	c.answer(&pb.Reply{Error: &pb.Error{Code: pb.Code_LIMIT}})
	c.expect("#1 at 11", "#2 error -101", "#3 at 13", "#4 at 14", "#5 error -6", "#6 error -1")
}

func TestAListingOfSeveralPagesIsOfOneMoment(t *testing.T) {
	c := newRig(t).open(named("a"))
	page := func(pzxid uint64, name, next string) *pb.ZKResult {
		return &pb.ZKResult{Stat: &pb.ZKStat{Pzxid: pzxid}, Names: fields{name}.Encode(), Count: 1, Next: next}
	}
	c.ask(fields{jute.OpGetChildren, "/", false})
	c.results(5, page(5, "gone", "gone"))
	equal(t, c.call().ZkRead.Ops[0].After, "gone")
	c.results(6, page(6, "z", ""))
	equal(t, c.call().ZkRead.Ops[0].After, "")
	c.results(6, page(6, "y", "y"))
	c.results(7, page(6, "z", ""))
	c.expect("#1 at 7")
	equal(t, fmt.Sprint(c.body.Texts()), "[y z]")
}

func TestAnAuthCountsOnlyForLaterRequests(t *testing.T) {
	c := newRig(t).open(zk.Caller{Principal: &pb.Principal{Role: pb.Principal_ADMIN}}) // as everybody is in the clear
	c.ask(set("/a"), fields{jute.OpAuth, 0, "digest", "super:test"}, set("/a"), fields{jute.OpAuth, 0, "sasl", ""}, set("/a"))
	equal(t, len(c.call().Change.Zk.Identities), 0)
	c.results(1, &pb.ZKResult{Zxid: 1})
	equal(t, c.call().Change.Zk.Identities[0].Id, "super:D/InIHSb7yEEbrWz8b9l71RjZJU=")
	c.results(2, &pb.ZKResult{Zxid: 2})
	c.expect("#1 at 1", "#2 at 1", "#3 at 2", "#4 error -115", "hangup")
	equal(t, len(c.calls), 0)
}

func TestAClientThatDoesNotReadIsAnsweredNoMore(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.backlogged = true
	c.ask(get("/a", false))
	equal(t, len(c.calls), 0)
	c.backlogged = false
	c.pass(zk.TickEvery)
	equal(t, len(c.calls), 1)
}

func TestAGreedyPrincipalLeavesRoomForAnother(t *testing.T) {
	r := newRig(t)
	greedy := r.watching(get("/a", true))
	long := strings.Repeat("x", jute.MaxPacket-100)
	for i := 0; len(greedy.heard) == 0 && i < 100; i++ {
		if greedy.ask(get(fmt.Sprint(long, i), true)); len(greedy.calls) > 0 {
			greedy.results(10, &pb.ZKResult{})
			greedy.heard = nil
		}
	}
	greedy.expect(fmt.Sprintf("#%d error -1", greedy.xid))
	other := r.open(named("b"))
	other.ask(get("/a", true))
	other.events(10, 10)
	for range 100 { // the port stops reading these: see TestAFloodOfWritesIsNotReadAndLeavesRoomForAnotherPrincipal
		greedy.send(set(long))
	}
	equal(t, len(greedy.call().Change.Zk.Ops), 1)
	other.results(10, &pb.ZKResult{})
	other.expect("#1 at 10")
}
