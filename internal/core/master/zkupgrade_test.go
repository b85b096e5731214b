package master_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// proposeOnly returns the entries for all that has been sent, and leaves them uncommitted.
func (z *zkRig) proposeOnly() (log [][]byte) {
	z.master.Receive(z.now, link, &pb.Uplink{Epoch: z.master.Epoch(), Calls: z.unsent})
	z.unsent = nil
	z.master.Propose(z.now, func(data []byte) bool {
		log = append(log, slices.Clone(data))
		return true
	})
	return log
}

func TestBeforeTheRiseACloseDoesNotRaceWithAnAttach(t *testing.T) {
	z := newZKRig(t)
	delete(z.changes, z.session) // for lane 0
	attach := z.send(z.session, &pb.Request{Change: &pb.Change{Zk: &pb.ZKCall{Mount: "/zk", Attach: true}}})
	closing := z.send(z.session, &pb.Request{Change: pb.ZKClose(z.attachment)})
	attached := z.await(attach)
	if closed := z.await(closing); attached.Error != nil || z.state.Session(z.session) == nil {
		t.Fatalf("the attach got %v, and the close %v", attached, closed)
	}
	if reply := z.do(z.session, pb.ZKClose(attached.Zk.Attachment)); z.state.Session(z.session) != nil {
		t.Fatalf("the new connection's close got %v", reply)
	}
}

func TestAnOldProxysCloseIsFencedByItsNumber(t *testing.T) {
	for id, isFenced := range map[uint64]bool{1 << 20: false, 1 << 60: true} {
		z := newZKRig(t)
		z.unsent = append(z.unsent, &pb.Call{Client: 1, Session: z.session, Request: &pb.Request{Id: id, Change: &pb.Change{Close: true}}})
		for _, entry := range z.proposeOnly() {
			z.apply(entry)
		}
		if isAlive := z.state.Session(z.session) != nil; isAlive != isFenced {
			t.Errorf("after the close %d the session is alive: %v", id, isAlive)
		}
	}
}

func TestBeforeTheRiseNoJumpOfTheClockReapsANodeThatHasJustBeenWritten(t *testing.T) {
	z := newZKRig(t)
	seconds := int64(1000)
	z.master.StampWith(func() time.Time { return time.Unix(seconds, int64(z.now)) })
	op := zkCreate("/a", pb.ZKOp_PERSISTENT_WITH_TTL, nil)
	op.Ttl = 500
	z.change(z.call(op))
	began := z.now
	z.until("nearly its end", func() bool { return z.now.Sub(began) > 400*time.Millisecond })

	delete(z.changes, z.session) // for lane 0
	z.send(z.session, &pb.Request{Change: &pb.Change{Zk: z.call(&pb.ZKOp{Kind: pb.ZKOp_SET_DATA, Path: "/a", Version: -1})}})
	log := z.proposeOnly()
	seconds += 3600
	z.now = z.now.Add(200 * time.Millisecond)
	z.master.Tick(z.now)
	reaps := false
	for _, entry := range append(log, z.proposeOnly()...) {
		reaps = reaps || slices.ContainsFunc(z.master.Committed(entry).Commands, func(c *pb.Command) bool { return len(c.Reap) > 0 })
		z.apply(entry)
	}
	isGone := func() bool { return z.state.Lookup("/zk/a").Version() == 0 }
	if !reaps || isGone() {
		t.Fatalf("it was named: %v; it is gone: %v", reaps, isGone())
	}
	z.until("its end", isGone)
}
