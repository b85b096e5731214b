package replica

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
)

// A brittleConn breaks in the middle of a write, once it has carried so many bytes.
type brittleConn struct {
	net.Conn
	left int
}

func (c *brittleConn) Write(p []byte) (int, error) {
	if len(p) <= c.left {
		c.left -= len(p)
		return c.Conn.Write(p)
	}
	n, _ := c.Conn.Write(p[:c.left])
	return n, errors.Join(net.ErrClosed, c.Close())
}

func TestSegmentsArriveOnceAndInOrderOverConnectionsThatBreak(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	stream := make([]byte, 4<<20)
	for i := range stream {
		stream[i] = byte(rng.Uint32())
	}
	listener := expect.That(net.Listen("tcp", "127.0.0.1:0")).OK(t)
	defer listener.Close()
	connect := func() (near, far net.Conn) {
		near = expect.That(net.Dial("tcp", listener.Addr().String())).OK(t)
		far = expect.That(listener.Accept()).OK(t)
		t.Cleanup(func() { _ = errors.Join(near.Close(), far.Close()) })
		return &brittleConn{near, rng.IntN(400 << 10)}, far
	}
	near, far := connect()
	reader := newSegmentReader(t.Context(), far)
	defer reader.Close()
	received := make(chan []byte, 1)
	go func() {
		got := make([]byte, len(stream))
		_, _ = io.ReadFull(reader, got) // a failure shows in got
		_, _ = reader.Write([]byte{snapshotOffered})
		received <- got
	}()
	resumed := 0
	writer := expect.That(newSegmentWriter(t.Context(), near, func() (io.ReadWriteCloser, error) {
		near, far := connect()
		if resumed++; reader.resume(far) == nil {
			return nil, errSnapshotRefused
		}
		return near, nil
	})).OK(t)
	if _, err := writer.Write(stream); err != nil || writer.awaitVerdict() != nil {
		t.Fatalf("sending failed: %v", err)
	}
	if !bytes.Equal(<-received, stream) || resumed < 10 {
		t.Errorf("other bytes arrived, over %d connections", resumed+1)
	}
}
