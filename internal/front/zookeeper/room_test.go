package zookeeper

import (
	"bufio"
	"bytes"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
)

func TestReadersWaitForRoomInTurnAndOnlyBehindTheirOwnPrincipal(t *testing.T) {
	const size = 32 << 20
	r := newRoom(size)
	var holders []*place
	first := newPlace("greedy")
	for ; r.tryGrow(first, window); first = newPlace("greedy") {
		if holders = append(holders, first); len(holders)*window > size {
			t.Fatal("one principal has taken all the room")
		}
	}
	second := newPlace("greedy")
	if r.tryGrow(second, chargeStep) || !r.tryGrow(newPlace("other"), window) {
		t.Fatal("the wrong one waits")
	}
	for _, p := range holders {
		r.resize(p, 0)
	}
	if len(first.wake) == 0 || r.tryGrow(second, chargeStep) || !r.tryGrow(first, window) {
		t.Fatal("the first in line does not go first")
	}
	r.leaveLine(first)
	if len(second.wake) == 0 || !r.tryGrow(second, chargeStep) {
		t.Fatal("the second in line does not follow")
	}
}

func TestAFloodOfWritesIsNotReadAndLeavesRoomForAnotherPrincipal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 32 << 20
		p := &port{room: newRoom(size)}
		packet := zkpacket.Fields{zkpacket.Fields{1, jute.OpSetData, "/a", make([]byte, jute.MaxPacket-100), -1}.Encode()}.Encode()
		// No write is ever answered. It returns how many were read.
		flood := func(principal string, connections int) int {
			var read atomic.Int64
			for range connections {
				nc, _ := net.Pipe()
				c := &client{nc: nc, room: p.room, place: newPlace(principal)}
				t.Cleanup(c.end)
				go func() {
					for range 100 {
						if _, err := c.readRequest(t.Context(), bufio.NewReader(bytes.NewReader(packet)), &readTurn{port: p}); err != nil {
							return
						}
						read.Add(1)
					}
				}()
			}
			synctest.Wait()
			return int(read.Load())
		}
		if n := flood("greedy", 1); n == 0 || n > 2 {
			t.Errorf("%d writes of one connection were read", n)
		}
		if n := flood("greedy", 100); n*len(packet) >= size {
			t.Errorf("%d writes of one principal were read", n)
		}
		if flood("other", 1) == 0 {
			t.Error("another principal's write was not read")
		}
	})
}

func TestAReaderThatIsShortOfTimePassesThoseThatAreNot(t *testing.T) {
	const size = 32 << 20
	r, holder := newRoom(size), newPlace("a")
	r.resize(holder, size)
	var line []*client
	for range 4 {
		c := &client{room: r, place: newPlace("a")}
		r.tryGrow(c.place, chargeStep)
		line = append(line, c)
	}
	for _, i := range []int{3, 1, 3} {
		line[i].hurry()
	}
	r.resize(holder, 0)
	for _, i := range []int{3, 1, 0, 2} {
		if len(line[i].place.wake) == 0 || !r.tryGrow(line[i].place, chargeStep) {
			t.Fatalf("reader %d is not next", i)
		}
		r.leaveLine(line[i].place)
	}
}

func TestAClientThatWaitsForItsPrincipalsTurnIsUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &port{room: newRoom(32 << 20), duty: fair.NewDutyCycle(restFactor)}
		p.shared.Store(true)
		defer p.duty.Enter(t.Context(), "a")()
		nc, _ := net.Pipe()
		c := &client{nc: nc, conn: wire.NewConn(nc, wire.ClientLimits), room: p.room, place: newPlace("a")}
		packet := zkpacket.Fields{zkpacket.Fields{1, jute.OpSetData, "/a", make([]byte, briefCost), -1}.Encode()}.Encode()
		go func() {
			_, _ = c.readRequest(t.Context(), bufio.NewReader(bytes.NewReader(packet)), &readTurn{port: p, group: "a"})
		}()
		if synctest.Wait(); !c.isUnread() {
			t.Error("it counts as silent")
		}
	})
}

func TestPacketsBehindAStoppedReaderAreDatedFromTheStopUntilTheClientPauses(t *testing.T) {
	var lag readLag
	start := clock.Instant(1)
	for _, step := range []struct{ ready, found, want time.Duration }{
		{0, 0, 0},
		{2000, 2000, 0},
		{3000, 3010, 10}, // it was in the client's kernel
		{3010, 4000, 4000},
	} {
		lag.notePacket(start.Add(step.ready*time.Millisecond), start.Add(step.found*time.Millisecond))
		if got := lag.earliestArrival().Sub(start); got != step.want*time.Millisecond {
			t.Errorf("the packet found at %d ms is dated %v", step.found, got)
		}
	}
}
