package relay

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/backlog"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestLargeChangesThatWaitForTheirPaceAreShedInTime(t *testing.T) {
	const sessions = 640
	w, contents := newTenants(sessions+1), make([]byte, pb.MaxFile)
	w.uplink.largeChanges.Charge(0, "mallory", largeBurst+550*time.Millisecond) // as by refusals
	for id := range ClientID(sessions) {
		write := writeOf(1, contents)
		write.Timeout = int64(time.Second)
		w.ask(id, write)
	}
	w.ask(sessions, writeOf(1, contents)) // it will wait for ever, and is last
	sent := map[uint64]bool{}
	for now := clock.Instant(0); now < clock.Instant(600*time.Millisecond); now = now.Add(10 * time.Millisecond) {
		w.Tick(now)
		for more := true; more; {
			w.FromReplica("r1", &pb.Downlink{Epoch: 1, Taken: fullBatches})
			ids := w.callers()
			for _, id := range ids {
				sent[id] = true
			}
			more = len(ids) > 0
		}
	}
	if len(sent)+len(w.refused) != sessions+1 || !sent[sessions] || len(sent) > 60 {
		t.Errorf("after 0.6 s, %d have been sent and %d shed; the last has been sent: %v", len(sent), len(w.refused), sent[sessions])
	}
}

func TestALargeChangesWaitToBeReadCountsTowardItsShedding(t *testing.T) {
	large := make([]byte, pb.MaxFile)
	for name, c := range map[string]struct {
		contents []byte
		timeout  time.Duration
		isShed   bool
	}{
		"late":             {large, time.Second, true},
		"in time":          {large, 2 * time.Second, false},
		"with no deadline": {large, 0, false},
		"small":            {nil, time.Second, false},
	} {
		w, write := newTenants(1), writeOf(1, c.contents)
		write.Timeout = int64(c.timeout)
		w.SetReadWait(w.Handle(0), 600*time.Millisecond)
		w.ask(0, write)
		isSent := len(w.callers()) == 1
		isShed := w.refused[0] == 1 && w.last.Replies[0].Error.Shed
		if isShed != c.isShed || isSent == isShed {
			t.Errorf("%s: it was sent: %v; it was shed: %v", name, isSent, isShed)
		}
	}
}

func TestKnownIssueChangeThatWaitedInItsConnectionIsNotShed(t *testing.T) {
	w := newRecorder(1)
	w.announce("r1", 1)
	now := clock.Instant(time.Second)
	s := session.New(now, session.Config{Rand: rand.New(rand.NewPCG(1, 1)), Notify: func(session.State) {}})
	s.Connected(now)
	s.Flush(func(*pb.ClientFrame, bool) {})
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	s.Receive(now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: 1, Opened: &pb.Opened{Secret: 100, Leases: leases}}}})
	s.ChangeBy(now, now.Add(time.Second), writeOf(0, nil).Change.Txn, func(*pb.Reply, error) {})
	s.Flush(func(f *pb.ClientFrame, _ bool) { w.FromClient(now.Add(2*time.Second), 0, f) })
	passedOn := len(w.callers()) > 0
	knownbug.Expect(t, func() error {
		if passedOn {
			return errors.New("it was read a second after its deadline, and passed on")
		}
		return nil
	})
}

// A master that refuses a change may hold an earlier sending of it. So only the proxy's own refusal is certain, however alike they read (P8).
func TestTheMastersRefusalIsNotMarkedAsNoRoom(t *testing.T) {
	w := newRecorder(1)
	w.announce("r1", 1)
	for i, refusal := range []*pb.Reply{noRoomReply("the cell is overloaded; try again"), {Error: errClientFull.Error}, {Error: w.admission.errPoolFull.Error}} {
		id := uint64(i + 1)
		w.ask(0, writeOf(id, nil))
		if len(w.callers()) != 1 {
			t.Fatalf("change %d was not passed on", id)
		}
		w.answer(0, id, refusal)
		if w.refused[0] != i+1 || w.last.NoRoom || w.last.Replies[0].Error.Shed {
			t.Errorf("the master said %q, and the client was sent %v", refusal.Error.Message, w.last)
		}
	}
}

// Each client has one write, and the master takes a third as many as come.
func TestAFleetsGrowingQueueIsShedOnlyIfItsCallersAllow(t *testing.T) {
	const perStep, steps, step = 30, 800, 10 * time.Millisecond
	for _, mayShed := range []bool{true, false} {
		w := newRecorder(perStep * steps)
		w.announce("r1", 1)
		sent, shed := []uint64{}, map[uint64]bool{}
		for i := range steps {
			now := clock.Instant(time.Duration(i) * step)
			w.Tick(now)
			for id := ClientID(i * perStep); id < ClientID((i+1)*perStep); id++ {
				write := writeOf(1, nil)
				write.MayShed = mayShed
				w.FromClient(now, id, &pb.ClientFrame{Requests: []*pb.Request{write}})
				if w.refused[id] > 0 {
					shed[uint64(id)] = true
					if err := w.last.Replies[0].Error; !err.Shed || int64(w.last.RetryAfterMillis) < backlog.MaxWait.Milliseconds() {
						t.Fatalf("it was told %v", w.last)
					}
				}
			}
			sent = append(sent, w.callers()...)
			for _, id := range sent[:perStep/3] {
				if shed[id] {
					t.Fatalf("the write of client %d was both shed and sent (P8)", id)
				}
				w.answer(ClientID(id), 1, &pb.Reply{})
			}
			sent = sent[perStep/3:]
			w.FromReplica("r1", &pb.Downlink{Epoch: 1, Taken: uint32(len(w.uplink.priority.batches))})
		}
		if isBounded := len(sent) <= perStep/3*int(2*backlog.MaxWait/step); isBounded != mayShed || len(shed) > 0 != mayShed {
			t.Errorf("may shed %v: %d were shed, and %d still wait", mayShed, len(shed), len(sent))
		}
	}
}

func TestAFixedNumberOfLargeWritersIsNotShedForBeingReadSlowly(t *testing.T) {
	const writers, step = 200, 20 * time.Millisecond
	w := newRecorder(writers)
	w.announce("r1", 1)
	for id := range ClientID(writers) {
		write := writeOf(1, make([]byte, largeChange))
		write.MayShed = true
		w.FromClient(clock.Instant(time.Duration(id)*step), id, &pb.ClientFrame{Requests: []*pb.Request{write}})
		if id%4 == 0 {
			w.answer(id/4, 1, &pb.Reply{})
		}
	}
	if len(w.refused) > 0 {
		t.Errorf("%d were refused", len(w.refused))
	}
}

// A change that was sent twice can be refused, come again, and then get the other copy's answer while it waits.
func TestCallThatIsAnsweredWhileItWaitsIsNeitherSentNorShed(t *testing.T) {
	for _, wait := range []time.Duration{time.Millisecond, 600 * time.Millisecond} {
		const flooder, repeater = 0, 1
		w := newRecorder(2)
		w.announce("r1", 1)
		for id := range uint64(fullBatches * maxBatchCalls) {
			w.ask(flooder, writeOf(id+1, nil))
		}
		w.callers()
		write := writeOf(1, nil)
		write.Timeout = int64(time.Second)
		w.ask(repeater, write)
		if sent := w.callers(); len(sent) > 0 {
			t.Fatalf("the window is not full: it sent %v", sent)
		}
		w.FromReplica("r1", &pb.Downlink{Epoch: 1, Replies: []*pb.Replies{{Reply: &pb.Reply{}, Clients: []uint64{repeater}, Ids: []uint64{1}}}})
		w.Tick(clock.Instant(wait))
		w.FromReplica("r1", &pb.Downlink{Epoch: 1, Taken: fullBatches})
		if sent := w.callers(); slices.Contains(sent, repeater) || len(w.refused) > 0 {
			t.Errorf("after %v it sent %v, and refused %v", wait, sent, w.refused)
		}
	}
}
