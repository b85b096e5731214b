package relay

import (
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"
	"unsafe"
	"weak"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// recorder records what a relay sends.
type recorder struct {
	*Relay
	up      []*pb.Uplink
	refused map[ClientID]int
	answers []*pb.Answer
	last    *pb.ServerFrame
}

func newRecorder(clients int) *recorder {
	w := &recorder{refused: map[ClientID]int{}}
	w.Relay = New(w)
	for id := range ClientID(clients) {
		w.Connect(id, nil, 100+uint64(id))
	}
	return w
}

func (w *recorder) ToReplica(_ string, batch *pb.Uplink) { w.up = append(w.up, batch) }

func (w *recorder) ToClient(id ClientID, f *pb.ServerFrame, _ bool) {
	w.last = f
	if len(f.Replies) > 0 && f.Replies[0].Error.GetCode() == pb.Code_OVERLOADED {
		w.refused[id]++
	} else if len(f.Replies) > 0 {
		w.answers = append(w.answers, f.Replies[0].Answer)
	}
}

func (w *recorder) announce(name string, epoch uint64) {
	w.FromReplica(name, &pb.Downlink{Report: &pb.Report{Status: &pb.ReplicaStatus{Epoch: epoch}}})
}

func (w *recorder) ask(id ClientID, r *pb.Request) {
	w.FromClient(1, id, &pb.ClientFrame{Requests: []*pb.Request{r}})
}

// callers flushes, and returns whose calls were sent.
func (w *recorder) callers() (ids []uint64) {
	w.up = nil
	w.Flush()
	for _, batch := range w.up {
		for _, c := range batch.Calls {
			ids = append(ids, c.Client)
		}
	}
	return ids
}

func TestFloodIsBoundedAndDelaysNobody(t *testing.T) {
	w := newRecorder(2)
	w.announce("r1", 1)
	const flood = 2 * maxClientCalls
	for id := range uint64(flood) {
		w.ask(0, &pb.Request{Id: id, Read: &pb.Read{Name: "/"}})
	}
	w.ask(1, &pb.Request{Id: 1, Read: &pb.Read{Name: "/"}})
	if w.refused[0] != flood-maxClientCalls || w.refused[1] != 0 {
		t.Fatalf("refused %v", w.refused)
	}
	if sent := w.callers(); len(sent) != fullBatches*maxBatchCalls || sent[1] != 1 {
		t.Fatalf("sent %d calls, beginning %v; want one window, with the other client's second", len(sent), sent[:3])
	}

	// The window is full, yet KeepAlives pass; acknowledgements of nothing do not.
	w.FromClient(1, 1, &pb.ClientFrame{KeepAlive: 5})
	w.FromClient(1, 0, &pb.ClientFrame{Acks: []*pb.Ack{{Epoch: 1, Id: 1}}})
	sent := w.callers()
	if w.Tick(2); len(sent) != 0 || len(w.up) != 1 || !slices.Equal(w.up[0].KeepAlives.GetSessions(), []uint64{101}) {
		t.Fatalf("sent %v", w.up)
	}
	w.ask(0, &pb.Request{Id: flood, Change: &pb.Change{Close: true}})
	w.ask(1, &pb.Request{Id: 2, Change: &pb.Change{Close: true}})
	if sent := w.callers(); !slices.Equal(sent, []uint64{1}) {
		t.Fatalf("sent the changes of clients %v; want the quiet one's, past all the reads", sent)
	}
	w.FromReplica("r1", &pb.Downlink{Epoch: 1, Taken: 1, Bulk: true})
	if sent := w.callers(); len(sent) != maxBatchCalls {
		t.Fatalf("sent %d calls for one batch taken", len(sent))
	}
}

// An empty operation is two bytes on the wire, and over a hundred in memory.
func TestAnUncachedReadDoesNotWaitForAFleetToFillItsCaches(t *testing.T) {
	const fleet, proxies = 5000, 64
	w := newRecorder(fleet + 1)
	proxyList := &pb.ProxyList{Proxies: slices.Repeat([]*pb.ProxyStatus{{}}, proxies)}
	w.FromReplica("r1", &pb.Downlink{Report: &pb.Report{Status: &pb.ReplicaStatus{Epoch: 1}, ProxyList: proxyList}})
	for id := range ClientID(fleet) {
		w.ask(id, &pb.Request{Id: 1, Read: &pb.Read{Name: "/", Interest: 1}})
	}
	if sent := w.callers(); len(sent) != cellCalls/proxies {
		t.Errorf("one of %d proxies sent %d reads, want %d", proxies, len(sent), cellCalls/proxies)
	}
	for id := range uint64(fleet) {
		w.ask(fleet, &pb.Request{Id: id, Read: &pb.Read{Name: "/"}})
	}
	w.FromReplica("r1", &pb.Downlink{Epoch: 1, Bulk: true, Taken: 1})
	if sent := w.callers(); !slices.Contains(sent[:8], fleet) || slices.Min(sent[len(sent)-8:]) == fleet {
		t.Errorf("the next batch has the reads of clients %v; want %d among the first, and others too", sent, fleet)
	}
}

func TestOnlyReadsWaitWhileAnswersAreBackedUp(t *testing.T) {
	w := newRecorder(2)
	w.announce("r1", 1)
	w.HoldReads(func(string) bool { return true })
	w.ask(0, &pb.Request{Id: 1, Read: &pb.Read{Name: "/", Interest: 1}})
	w.ask(1, &pb.Request{Id: 1, Change: &pb.Change{Acquire: &pb.Acquire{Path: "/"}}})
	if sent := w.callers(); !slices.Equal(sent, []uint64{1}) {
		t.Errorf("sent the calls of clients %v, want only the change", sent)
	}
	w.HoldReads(nil)
	if sent := w.callers(); !slices.Equal(sent, []uint64{0}) {
		t.Errorf("then sent the calls of clients %v, want the read", sent)
	}
}

func TestAClientIsChargedForTheMemoryOfItsOperations(t *testing.T) {
	w := newRecorder(1)
	w.announce("r1", 1)
	ops := slices.Repeat([]*pb.Op{{Path: "/"}}, pb.MaxOps)
	fit := maxClientBytes / (len(ops) * int(unsafe.Sizeof(pb.Op{})))
	for id := range uint64(fit + 1) {
		w.ask(0, &pb.Request{Id: 1 + id, Change: &pb.Change{Txn: &pb.Txn{Ops: ops}}})
	}
	if w.refused[0] == 0 || fit >= maxClientCalls {
		t.Fatalf("of %d requests, which take more memory than their client may, none was refused for that", fit+1)
	}
}

func TestARequestThatAsksTwoThingsIsRefusedAtOnce(t *testing.T) {
	write := &pb.Op{Kind: pb.Op_WRITE, Path: "/f", Contents: make([]byte, largeChange)}
	for checksum, want := range []pb.Code{pb.Code_INVALID, pb.ErrAltered.Code} {
		w := newRecorder(1)
		w.announce("r1", 1)
		w.ask(0, &pb.Request{Id: 1, Checksum: uint32(checksum), Read: &pb.Read{Name: "/f"}, Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{write}}}})
		if sent := w.callers(); len(sent) > 0 || w.last.Replies[0].Error.GetCode() != want {
			t.Errorf("with checksum %d it sent %d calls, and said %v", checksum, len(sent), w.last)
		}
	}
}

func TestAServerOpensNoSessionOfEitherKind(t *testing.T) {
	for _, role := range []pb.Principal_Role{pb.Principal_PROXY, pb.Principal_REPLICA} {
		for _, open := range []*pb.Open{{}, {Zookeeper: true}} {
			w := newRecorder(0)
			w.announce("r1", 1)
			w.Connect(1, &pb.Principal{Name: "r1", Role: role}, 0)
			w.ask(1, &pb.Request{Id: 1, Open: open})
			if replies := w.last.GetReplies(); len(replies) == 0 || replies[0].Error.GetCode() != pb.Code_PERMISSION {
				t.Errorf("a %v that opens {%v} is told %v", role, open, w.last)
			}
		}
	}
}

func TestCallsAreShedOnlyIfTheyWouldTimeOutAndNeverSent(t *testing.T) {
	const flooder, quiet, patient = 0, 1, 2
	w := newRecorder(3)
	w.announce("r1", 1)
	last := uint64(0)
	change := func(at time.Duration, from ClientID, n int, timeout time.Duration) {
		for range n {
			last++
			w.FromClient(clock.Instant(at), from, &pb.ClientFrame{Requests: []*pb.Request{{Id: last, Timeout: int64(timeout), Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Path: "/"}}}}}}})
		}
	}
	expect := func(when string, want map[ClientID]int) {
		t.Helper()
		if w.callers(); !maps.Equal(w.refused, want) {
			t.Fatalf("%s refused %v, not %v", when, w.refused, want)
		}
	}
	change(1, flooder, fullBatches*maxBatchCalls+backlogCalls, time.Second)
	expect("at first", map[ClientID]int{})
	change(1, patient, backlogCalls, 0)
	change(200*time.Millisecond, flooder, 1, time.Second)
	expect("with a master that has stalled", map[ClientID]int{})
	w.FromReplica("r1", &pb.Downlink{Epoch: 1, Taken: 1, Bulk: true})
	change(200*time.Millisecond, flooder, 1, time.Second)
	change(200*time.Millisecond, quiet, 1, time.Second)
	change(200*time.Millisecond, patient, 1, 0)
	expect("with a standing queue", map[ClientID]int{flooder: 1})

	w.Tick(clock.Instant(600 * time.Millisecond))
	w.FromReplica("r1", &pb.Downlink{Epoch: 1, Taken: 1})
	expect("when their turn came", map[ClientID]int{flooder: 1 + backlogCalls})

	w.announce("r2", 2) // the first may have committed what it was sent
	w.Tick(clock.Instant(time.Minute))
	expect("after a failover", map[ClientID]int{flooder: 1 + backlogCalls})
}

func TestNewMasterGetsWhatIsUnansweredChangesFirst(t *testing.T) {
	w := newRecorder(3)
	w.announce("r1", 1)
	w.ask(0, &pb.Request{Id: 1, Read: &pb.Read{Name: "/"}})
	w.ask(1, &pb.Request{Id: 1, Read: &pb.Read{Name: "/"}})
	w.ask(2, &pb.Request{Id: 1, Change: &pb.Change{Close: true}})
	w.callers()
	w.FromReplica("r1", &pb.Downlink{Epoch: 1, Replies: []*pb.Replies{{Reply: &pb.Reply{}, Clients: []uint64{1}, Ids: []uint64{1}}}})

	w.announce("r2", 2)
	w.announce("r1", 1) // the old master has yet to find out
	if sent := w.callers(); w.Master() != "r2" || !slices.Equal(sent, []uint64{2, 0}) {
		t.Fatalf("sent %s the calls of clients %v", w.Master(), sent)
	}
}

func TestBytesCrossOnceAndOnlyTheMasterSaysWhatIsCurrent(t *testing.T) {
	w := newRecorder(3)
	w.announce("r1", 1)
	read := func(id ClientID) (kept uint64) {
		w.ask(id, &pb.Request{Id: 1, Read: &pb.Read{Name: "/f", Interest: 1}})
		w.callers()
		return w.up[0].Calls[0].CachedVersion
	}
	confirm := func(id, version uint64) {
		w.FromReplica("r1", &pb.Downlink{Epoch: 1, Versions: &pb.Versions{Clients: []uint64{id}, Ids: []uint64{1}, Versions: []uint64{version}, Cacheable: []bool{false}}})
	}
	read(0)
	first := &pb.Reply{Answer: &pb.Answer{Version: 7, Cacheable: true, Contents: []byte("seven")}}
	w.FromReplica("r1", &pb.Downlink{Epoch: 1, Replies: []*pb.Replies{{Reply: first, Clients: []uint64{0}, Ids: []uint64{1}}}})
	if kept := read(1); kept != 7 || len(w.answers) != 1 {
		t.Fatalf("the second read offered version %d, and there have been %d answers", kept, len(w.answers))
	}
	confirm(1, 6) // of something that it no longer has
	confirm(1, 7)
	if a := w.answers[1]; a.Version != 7 || string(a.Contents) != "seven" || a.Cacheable {
		t.Fatalf("the second answer is %v", a)
	}
	if w.announce("r2", 2); read(2) != 0 {
		t.Fatal("another master was offered what the first had sent")
	}
}

func TestMembersAreLearnedWithoutAMaster(t *testing.T) {
	w := newRecorder(0)
	report := func(from string, applied uint64, members ...*pb.Address) {
		w.FromReplica(from, &pb.Downlink{Report: &pb.Report{Status: &pb.ReplicaStatus{Applied: applied}, Replicas: members}})
	}
	r1, r2, joined := &pb.Address{Name: "r1"}, &pb.Address{Name: "r2"}, &pb.Address{Name: "r3"}
	report("r1", 9, r1, r2, joined)
	report("r2", 5, r1, r2)
	if !slices.Contains(w.Replicas(), joined) {
		t.Fatalf("the members are %v, without the one that may be master", w.Replicas())
	}
}

// In a cell that is partly moved, replicas that have applied as much list different addresses.
// Each change of the list is sent to every client, and has the proxy dial again.
func TestMembersDoNotFlapBetweenEqualReports(t *testing.T) {
	w := newRecorder(0)
	report := func(from, addr string) string {
		members := []*pb.Address{{Name: "r1", Addr: addr}}
		w.FromReplica(from, &pb.Downlink{Report: &pb.Report{Status: &pb.ReplicaStatus{Applied: 9}, Replicas: members}})
		return w.Replicas()[0].Addr
	}
	got := []string{report("r2", "new"), report("r3", "old"), report("r2", "newer")}
	if !slices.Equal(got, []string{"new", "new", "newer"}) {
		t.Errorf("r1 was at %v in turn", got)
	}
}

// Two masters may both answer one call. A client that used its id again in
// between could have the second answer taken for that of another read.
func TestClientCannotPoisonTheContentCacheAcrossAFailover(t *testing.T) {
	const hostile, victim = 0, 1
	w := newRecorder(2)
	answer := func(from string, epoch uint64) {
		statOnly := &pb.Reply{Answer: &pb.Answer{Version: 7, Stat: &pb.Stat{Size: 5}}}
		w.FromReplica(from, &pb.Downlink{Epoch: epoch, Replies: []*pb.Replies{{Reply: statOnly, Clients: []uint64{hostile}, Ids: []uint64{1}}}})
	}
	w.announce("r1", 1)
	w.ask(hostile, &pb.Request{Id: 1, Read: &pb.Read{Name: "/f", StatOnly: true}})
	w.callers()
	w.announce("r2", 2)
	w.callers()
	answer("r1", 1)
	w.ask(hostile, &pb.Request{Id: 1, Read: &pb.Read{Name: "/f", Interest: 1}})
	w.callers()
	answer("r2", 2)

	w.ask(victim, &pb.Request{Id: 1, Read: &pb.Read{Name: "/f", Interest: 1}})
	if w.callers(); w.up[0].Calls[0].CachedVersion != 0 {
		t.Fatal("the proxy takes an answer without contents for the whole file")
	}
}

// They no longer count against the pool, so they must not be held.
func TestCallsOfAClientThatHasLeftAreFreed(t *testing.T) {
	w := newRecorder(1)
	w.announce("r1", 1)
	request := &pb.Request{Id: 1, Read: &pb.Read{Name: "/"}}
	held := weak.Make(request)
	w.ask(0, request)
	w.Disconnect(0)
	if runtime.GC(); held.Value() != nil {
		t.Error("the request is held until the client's turn comes")
	}
	runtime.KeepAlive(w)
}
