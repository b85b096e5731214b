package wire

import (
	"bytes"
	"net"
	"runtime"
	"testing"
	"weak"

	"github.com/tallowmere/bastion/internal/pb"
)

// The socket fills in the middle of a frame, since nobody reads it until all is sent.
func TestOutboxNeverBlocksAndKeepsOrder(t *testing.T) {
	l, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	from, to := NewConn(near, ServerLimits), NewConn(far, ServerLimits)
	defer from.Close()
	defer to.Close()

	const frames = 2000
	contents := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 30_011) }
	var out Outbox
	for i := range frames {
		out.Send(from, &pb.Answer{Contents: contents(i)}, false)
		out.Flush()
	}
	for i := range frames {
		var a pb.Answer
		if err := to.Receive(&a); err != nil || !bytes.Equal(a.Contents, contents(i)) {
			t.Fatalf("frame %d is not as it was sent (%v)", i, err)
		}
	}
}

func TestIdleConnKeepsNoFrameThatItHasSent(t *testing.T) {
	near, far := net.Pipe()
	from, to := NewConn(near, ClientLimits), NewConn(far, ClientLimits)
	defer from.Close()
	defer to.Close()

	var out Outbox
	var sent []weak.Pointer[pb.Answer]
	for i := range 6 {
		a := &pb.Answer{Version: 1}
		sent = append(sent, weak.Make(a))
		out.Send(from, a, i%2 == 0)
	}
	out.Flush()
	for range sent {
		if err := to.Receive(new(pb.Answer)); err != nil {
			t.Fatal(err)
		}
	}
	from.writer.Wait()
	runtime.GC()
	for i, a := range sent {
		if a.Value() != nil {
			t.Errorf("frame %d is still kept", i)
		}
	}
}
