//go:build linux

package promises

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

// The clients here can reach one process only, and that cannot reach the master (P10).
func TestAProxyReachesTheMasterThroughAFollower(t *testing.T) {
	for name, test := range map[string]struct{ up, down, embedded, tls bool }{
		"both ways, in TLS": {up: true, down: true, tls: true},
		"to the master":     {up: true},
		"from the master":   {down: true},
		"in a follower":     {up: true, down: true, embedded: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := cuttable
			s.size, s.tls = 3, test.tls
			ctx, c := parallel(t), startCell(t, s)
			master := c.master()
			p := c.except(master)[0]
			if !test.embedded {
				p = c.addProxy()
			}
			w := c.writerGroup(ctx, 4, p.addr, pinned)
			cacher, writer := c.dialAt(p.addr, pinned), c.dialAt(master.addr, pinned)
			got(writer.Write(ctx, "/f", []byte("old"))).ok(t)
			read(ctx, cacher.Read, "/f").ok(t)

			if test.up {
				c.net.block(p.host, master.host)
			}
			if test.down {
				c.net.block(master.host, p.host)
			}
			got(writer.Write(ctx, "/f", []byte("new"))).ok(t)
			equal(t, "the file", read(ctx, cacher.Read, "/f").ok(t).Data, "new")
			w.awaitProgress(t)
			eventually(t, "status shows the tunnel, unless the master has changed", func() bool {
				s := status(master)
				return s.Master != master.name && s.Master != "" || tunnelled(s) && (test.embedded || len(s.Proxies) == 1 && s.Proxies[0].Via != "")
			})

			c.net.heal()
			eventually(t, "the proxy is back on a direct link", func() bool {
				s := status(master)
				return s.Master != "" && !tunnelled(s)
			})
			w.awaitProgress(t)
		})
	}
}

// The proxy is driven to and fro between its direct link and tunnels. What was held up
// on a link that it gave up arrives at the next change, long after it was sent again.
func TestLoadThroughChangesOfLink(t *testing.T) {
	parallel(t)
	s := cuttable
	s.size = 3
	c := startCell(t, s)
	p := c.addProxy()
	l := startLoad(c)
	for round := range 2 {
		master := c.master()
		for _, cut := range [][]*process{{master}, c.except(master)} {
			for _, r := range cut {
				if round%2 == 0 {
					c.net.block(p.host, r.host)
				} else {
					c.net.block(r.host, p.host)
				}
			}
			l.advance()
			c.net.heal()
		}
	}
	l.finish()
}

// The follower has not heard of the revocation, and would go on carrying the tunnel.
func TestARevokedProxyLosesItsTunnel(t *testing.T) {
	s := cuttable
	s.size, s.tls = 3, true
	_, c := parallel(t), startCell(t, s)
	master, p := c.master(), c.addProxy()
	c.net.block(p.host, master.host)
	c.net.block(master.host, p.host)
	eventually(t, "the proxy is in a tunnel, unless the master has changed", func() bool {
		s := status(master)
		return s.Master != master.name && s.Master != "" || len(s.Proxies) == 1 && s.Proxies[0].Via != ""
	})

	// The list is made in a copy of the authority, and given only to the master.
	elsewhere := t.TempDir()
	must(t, os.CopyFS(elsewhere, os.DirFS(c.certs())))
	command(t, "certs", "revoke", p.name, "--dir", elsewhere).exits(t, 0)
	must(t, os.Rename(filepath.Join(elsewhere, master.name, "revoked"), c.certs(master.name, "revoked")))
	eventually(t, "the master has closed the proxy's link", func() bool {
		s := status(master)
		return s.Master != master.name && s.Master != "" || s.Master != "" && !tunnelled(s)
	})
}

func tunnelled(s bastion.Status) bool {
	for _, r := range s.Replicas {
		if strings.Contains(r.Detail, "going through") {
			return true
		}
	}
	return false
}

// A slowConn sends about 400 kB a second, and receives 100.
type slowConn struct{ net.Conn }

const slowChunk, slowPause = 4000, 10 * time.Millisecond

func (c slowConn) Read(p []byte) (int, error) {
	time.Sleep(slowPause)
	return c.Conn.Read(p[:min(len(p), slowChunk/4)])
}

func (c slowConn) Write(p []byte) (int, error) {
	for chunk := range slices.Chunk(p, slowChunk) {
		time.Sleep(slowPause)
		if _, err := c.Conn.Write(chunk); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// Each transfer takes twice as long as a client waits for a silent proxy.
func TestLargeFramesCrossASlowLink(t *testing.T) {
	ctx, c := parallel(t), startCell(t, small)
	client := c.dial(bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		nc, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return slowConn{nc}, err
	}))
	var ops []bastion.Op
	for i := range 4 {
		ops = append(ops, bastion.OpWrite(fmt.Sprint("/", i), make([]byte, 250_000)))
	}
	got(client.Commit(ctx, ops...)).ok(t)
	equal(t, "the size", len(read(ctx, client.Read, "/0").ok(t).Data), 250_000)
}

func TestClientsLeaveAProxyThatIsCutOff(t *testing.T) {
	s := cuttable
	s.size = 1
	ctx, c := parallel(t), startCell(t, s)
	first, second := c.addProxy(), c.addProxy()
	c.shares(0, first, second)
	client := c.dialAt(first.addr, roaming)
	c.net.isolate(first)
	c.shares(1, second)
	c.net.isolate(second)
	got(client.Write(ctx, "/f", nil)).ok(t) // at the replica
}

// The proxies were also given an address at which another cell answers (P13).
// One joined before that cell came up. The other was still waiting, since its addresses tied.
func TestAProxyThatMissedTheReplacementOfEveryMemberFindsItsCell(t *testing.T) {
	s := roomy
	s.size = 1
	ctx, c, other := parallel(t), startCell(t, s), startCell(t, s)
	old, next := c.replicas[0], c.newProcess("r")
	got(c.dial().Write(ctx, "/f", []byte("ours"))).ok(t)
	given := addrs(old, other.replicas[0], next)
	other.replicas[0].stop()
	joined := c.addProxy("--cell", c.name+"@"+given)
	eventually(t, "the proxy has joined", func() bool { return status(joined).Master == old.name })
	other.replicas[0].start()
	other.settle()
	tied := c.launchProxy("--cell", given)
	tied.logs(") answers at " + old.addr)
	tied.logs(") answers at " + other.replicas[0].addr)
	// A paused proxy would find news of the change in its sockets, were they not closed first.
	joined.pause()
	tied.pause()
	old.stop()
	old.start()

	c.replicas = append(c.replicas, next)
	c.configure(next)
	next.start()
	c.command("member", "add", next.name+"="+next.addr).exits(t, 0)
	c.command("member", "remove", old.name, "--images-destroyed").exits(t, 0)
	c.replicas = c.except(old)
	old.stop()
	c.settle()

	// For several turns of the addresses, only the other cell answers.
	next.stop()
	joined.resume()
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if s := status(joined); s.Cell == other.name || slices.ContainsFunc(s.Replicas, func(r bastion.ReplicaStatus) bool { return r.Addr == other.replicas[0].addr }) {
			t.Fatalf("the proxy has believed the other cell: %+v", s)
		}
	}
	next.start()
	c.settle()

	tied.resume()
	for _, proxy := range []*process{joined, tied} {
		eventually(t, "the proxy has found the new master", func() bool { return status(proxy).Master == next.name })
		equal(t, "the file", read(ctx, c.dialAt(proxy.addr, only(proxy)).Fetch, "/f").ok(t).Data, "ours")
	}
}

// move stops the cell, and gives some of its replicas new addresses.
func (c *cell) move(movers ...*process) {
	kill(c.replicas...)
	for _, r := range movers {
		to := c.newProcess("unused")
		r.host, r.addr, r.http = to.host, to.addr, to.http
	}
	for _, r := range c.replicas {
		c.configure(r)
	}
}

// Only the replica that was there all along can be elected, so it must know where the latecomers are.
func TestAMovedCellFindsTheReplicasThatStartLate(t *testing.T) {
	ctx, c := parallel(t), startCell(t, roomy)
	c.move(c.replicas...)
	early, late := c.replicas[:3], c.replicas[3:]
	start(early...)
	got(c.dialAt(addrs(early...)).Write(ctx, "/f", []byte("early"))).ok(t)
	time.Sleep(time.Second) // in which the master could log the new addresses that it is sure of
	kill(early[:2]...)
	start(late...)
	equal(t, "the file", read(ctx, c.dialAt(addrs(late...)).Read, "/f").ok(t).Data, "early")
}

// The new member and the proxy learn the others' addresses from the log.
func TestAMovedCellTakesANewMember(t *testing.T) {
	s := roomy
	s.size = 3
	ctx, c := parallel(t), startCell(t, s)
	c.move(c.replicas[1:]...) // the first stays where it is
	start(c.replicas...)
	c.settle()
	p, added := c.addProxy(), c.newProcess("r")
	c.replicas = append(c.replicas, added)
	c.configure(added)
	added.start()
	c.command("member", "add", added.name+"="+added.addr).exits(t, 0)
	c.settle()
	for _, at := range append(c.except(), p) {
		got(c.dialAt(at.addr, pinned).Write(ctx, "/f", nil)).ok(t)
		eventually(t, at.name+" knows the new addresses", func() bool {
			return slices.EqualFunc(status(at).Replicas, c.replicas, func(s bastion.ReplicaStatus, r *process) bool { return s.Addr == r.addr })
		})
	}
	c.votesInPlaceOf(ctx, added, c.replicas[0])
}
