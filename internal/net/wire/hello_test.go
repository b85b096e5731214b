package wire

import (
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/pb"
)

// sendHello returns a connection on which a hello, with a cell's name of some length, comes in pieces of one size.
func sendHello(t *testing.T, nameBytes, piece int) net.Conn {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	hello := &pb.Hello{Cell: strings.Repeat("c", nameBytes)}
	go func() {
		for part := range slices.Chunk(appendFrame(nil, frame{hello, hello.SizeVT()}), piece) {
			far.Write(part)
		}
	}()
	return near
}

func TestAHelloMayNotComeInHundredsOfPieces(t *testing.T) {
	if err := NewGate().readHello(sendHello(t, 500, 1), &pb.Hello{}); !errors.Is(err, ErrMalformed) {
		t.Errorf("byte by byte: %v", err)
	}
	if err := NewGate().readHello(sendHello(t, 16000, 536), &pb.Hello{}); err != nil {
		t.Errorf("in the smallest segments of TCP: %v", err)
	}
}

func TestOnlyALargeHelloWaitsForATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate()
		leave := gate.largeHellos.Enter(t.Context(), fair.Owner{})
		small, large := make(chan error, 1), make(chan error, 1)
		go func() { small <- gate.readHello(sendHello(t, 100, 1500), &pb.Hello{}) }()
		go func() { large <- gate.readHello(sendHello(t, 10000, 1500), &pb.Hello{}) }()
		synctest.Wait()
		if len(small) != 1 || len(large) != 0 {
			t.Errorf("%d small and %d large hellos were decoded during another's turn", len(small), len(large))
		}
		leave()
		if err := errors.Join(<-small, <-large); err != nil {
			t.Error(err)
		}
	})
}
