package replica

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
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

// sendToASlowDisk sends a byte to a receiver that takes minutes before it reads, and again before its verdict.
// It returns how often the sender has had to call again.
func sendToASlowDisk(t *testing.T, knowsGoesOn bool) (calls int) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// A pipe has no buffer, so a goroutine stands for the socket's.
	connect := func() (near, far net.Conn) {
		near, middle := net.Pipe()
		buffer, far := net.Pipe()
		for _, way := range [][2]net.Conn{{middle, buffer}, {buffer, middle}} {
			go func() {
				_, _ = io.Copy(way[0], way[1]) // either end may hang up
				_ = way[0].Close()
			}()
		}
		return wire.WithIdleTimeout(near), wire.WithIdleTimeout(far)
	}
	near, far := connect()
	reader := newSegmentReader(ctx, far)
	defer reader.Close()
	go reader.keepSenderWaiting(knowsGoesOn)
	go func() {
		clock.Sleep(ctx, 5*time.Minute) // to make a database
		_, _ = reader.Read(make([]byte, 1))
		clock.Sleep(ctx, 5*time.Minute) // to flush it
		_, _ = reader.Write([]byte{snapshotOffered})
	}()
	writer := expect.That(newSegmentWriter(ctx, near, func() (io.ReadWriteCloser, error) {
		near, far := connect()
		if calls++; reader.resume(far) == nil {
			return nil, errors.Join(errSnapshotRefused, far.Close())
		}
		return near, nil
	})).OK(t)
	expect.That(writer.Write([]byte{1})).OK(t)
	expect.Is(t, writer.awaitVerdict(), nil)
	return calls
}

func TestSenderWaitsForAReceiverThatWaitsForItsDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { expect.Equal(t, sendToASlowDisk(t, true), 0) })
}

func TestSenderOfTheLastReleaseWaitsByCallingAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if sendToASlowDisk(t, false) == 0 {
			t.Error("it was sent a word that it does not know")
		}
	})
}
