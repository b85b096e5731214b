package wire

import (
	"bytes"
	"net"
	"testing"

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
