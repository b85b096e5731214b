//go:build linux

package promises

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

const sharesAName = "which only share a name"

// three has the longest lease, as some of its sessions are kept from their cell for a long time.
var three = setup{lease: 2 * time.Minute, grace: roomy.grace, size: 3}

// eachFounding runs a test for each way in which two cells come to have one name.
// Each function prepares a planned cell's disks, starts it, and waits until it is well.
func eachFounding(t *testing.T, test func(ctx context.Context, t *testing.T, first, second func(*cell))) {
	t.Parallel()
	for _, name := range []string{"init twice", "init and restore", "restore twice"} {
		t.Run(name, func(t *testing.T) {
			ctx := parallel(t)
			if name == "init twice" {
				test(ctx, t, (*cell).found, (*cell).found)
				return
			}
			origin, backup := startCell(t, setup{lease: roomy.lease, grace: roomy.grace, size: 1}), filepath.Join(t.TempDir(), "backup")
			origin.command("backup", backup).exits(t, 0)
			kill(origin.replicas...)
			restore := func(c *cell) { c.restore(backup, 1) }
			if name == "restore twice" {
				test(ctx, t, restore, restore)
			} else {
				test(ctx, t, (*cell).found, restore)
			}
		})
	}
}

// raiseEpoch makes this cell's masters and logs look newer than those of a fresh one.
func (c *cell) raiseEpoch() {
	for range 12 {
		c.command("handover").exits(c.t, 0)
	}
	c.settle()
}

// A cell is founded again on the same machines, but with r6 in the place of r5,
// which is switched off. Then r5 boots with its old disk, and masters crash.
func TestReplicaOfAnEarlierCellIsNeverElected(t *testing.T) {
	eachFounding(t, func(ctx context.Context, t *testing.T, first, second func(*cell)) {
		c := planCell(t, roomy)
		first(c)
		c.raiseEpoch()
		kill(c.replicas...)
		stray := c.replicas[4]
		c.replicas = append(c.except(stray), c.newProcess("r"))
		for _, r := range c.replicas {
			must(t, os.RemoveAll(r.data))
			c.configure(r)
		}
		second(c)
		generation := got(c.dial().Write(ctx, "/file", nil)).ok(t)

		stray.start()
		for range 5 {
			master := c.master()
			kill(master)
			eventually(t, "a member is elected", func() bool {
				equal(t, "whether the stray is master", status(stray).Master == stray.name, false)
				next := status(c.except(master)...).Master
				return next != "" && next != master.name
			})
			master.start()
			c.settle()
		}
		equal(t, "the file's generation", read(ctx, c.dial().Fetch, "/file").ok(t).Generation, generation)
		c.refusesStray(stray, sharesAName)
	})
}

// planTwins lays out two cells with the same name and the same members' names, whose r3s have one address.
func planTwins(t *testing.T) (a, b *cell) {
	a, b = planCell(t, three), planCell(t, three)
	a3, b3 := a.replicas[2], b.replicas[2]
	b.name, b3.host, b3.addr, b3.http = a.name, a3.host, a3.addr, a3.http
	for _, r := range b.replicas {
		b.configure(r)
	}
	return a, b
}

// The r3s of two living cells take turns at their address. Clients and a proxy keep calling there.
func TestCellsOfOneNameServeOnlyTheirOwn(t *testing.T) {
	eachFounding(t, func(ctx context.Context, t *testing.T, first, second func(*cell)) {
		a, b := planTwins(t)
		a3, b3 := a.replicas[2], b.replicas[2]
		first(a)
		proxy := a.addProxy()
		direct, proxied := a.dialAt(a3.addr, only(a3)), a.dialAt(proxy.addr, only(proxy))
		kill(a3)
		second(b)
		b.raiseEpoch()
		b.command("handover", "r3").exits(t, 0)
		ofB := b.dialAt(b3.addr, only(b3))
		got(ofB.Write(ctx, "/b-early", nil)).ok(t)

		// All that the first cell's proxy and sessions can now reach is the second's master.
		kill(a.except(a3)...)
		writes := []<-chan answer[uint64]{create(ctx, direct, "/a-direct"), create(ctx, proxied, "/a-proxied"), writeAmong(ctx, "/a-new", proxy)}
		staysUnanswered(t, writes...)
		kill(b3)
		start(a.replicas...)
		for _, write := range writes {
			(<-write).ok(t)
		}

		late := create(ctx, ofB, "/b-late")
		staysUnanswered(t, late)
		a.settle()
		kill(append(b.except(b3), a3)...)
		b3.start()
		a.replicas = a.except(a3)
		a.refusesStray(b3, sharesAName)
		start(b.except(b3)...)
		(<-late).ok(t)
		equal(t, "the first cell's /", names(ctx, t, proxied, "/"), "a-direct a-new a-proxied")
		equal(t, "the second cell's /", names(ctx, t, ofB, "/"), "b-early b-late")
	})
}

// A client is given the address of one replica, which has no master. Before it has
// a session it turns to the other members, one of whose addresses is now another cell's.
func TestNewClientIsNotLedToAnotherCell(t *testing.T) {
	ctx := parallel(t)
	a, b := planTwins(t)
	b.found()
	kill(b.replicas[1:]...)
	a.found()
	var calledA atomic.Bool
	dialer := bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		calledA.CompareAndSwap(false, addr == a.replicas[2].addr)
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})
	write := later(func() (uint64, error) {
		client, err := bastion.Dial(ctx, b.replicas[0].addr, dialer)
		if err != nil {
			return 0, err
		}
		defer abandon(client)
		return client.Create(ctx, "/b", nil)
	})
	eventually(t, "the client calls at the shared address", calledA.Load)
	staysUnanswered(t, write)

	kill(a.replicas[2])
	start(b.replicas[1:]...)
	generation := (<-write).ok(t)
	equal(t, "the file's generation", read(ctx, b.dial().Fetch, "/b").ok(t).Generation, generation)
}

// An operator gives only an address of the right cell. The replica there has an empty disk, and it
// hears another cell's master at the address of one of its members.
func TestOperatorIsNotLedToAnotherCell(t *testing.T) {
	parallel(t)
	a, b := planTwins(t)
	b.found()
	b.command("handover", "r3").exits(t, 0)
	empty := a.replicas[0]
	empty.start()
	hearsAnotherCell(t, empty)

	backup := filepath.Join(t.TempDir(), "backup")
	for _, args := range [][]string{{"member", "remove", "r2"}, {"member", "remove", "r1", "r2"}, {"backup", backup}} {
		out := command(t, append(args, "--cell", empty.addr, "--timeout", "2s")...)
		equal(t, "the number of the other cell's members", len(status(b.replicas[2]).Replicas), 3)
		out.refuses(t)
		equal(t, "whether it says why: "+out.stderr, strings.Contains(out.stderr, "yet to join a cell"), true)
		equal(t, "whether it is in doubt: "+out.stderr, strings.Contains(out.stderr, "may or may not"), false)
	}
}

// Such a replica also names those addresses to a client, which has no id either to keep it from that cell.
func TestEmptyReplicaLeadsNoClientToAnotherCell(t *testing.T) {
	parallel(t)
	a, b := planTwins(t)
	b.found()
	empty := a.replicas[0]
	empty.start()
	hearsAnotherCell(t, empty)
	command(t, "put", "/strayed", "x", "--cell", empty.addr, "--timeout", "3s").refuses(t)
	b.command("get", "/strayed").exits(t, 1)
}

// The proxy is given only a replica that has no master, and that names the other members' addresses.
func TestNewProxyIsNotLedToAnotherCell(t *testing.T) {
	parallel(t)
	a, b := planTwins(t)
	b.found()
	a.replicas[0].start()
	proxy := a.newProcess("p")
	proxy.args = []string{"proxy", "--cell", a.replicas[0].addr, "--listen", proxy.addr}
	proxy.start()
	command(t, "put", "/strayed", "x", "--cell", proxy.addr, "--timeout", "3s").refuses(t)
	b.command("get", "/strayed").exits(t, 1)
}

func TestStatusAtAnEmptyReplicaDoesNotShowAnotherCell(t *testing.T) {
	parallel(t)
	a, b := planTwins(t)
	b.found()
	b.command("handover", "r3").exits(t, 0)
	empty := a.replicas[0]
	empty.start()
	s := hearsAnotherCell(t, empty)
	equal(t, "the master and its epoch", fmt.Sprintf("%q %d", s.Master, s.Epoch), `"" 0`)
	for i, r := range s.Replicas {
		equal(t, "the address of "+r.Name, r.Addr, a.replicas[i].addr)
	}
}

// hearsAnotherCell waits until an empty replica of the first twin has a report from the second's r3, and returns its status.
func hearsAnotherCell(t *testing.T, empty *process) (s bastion.Status) {
	t.Helper()
	eventually(t, "the empty replica hears the other cell", func() bool {
		s = status(empty)
		return len(s.Replicas) == 3 && s.Replicas[2].State != "unreachable"
	})
	equal(t, "the state of r3", s.Replicas[2].State, "unverified")
	return s
}

func create(ctx context.Context, client *bastion.Client, path string) <-chan answer[uint64] {
	return later(func() (uint64, error) { return client.Create(ctx, path, nil) })
}

func staysUnanswered(t *testing.T, writes ...<-chan answer[uint64]) {
	t.Helper()
	time.Sleep(electionTime / 2) // clients try each address at least once a second
	for _, write := range writes {
		if len(write) > 0 {
			t.Fatalf("P13: another cell answered a write (error: %v)", (<-write).err)
		}
	}
}
