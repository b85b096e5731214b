package relay

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const bystander ClientID = 1 << 20

// newTenants connects so many clients of one principal, numbered from 0, and the bystander of another.
func newTenants(clients int) *recorder {
	w := newRecorder(0)
	for id := range ClientID(clients) {
		w.Connect(id, &pb.Principal{Name: "mallory"}, 100+uint64(id))
	}
	w.Connect(bystander, &pb.Principal{Name: "alice"}, 1)
	w.announce("r1", 1)
	return w
}

func writeOf(id uint64, contents []byte) *pb.Request {
	return &pb.Request{Id: id, Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f", Contents: contents}}}}}
}

func TestAPrincipalGetsNoMoreTurnsForHavingMoreSessions(t *testing.T) {
	const sessions = 3000
	for kind, request := range map[string]func(uint64) *pb.Request{
		"changes": func(id uint64) *pb.Request { return writeOf(id, nil) },
		"reads":   func(id uint64) *pb.Request { return &pb.Request{Id: id, Read: &pb.Read{Name: "/", Interest: 1}} },
	} {
		w := newTenants(sessions)
		for id := range uint64(sessions) {
			w.ask(ClientID(id), request(1))
		}
		for id := range uint64(sessions) {
			w.ask(bystander, request(id))
		}
		var sent []uint64
		for range 100 {
			sent = append(sent, w.callers()...)
			w.FromReplica("r1", &pb.Downlink{Epoch: 1, Taken: 1, Bulk: kind == "reads"})
		}
		all := len(sent)
		if own := len(slices.DeleteFunc(sent, func(id uint64) bool { return ClientID(id) != bystander })); own < all*45/100 {
			t.Errorf("of %d %s sent, %d were the bystander's", all, kind, own)
		}
	}
}

func TestAProxyIsSharedOnlyWhileTheMasterSaysSo(t *testing.T) {
	const sessions = 3000
	w := newTenants(sessions)
	w.FromReplica("r1", &pb.Downlink{Epoch: 1, Shared: true})
	for id := range ClientID(sessions) {
		w.ask(id, writeOf(1, nil))
	}
	if w.callers(); !w.Shared() {
		t.Error("it is not shared while others call on the master")
	}
	w.FromReplica("r1", &pb.Downlink{Epoch: 1, Taken: fullBatches})
	w.Tick(clock.Instant(time.Second))
	if sent := len(w.callers()); sent != fullBatches*maxBatchCalls || w.Shared() {
		t.Errorf("once the principal was alone, %d calls were sent; it is shared: %v", sent, w.Shared())
	}
}

func TestACallFromBeforeTheLastTickDoesNotStopASharedProxy(t *testing.T) {
	const sessions = 3000
	w := newTenants(sessions)
	w.hurry(bystander)
	for id := range ClientID(sessions) {
		w.ask(id, writeOf(1, nil))
	}
	w.ask(bystander, &pb.Request{Id: 1, Read: &pb.Read{Name: "/"}})
	w.callers()
	w.Tick(clock.Instant(40 * time.Millisecond))
	w.callers()
	w.FromReplica("r1", &pb.Downlink{Epoch: 1, Taken: fullBatches})
	w.ask(0, writeOf(2, nil)) // its time is zero
	if len(w.callers()) == 0 {
		t.Error("nothing was sent for a credit")
	}
}

func TestAFullProxyTakesOtherPrincipalsCallsAndReleases(t *testing.T) {
	const sessions = 3000
	w := newTenants(sessions)
	contents := make([]byte, pb.MaxFile)
	for id := range ClientID(sessions) {
		w.ask(id, writeOf(1, contents))
	}
	for id := uint64(2); w.refused[0] == 0; id++ {
		w.ask(0, writeOf(id, nil))
	}
	if message := w.last.Replies[0].Error.Message; !strings.Contains(message, "share of the proxy's 512 MiB") {
		t.Errorf("the refusal does not name the limit: %s", message)
	}
	padding := strings.Repeat("/x", 400) // so that it is not the small size that lets them in
	w.ask(bystander, writeOf(1, contents))
	w.ask(1, &pb.Request{Id: 2, Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_DELETE, Path: padding}}}}})
	for id := range uint64(10) {
		w.ask(1, &pb.Request{Id: 10 + id, Change: &pb.Change{Release: 1}})
		w.ask(1, &pb.Request{Id: 20 + id, Status: true})
	}
	if w.refused[bystander]+w.refused[1] > 0 {
		t.Errorf("refused %d of the bystander's, and %d that would free something", w.refused[bystander], w.refused[1])
	}
	for id := range ClientID(sessions) {
		w.Disconnect(id)
	}
	w.Disconnect(bystander)
	if held := w.Stats().WaitingBytes; held != 0 {
		t.Errorf("with no clients, %d bytes are charged", held)
	}
}

func TestLargeChangesArePacedOnceRefused(t *testing.T) {
	const sessions = 100
	contents := make([]byte, pb.MaxFile)
	for _, when := range []string{"alone", "refused"} {
		w, sent, reply := newTenants(sessions), 0, &pb.Reply{}
		if when == "refused" {
			reply.Error = &pb.Error{Code: pb.Code_OVERLOADED}
		}
		answerAll := func() {
			for ids := w.callers(); len(ids) > 0; ids = w.callers() {
				sent += len(ids)
				replies := &pb.Replies{Reply: reply, Clients: ids, Ids: slices.Repeat([]uint64{1}, len(ids))}
				w.FromReplica("r1", &pb.Downlink{Epoch: 1, Taken: fullBatches, Replies: []*pb.Replies{replies}})
			}
		}
		for id := range ClientID(sessions) {
			w.ask(id, writeOf(1, contents))
		}
		answerAll()
		if when == "alone" && sent != sessions || when != "alone" && sent > 20 {
			t.Errorf("%s, %d of %d were sent at once", when, sent, sessions)
		}
		w.ask(sessions-1, &pb.Request{Id: 2, Change: &pb.Change{Release: 1}})
		if len(w.callers()) != 1 {
			t.Errorf("%s, a release waits behind its client's large change", when)
		}
		for second := range clock.Instant(sessions) {
			w.Tick(second * clock.Instant(time.Second))
			answerAll()
		}
		if sent != sessions {
			t.Errorf("%s, %d of %d were ever sent", when, sent, sessions)
		}
	}
}

func TestOnlyItsOwnReadsWaitWhileAPrincipalsAnswersAreBackedUp(t *testing.T) {
	w := newRecorder(0)
	w.Connect(0, &pb.Principal{Name: "bob"}, 100)
	w.Connect(1, &pb.Principal{Name: "alice"}, 101)
	w.announce("r1", 1)
	w.HoldReads(func(principal string) bool { return principal == "bob" })
	for id := range uint64(2) {
		w.ask(0, &pb.Request{Id: id, Read: &pb.Read{Name: "/", Interest: id}})
		w.ask(0, &pb.Request{Id: 10 + id, Read: &pb.Read{Name: "/"}})
		w.ask(1, &pb.Request{Id: id, Read: &pb.Read{Name: "/", Interest: id}})
		if sent := w.callers(); !slices.Equal(sent, []uint64{1}) {
			t.Errorf("sent the reads of clients %v, want only alice's", sent)
		}
		w.FromReplica("r1", &pb.Downlink{Epoch: 1, Bulk: true, Taken: 1})
	}
	w.HoldReads(nil)
	if sent := w.callers(); !slices.Equal(sent, []uint64{0, 0, 0, 0}) {
		t.Errorf("then sent the reads of clients %v, want all of bob's", sent)
	}
}

func TestAProxysPoolSuitsASmallMachine(t *testing.T) {
	const memory, sessions = 1 << 30, 3000
	w := &recorder{refused: map[ClientID]int{}}
	w.Relay = NewWithin(w, budget.Proxy(memory))
	contents := make([]byte, pb.MaxFile)
	for id := range ClientID(sessions) {
		w.Connect(id, nil, 100+uint64(id))
		w.ask(id, writeOf(1, contents))
	}
	if held := w.Stats().WaitingBytes; held < memory/16 || held > memory/8 {
		t.Errorf("a proxy with %d bytes of memory holds %d of one principal's requests", memory, held)
	}
}

// The libraries fail a change that is shed, however far off its deadline is. One that is only refused they send again.
func TestACallThatFindsNoRoomIsNotShed(t *testing.T) {
	contents := make([]byte, pb.MaxFile)
	for bound, clients := range map[string]uint64{"a connection may have": 1, "share of the proxy's 64 MiB": 1000} {
		w := &recorder{refused: map[ClientID]int{}}
		w.Relay = NewWithin(w, budget.Proxy(512<<20))
		for id := range clients {
			w.Connect(ClientID(id), nil, 100+id)
		}
		for id := uint64(1); len(w.refused) == 0; id++ {
			write := writeOf(id, contents)
			write.Timeout = int64(20 * time.Second)
			w.ask(ClientID(id%clients), write)
		}
		if err := w.last.Replies[0].Error; err.Shed || !w.last.NoRoom || !strings.Contains(err.Message, bound) {
			t.Errorf("at the bound %q, a write with 20 s to wait was told %q, by the frame %v", bound, err.Message, w.last)
		}
	}
}

// A small master takes only so much between two audits. What the proxy sends past that must not cost the principal the next allowances too.
func TestRefusalsStopLargeChangesThatWereReleasedTogether(t *testing.T) {
	const sessions, perSecond = 1000, 80
	w, contents := newTenants(sessions), make([]byte, pb.MaxFile)
	for id := range ClientID(sessions) {
		w.ask(id, writeOf(1, contents))
	}
	made, refused, now := 0, 0, clock.Instant(0)
	for second := range 10 {
		room := perSecond
		for range 100 {
			now = now.Add(10 * time.Millisecond)
			w.Tick(now)
			for ids := w.callers(); len(ids) > 0; ids = w.callers() {
				taken := min(len(ids), room)
				room, made, refused = room-taken, made+taken, refused+len(ids)-taken
				ones := slices.Repeat([]uint64{1}, len(ids))
				w.FromReplica("r1", &pb.Downlink{Epoch: 1, Taken: fullBatches, Replies: []*pb.Replies{
					{Reply: &pb.Reply{}, Clients: ids[:taken], Ids: ones},
					{Reply: &pb.Reply{Error: &pb.Error{Code: pb.Code_OVERLOADED}}, Clients: ids[taken:], Ids: ones},
				}})
			}
		}
		if room > 0 {
			t.Fatalf("in second %d the master had room for %d more writes, after %d were made and %d refused", second, room, made, refused)
		}
		if limit := (second + 2) * largePerSecond / refusalFactor / pb.MaxFile; refused > limit {
			t.Errorf("by the end of second %d the master had refused %d writes, want at most %d", second, refused, limit)
		}
	}
}
