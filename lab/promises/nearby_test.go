package promises

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallowmere/bastion"
)

func TestClientsPreferTheirZoneSpillOverAndComeBack(t *testing.T) {
	const clients = 12
	ctx, c := parallel(t), startCell(t, small)
	near, far := c.addProxy("--zone", "A"), c.addProxy("--zone", "b")
	w := c.writerGroup(ctx, clients, far.addr, roaming, bastion.WithZone("a"))
	allAt := func(p *process) {
		t.Helper()
		eventually(t, fmt.Sprintf("%s has every client", p.addr), func() bool {
			return slices.ContainsFunc(status(c.replicas...).Proxies, func(s bastion.ProxyStatus) bool { return s.Addr == p.addr && s.Clients == clients })
		})
		w.awaitProgress(t)
	}
	allAt(near)
	near.pause()
	c.shares(clients, far)
	kill(near)
	near.start()
	allAt(near)
}
