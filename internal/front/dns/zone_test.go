package dns

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// An interruption lets a test change the tree while one of the server's requests is on its way.
type interruption struct {
	name   string // that the request reads
	change func() // makes the change the first time that it is called, and returns once it is made
	made   atomic.Bool
}

// An interruptedConn holds back the writes that have the interruption's name until its change is made, and lets others pass.
// There can be several, since a client that stalls sends its request again on a new connection.
type interruptedConn struct {
	net.Conn
	next *atomic.Pointer[interruption]
}

func (c interruptedConn) Write(frames []byte) (int, error) {
	i := c.next.Load()
	if i == nil || !bytes.Contains(frames, []byte(i.name)) || i.made.Load() {
		return c.Conn.Write(frames)
	}
	held := slices.Clone(frames)
	go func() {
		i.change()
		i.made.Store(true)
		_, _ = c.Conn.Write(held)
	}()
	return len(frames), nil
}

func TestAnAnswerIsAStateThatExisted(t *testing.T) {
	var next atomic.Pointer[interruption]
	f := start(t)
	interrupted := expect.That(bastion.Dial(f.ctx, f.cell.Addrs(), bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return interruptedConn{nc, &next}, err
	}))).OK(t)
	defer interrupted.Close()
	expect.Equal(t, f.ask("A both.cell.test"), "NXDOMAIN, SOA") // so the server has stored its first session
	f.client.Store(interrupted)
	c := f.cell.Dial()
	before := func(name string, ops ...bastion.Op) {
		next.Store(&interruption{name: name, change: sync.OnceFunc(func() {
			if _, err := c.Commit(f.ctx, ops...); err != nil {
				t.Error(err)
			}
		})})
	}
	create := func(path, contents string) {
		expect.That(c.Create(f.ctx, path, []byte(contents), bastion.Ephemeral(), bastion.Parents())).OK(t)
	}

	create("/services/both/10.0.0.1:80@a", "")
	create("/services/both/leader", "10.0.0.2:80")
	before("/services/both/leader", bastion.OpDelete("/services/both/leader"))
	expect.Equal(t, f.ask("A both.cell.test"), "NOERROR, 10.0.0.1")

	create("/services/gone/10.0.0.1:80@a", "")
	before("/services/gone/", bastion.OpDelete("/services/gone/10.0.0.1:80@a"), bastion.OpDelete("/services/gone"))
	expect.Equal(t, f.ask("A gone.cell.test"), "NXDOMAIN, SOA")
}

func TestNamesThatNeedEscapesAreFound(t *testing.T) {
	f := start(t)
	for dir, label := range map[string]string{"v1.2": `v1\.2`, "a@b": `a\@b`, "a b": `a\ b`, "é": `\195\169`, `a\046`: `a\\046`} {
		f.join("/services/"+dir, "10.0.0.1:80")
		target := "ip-0a000001." + label + ".cell.test"
		expect.Equal(t, f.ask("SRV _web._tcp."+label+".cell.test"), "NOERROR, 0 1 80 "+target+"., 10.0.0.1")
		expect.Equal(t, f.ask("A "+target), "NOERROR, 10.0.0.1")
	}
}
