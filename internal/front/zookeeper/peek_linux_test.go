package zookeeper

import (
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
)

func TestAReaderWithNoRoomReportsEachPingInItsSocketOnce(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer l.Close()
	peer, err := net.Dial("tcp", l.Addr().String())
	check(err)
	defer peer.Close()
	nc, err := l.Accept()
	check(err)

	const size = 32 << 20
	p, holder := &port{room: newRoom(size)}, newPlace("a")
	p.room.resize(holder, size)
	c := &client{nc: nc, conn: wire.NewConn(nc, wire.ClientLimits), room: p.room, place: newPlace("a")}
	c.who.Principal = &pb.Principal{Name: "a"}
	defer c.conn.Close()
	var reading sync.WaitGroup
	reading.Go(func() { p.readAll(t.Context(), c, &readTurn{port: p}) })
	defer reading.Wait()
	defer c.end()

	var got []jute.Opcode
	expect := func(want ...jute.Opcode) {
		t.Helper()
		for end := time.Now().Add(time.Minute); len(got) < len(want) && time.Now().Before(end); time.Sleep(zk.TickEvery) {
			c.hurry(true)
			for _, in := range p.inbox.take(nil) {
				got = append(got, in.request.Opcode)
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
		got = nil
	}
	send := func(packets ...[]byte) {
		_, err := peer.Write(slices.Concat(packets...))
		check(err)
	}
	ping := zkpacket.Fields{zkpacket.Fields{zkpacket.PingXid, jute.OpPing}.Encode()}.Encode()
	write := zkpacket.Fields{zkpacket.Fields{1, jute.OpSetData, "/a", slices.Repeat(ping, chargeStep/len(ping)), -1}.Encode()}.Encode()
	send(write, ping)
	expect(jute.OpPing)
	send(write, ping)
	expect(jute.OpPing)
	p.room.resize(holder, 0)
	expect(jute.OpSetData, jute.OpSetData)
	send(write, ping)
	expect(jute.OpSetData, jute.OpPing)
}
