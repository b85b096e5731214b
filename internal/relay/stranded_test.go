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
		w.relay.List(Listing{Addr: addr})
		w.relay.FromClient(w.now, 1, &pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Change: &pb.Change{}}}})
		w.run(1900 * time.Millisecond)
		if w.relay.Adrift() {
			t.Errorf("listed as %q, it has given up on a master that may only be far away", addr)
		}
		w.run(200 * time.Millisecond)
		if w.hasSentClientsAway() != (addr == "") {
			t.Errorf("listed as %q, it sent %v", addr, w.frames)
		}
		w.Receive(w.calls[0], &pb.Downlink{Epoch: 1, Taken: 1})
		if w.relay.Adrift() {
			t.Errorf("listed as %q, it has not recovered", addr)
		}
	}
}

// Each change of master or of link sends the calls afresh, on a link that answers pings until they block it.
func TestNewLinksDoNotHideThatCallsAreStuck(t *testing.T) {
	w := newWorld()
	w.relay.FromClient(w.now, 1, &pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Change: &pb.Change{}}}})
	for range 5 {
		w.run(500 * time.Millisecond)
		w.Closed(w.route("r1").used.id)
	}
	if !w.hasSentClientsAway() {
		t.Errorf("it sent %v", w.frames)
	}
}
