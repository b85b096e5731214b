package replica_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/knownbug"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// An uplink carries replicas' answers to their callers, through one queue.
type uplink struct {
	mu          sync.Mutex
	timePerByte time.Duration
	emptyAt     time.Time
	longestWait time.Duration
}

// enqueue returns when so many bytes will have left.
func (u *uplink) enqueue(bytes int) time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	wait := max(time.Until(u.emptyAt), 0) + time.Duration(bytes)*u.timePerByte
	u.emptyAt, u.longestWait = time.Now().Add(wait), max(u.longestWait, wait)
	return u.emptyAt
}

// relay takes calls for a replica that listens at addr.
func (u *uplink) relay(ln net.Listener, addr string) {
	for caller, err := ln.Accept(); err == nil; caller, err = ln.Accept() {
		server, err := net.Dial("tcp", addr)
		if err != nil {
			caller.Close()
			continue
		}
		go func() {
			io.Copy(server, caller)
			server.Close()
		}()
		go u.carry(caller, server)
	}
}

func (u *uplink) carry(caller, server net.Conn) {
	type packet struct {
		data     []byte
		leavesAt time.Time
	}
	queue := make(chan packet, 4096)
	defer close(queue)
	go func() {
		defer caller.Close()
		for p := range queue {
			time.Sleep(time.Until(p.leavesAt))
			caller.Write(p.data)
		}
	}()
	for {
		data := make([]byte, 16<<10)
		n, err := server.Read(data)
		if err != nil {
			return
		}
		queue <- packet{data[:n], u.enqueue(n)}
	}
}

// The follower lacks no entry. It fetches the record of earlier changes, for feeds.
func TestKnownIssueRestartedFollowerFillsANarrowLinksQueue(t *testing.T) {
	ctx, cell, c := start(t, replica.Config{LogBytes: 64 << 10}) // so that the store has the changes, and they are not replayed
	link, ports := &uplink{}, testcell.PortsFor(t)
	for i := range 2 {
		addr := cell.Replicas[i].Addr()
		must(t, cell.Replicas[i].Close())
		ln, err := net.Listen("tcp", addr)
		must(t, err)
		defer ln.Close()
		cell.Configs[i].Listen = ports.Addr(i)
		go link.relay(ln, ports.Addr(i))
		must(t, cell.Restart(i))
		awaitWhole(t, cell)
	}
	if status, err := cell.AwaitHealthy(); err != nil || status.Master == "r2" {
		_, err = admin.Cell{Addrs: cell.Addrs()}.HandOver(ctx, "r0")
		must(t, err)
	}
	for i := range 200 {
		_, err := c.Write(ctx, fmt.Sprint("/", i), []byte(strings.Repeat("x", 4<<10)))
		must(t, err)
	}
	awaitWhole(t, cell)
	must(t, cell.Replicas[2].Close())
	link.mu.Lock()
	link.timePerByte = 4 * time.Microsecond // 2 Mbit/s
	link.mu.Unlock()
	must(t, cell.Restart(2))
	time.Sleep(2 * time.Second)
	knownbug.Expect(t, func() error {
		link.mu.Lock()
		defer link.mu.Unlock()
		if link.longestWait > 500*time.Millisecond {
			return fmt.Errorf("answers waited for %v in the link's queue", link.longestWait)
		}
		return nil
	})
}
