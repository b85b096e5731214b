package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func (w *recorder) runSteadily(d time.Duration) {
	const tick = 10 * time.Millisecond
	for range d / tick {
		w.Tick(w.now.Add(tick))
	}
}

func (w *recorder) freeze(d time.Duration) { w.Tick(w.now.Add(d)) }

func (w *recorder) echoes() bool {
	w.up = nil
	w.announce("r1", 1)
	return slices.ContainsFunc(w.up, (*pb.Uplink).GetEcho)
}

func newSteadyProxy() *recorder {
	w := newRecorder(2)
	w.SetID(7)
	w.Register(Registration{Addr: "p1:1", MaxClients: 100})
	w.announce("r1", 1)
	w.runSteadily(time.Second)
	return w
}

func TestNoClientIsSentToAProxyThatHasLatelyFrozen(t *testing.T) {
	w := newSteadyProxy()
	want := func(state string) {
		t.Helper()
		if got := w.self.state(w.now, 2, true); got != state {
			t.Errorf("it is %s, not %s", got, state)
		}
	}
	w.freeze(300 * time.Millisecond)
	want(pb.ProxyReady)
	w.freeze(300 * time.Millisecond)
	want(pb.ProxyBusy)
	w.runSteadily(askAgain)
	want(pb.ProxyReady)
}

func TestProxyThatKeepsFreezingAnswersNoHeartbeat(t *testing.T) {
	w := newSteadyProxy()
	if w.freeze(1200 * time.Millisecond); !w.echoes() {
		t.Error("one short freeze broke its streak")
	}
	w.runSteadily(30 * time.Millisecond)
	if w.freeze(1200 * time.Millisecond); w.echoes() {
		t.Error("it answers for clients that it has hardly read")
	}
	if w.runSteadily(pb.MaxEchoGap); !w.echoes() {
		t.Error("it stays mute")
	}
}

func TestMasterIsToldOfAClientThatWasLeftUnread(t *testing.T) {
	w := newSteadyProxy()
	c := w.Handle(1)
	w.Disconnect(1) // it has given up, and is looking for another proxy
	w.NoteUnread(c)
	w.runSteadily(time.Second)
	var told []uint64
	for _, up := range w.up {
		told = append(told, up.Unread...)
	}
	if !slices.Equal(told, []uint64{c.token}) {
		t.Errorf("it was told of %v", told)
	}
}

// An echoLog is a world that keeps its proxy's answers to heartbeats.
type echoLog struct {
	*world
	echoes []*pb.Uplink
}

func (l *echoLog) ToReplica(name string, batch *pb.Uplink) {
	if batch.Echo {
		l.echoes = append(l.echoes, batch)
	}
	l.world.ToReplica(name, batch)
}

// A reading from before the freeze, and then a true one, would tell the master that its own clock had stopped.
// Every dead client in the cell would then keep its locks for a grace period.
func TestProxyThatWakesAnswersAHeartbeatWithThePresentTime(t *testing.T) {
	l := &echoLog{world: newWorld()}
	l.relay.out = l
	l.relay.SetID(7)
	woke := l.now.Add(4 * time.Second)
	l.Receive(woke, l.route("r1").active.id, &pb.Downlink{Report: l.relay.cell.reports["r1"]})
	if len(l.echoes) != 1 || l.echoes[0].EchoedAt != int64(woke) {
		t.Errorf("at %d, before its next tick, it answers %v", woke, l.echoes)
	}
}
