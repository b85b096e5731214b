package wire

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func pipe(t *testing.T, limits Limits) (*Conn, *Conn) {
	a, b := net.Pipe() // unbuffered: a write lasts until it has been read
	ca, cb := NewConn(a, limits), NewConn(b, limits)
	t.Cleanup(ca.Close)
	t.Cleanup(cb.Close)
	return ca, cb
}

func TestUrgentOvertakesBulk(t *testing.T) {
	from, to := pipe(t, ServerLimits)
	const bulk = 10
	for i := range bulk {
		from.Send(&pb.Answer{Version: uint64(i), Contents: make([]byte, writeBytes)}, false)
	}
	from.Send(&pb.Answer{Cacheable: true}, true)
	next := uint64(0)
	for range bulk + 1 {
		var a pb.Answer
		switch err := to.Receive(&a); {
		case err != nil:
			t.Fatal(err)
		case a.Cacheable && next > 1:
			t.Fatalf("the urgent frame came after %d others; only the one being written may precede it", next)
		case !a.Cacheable && a.Version != next:
			t.Fatalf("got frame %d, want %d", a.Version, next)
		case !a.Cacheable:
			next++
		}
	}
}

func TestPeerThatNeverReadsIsCutOff(t *testing.T) {
	from, _ := pipe(t, Limits{Frame: 1 << 20, Queue: 1 << 20})
	for range 100 {
		from.Send(&pb.Answer{Contents: make([]byte, 64<<10)}, false)
	}
	if err := from.Receive(&pb.Answer{}); !errors.Is(err, ErrBacklog) {
		t.Fatalf("got %v, want %v", err, ErrBacklog)
	}
}

func TestOversizedFrameIsRefusedUnread(t *testing.T) {
	if err := readFrame(bytes.NewReader([]byte{0xff, 0xff, 0xff, 0xff}), &pb.Answer{}, 1<<20); !errors.Is(err, ErrMalformed) {
		t.Fatalf("got %v, want %v", err, ErrMalformed)
	}
}

func readFrame(r io.Reader, m Decoder, limit int) error {
	return (&Conn{in: *bufio.NewReader(r), limits: Limits{Frame: limit}}).readFrame(m)
}

// Whatever is accepted can be passed on, and reads back the same.
func FuzzFrame(f *testing.F) {
	write := &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/a", Contents: []byte("x")}}}}
	seed := &pb.ClientFrame{KeepAlive: 1, Requests: []*pb.Request{{Id: 1, Change: write}, {Read: &pb.Read{Name: "/"}}}}
	f.Add(appendFrame(nil, frame{seed, seed.SizeVT()}))
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second pb.ClientFrame
		if readFrame(bytes.NewReader(data), &first, 1<<16) != nil {
			return
		}
		for _, r := range first.Requests {
			_ = r.Validate()
		}
		again := appendFrame(nil, frame{&first, first.SizeVT()})
		if err := readFrame(bytes.NewReader(again), &second, 1<<20); err != nil || !bytes.Equal(pb.Encode(&first), pb.Encode(&second)) {
			t.Fatalf("the frame changed on its second trip (%v)", err)
		}
	})
}
