package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestAHerdDoesNotHoldUpItsPrincipalsOtherKindsOfCall(t *testing.T) {
	const herd = 3000
	txn := func(op *pb.Op) *pb.Change { return &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{op}}} }
	requests := map[string]*pb.Request{
		"check":      {Check: &pb.Sequencer{Path: "/f"}},
		"lock":       {Change: &pb.Change{Acquire: &pb.Acquire{Path: "/f"}}},
		"release":    {Change: &pb.Change{Release: 1}},
		"join":       {Change: txn(&pb.Op{Kind: pb.Op_CREATE, Path: "/f", Ephemeral: true})},
		"write":      {Change: txn(&pb.Op{Kind: pb.Op_WRITE, Path: "/f"})},
		"list":       {Read: &pb.Read{Name: "/d/", Interest: 1}},
		"first read": {Read: &pb.Read{Name: "/f", Interest: 1, First: true}},
		"watch":      {Read: &pb.Read{Name: "/f", Interest: 1, Wait: true}},
	}
	for ofHerd, flood := range requests {
		w := newRecorder(herd + len(requests))
		w.announce("r1", 1)
		for _, c := range w.clients.byID {
			c.leaseUntil = clock.Never // or no read counts as a first
		}
		for id := range ClientID(herd) {
			w.ask(id, flood)
		}
		w.callers()
		others := map[uint64]string{}
		for name, request := range requests {
			if id := uint64(herd + len(others)); name != ofHerd {
				others[id] = name
				w.ask(ClientID(id), request)
			}
		}
		w.FromReplica("r1", &pb.Downlink{Epoch: 1, Taken: 1, Bulk: flood.Read != nil})
		w.FromReplica("r1", &pb.Downlink{Epoch: 1, Taken: 1, Bulk: flood.Read == nil})
		sent := w.callers()
		for id, name := range others {
			if !slices.Contains(sent, id) {
				t.Errorf("a %s waits for a herd's calls of %s", name, ofHerd)
			}
		}
	}
}

func TestOnlyAThrottledPrincipalsChangesWait(t *testing.T) {
	for ending, end := range map[string]func(w *recorder){
		"the master's word": func(w *recorder) { w.FromReplica("r1", &pb.Downlink{Epoch: 1, Throttled: &pb.Throttled{}}) },
		"its silence":       func(w *recorder) { w.Tick(clock.Instant(stalledAfter)) },
	} {
		w := newTenants(2)
		w.FromReplica("r1", &pb.Downlink{Epoch: 1, Throttled: &pb.Throttled{Principals: []string{"mallory"}}})
		w.ask(0, writeOf(1, nil))
		w.ask(1, &pb.Request{Id: 1, Check: &pb.Sequencer{Path: "/f"}})
		w.ask(bystander, writeOf(1, nil))
		if sent := w.callers(); !slices.Equal(sent, []uint64{1, uint64(bystander)}) {
			t.Errorf("sent the calls of clients %v", sent)
		}
		w.FromReplica("r1", &pb.Downlink{Epoch: 1, Taken: fullBatches})
		end(w)
		if sent := w.callers(); !slices.Equal(sent, []uint64{0}) {
			t.Errorf("after %s, sent the calls of clients %v", ending, sent)
		}
	}
}

func TestManyProxiesTogetherSendOnlySoManyChanges(t *testing.T) {
	const fleet, proxies = 5000, 64
	w := newRecorder(fleet)
	proxyList := &pb.ProxyList{Proxies: slices.Repeat([]*pb.ProxyStatus{{}}, proxies)}
	w.FromReplica("r1", &pb.Downlink{Report: &pb.Report{Status: &pb.ReplicaStatus{Epoch: 1}, ProxyList: proxyList}})
	for id := range ClientID(fleet) {
		w.ask(id, writeOf(1, nil))
	}
	if sent := len(w.callers()); sent != cellCalls/proxies {
		t.Errorf("one of %d proxies sent %d changes, want %d", proxies, sent, cellCalls/proxies)
	}
}

func TestANetworkThatTurnsSlowIsNotTakenForABusyMaster(t *testing.T) {
	if took := timeToSend(0, 120*time.Millisecond); took > 3*time.Second {
		t.Errorf("the calls took %v to send", took)
	}
}

func TestARoundTripThatGrowsALittleIsNotTakenForABusyMaster(t *testing.T) {
	const trip = 45 * time.Millisecond
	if grown, steady := timeToSend(0, trip), timeToSend(trip, trip); grown > steady*5/4 {
		t.Errorf("the calls took %v to send, and %v by a link that had always been as slow", grown, steady)
	}
}

// timeToSend returns how long a principal's backlog takes to leave, by a link whose first call met another delay.
func timeToSend(first, delay time.Duration) time.Duration {
	const calls = 4000
	w := newWorld()
	send := func(id uint64) {
		w.relay.FromClient(w.now, 1, &pb.ClientFrame{Requests: []*pb.Request{writeOf(id, make([]byte, 500))}})
	}
	allSent := func() bool {
		for _, id := range w.calls {
			w.answer(id, w.conns[id], &pb.Downlink{Epoch: 1, Taken: 1, WaitedMicros: 1, ShortQueue: true})
		}
		w.calls = nil
		return w.relay.uplink.priority.turns.IsEmpty()
	}
	w.delay = first
	send(1)
	w.until(allSent)
	w.run(time.Second)
	w.delay = delay
	for id := range uint64(calls) {
		send(2 + id)
	}
	return w.until(allSent)
}
