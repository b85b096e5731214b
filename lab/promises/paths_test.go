//go:build linux

package promises

import (
	"strings"
	"testing"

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
			w := c.crowd(ctx, 4, p.addr, pinned)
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
			w.goesOn(t)
			eventually(t, "status shows the tunnel, unless the master has changed", func() bool {
				s := status(master)
				return s.Master != master.name && s.Master != "" || tunnelled(s) && (test.embedded || len(s.Proxies) == 1 && s.Proxies[0].Via != "")
			})

			c.net.heal()
			eventually(t, "the proxy is back on a direct link", func() bool {
				s := status(master)
				return s.Master != "" && !tunnelled(s)
			})
			w.goesOn(t)
		})
	}
}

func tunnelled(s bastion.Status) bool {
	for _, r := range s.Replicas {
		if strings.Contains(r.Detail, "going through") {
			return true
		}
	}
	return false
}
