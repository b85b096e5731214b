package relay

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func openRequest(id, nonce uint64) *pb.Request {
	return &pb.Request{Id: id, Open: &pb.Open{Nonce: nonce}}
}

// answer has the master of epoch 1 reply to a client's call.
func (w *recorder) answer(client ClientID, id uint64, reply *pb.Reply) {
	w.FromReplica("r1", &pb.Downlink{Epoch: 1, Replies: []*pb.Replies{{Reply: reply, Clients: []uint64{uint64(client)}, Ids: []uint64{id}}}})
}

func TestAConnectionOpensOnlyOneSession(t *testing.T) {
	const resumed, fresh = 0, 1
	w := newRecorder(1)
	w.Connect(fresh, nil, 0)
	w.announce("r1", 1)
	try := func(when string, client ClientID, open *pb.Request, wantSent int, wantRefused bool) {
		t.Helper()
		w.last = nil
		w.ask(client, open)
		refused := w.last != nil && w.last.Replies[0].Error.GetCode() == pb.Code_INVALID
		if sent := len(w.callers()); sent != wantSent || refused != wantRefused {
			t.Errorf("%s: sent %d calls to the master, and refused = %v; want %d and %v", when, sent, refused, wantSent, wantRefused)
		}
	}
	try("with a secret in the hello", resumed, openRequest(1, 7), 0, true)
	try("the first", fresh, openRequest(1, 7), 1, false)
	try("its repeat", fresh, openRequest(1, 7), 0, false)
	try("another, while the first is unanswered", fresh, openRequest(2, 8), 0, true)
	try("another, under the first one's id", fresh, openRequest(1, 8), 0, true)
	w.answer(fresh, 1, errOverloaded)
	try("after a refusal", fresh, openRequest(1, 7), 1, false)
	w.answer(fresh, 1, &pb.Reply{Opened: &pb.Opened{Secret: 55}})
	try("once it is open", fresh, openRequest(1, 9), 0, true)
	w.FromReplica("r1", &pb.Downlink{Epoch: 1, Ended: []uint64{pb.Token(55, nil)}})
	try("once it has ended", fresh, openRequest(1, 10), 0, true)
}

// renews reports whether the master's renewal of the first client's session reaches any connection.
func (w *recorder) renews(stamp int64) bool {
	w.last = nil
	w.FromReplica("r1", &pb.Downlink{Epoch: 1, Renewed: &pb.KeepAlives{Sessions: []uint64{100}, Stamps: []int64{stamp}}})
	return w.last != nil
}

// A gateway's call renews a session by the gateway's clock, and gives up before the master answers.
func TestARenewalReachesOnlyTheConnectionThatAskedForIt(t *testing.T) {
	const frames, call = 0, 1
	for _, foreign := range []int64{500, 1500, 1 << 50} {
		w := newRecorder(1)
		w.announce("r1", 1)
		w.Connect(call, nil, 100)
		w.FromClient(1, call, &pb.ClientFrame{KeepAlive: foreign})
		w.Tick(1)
		w.Disconnect(call)
		w.FromClient(1, frames, &pb.ClientFrame{KeepAlive: 1000})
		w.FromClient(1, frames, &pb.ClientFrame{KeepAlive: 2000})
		if w.renews(foreign) {
			t.Errorf("a connection that sent 1000 and 2000 was given the renewal of %d", foreign)
		}
		if !w.renews(1000) || !w.renews(2000) || !w.renews(2000) {
			t.Error("a connection was not given each of its own renewals")
		}
	}
}

func TestASlowMasterStillRenewsAfterALongOutage(t *testing.T) {
	const last = 10 * maxSentStamps
	w := newRecorder(1)
	for stamp := range int64(last) {
		w.FromClient(1, 0, &pb.ClientFrame{KeepAlive: stamp + 1})
	}
	if kept := len(w.clients.byID[0].sentStamps); kept > maxSentStamps {
		t.Errorf("kept %d stamps", kept)
	}
	w.announce("r1", 1)
	if !w.renews(last - maxSentStamps + 1) {
		t.Error("a late renewal was dropped")
	}
}
