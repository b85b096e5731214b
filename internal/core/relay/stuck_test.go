package relay

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func (w *world) hasSentClientsAway() bool { return len(w.frames) > 0 && w.frames[0].CutOff }

func TestAReplicaThatAloneCannotReachTheMasterSendsItsClientsAway(t *testing.T) {
	w := newWorld()
	for range 5 { // short silences do not add up
		w.paused = true
		w.run(700 * time.Millisecond)
		w.paused = false
		w.run(300 * time.Millisecond)
	}
	if len(w.frames) != 0 {
		t.Fatalf("it sent %v", w.frames)
	}
	w.paused = true // though the followers go on naming it
	if took := w.until(w.hasSentClientsAway); took > 2300*time.Millisecond {
		t.Errorf("it took %v", took)
	}
}

func TestAReplicaKeepsItsClientsWhileNobodyHasAMaster(t *testing.T) {
	w := newWorld()
	w.paused, w.vacant = true, true
	if took := w.until(w.hasSentClientsAway); took < time.Minute {
		t.Errorf("it sent them away after %v", took)
	}
}

// The master sends pongs while a large frame is on its way, so this link never falls silent.
func TestAReplicaWhoseCallsAreStuckSendsItsClientsAway(t *testing.T) {
	for _, addr := range []string{"", "proxy:1"} {
		w := newWorld()
		w.relay.Register(Registration{Addr: addr})
		w.relay.FromClient(w.now, 1, &pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Change: &pb.Change{Acquire: &pb.Acquire{Path: "/"}}}}})
		w.run(1900 * time.Millisecond)
		if w.relay.NoMaster() {
			t.Errorf("listed as %q, it has given up on a master that may only be far away", addr)
		}
		w.run(200 * time.Millisecond)
		if w.hasSentClientsAway() != (addr == "") {
			t.Errorf("listed as %q, it sent %v", addr, w.frames)
		}
		w.Receive(w.now, w.calls[0], &pb.Downlink{Epoch: 1, Taken: 1})
		if w.relay.NoMaster() {
			t.Errorf("listed as %q, it has not recovered", addr)
		}
	}
}

// CutOffFor ends HTTP requests, which would wait as long at any other server.
func TestTheTimeThatTheMasterIsBackloggedIsNotTimeCutOff(t *testing.T) {
	for name, end := range map[string]func(*world){
		"the master serves others again": func(w *world) { w.backlogged = "" },
		"only a former master says so":   func(w *world) { w.backlogged = "r2" },
		"the cell is out of reach":       func(w *world) { w.alone = true },
	} {
		w := newWorld()
		w.backlogged = "r1"
		w.relay.FromClient(w.now, 1, &pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Change: &pb.Change{Acquire: &pb.Acquire{Path: "/"}}}}})
		if w.until(func() bool { return w.relay.Stats().CutOffFor > 2*pb.Heartbeat }) < time.Minute {
			t.Fatal("it counts as cut off while the master is backlogged")
		}
		end(w)
		if took := w.until(func() bool { return w.relay.Stats().CutOffFor >= 2*time.Second }); (took - 2*time.Second).Abs() > 2*pb.Heartbeat {
			t.Errorf("when %s, it took %v to have been cut off for 2 s", name, took)
		}
	}
}

// A master with slow disks is backlogged for a moment in each sync, and serves other proxies in between.
func TestMomentsOfBacklogDoNotHideThatCallsAreStuck(t *testing.T) {
	w := newWorld()
	w.relay.FromClient(w.now, 1, &pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Change: &pb.Change{Acquire: &pb.Acquire{Path: "/"}}}}})
	for range 5 {
		w.backlogged = ""
		w.run(time.Second)
		w.backlogged = "r1"
		w.run(300 * time.Millisecond)
	}
	if got := w.relay.Stats().CutOffFor; got < 2*time.Second {
		t.Errorf("it has been cut off for only %v", got)
	}
}

// Each change of master or of link sends the calls afresh, on a link that answers pings until they block it.
func TestNewLinksDoNotHideThatCallsAreStuck(t *testing.T) {
	w := newWorld()
	w.relay.FromClient(w.now, 1, &pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Change: &pb.Change{Acquire: &pb.Acquire{Path: "/"}}}}})
	for range 5 {
		w.run(500 * time.Millisecond)
		w.Closed(w.route("r1").active.id)
	}
	if !w.hasSentClientsAway() {
		t.Errorf("it sent %v", w.frames)
	}
}

// dropLarge makes every link that carries a call fall silent, as TCP does behind a packet that never passes.
func (w *world) dropLarge(request *pb.Request) {
	w.relay.Register(Registration{Addr: "proxy:1"})
	w.callsBlock = true
	w.relay.FromClient(w.now, 1, &pb.ClientFrame{Requests: []*pb.Request{request}})
}

func TestAProxyWhoseLinksKeepFailingSendsItsClientsAway(t *testing.T) {
	for name, request := range map[string]*pb.Request{
		"a change": {Id: 1, Change: &pb.Change{Acquire: &pb.Acquire{Path: "/"}}},
		"a read":   {Id: 1, Read: &pb.Read{Name: "/"}},
	} {
		w := newWorld()
		w.dropLarge(request)
		toldPeers := w.until(func() bool { return w.relay.NoMaster() && len(w.calls) > 2 })
		noticed := toldPeers + w.until(w.relay.NeedsPeerCheck)
		if noticed > 1500*time.Millisecond || noticed-toldPeers < 500*time.Millisecond {
			t.Fatalf("%s: it told other proxies after %v, and asked them after %v", name, toldPeers, noticed)
		}
		w.relay.SetPeerCheck(false) // they share its link
		w.relay.SetOutage(true)
		w.run(cutOffTimeout)
		if took := w.until(func() bool { return !w.relay.pong().CutOff }); took < time.Minute {
			t.Errorf("%s: after %v its pongs do not say that it is cut off", name, took)
		}
		w.callsBlock = false
		if took := w.until(func() bool { return !w.relay.NoMaster() }); took > 1500*time.Millisecond {
			t.Errorf("%s: it took %v to recover", name, took)
		}
	}
}

// In TLS a handshake needs large packets too, so no new link takes the place of one that has failed.
func TestAProxyThatCanMakeNoNewLinkSendsItsClientsAway(t *testing.T) {
	w := newWorld()
	w.dialsFail = true
	w.dropLarge(&pb.Request{Id: 1, Change: &pb.Change{Acquire: &pb.Acquire{Path: "/"}}})
	toldPeers := w.until(w.relay.NoMaster)
	noticed := toldPeers + w.until(w.relay.NeedsPeerCheck)
	if noticed > 1500*time.Millisecond || noticed-toldPeers < 500*time.Millisecond {
		t.Fatalf("it told other proxies after %v, and asked them after %v", toldPeers, noticed)
	}
	w.relay.SetPeerCheck(true)
	if took := w.until(func() bool { return !w.relay.pong().CutOff || w.relay.CanServe() }); took < time.Minute || !w.hasSentClientsAway() {
		t.Errorf("it sent %v, and after %v it says %v", w.frames, took, w.relay.pong())
	}
	w.dialsFail, w.callsBlock = false, false
	if took := w.until(func() bool { return w.relay.CanServe() && !w.relay.pong().CutOff }); took > 1500*time.Millisecond {
		t.Errorf("it took %v to recover", took)
	}
}

// The master goes on answering the long polls that it held from before, though nothing more gets to it.
func TestLateRepliesDoNotHideThatNothingGetsToTheMaster(t *testing.T) {
	w := newWorld()
	w.relay.Register(Registration{Addr: "proxy:1"})
	w.dialsFail, w.mute = true, true
	for i := range 20 {
		w.Receive(w.now, w.route("r1").active.id, &pb.Downlink{Epoch: 1, Replies: []*pb.Replies{{Reply: &pb.Reply{}}}})
		if i >= 4 && w.relay.CanServe() {
			t.Fatalf("after %d replies it says that it can serve", i)
		}
		w.run(500 * time.Millisecond)
	}
	w.mute = false
	if took := w.until(w.relay.CanServe); took > 2*pingEvery {
		t.Errorf("it took %v to recover", took)
	}
}

// It may be taking no calls for want of room, and then it takes none through any other proxy either.
func TestAProxyKeepsItsClientsWhileTheMasterIsOnlyBusy(t *testing.T) {
	w := newWorld()
	w.relay.Register(Registration{Addr: "proxy:1"})
	w.relay.FromClient(w.now, 1, &pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Change: &pb.Change{Acquire: &pb.Acquire{Path: "/"}}}}})
	if took := w.until(w.relay.NoMaster); took < time.Minute {
		t.Errorf("it gave up after %v", took)
	}
}

func TestLinksThatFailNowAndThenDoNotAddUp(t *testing.T) {
	w := newWorld()
	w.relay.Register(Registration{Addr: "proxy:1"})
	for range 10 {
		w.conns[w.route("r1").active.id].blocked = true
		w.run(500 * time.Millisecond)
		if w.relay.NoMaster() {
			t.Fatalf("it has given up, after the claims %v", w.claims)
		}
		w.run(1500 * time.Millisecond)
	}
}

// The replicas that it cannot reach are then only those that are down, and its clients would try no others.
func TestAProxyWhoseLinksKeepFailingDoesNotSendItsClientsToADeadReplica(t *testing.T) {
	w := newWorld()
	w.down = "r3"
	w.dropLarge(&pb.Request{Id: 1, Change: &pb.Change{Acquire: &pb.Acquire{Path: "/"}}})
	w.until(w.relay.NeedsPeerCheck)
	w.relay.SetPeerCheck(false)
	w.run(2 * cutOffTimeout)
	if pong := w.relay.pong(); !pong.CutOff || pong.Unreachable != nil {
		t.Errorf("it says %v", pong)
	}
}

// With its clients gone it sends only small packets. If it then seemed well, the replicas would send the clients back.
func TestAProxyWhoseLinksKeepFailingIsNotReadyUntilALargePingPasses(t *testing.T) {
	w := newWorld()
	w.dropLarge(&pb.Request{Id: 1, Change: &pb.Change{Acquire: &pb.Acquire{Path: "/"}}})
	w.relay.Register(Registration{Addr: "proxy:1", MaxClients: 10})
	w.padsBlock = true
	w.until(w.relay.NeedsPeerCheck)
	w.relay.Disconnect(1)
	w.run(time.Second)
	if took := w.until(func() bool { return w.state != pb.ProxyNoMaster || !w.relay.NoMaster() }); took < time.Minute {
		t.Fatalf("%v later it is listed as %s, and NoMaster is %v", took, w.state, w.relay.NoMaster())
	}
	w.padsBlock = false
	if took := w.until(func() bool { return w.state == pb.ProxyReady }); took > 1500*time.Millisecond {
		t.Errorf("it took %v to be ready once its link was mended", took)
	}
}
