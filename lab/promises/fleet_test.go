//go:build linux

package promises

import (
	"slices"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion"
)

// installed is a cell as the runbook installs it, with more data than memory.
var installed = setup{lease: roomy.lease, grace: roomy.grace, tls: true, spills: true}

// startFleet starts the load with every kind of work.
func startFleet(c *cell) *load {
	l := startLoad(c, (*load).keepArchive, (*load).revokeRights, (*load).postOverHTTP, (*load).postWithTickets)
	// Every session shows at the end that it lives by reading this, and not all are administrators'.
	got(l.sessions[0].SetACL(within(c.t, waitLimit), counter, bastion.ACL{Read: bastion.Everyone, Write: bastion.Everyone})).ok(c.t)
	return l
}

func TestLoadOfFleetThroughLossOfServers(t *testing.T) {
	parallel(t)
	s := installed
	s.cuttable = true
	c := startCell(t, s)
	proxy := c.addProxy()
	l := startFleet(c)
	for _, how := range []loss{killed, paused, isolated} {
		old := c.master()
		how.begin(c, old)
		c.master(old)
		l.advance()
		how.end(c, old)
		c.settle()
	}
	proxy.pause() // it wakes with bytes that are out of date, and that alice may not have
	l.advance()
	proxy.resume()
	l.finish()
}

// Each replica that has been repaired is made master, so its store is what the clients read.
func TestLoadOfFleetThroughRestartAndRepairs(t *testing.T) {
	parallel(t)
	s := installed
	s.size = 3
	c := startCell(t, s)
	c.addProxy()
	l := startFleet(c)
	for i, corrupt := range []damage{damages["empty"], damages["older"], damages["flipped"]} {
		r := c.replicas[i]
		older := copyDisk(t, r)
		c.settle()
		kill(r)
		corrupt(t, r.data, older)
		r.start()
		c.settle()
		eventually(t, r.name+" leads", func() bool { return c.command("handover", r.name).status == 0 })
		l.advance()
	}
	kill(c.replicas...)
	start(c.replicas...)
	l.finish()
}

// Clients are moved to even out the proxies and to drain them, at times while the master changes.
func TestLoadOfFleetThroughMovesBetweenProxies(t *testing.T) {
	t.Parallel()
	for name, tls := range map[string]bool{"clear": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			parallel(t)
			c := startCell(t, setup{lease: roomy.lease, grace: roomy.grace, size: 3, tls: tls, spills: true, roams: true})
			first := c.addProxy()
			l := startFleet(c)
			second := c.addProxy()
			l.awaitMoves(second)
			c.failOver(killed)
			c.settle()

			first.terminate()
			equal(t, "the exit status of a drained proxy", first.cmd.ProcessState.ExitCode(), 0)
			first.start()
			l.awaitMoves(first)

			second.signal(syscall.SIGTERM)
			c.failOver(paused)
			eventually(t, "the proxy has drained", func() bool { return !second.running() })
			second.start()
			l.awaitMoves(second)
			kill(first) // with clients on their way out of it
			l.finish()
		})
	}
}

// awaitMoves waits until a proxy that was empty has half of its share.
func (l *load) awaitMoves(p *process) {
	l.t.Helper()
	eventually(l.t, "clients have moved to "+p.name, func() bool {
		return slices.ContainsFunc(status(l.cell.replicas...).Proxies, func(s bastion.ProxyStatus) bool {
			return s.Addr == p.addr && s.State == "ready" && s.Clients >= len(l.sessions)/4
		})
	})
}
