package proxy

// A new caller cannot tell a frozen server from a restoration that has paused, and would wait seconds for either. So each
// proxy greets the servers that its cell has lost, and tells callers which have left it waiting for longer than they would.

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// hungAfter is longer than the pause of 3 s that a caller waits out.
	hungAfter = 3500 * time.Millisecond
	// hungCheckPause is between rounds of greetings.
	hungCheckPause = time.Second
	// maxHungChecks bounds a round, and the list in a Welcome.
	maxHungChecks = 64
)

// keepFindingHung returns when the proxy stops. With no master the lists may be of any age, and servers have other work.
func (p *Proxy) keepFindingHung() {
	for clock.Sleep(p.ctx, hungCheckPause) {
		var lost []string
		p.mu.Lock()
		if !p.relay.NoMaster() {
			lost = p.relay.LostServers()
		}
		cell, id := p.cell, p.relay.Cell()
		p.hung = slices.DeleteFunc(slices.Clone(p.hung), func(addr string) bool { return !slices.Contains(lost, addr) })
		p.mu.Unlock()

		var greetings sync.WaitGroup
		for _, addr := range lost[:min(len(lost), maxHungChecks)] {
			greetings.Go(func() { p.setHung(addr, p.isHung(addr, &pb.Hello{Cell: cell, CellId: id})) })
		}
		greetings.Wait()
	}
}

// isHung reports whether a server takes a connection, and then says nothing.
func (p *Proxy) isHung(addr string, hello *pb.Hello) bool {
	ctx, cancel := context.WithTimeout(p.ctx, hungAfter)
	defer cancel()
	isConnected, connect := false, wire.ConnectFrom(p.addr)
	dial := p.creds.ServerDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := connect(ctx, addr)
		isConnected = err == nil
		return nc, err
	})
	nc, _, err := wire.Dial(ctx, dial, addr, hello)
	if err == nil {
		_ = nc.Close() // nothing more is wanted of it
	}
	return isConnected && err != nil && ctx.Err() != nil
}

func (p *Proxy) setHung(addr string, isHung bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hung = slices.DeleteFunc(slices.Clone(p.hung), func(other string) bool { return other == addr })
	if isHung {
		p.hung = append(p.hung, addr)
	}
}
