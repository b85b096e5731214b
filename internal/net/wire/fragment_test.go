package wire

import (
	"net"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestFragmentsMakeAFrameOfNoMoreThanTheLimit(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	a := &Assembler{Conn: NewConn(far, ClientLimits)}
	defer a.Conn.Close()
	for range 2 {
		if frame, err := a.Add([]byte("ab"), false); frame != nil || err != nil {
			t.Fatalf("a first fragment gave %q, %v", frame, err)
		}
		if frame, err := a.Add([]byte("c"), true); string(frame) != "abc" || err != nil {
			t.Fatalf("the last fragment gave %q, %v", frame, err)
		}
	}
	if _, err := a.Add(make([]byte, pb.MaxClientFrame), false); err != nil {
		t.Fatal(err)
	}
	if _, err := a.Add([]byte("a"), true); err == nil {
		t.Error("it took a frame that is over the limit")
	}
}
