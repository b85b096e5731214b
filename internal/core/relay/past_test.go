package relay

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func (w *recorder) announceHistory(name string, epoch, revision uint64, gaps pb.Gaps) {
	history := &pb.History{Revision: revision, Gaps: gaps}
	w.FromReplica(name, &pb.Downlink{Report: &pb.Report{CellId: w.Cell(), Status: &pb.ReplicaStatus{Epoch: epoch}, History: history}})
}

// newRelayAt returns a relay that has passed on answers of a revision, and then lost its master.
func newRelayAt(revision uint64) *recorder {
	w := newRecorder(1)
	w.announceHistory("r1", 5, 1, nil)
	w.FromReplica("r1", &pb.Downlink{Epoch: 5, Revision: revision})
	w.LinkDown("r1")
	return w
}

func TestRelayFollowsNoMasterThatLacksWhatItHasSeen(t *testing.T) {
	for name, test := range map[string]struct {
		epoch, revision  uint64
		gaps             pb.Gaps
		follows, refuses bool
	}{
		"a successor":                       {6, 120, pb.Gaps{}.With(120, 999), true, false},
		"one whose clock is behind":         {6, 120, nil, true, false},
		"a deposed one, or of an old image": {4, 110, nil, false, false},
		"one deposed before it could skip":  {4, 110, pb.Gaps{}.With(110, 999), false, false},
		"an old image of the same epoch":    {6, 110, pb.Gaps{}.With(110, 999), false, true},
		"an old image that has gone on":     {9, 5000, pb.Gaps{}.With(119, 999).With(2000, 3000), false, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newRelayAt(120)
			w.announceHistory("r2", test.epoch, test.revision, test.gaps)
			w.FromReplica("r2", &pb.Downlink{Epoch: test.epoch, Revision: test.revision})
			w.announceHistory("r2", test.epoch, test.revision, test.gaps)
			w.ask(0, &pb.Request{Id: 1, Read: &pb.Read{Name: "/"}})
			if sent, err := w.callers(), w.WentBack(0); (len(sent) > 0) != test.follows || (err != nil) != test.refuses {
				t.Errorf("it sent %d calls, and tells new clients %v", len(sent), err)
			}
			if said := strings.Join(w.past.describe(), ""); strings.Contains(said, "back in time") == test.follows {
				t.Errorf("status says %q", said)
			}
		})
	}
}

func TestRelayKeepsAMasterWhoseReportIsOlderThanItsAnswers(t *testing.T) {
	w := newRecorder(0)
	w.announceHistory("r1", 5, 100, nil)
	w.FromReplica("r1", &pb.Downlink{Epoch: 5, Revision: 120})
	if w.announce("r2", 0); w.Master() != "r1" {
		t.Errorf("it follows %q", w.Master())
	}
}

func TestRelayForgetsThePastOfACellThatItLeaves(t *testing.T) {
	w := newRelayAt(120)
	w.BelongTo(7)
	if w.announceHistory("r2", 2, 1, pb.Gaps{}.With(1, 999)); w.Master() != "r2" {
		t.Errorf("it follows %q", w.Master())
	}
}

// The relay is new, and so remembers nothing itself.
func TestRelayPassesOnNothingForAClientThatSawALostPast(t *testing.T) {
	w := newRecorder(3)
	for id, seen := range []uint64{110, 120} {
		w.SetClientSeen(ClientID(id), seen)
		w.FromClient(1, ClientID(id), &pb.ClientFrame{KeepAlive: 5, Requests: []*pb.Request{{Id: 1, Read: &pb.Read{Name: "/"}}}})
	}
	w.announceHistory("r1", 6, 110, pb.Gaps{}.With(110, 999))
	if len(w.up) != 1 || !slices.Equal(w.up[0].KeepAlives.GetSessions(), []uint64{100}) {
		t.Errorf("it sent %v; want only the first client's KeepAlive", w.up)
	}
	w.SetClientSeen(2, 999)
	w.ask(2, &pb.Request{Id: 1, Read: &pb.Read{Name: "/"}})
	if sent, away := w.callers(), w.TakeTurnedAway(); !slices.Equal(sent, []uint64{0}) || !slices.Equal(away, []ClientID{1, 2}) {
		t.Errorf("it sent the calls of %v, and turned away %v", sent, away)
	}
	if w.WentBack(110) != nil || w.WentBack(111) == nil || w.WentBack(1000) != nil {
		t.Error("it greets the wrong clients")
	}

	replies := []*pb.Replies{{Reply: &pb.Reply{}, Clients: []uint64{0}, Ids: []uint64{1}}}
	if w.FromReplica("r1", &pb.Downlink{Epoch: 6, Revision: 1001, Replies: replies}); w.last.GetRevision() != 1001 {
		t.Errorf("the client is sent %v", w.last)
	}
}

// The master may have been replaced, by one whose earlier wall clock has it draw revisions within that gap.
func TestClientIsRefusedForGoodOnlyByAGapThatIsCommitted(t *testing.T) {
	w, gaps := newRecorder(0), pb.Gaps{}.With(110, 999)
	w.announceHistory("r1", 5, 110, gaps)
	if err := w.WentBack(500); err.GetCode() != pb.Code_OVERLOADED {
		t.Errorf("while the gap is planned, the client is told %v", err)
	}
	w.announceHistory("r1", 5, 1000, gaps)
	if err := w.WentBack(500); err.GetCode() != pb.Code_INVALID {
		t.Errorf("once it is committed, the client is told %v", err)
	}
}

func TestRelayTakesNothingFromAnotherCellsMaster(t *testing.T) {
	w := newRecorder(1)
	w.BelongTo(7)
	w.ask(0, &pb.Request{Id: 1, Read: &pb.Read{Name: "/"}})
	w.FromReplica("r1", &pb.Downlink{Report: &pb.Report{CellId: 8, Status: &pb.ReplicaStatus{Epoch: 9}}})
	replies := []*pb.Replies{{Reply: &pb.Reply{}, Clients: []uint64{0}, Ids: []uint64{1}}}
	w.FromReplica("r1", &pb.Downlink{Epoch: 9, Revision: 5000, Replies: replies})
	if len(w.last.GetReplies()) > 0 {
		t.Errorf("the client was sent %v", w.last)
	}
	if w.announceHistory("r1", 2, 100, nil); w.Master() != "r1" {
		t.Errorf("it does not follow its own master, and says %q", w.past.describe())
	}
}
