package main

import (
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A hello that names no cell is let in by any, and the addresses then vote again.
func TestLastStepOfACommandNamesTheCellThatTheFirstFound(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	c.bastion("acl", "set", "/", "--read", "*").wantExit(0)
	for _, command := range []string{"raise-version", "--as ann holders /"} {
		addr, latest := relayHellos(t, c.Processes[0].Addr)
		start(t, append([]string{"bastion", "--timeout", timeout.String(), "--cell", addr}, strings.Fields(command)...)...).wantExit(0)
		if latest.Load().GetCellId() == 0 {
			t.Errorf("the last hello of %q named no cell", command)
		}
	}
}

// relayHellos returns an address that leads to another, and the latest hello to go that way.
func relayHellos(t *testing.T, to string) (string, *atomic.Pointer[pb.Hello]) {
	t.Helper()
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = ln.Close() })
	latest := new(atomic.Pointer[pb.Hello])
	go func() {
		for near, err := ln.Accept(); err == nil; near, err = ln.Accept() {
			hello := &pb.Hello{}
			if wire.ReadMessage(near, hello) != nil {
				_ = near.Close()
				continue
			}
			latest.Store(hello)
			go relay(near, hello, to)
		}
	}()
	return ln.Addr().String(), latest
}

// relay carries a connection, whose hello has been read, until the caller hangs up.
func relay(near net.Conn, hello *pb.Hello, to string) {
	defer near.Close()
	far, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	defer far.Close()
	_ = wire.WriteMessage(far, hello) // if that fails, so does what follows
	go func() { _, _ = io.Copy(near, far) }()
	_, _ = io.Copy(far, near)
}
