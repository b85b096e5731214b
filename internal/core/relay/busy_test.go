package relay

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestProxyIsBusyWhileManyClientsPingIt(t *testing.T) {
	for name, c := range map[string]struct {
		clients, each         int
		routine, master, busy bool
	}{
		"many":                    {busyAtLeast, 1, false, true, true},
		"many, as they always do": {busyAtLeast, 1, true, true, false},
		"a few, often":            {busyAtLeast - 1, 100, false, true, false},
		"many, for a master":      {busyAtLeast, 1, false, false, false},
	} {
		w := newRecorder(100)
		if c.master {
			w.announce("r1", 1)
		}
		for i := range c.clients * c.each {
			w.FromClient(1, ClientID(i%c.clients), &pb.ClientFrame{Ping: true, Routine: c.routine})
		}
		if w.last.Busy != c.busy {
			t.Errorf("%s: the last pong is %v", name, w.last)
		}
		if w.FromClient(w.now.Add(busyFor), 0, &pb.ClientFrame{Ping: true}); w.last.Busy {
			t.Errorf("%s: it stays busy", name)
		}
	}
}

// A process that has frozen once is apt to freeze again, and its clients must then be quick to leave.
func TestPingsThatPiledUpWhileTheProxyWasFrozenDoNotMakeItBusy(t *testing.T) {
	w := newRecorder(100)
	w.announce("r1", 1)
	pingAll := func(now clock.Instant) {
		for i := range busyAtLeast {
			w.FromClient(now, ClientID(i), &pb.ClientFrame{Ping: true})
		}
	}
	pingAll(w.now.Add(500 * time.Millisecond))
	if w.last.Busy {
		t.Error("it is busy as soon as it wakes")
	}
	for range 50 {
		w.Tick(w.now.Add(10 * time.Millisecond))
	}
	pingAll(w.now)
	if !w.last.Busy {
		t.Error("later pings do not count")
	}
}
