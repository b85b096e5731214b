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

// carry copies src to dst, and keeps what it has read until await returns.
// Bytes that were held arrive late, even if their sender has hung up meanwhile.
func carry(dst, src net.Conn, await func()) {
	buf := make([]byte, 32<<10)
	for {
		n, err := src.Read(buf)
		if await(); err != nil {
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
	blocked    sync.Map // from a link to a channel that is closed when it heals
	readDelays sync.Map // from a host to the readDelay of all that it sends to other servers, or from a link to its own
}

// A readDelay holds up one read of n bytes, for as long as it likes.
type readDelay func(n int)

// An outlet is a connection from which the network reads what one host sends to another.
type outlet struct {
	net.Conn
	network *network
	link
}

func (o outlet) Read(p []byte) (int, error) {
	n, err := o.Conn.Read(p)
	if a, ok := o.network.readDelays.Load(o.from); ok && o.to != clientHost {
		a.(readDelay)(n)
	}
	if a, ok := o.network.readDelays.Load(o.link); ok {
		a.(readDelay)(n)
	}
	return n, err
}

type link struct{ from, to string }

const everyone, clientHost = "", "127.0.0.1"

func (n *network) attach(t *testing.T, r *process) {
	listener := got(net.Listen("tcp", r.addr)).ok(t)
	var accepting sync.WaitGroup
	t.Cleanup(func() {
		listener.Close()
		accepting.Wait()
		n.heal()
	})
	accepting.Go(func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				if !errors.Is(err, net.ErrClosed) {
					t.Errorf("the network takes no more calls for %s: %v", r.name, err)
				}
				return
			}
			go n.connect(near, r.host) // one dial that hangs must not cut the replica off
		}
	})
}

func (n *network) connect(near net.Conn, host string) {
	far, err := net.Dial("tcp", host+hiddenPort)
	if err != nil {
		near.Close()
		return
	}
	n.add(near, far)
	peer, _, _ := net.SplitHostPort(near.RemoteAddr().String())
	go carry(far, outlet{near, n, link{peer, host}}, func() { n.await(peer, host) })
	carry(near, outlet{far, n, link{host, peer}}, func() { n.await(host, peer) })
}

// await returns once bytes may pass. It must not poll: replicas that are cut off keep
// dialing, and on a slow machine their held connections would take all of its time.
func (n *network) await(from, to string) {
	for healed := n.obstacle(from, to); healed != nil; healed = n.obstacle(from, to) {
		<-healed
	}
}

func (n *network) obstacle(from, to string) chan struct{} {
	for _, l := range []link{{from, everyone}, {everyone, to}, {from, to}} {
		if healed, ok := n.blocked.Load(l); ok && from != clientHost && to != clientHost {
			return healed.(chan struct{})
		}
	}
	return nil
}

func (n *network) block(from, to string) { n.blocked.LoadOrStore(link{from, to}, make(chan struct{})) }

func (n *network) unblock(l link) {
	if healed, ok := n.blocked.LoadAndDelete(l); ok {
		close(healed.(chan struct{}))
	}
}

func (n *network) heal() {
	for l := range n.blocked.Range {
		n.unblock(l.(link))
	}
}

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
	go carry(far, near, whileSet(&g.mute))
	go carry(near, far, whileSet(&g.deaf))
	return client, nil
}

func whileSet(held *atomic.Bool) func() {
	return func() {
		for held.Load() {
			time.Sleep(5 * time.Millisecond)
		}
	}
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
