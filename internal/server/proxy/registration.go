package proxy

import (
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/pb"
)

// Hidden is the Config.Advertise of a proxy that clients reach only through a
// load balancer. None is sent to it or, until it drains, away from it.
const Hidden = "none"

const (
	drainPoll = 10 * time.Millisecond
	// drainGrace is how long the last client has to move, once it has been asked:
	// time for one address to lead nowhere, and the next to answer.
	drainGrace = 2 * time.Second
)

var errDraining = pb.Errorf(pb.Code_OVERLOADED, "this proxy is shutting down; use another")

func parseAdvertised(text string) (string, error) {
	if text == "" || text == Hidden {
		return text, nil
	}
	addr, err := address.ParsePublished(text)
	if err != nil {
		return "", fmt.Errorf("cannot advertise it: %w; behind a load balancer, advertise %q", err, Hidden)
	}
	return addr, nil
}

// registration falls back on where the proxy listens. If that is every address of
// the machine, it takes the one from which it has reached the cell.
func (p *Proxy) registration(advertise string, from net.Addr) relay.Registration {
	l := relay.Registration{Addr: advertise, Zone: p.zone, Hidden: advertise == Hidden, MaxClients: p.gate.MaxClients(), Run: rand.Uint64()}
	host, port, _ := net.SplitHostPort(p.Addr()) // both are TCP addresses
	if net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(from.String())
	}
	if l.Addr == "" || l.Hidden {
		l.Addr = net.JoinHostPort(host, port)
	} else if address.HasName(l.Addr) {
		l.ListensAt = net.JoinHostPort(host, port)
	}
	return l
}

// Drain refuses new clients and asks the rest to move, a few thousand a second,
// serving each until it has. It returns when they have gone and the master has heard of it, or there has been time for that.
func (p *Proxy) Drain() {
	var again bool
	p.step(func() {
		again = p.relay.Draining()
		p.relay.Drain()
	})
	for left := drainGrace; !again && left > 0; left -= drainPoll {
		var clients, untold int
		var isExpected bool
		p.step(func() {
			clients, untold = p.relay.Remaining()
			isExpected = p.relay.IsExpected()
		})
		if clients == 0 && !isExpected || !clock.Sleep(p.ctx, drainPoll) {
			return
		}
		if untold > 0 {
			left = drainGrace
		}
	}
}
