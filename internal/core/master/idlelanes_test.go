package master_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// A burster is a living session that has just had a write in every lane.
type burster struct {
	*rig
	token  uint64
	before int      // the cell's session memory
	last   *pb.Call // of the burst
}

func newBurster(t *testing.T, cellVersion uint32) *burster {
	b := &burster{rig: newRig(t, cellVersion)}
	b.living = b.sessions("a", 1)
	b.token = b.living[0]
	b.must(b.token, txn(writeOp("/f", nil)))
	b.before = b.state.Size().SessionMemory
	for range pb.MaxLanes - 1 {
		b.last = b.calls[b.send(b.token, &pb.Request{Change: txn(writeOp("/f", nil))})]
	}
	b.finish()
	return b
}

// idle calls eachSecond, unless that is nil.
func (b *burster) idle(d time.Duration, eachSecond func()) {
	for range d / time.Second {
		for range 10 {
			b.tick(100 * time.Millisecond)
		}
		if eachSecond != nil {
			eachSecond()
		}
	}
}

func (b *burster) lanes() int { return b.state.Session(b.token).Lanes() }

// repeat sends a call again, and returns its reply.
func (b *burster) repeat(call *pb.Call) *pb.Reply {
	b.replies[call.Request.Id] = nil
	b.unsent = append(b.unsent, call)
	b.open++
	b.finish()
	return b.replies[call.Request.Id]
}

func (b *burster) doInLane(lane uint32, change *pb.Change) *pb.Call {
	b.changes[b.token] = lane
	call := b.calls[b.send(b.token, &pb.Request{Change: change})]
	b.finish()
	return call
}

func TestIdleSessionGivesBackTheMemoryOfItsPeak(t *testing.T) {
	for _, failsOver := range []bool{false, true} {
		b := newBurster(t, version.Cell.Newest)
		if failsOver {
			b.failover()
		}
		b.idle(time.Minute, nil)
		if after := b.state.Size().SessionMemory; after != b.before {
			t.Errorf("a minute after its burst it takes %d bytes, where it took %d", after, b.before)
		}
		revision := b.state.Revision()
		if reply := b.repeat(b.last); reply.Error.GetCode() != pb.Code_UNKNOWN_OUTCOME || b.state.Revision() != revision {
			t.Errorf("a delayed copy got %v, and the revision went from %d to %d", reply, revision, b.state.Revision())
		}
		if call := b.doInLane(pb.MaxLanes-1, txn(writeOp("/f", nil))); b.replies[call.Request.Id].Error != nil {
			t.Errorf("a new change got %v", b.replies[call.Request.Id])
		}
	}
}

func TestSessionThatGoesOnInAFewLanesKeepsOnlyThose(t *testing.T) {
	b := newBurster(t, version.Cell.Newest)
	b.idle(time.Minute, func() { b.doInLane(2, txn(writeOp("/f", nil))) })
	if b.lanes() != 3 {
		t.Errorf("it has %d lanes", b.lanes())
	}
}

func TestLanesAreKeptWhileAnOldChangeIsBeingSent(t *testing.T) {
	b := newBurster(t, version.Cell.Newest)
	for _, call := range []*pb.Call{b.last, b.calls[b.last.Request.Id-pb.MaxLanes+2]} {
		b.idle(time.Minute, func() { b.repeat(call) })
		if b.lanes() != pb.MaxLanes {
			t.Errorf("with retries in lane %d it has %d lanes", call.Request.Change.Lane, b.lanes())
		}
	}
}

// A backloggedProxy passes on a session's KeepAlives, and none of its calls.
type backloggedProxy struct {
	*relay.Relay
	b *burster
}

func newBackloggedProxy(b *burster) *backloggedProxy {
	p := &backloggedProxy{b: b}
	p.Relay = relay.New(p)
	p.Connect(1, b.calls[1].Request.Open.Principal, b.replies[1].Opened.Secret)
	b.living = nil
	return p
}

func (p *backloggedProxy) ToClient(relay.ClientID, *pb.ServerFrame, bool) {}

func (p *backloggedProxy) ToReplica(_ string, up *pb.Uplink) {
	if up.KeepAlives != nil {
		p.b.master.Receive(p.b.now, link, &pb.Uplink{Epoch: up.Epoch, ProxyId: 1, KeepAlives: up.KeepAlives})
	}
}

func (p *backloggedProxy) keepAlive() {
	p.FromReplica("master", &pb.Downlink{Report: &pb.Report{Status: &pb.ReplicaStatus{Epoch: p.b.master.Epoch()}}})
	p.FromClient(p.b.now, 1, &pb.ClientFrame{KeepAlive: int64(p.b.now)})
	p.Tick(p.b.now)
}

func TestChangeThatWaitsAtItsProxyGetsItsRealResult(t *testing.T) {
	for _, wasDone := range []bool{false, true} {
		b := newBurster(t, version.Cell.Newest)
		call, revision := b.last, b.replies[b.last.Request.Id].Revision
		if wasDone { // its reply was lost
			b.failover()
		} else { // a later one overtakes it
			b.changes[b.token] = 7
			call = b.calls[b.send(b.token, &pb.Request{Change: txn(writeOp("/f", nil))})]
			b.unsent, b.open = nil, 0
			b.doInLane(8, txn(writeOp("/f", nil)))
			revision = b.state.Revision() + 1
		}
		proxy := newBackloggedProxy(b)
		proxy.FromClient(b.now, 1, &pb.ClientFrame{Requests: []*pb.Request{call.Request}})
		b.idle(2*time.Minute, proxy.keepAlive)
		if reply := b.repeat(call); reply.Error != nil || reply.Revision < revision || wasDone && reply.Revision != revision {
			t.Errorf("it was done before: %v; it got %v, want revision %d", wasDone, reply, revision)
		}

		proxy.FromReplica("master", &pb.Downlink{Epoch: b.master.Epoch(), Replies: []*pb.Replies{
			{Clients: []uint64{1}, Ids: []uint64{call.Request.Id}, Reply: b.replies[call.Request.Id]},
		}})
		if b.idle(time.Minute, proxy.keepAlive); b.lanes() != 1 {
			t.Errorf("a minute after its reply it has %d lanes", b.lanes())
		}
	}
}

// The failover gives it a grace period, in the last moments of which it comes back.
func TestClientThatWasOutOfTouchGetsItsRealResult(t *testing.T) {
	b := newBurster(t, version.Cell.Newest)
	first := b.replies[b.last.Request.Id]
	b.living = nil
	b.failover()
	b.idle(50*time.Second, nil)
	b.living = []uint64{b.token}
	b.idle(5*time.Second, nil)
	if reply := b.repeat(b.last); reply.Error != nil || reply.Revision != first.Revision {
		t.Errorf("it was told %v, and then %v", first, reply)
	}
}

// The libraries release no claim whose Acquire has failed.
func TestRepeatedAcquireFindsItsClaimAfterItsLaneHasGone(t *testing.T) {
	b := newBurster(t, version.Cell.Newest)
	acquire := b.doInLane(9, &pb.Change{Acquire: &pb.Acquire{Path: "/f"}})
	grant := b.replies[acquire.Request.Id].Grant
	b.idle(time.Minute, nil)
	if reply := b.repeat(acquire); b.lanes() != 1 || grant == nil || reply.Grant.GetNumber() != grant.Number {
		t.Errorf("it was granted %v, and with %d lanes is told %v", grant, b.lanes(), reply)
	}
}
