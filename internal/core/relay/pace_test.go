package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A bottleneck is one queue for all of a fleet's frames, with a network behind it. Its clients watch /f.
type bottleneck struct {
	*fleet
	perFrame, roundTrip time.Duration
	isSilent            func(ClientID) bool
	givesReceipts       bool

	freeAt      clock.Instant
	longestWait time.Duration
	onTheirWay  []delivery
	delivered   int
}

type delivery struct {
	client    ClientID
	frame     *pb.ServerFrame
	repliesAt clock.Instant
}

func newBottleneck(t *testing.T, clients int, perFrame, roundTrip time.Duration) *bottleneck {
	b := &bottleneck{fleet: newFleet(t, clients), perFrame: perFrame, roundTrip: roundTrip, givesReceipts: true}
	b.isSilent = func(ClientID) bool { return false }
	b.out = b
	for id := range ClientID(clients) {
		b.SetClientRoundTrip(b.Handle(id+1), roundTrip)
	}
	return b
}

func (b *bottleneck) ToClient(id ClientID, f *pb.ServerFrame, _ bool) {
	b.freeAt = max(b.freeAt, b.time).Add(b.perFrame)
	b.longestWait = max(b.longestWait, b.freeAt.Sub(b.time))
	b.onTheirWay = append(b.onTheirWay, delivery{id, f, b.freeAt.Add(b.roundTrip)})
}

// run returns how long it takes until so many frames have been delivered.
func (b *bottleneck) run(frames int) time.Duration {
	const step, tick = 100 * time.Microsecond, 10 * time.Millisecond
	began := b.time
	for b.delivered = 0; b.delivered < frames; b.time = b.time.Add(step) {
		if elapsed := b.time.Sub(began); elapsed > time.Minute {
			b.t.Fatalf("only %d frames of %d have been delivered", b.delivered, frames)
		} else if elapsed > 0 && elapsed%tick == 0 {
			b.Tick(b.time)
		}
		for len(b.onTheirWay) > 0 && b.onTheirWay[0].repliesAt <= b.time {
			b.deliver(b.onTheirWay[0])
			b.onTheirWay = b.onTheirWay[1:]
		}
		for b.FanningOut() {
			b.FanOut(b.time)
		}
	}
	return b.time.Sub(began)
}

func (b *bottleneck) deliver(d delivery) {
	b.delivered++
	switch {
	case b.isSilent(d.client):
	case len(d.frame.Invalidations) > 0:
		b.send(d.client, &pb.ClientFrame{Acks: []*pb.Ack{{Epoch: b.epoch, Id: 1}}, Receipt: b.givesReceipts})
		b.poll(d.client)
	case d.frame.WantsReceipt && !b.givesReceipts:
		b.t.Fatal("a client that gives no receipts was asked for one")
	case d.frame.WantsReceipt:
		b.send(d.client, &pb.ClientFrame{Receipt: true})
	}
}

// answer gives all who have polled the file's next version.
func (b *bottleneck) answer() {
	for len(b.calls) > 0 {
		b.reply(fileAt(10, 11))
	}
}

func TestFanoutKeepsABottleneckBusyAndItsQueueShort(t *testing.T) {
	const clients = 15_000
	for name, c := range map[string]struct{ perFrame, roundTrip time.Duration }{
		"idle machine":    {3 * time.Microsecond, 200 * time.Microsecond},
		"crowded machine": {40 * time.Microsecond, 200 * time.Microsecond},
		"distant clients": {40 * time.Microsecond, 20 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBottleneck(t, clients, c.perFrame, c.roundTrip)
			for _, start := range []func(){func() { b.invalidate(1, "/f") }, b.answer} {
				start()
				took, least := b.run(clients), clients*c.perFrame+c.roundTrip
				if took > least*5/4 || b.longestWait > 2*targetDelay+c.roundTrip {
					t.Errorf("it took %v, where %v is the least, and a frame waited for %v", took, least, b.longestWait)
				}
			}
		})
	}
}

func TestSilentClientsDoNotHoldUpAFanout(t *testing.T) {
	const clients, perFrame = 15_000, 10 * time.Microsecond
	few := newBottleneck(t, clients, perFrame, 0)
	few.isSilent = func(id ClientID) bool { return id%10 == 0 }
	few.invalidate(1, "/f")
	if took := few.run(clients); took > clients*perFrame*5/4 {
		t.Errorf("with a tenth silent it took %v", took)
	}
	all := newBottleneck(t, clients, perFrame, 0)
	all.isSilent = func(ClientID) bool { return true }
	all.invalidate(1, "/f")
	if took := all.run(clients); took > (clients/128+2)*10*time.Millisecond {
		t.Errorf("with all silent it took %v", took)
	}
}

func TestAnswersDoNotWaitForClientsThatGiveNoReceipts(t *testing.T) {
	const clients, perFrame = 5000, 10 * time.Microsecond
	b := newBottleneck(t, clients, perFrame, 0)
	b.givesReceipts = false
	b.invalidate(1, "/f")
	b.run(clients)
	b.answer()
	if took := b.run(clients); took > clients*perFrame*5/4 {
		t.Errorf("they took %v", took)
	}
}

func TestSharedAnswerToCallersPassesAFullWindow(t *testing.T) {
	const clients, callers = 8 * firstFrames, 2 * firstFrames
	f := newFleet(t, clients)
	f.invalidate(1, "/f")
	for id := range ClientID(callers) {
		f.ask(clients-id, &pb.Request{Read: &pb.Read{Name: "/f", Interest: 5, Known: 10}})
	}
	for len(f.calls) > 0 {
		f.reply(&pb.Reply{Answer: &pb.Answer{Version: 10, Unchanged: true}})
	}
	for f.FanningOut() {
		f.FanOut(f.time)
	}
	if len(f.heard) != firstFrames+callers {
		t.Errorf("%d have heard, want %d of the cachers and all %d callers", len(f.heard), firstFrames, callers)
	}
}

// newUnsharedPolls returns a fleet whose watchers have all been answered in one batch, each for itself.
func newUnsharedPolls(t *testing.T, clients int) *fleet {
	f := newFleet(t, clients)
	f.ShareReadsFrom(clients + 1)
	f.invalidate(1, "/f")
	for id := range ClientID(clients) {
		f.FanOut(f.time)
		f.send(id+1, &pb.ClientFrame{Acks: []*pb.Ack{{Epoch: f.epoch, Id: 1}}, Receipt: true})
		f.poll(id + 1)
		f.say(&pb.Downlink{Bulk: true, Taken: 1})
	}
	f.wait(time.Second)
	for range 100 {
		f.wait(10 * time.Millisecond) // for the window to be its least
	}
	clear(f.heard)
	replies := &pb.Replies{Reply: fileAt(10, 11)}
	for _, call := range f.calls {
		replies.Clients = append(replies.Clients, call.Client)
		replies.Ids = append(replies.Ids, call.Request.Id)
	}
	f.calls = nil
	f.say(&pb.Downlink{Bulk: true, Replies: []*pb.Replies{replies}})
	return f
}

func TestWatchersThatShareNoReadArePacedToo(t *testing.T) {
	const clients = 4 * firstFrames
	f := newUnsharedPolls(t, clients)
	if len(f.heard) != firstFrames || f.FanningOut() {
		t.Fatalf("%d were answered at once, and FanningOut is %v", len(f.heard), f.FanningOut())
	}
	for range clients / fanoutPart {
		f.wait(10 * time.Millisecond)
	}
	for id := range ClientID(clients) {
		f.wantHeard(id+1, "cache 11")
	}
}

func TestAnswerThatWaitsItsTurnIsDroppedOnceTheNextMasterIsAsked(t *testing.T) {
	const clients = 2 * firstFrames
	f := newUnsharedPolls(t, clients)
	f.failover()
	for range clients / fanoutPart {
		f.wait(10 * time.Millisecond)
	}
	f.wantHeard(clients, "")
	for len(f.calls) > 0 {
		f.reply(fileAt(10, 12))
	}
	f.wantHeard(clients, "cache 12")
}

func TestManyFanoutsAtOnceShareOneWindow(t *testing.T) {
	const fanouts, cachers = 10, firstFrames
	f := newFleet(t, fanouts*cachers)
	for i := range uint64(fanouts) {
		fanout := &pb.Fanout{Invalidation: &pb.Invalidation{Epoch: f.epoch, Id: i + 1, Name: "/f"}}
		for id := range ClientID(cachers) {
			fanout.Sessions = append(fanout.Sessions, f.Handle(ClientID(i)*cachers+id+1).token)
		}
		f.say(&pb.Downlink{Fanouts: []*pb.Fanout{fanout}})
	}
	if len(f.heard) != firstFrames {
		t.Errorf("%d were told at once, want %d", len(f.heard), firstFrames)
	}
}

// P11. A watch of an old version is answered at once, so anybody who may read can have thousands of answers waiting.
func TestOnePrincipalsAnswersHoldUpNeitherInvalidationsNorAnothersAnswer(t *testing.T) {
	const cachers, readers, watches, perBatch = 1000, 8, 8000, 2 * fanoutPart
	const watcher = cachers + readers + 1
	f := newFleet(t, cachers)
	f.open(watcher, "watcher")
	for id := range ClientID(readers) {
		f.open(cachers+1+id, "reader")
		f.send(cachers+1+id, &pb.ClientFrame{Receipt: true}) // its last
	}
	watch := func(id ClientID, name int) {
		f.ask(id, &pb.Request{Read: &pb.Read{Name: fmt.Sprint("/", name), Interest: 6, Known: 1, Wait: true}})
		f.say(&pb.Downlink{Bulk: true, Taken: 1})
	}
	for i := range watches {
		watch(cachers+1+ClientID(i%readers), i)
	}
	watch(watcher, 0)
	f.wait(10 * time.Millisecond)
	if len(f.calls) != watches+1 {
		t.Fatalf("the master has %d calls", len(f.calls))
	}
	for calls := range slices.Chunk(f.calls[1:], perBatch) {
		replies := &pb.Replies{Reply: fileAt(10, 11)}
		for _, call := range calls {
			replies.Clients = append(replies.Clients, call.Client)
			replies.Ids = append(replies.Ids, call.Request.Id)
		}
		f.say(&pb.Downlink{Bulk: true, Replies: []*pb.Replies{replies}})
	}
	told := ClientID(0)
	waitFor := func(id ClientID) time.Duration {
		began := f.time
		for step := 1; len(f.heard[id]) == 0; step++ {
			if f.time = f.time.Add(time.Millisecond); step%10 == 0 {
				f.Tick(f.time)
			}
			for ; told < cachers && len(f.heard[told+1]) > 0; told++ {
				f.acknowledge(told+1, 1)
			}
			for f.FanningOut() {
				f.FanOut(f.time)
			}
		}
		return f.time.Sub(began)
	}
	if took := waitFor(watcher); took > 50*time.Millisecond {
		t.Errorf("the other principal's watcher was answered after %v", took)
	}
	f.invalidate(1, "/f")
	if took := waitFor(cachers); took > 200*time.Millisecond {
		t.Errorf("the last cacher was told after %v", took)
	}
}
