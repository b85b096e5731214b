package master_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// A zkRig is a rig with one connection of a ZooKeeper client.
type zkRig struct {
	*rig
	admin, session, attachment uint64
}

func newZKRig(t *testing.T) *zkRig {
	z := &zkRig{rig: newRig(t, version.Floor)}
	z.admin = z.sessions("root", 1)[0]
	z.must(z.admin, txn(&pb.Op{Kind: pb.Op_SET_ACL, Path: "/", Acl: &pb.ACL{Read: pb.Everyone, Write: pb.Everyone}}))
	who := &pb.Principal{Name: "zoe"}
	z.session = pb.Token(z.await(z.send(0, &pb.Request{Open: &pb.Open{Principal: who, Zookeeper: true}})).Opened.Secret, who)
	z.living = []uint64{z.admin, z.session}
	z.attachment = z.change(&pb.ZKCall{Mount: "/zk", Attach: true}).Zk.Attachment
	return z
}

func (z *zkRig) await(id uint64) *pb.Reply {
	z.t.Helper()
	z.until("a reply", func() bool { return z.replies[id] != nil })
	return z.replies[id]
}

func (z *zkRig) call(ops ...*pb.ZKOp) *pb.ZKCall {
	return &pb.ZKCall{Mount: "/zk", Attachment: z.attachment, Ops: ops, EventsSince: z.state.Revision()}
}

func (z *zkRig) change(call *pb.ZKCall) *pb.Reply {
	delete(z.changes, z.session) // for lane 0
	return z.do(z.session, &pb.Change{Zk: call})
}

func zkCreate(path string, mode pb.ZKOp_Mode, data []byte) *pb.ZKOp {
	return &pb.ZKOp{Kind: pb.ZKOp_CREATE, Path: path, Mode: mode, Data: data, OpenAcl: true}
}

func TestAZooKeeperSessionHasALeaseAfterAFailoverButNoGracePeriod(t *testing.T) {
	z := newZKRig(t)
	z.living = nil
	z.failover()
	if took := z.until("its end", func() bool { return z.state.Session(z.session) == nil }); took < pb.DefaultSessionLease {
		t.Fatalf("it ended after %v", took)
	}
}

func TestARefusalLeavesAConnectionAttached(t *testing.T) {
	z := newZKRig(t)
	z.must(z.admin, &pb.Change{Quota: &pb.Quota{Principal: "zoe", Writes: 1}})
	z.until("a refusal", func() bool { return z.change(z.call(zkCreate("/a", 0, nil))).Error.GetCode() == pb.Code_LIMIT })
	if err := z.await(z.send(z.session, &pb.Request{ZkRead: z.call()})).Error; err != nil {
		t.Fatal(err)
	}
}

// The writes are admitted before the attach is applied. A refusal that took the lane would shut out the new connection.
func TestAnOldConnectionsRefusalIsFenced(t *testing.T) {
	z := newZKRig(t)
	z.must(z.admin, &pb.Change{Quota: &pb.Quota{Principal: "zoe", Writes: 1}})
	send := func(call *pb.ZKCall) uint64 {
		delete(z.changes, z.session) // for lane 0
		return z.send(z.session, &pb.Request{Change: &pb.Change{Zk: call}})
	}
	attach := send(&pb.ZKCall{Mount: "/zk", Attach: true})
	var writes []uint64
	for range 20 {
		writes = append(writes, send(z.call(zkCreate("/a", 0, nil))))
	}
	if err := z.await(attach).Error; err != nil {
		t.Fatal(err)
	}
	for i, id := range writes {
		if reply := z.await(id); reply.Error.GetCode() != pb.Code_STALE {
			t.Fatalf("write %d of the old connection got %v", i, reply)
		}
	}
}

func TestAWaitForEventsEndsWithEveryZxid(t *testing.T) {
	z := newZKRig(t)
	made := zkCreate("/a", 0, nil)
	made.WithNext = true
	for _, ops := range [][]*pb.ZKOp{{made, {Kind: pb.ZKOp_DELETE, Path: "/a"}}, {{Kind: pb.ZKOp_SET_ACL, Path: "/", OpenAcl: true}}} {
		wait := &pb.Feed{Path: "/zk", Since: z.state.Revision(), Wait: true, ZkEvents: true}
		early := z.send(z.session, &pb.Request{Feed: wait})
		if z.tick(tick); z.replies[early] != nil {
			t.Fatal("it did not wait")
		}
		reply := z.change(z.call(ops...))
		late := z.send(z.session, &pb.Request{Feed: wait})
		z.tick(tick)
		for _, id := range []uint64{early, late} {
			pages := z.replies[id].GetFeed().GetPages()
			if len(pages) != 1 || pages[0].Through < reply.Zk.Zxid || !bytes.Equal(pb.Encode(pages[0]), pb.Encode(reply.ZkEvents)) {
				t.Fatalf("after %v, the wait gave %v", reply, pages)
			}
		}
	}
}

func TestAZooKeeperReadWaitsForAFetchOrTheNextWrite(t *testing.T) {
	z := newZKRig(t)
	data := bytes.Repeat([]byte("x"), pb.MaxZKData)
	for range state.DefaultContentsLimits.Recent/len(data) + 2 {
		if err := z.change(z.call(zkCreate("/", pb.ZKOp_PERSISTENT_SEQUENTIAL, data))).Error; err != nil {
			t.Fatal(err)
		}
	}
	z.save()
	z.state.Saved()
	fetched := z.send(z.session, &pb.Request{ZkRead: z.call(&pb.ZKOp{Kind: pb.ZKOp_GET_DATA, Path: "/0000000000"})})
	written := z.send(z.session, &pb.Request{ZkRead: z.call(&pb.ZKOp{Kind: pb.ZKOp_GET_DATA, Path: "/0000000001"})})
	if z.tick(tick); z.open != 2 {
		t.Fatal("the contents were in memory")
	}
	f := z.master.TakeFetches()[0]
	f.Files[0].SetFound(data)
	f.Deliver()
	z.change(z.call(&pb.ZKOp{Kind: pb.ZKOp_SET_DATA, Path: "/0000000001", Data: data[1:]}))
	for id, want := range map[uint64][]byte{fetched: data, written: data[1:]} {
		if results, _ := z.await(id).Zk.Decode(); len(results) != 1 || !bytes.Equal(results[0].Data, want) {
			t.Fatalf("read %d has the wrong data", id)
		}
	}
}

func TestATTLRunsOutThoughEveryReplicaRestartsMoreOften(t *testing.T) {
	z := newZKRig(t)
	op := zkCreate("/a", pb.ZKOp_PERSISTENT_WITH_TTL, nil)
	op.Ttl = 3000
	z.change(z.call(op))
	began := z.now
	isGone := func() bool { return z.state.Lookup("/zk/a").Version() == 0 }
	restarts := int64(0)
	for ; !isGone() && restarts < 10; restarts++ {
		z.failover()
		z.master.SetWallClock(func() time.Time { return time.Unix(3600*restarts, 0) })
		startedAt := z.now
		z.until("the next restart", func() bool { return isGone() || z.now.Sub(startedAt) >= 4*master.AuditEvery })
	}
	unlogged := time.Duration(restarts) * master.AuditEvery
	if took := z.now.Sub(began); took < 2990*time.Millisecond || took > 3*time.Second+unlogged {
		t.Fatalf("after %v it is gone: %v", took, isGone())
	}
}

func TestTheMasterReapsWhatIsDue(t *testing.T) {
	z := newZKRig(t)
	z.master.SetWallClock(func() time.Time { return time.Unix(1000, int64(z.now)) })
	for range 2 {
		op := zkCreate("/a", pb.ZKOp_PERSISTENT_WITH_TTL, nil)
		op.Ttl = 500
		z.change(z.call(op))
		if took := z.until("its end", func() bool { return z.state.Lookup("/zk/a").Version() == 0 }); took < 490*time.Millisecond || took > 600*time.Millisecond {
			t.Fatalf("it went after %v", took)
		}
	}
}

func TestAWallClockThatJumpsShortensNoTTL(t *testing.T) {
	z := newZKRig(t)
	seconds := int64(1000)
	z.master.SetWallClock(func() time.Time { return time.Unix(seconds, int64(z.now)) })
	op := zkCreate("/a", pb.ZKOp_PERSISTENT_WITH_TTL, nil)
	op.Ttl = 500
	z.change(z.call(op))
	seconds += 3600
	if took := z.until("its end", func() bool { return z.state.Lookup("/zk/a").Version() == 0 }); took < 490*time.Millisecond {
		t.Fatalf("it went after %v", took)
	}
}

func TestTheMasterRefusesAnEarlierConnectionsCloseAtAnyVersion(t *testing.T) {
	z := newZKRig(t)
	z.change(&pb.ZKCall{Mount: "/zk", Attach: true})
	if reply := z.do(z.session, pb.ZKClose(z.attachment)); reply.Error.GetCode() != pb.Code_STALE {
		t.Fatalf("the reply is %v", reply)
	}
}

// A replica applies all that is committed in one step, and a few of these would take as long as an election timeout.
func TestOnlyOneOfTheLargestMultisIsInTheLogAtATime(t *testing.T) {
	z := newZKRig(t)
	var sessions []uint64
	for i := range 4 {
		sessions = append(sessions, z.sessions(fmt.Sprint("p", i), 1)...)
	}
	ops := slices.Repeat([]*pb.ZKOp{{Kind: pb.ZKOp_CHECK, Path: "/", WithNext: true}}, pb.MaxZKOps)
	proposed := 0
	for _, session := range sessions {
		z.now = z.now.Add(time.Second)
		call := &pb.Call{Client: 1, Session: session, Request: &pb.Request{Id: 1, Change: &pb.Change{Zk: &pb.ZKCall{Mount: "/zk", Ops: ops}}}}
		z.master.Receive(z.now, link, &pb.Uplink{Epoch: z.master.Epoch(), Calls: []*pb.Call{call}})
		z.master.Propose(z.now, func([]byte) bool {
			proposed++
			return true
		})
		z.master.Flush(func(master.LinkID, *pb.Downlink) {})
	}
	if proposed != 1 {
		t.Fatalf("%d entries are in flight", proposed)
	}
}

func TestAnOrdinaryClientIsToldOfAChildThatItCannotList(t *testing.T) {
	z := newZKRig(t)
	z.change(z.call(zkCreate("/"+strings.Repeat("n", 300), 0, nil)))
	reply := z.await(z.send(z.admin, &pb.Request{Read: &pb.Read{Name: "/zk/"}}))
	if reply.Error.GetCode() != pb.Code_TOO_LARGE {
		t.Fatalf("the reply is %v", reply)
	}
}

// A new master expires a session that is ending, and its Close is sent again. Each takes steps that the other was about to.
func TestTwoEndsOfOneSessionMakeNoLargerEntries(t *testing.T) {
	z := newZKRig(t)
	op := zkCreate("/"+strings.Repeat("n", 8000), pb.ZKOp_EPHEMERAL_SEQUENTIAL, nil)
	for range 10 {
		z.change(z.call(slices.Repeat([]*pb.ZKOp{op}, 128)...))
	}
	z.living = []uint64{z.admin}
	z.send(z.session, &pb.Request{Change: &pb.Change{Close: true}})
	z.turn()
	step := z.most.entryBytes
	z.failover()
	again := z.send(z.session, &pb.Request{Change: &pb.Change{Close: true}})
	z.master.Receive(z.now, link, &pb.Uplink{Epoch: z.master.Epoch(), Calls: z.unsent})
	z.unsent = nil
	var log [][]byte // each entry takes a tick to commit
	for range 100 {
		z.now = z.now.Add(tick)
		z.master.Tick(z.now)
		z.master.Propose(z.now, func(data []byte) bool {
			log = append(log, slices.Clone(data))
			return true
		})
		if len(log) > 0 {
			z.apply(log[0])
			log = log[1:]
		}
	}
	z.await(again)
	if z.state.Session(z.session) != nil || z.most.entryBytes > step*3/2 {
		t.Fatalf("%+v is left, and an entry had %d bytes, where a step has %d", z.state.Size(), z.most.entryBytes, step)
	}
}

// The close meets a node that was not invalidated for it, and so begins afresh. By then the session has been resumed.
func TestALargeCloseThatIsFencedLeavesAnOrdinarySession(t *testing.T) {
	z := newZKRig(t)
	op := zkCreate("/"+strings.Repeat("n", 8000), pb.ZKOp_EPHEMERAL_SEQUENTIAL, nil)
	for range 3 {
		z.change(z.call(slices.Repeat([]*pb.ZKOp{op}, 128)...))
	}
	delete(z.changes, z.session) // for lane 0
	z.send(z.session, &pb.Request{Change: &pb.Change{Zk: z.call(&pb.ZKOp{Kind: pb.ZKOp_DELETE, Path: op.Path + "0000000000"}, &pb.ZKOp{Kind: pb.ZKOp_DELETE, Path: op.Path + "0000000383"})}})
	closing := z.send(z.session, &pb.Request{Change: pb.ZKClose(z.attachment)})
	delete(z.changes, z.session)
	attach := z.send(z.session, &pb.Request{Change: &pb.Change{Zk: &pb.ZKCall{Mount: "/zk", Attach: true}}})
	for range 3 { // with no tick, at which the close would go on, but with time for the session's throttle
		z.turn()
		z.now = z.now.Add(100 * time.Millisecond)
	}
	attached := z.await(attach)
	if closed := z.await(closing); attached.Error != nil || closed.Error.GetCode() != pb.Code_STALE {
		t.Fatalf("the attach got %v, and the close %v", attached, closed)
	}
	z.living = []uint64{z.admin}
	z.until("the session's expiry", func() bool { return z.state.Session(z.session) == nil })
}

func TestAReadOfNothingSaysWhatIsLeftOfTheLeaseAndRenewsNothing(t *testing.T) {
	z := newZKRig(t)
	z.living = []uint64{z.admin}
	check := func() *pb.Reply { return z.await(z.send(z.session, &pb.Request{ZkRead: z.call()})) }
	began := z.now
	z.until("a second", func() bool { return z.now.Sub(began) > time.Second })
	askedAt := z.now
	reply := check().Zk
	if reply.Checksum != reply.ComputeChecksum() {
		t.Fatal("the checksum is wrong")
	}
	z.until("its end", func() bool { return check().Error.GetCode() == pb.Code_EXPIRED })
	if late := z.now.Sub(askedAt) - time.Duration(reply.Lease); late < 0 || late > 500*time.Millisecond {
		t.Fatalf("it ended %v after the time that was given", late)
	}
}

func TestASessionKeepsANote(t *testing.T) {
	z := newZKRig(t)
	call := z.call()
	call.Note = pb.Encode(&pb.ZKNote{BlindWatches: []*pb.ZKBlindWatch{{Key: 1, Seen: 2}}})
	z.change(call)
	z.change(z.call(zkCreate("/a", 0, nil)))
	if reply := z.change(&pb.ZKCall{Mount: "/zk", Attach: true}); !bytes.Equal(pb.Encode(reply.Zk.Note()), call.Note) {
		t.Fatalf("an attach gets %v", reply)
	}
}

func TestPrincipalThatHasUsedItsShareMayStillDeleteAndOverwrite(t *testing.T) {
	z := newZKRig(t)
	z.master.RaiseVersion(state.FreeingVersion)
	z.until("the rise", func() bool { return z.state.Version() == state.FreeingVersion })
	var deletions []*pb.ZKOp
	for i := range 20 {
		path := fmt.Sprint("/", i)
		z.change(z.call(zkCreate(path, pb.ZKOp_PERSISTENT, nil)))
		deletions = append(deletions, &pb.ZKOp{Kind: pb.ZKOp_DELETE, Path: path, Version: -1, WithNext: i < 19})
	}
	overwrite := txn(&pb.Op{Kind: pb.Op_WRITE, Path: "/" + strings.Repeat("n", 200)})
	z.must(z.admin, overwrite)
	z.master.SetSpace(master.Space{Cap: state.Footprint{Memory: 1}})
	if reply := z.change(z.call(deletions...)); reply.Error != nil || z.state.FindsZKNode(z.state.Session(z.session), z.call(deletions...)) {
		t.Errorf("the nodes are still there: %v", reply)
	}
	delete(z.changes, z.admin) // for lane 0
	z.must(z.admin, overwrite)
}
