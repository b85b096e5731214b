//go:build linux

package promises

// A stray is a process that claims to be a member of a cell, and is not the one
// that the cell has (P13). This file has what the tests of strays share.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion"
)

// electionTime is how long a test waits for what must not happen: a dozen election timeouts.
const electionTime = 6 * time.Second

// withSameName lays out a process with r's name on a new machine, and puts it in r's place in the list of replicas.
func (c *cell) withSameName(r *process) *process {
	p := c.newProcess("r")
	p.name = r.name
	c.replicas = append(c.except(r), p)
	c.configure(p)
	return p
}

// among is only for several processes.
func among(ps ...*process) bastion.Option {
	return bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if !slices.ContainsFunc(ps, func(p *process) bool { return p.addr == addr }) {
			return nil, errors.New("no route")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})
}

func (n *network) separate(side, other []*process) {
	for _, a := range side {
		for _, b := range other {
			n.block(a.host, b.host)
			n.block(b.host, a.host)
		}
	}
}

// writeAmong opens a session that can reach only some processes, and creates a file, in the background.
func writeAmong(ctx context.Context, path string, ps ...*process) <-chan answer[uint64] {
	return later(func() (uint64, error) {
		client, err := bastion.Dial(ctx, addrs(ps...), among(ps...))
		if err != nil {
			return 0, err
		}
		defer abandon(client)
		return client.Create(ctx, path, nil)
	})
}

// survivesSplit partitions the processes, and writes on both sides. At most one
// side may acknowledge its write until the partition heals, and neither may be lost.
func (c *cell) survivesSplit(ctx context.Context, left, right []*process) {
	c.t.Helper()
	c.net.separate(left, right)
	onLeft, onRight := writeAmong(ctx, "/left", left...), writeAmong(ctx, "/right", right...)
	time.Sleep(electionTime)
	if len(onLeft) > 0 && len(onRight) > 0 {
		c.t.Fatalf("P13: both sides of a partition answered a write (errors: %v, %v)", (<-onLeft).err, (<-onRight).err)
	}
	c.net.heal()
	for path, write := range map[string]<-chan answer[uint64]{"/left": onLeft, "/right": onRight} {
		generation := (<-write).ok(c.t)
		equal(c.t, "the generation of "+path, read(ctx, c.dial().Fetch, path).ok(c.t).Generation, generation)
	}
}

// refusesStray waits until the reason is in the stray's log and its /readyz, and in the cell's status.
func (c *cell) refusesStray(stray *process, reason string) {
	c.t.Helper()
	stray.logs(reason)
	stray.isUnready("refused: ", reason)
	c.showsInStatus("refused: ", reason)
}

func (p *process) logs(text string) {
	p.t.Helper()
	eventually(p.t, fmt.Sprintf("the log of %s says %q", p.name, text), func() bool {
		return strings.Contains(string(got(os.ReadFile(p.log)).ok(p.t)), text)
	})
}

func (p *process) isUnready(texts ...string) {
	p.t.Helper()
	eventually(p.t, fmt.Sprintf("/readyz of %s fails with %q", p.name, texts), func() bool {
		response, err := http.Get("http://" + p.http + "/readyz")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body) // what is cut short does not match
		return response.StatusCode == http.StatusServiceUnavailable && containsAll(string(body), texts)
	})
}

func (c *cell) showsInStatus(texts ...string) {
	c.t.Helper()
	eventually(c.t, fmt.Sprintf("bastion status says %q", texts), func() bool { return containsAll(c.command("status").stdout, texts) })
}

func containsAll(text string, parts []string) bool {
	return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(text, part) })
}
