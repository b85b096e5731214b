package zookeeper

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/lab/internal/system"
)

const (
	opExists, opGetData = 3, 4
	watched             = "/file"
)

// A fakeServer is one connection to a ZooKeeper whose last change was to the watched file.
type fakeServer struct {
	net.Conn
	zxid int64
}

// receive returns a packet, less its length, or nil if the client has gone.
func (f fakeServer) receive() []byte {
	var length uint32
	if binary.Read(f, binary.BigEndian, &length) != nil {
		return nil
	}
	packet := make([]byte, length)
	if _, err := io.ReadFull(f, packet); err != nil {
		return nil
	}
	return packet
}

func (f fakeServer) send(fields ...any) {
	var packet []byte
	for _, field := range fields {
		packet, _ = binary.Append(packet, binary.BigEndian, field) // each has a fixed size
	}
	_, _ = f.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(packet))), packet...)) // receive meets the error too
}

// serve greets the client, answers up to n requests, and hangs up.
func (f fakeServer) serve(n int) {
	const session, ok, noNode, event, dataChanged, connected = int64(1), int32(0), int32(-101), int32(-1), int32(3), int32(3)
	defer f.Close()
	f.receive()
	f.send(int32(0), int32(defaultLease.Milliseconds()), session, int32(0))
	for range n {
		request := f.receive()
		if request == nil {
			return
		}
		switch number, opcode := request[:4], int32(binary.BigEndian.Uint32(request[4:])); opcode {
		case opExists:
			f.send(number, f.zxid, noNode)
		case opGetData:
			f.send(number, f.zxid, ok, int32(0), int64(1), f.zxid, [52]byte{}) // no data, and a stat
		case opSetWatches:
			if heard := int64(binary.BigEndian.Uint64(request[8:])); heard < f.zxid {
				f.send(event, int64(-1), ok, dataChanged, connected, int32(len(watched)), []byte(watched))
			}
			fallthrough
		default:
			f.send(number, f.zxid, ok)
		}
	}
}

func TestAChangeDuringAnAbsenceIsToldThoughTheNextServerFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conns := make(chan net.Conn, 1)
		serve := func(zxid int64, requests int) {
			ours, theirs := net.Pipe()
			conns <- ours
			fakeServer{theirs, zxid}.serve(requests)
		}
		go serve(1, 2)
		s, err := System{}.Dial(t.Context(), []string{"server"}, func(ctx context.Context, _ string) (net.Conn, error) {
			select {
			case conn := <-conns:
				return conn, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}, system.Terms{})
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(time.Minute) // for the library to stop
		defer s.Abandon()
		if f, err := s.Read(t.Context(), watched); f.Version != 1 || err != nil {
			t.Fatalf("at first: version %d, %v", f.Version, err)
		}

		synctest.Wait()
		go s.(*session).reach(t.Context()) // waits for the next connection
		synctest.Wait()
		serve(2, 1)
		go serve(2, 100)
		time.Sleep(defaultLease)
		if f, err := s.Read(t.Context(), watched); f.Version != 2 || err != nil {
			t.Errorf("long after version 2 was written: version %d, %v", f.Version, err)
		}
	})
}
