//go:build linux

package promises

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

// carry copies src to dst, and keeps what it has read for as long as held says.
// Bytes that were held arrive late, even if their sender has hung up meanwhile.
func carry(dst, src net.Conn, held func() bool) {
	buf := make([]byte, 32<<10)
	for {
		n, err := src.Read(buf)
		for held() {
			time.Sleep(5 * time.Millisecond)
		}
		if err != nil {
			src.Close()
			dst.Close()
			return
		}
		if _, err := dst.Write(buf[:n]); err != nil {
			return // the opposite direction closes both, once it has delivered
		}
	}
}

// A bundle is connections that can be broken together.
type bundle struct {
	mu    sync.Mutex
	conns []net.Conn
}

func (b *bundle) add(conns ...net.Conn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.conns = append(b.conns, conns...)
}

// cut breaks the connections, and loses whatever was held up in them.
func (b *bundle) cut() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, conn := range b.conns {
		conn.Close()
	}
	b.conns = nil
}

// A network stands between replicas, which it tells apart by the address that
// they dial from. Clients pass freely.
type network struct {
	bundle
	blocked sync.Map // of link
}

type link struct{ from, to string }

const everyone = ""

func (n *network) attach(t *testing.T, r *process) {
	listener := got(net.Listen("tcp", r.addr)).ok(t)
	t.Cleanup(func() {
		listener.Close()
		n.heal()
	})
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", r.host+hiddenPort)
			if err != nil {
				near.Close()
				continue
			}
			n.add(near, far)
			peer, _, _ := net.SplitHostPort(near.RemoteAddr().String())
			go carry(far, near, func() bool { return n.holds(peer, r.host) })
			go carry(near, far, func() bool { return n.holds(r.host, peer) })
		}
	}()
}

func (n *network) holds(from, to string) bool {
	const client = "127.0.0.1"
	_, mute := n.blocked.Load(link{from, everyone})
	_, deaf := n.blocked.Load(link{everyone, to})
	_, cut := n.blocked.Load(link{from, to})
	return from != client && to != client && (mute || deaf || cut)
}

func (n *network) block(from, to string) { n.blocked.Store(link{from, to}, true) }
func (n *network) heal()                 { n.blocked.Clear() }

func (n *network) isolate(r *process) {
	n.block(r.host, everyone)
	n.block(everyone, r.host)
}

// A gate stands between one client and the cell.
type gate struct {
	bundle
	mute, deaf atomic.Bool // whether requests, and answers, are held up
}

func newGate(t *testing.T) *gate {
	g := new(gate)
	t.Cleanup(func() {
		g.cut()
		g.open()
	})
	return g
}

func (g *gate) shut() { g.mute.Store(true); g.deaf.Store(true) }
func (g *gate) open() { g.mute.Store(false); g.deaf.Store(false) }

func (g *gate) option() bastion.Option { return bastion.WithDialer(g.dial) }

func (g *gate) dial(ctx context.Context, addr string) (net.Conn, error) {
	if g.mute.Load() {
		return nil, errors.New("the gate is shut")
	}
	far, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	client, near, err := socketPair()
	if err != nil {
		far.Close()
		return nil, err
	}
	g.add(near, far)
	go carry(far, near, g.mute.Load)
	go carry(near, far, g.deaf.Load)
	return client, nil
}

// socketPair is net.Pipe with the buffers of a real socket.
func socketPair() (a, b net.Conn, err error) {
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	fileA, fileB := os.NewFile(uintptr(fds[0]), "a"), os.NewFile(uintptr(fds[1]), "b")
	defer fileA.Close()
	defer fileB.Close()
	a, errA := net.FileConn(fileA)
	b, errB := net.FileConn(fileB)
	return a, b, errors.Join(errA, errB)
}

// only keeps a client from every address but one, like a client on the wrong
// side of a partition.
func only(p *process) bastion.Option {
	return bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != p.addr {
			return nil, errors.New("no route")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})
}
