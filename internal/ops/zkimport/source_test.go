package zkimport

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

// hungServer gives one session, and then reports the kind of each request and answers none.
func hungServer(t *testing.T) (addr string, kinds <-chan uint32) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	asked := make(chan uint32, 100)
	go func() {
		conn := must(listener.Accept())
		defer conn.Close()
		for isFirst := true; ; isFirst = false {
			var size uint32
			if binary.Read(conn, binary.BigEndian, &size) != nil {
				return
			}
			request := make([]byte, size)
			must(io.ReadFull(conn, request))
			if isFirst { // a length, a protocol, a timeout, a session of two words, and an empty password
				must(0, binary.Write(conn, binary.BigEndian, []uint32{20, 0, 300_000, 0, 1, 0}))
			} else {
				asked <- binary.BigEndian.Uint32(request[4:])
			}
		}
	}()
	return listener.Addr().String(), asked
}

func TestAReadingBeginsWithASyncAndEndsAtItsTimeout(t *testing.T) {
	const syncRequest = 9
	for _, read := range []func(*Source) error{
		func(s *Source) error { _, err := s.Read(func(int) {}); return err },
		func(s *Source) error { _, err := s.Changed(&Tree{nodes: []*node{{path: "/"}}}); return err },
	} {
		addr, kinds := hungServer(t)
		source := must(Connect(addr, nil, time.Minute))
		source.timeout = 50 * time.Millisecond
		if err, first := read(source), <-kinds; !errors.Is(err, ErrUnreachable) || first != syncRequest {
			t.Errorf("it began with a request of kind %d, and gave %v", first, err)
		}
		source.Close()
	}
}

func TestOneServerThatAnswersIsEnough(t *testing.T) {
	frozen := must(net.Listen("tcp", "127.0.0.1:0")) // only the kernel answers
	defer frozen.Close()
	for range 8 { // the library shuffles its servers
		addr, _ := hungServer(t)
		source, err := Connect(frozen.Addr().String()+",not:a:name,"+addr, nil, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		go source.Close()
	}
}
