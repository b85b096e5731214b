package master

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/slow"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	maxSlowWrites = slow.MaxRecent // current, and as many recent
	maxNamed      = 8              // cachers for each
	// maxCounted bounds the cachers of one invalidation that a question looks at.
	maxCounted = 1 << 15
	// maxProxyAddrs bounds those that are remembered. Past it all are forgotten, and the living soon announce themselves again.
	maxProxyAddrs = 4096
)

// A slowInvalidation is one that has just ended, after slow.Threshold or more.
type slowInvalidation struct {
	name      string
	took      time.Duration
	inherited time.Duration  // before that, under earlier masters
	changes   []*change      // that waited for it
	last      *state.Session // the last cacher that it waited for; nil if no proxy has said
	timedOut  bool           // that one never acknowledged
	proxies   []uint64       // the last that it waited for, if it was wide
}

func (d *diagnostics) noteSlow(now clock.Instant, s slowInvalidation) {
	h := &pb.SlowWrite{Name: s.name, WaitedSeconds: seconds(s.inherited + s.took), Changes: uint32(len(s.changes)), Lapsed: s.timedOut}
	h.InheritedSeconds = seconds(s.inherited)
	h.Proxies = d.addrsOf(s.proxies)
	if s.last != nil {
		h.Cachers = []*pb.SlowWrite_Cacher{{Session: d.summary(now, s.last)}}
	}
	d.tracer.log.NoteInvalidation(now, h)
	for i, ch := range s.changes {
		ch.trace.WaitedFor(h, i > 0)
	}
}

// slowWrites lists those of the active invalidations that are open, and what has been slow.
func (d *diagnostics) slowWrites(now clock.Instant, active []activeInvalidation) *pb.SlowWrites {
	found := d.tracer.log.Report(now)
	for _, inv := range active {
		if !inv.open() {
			continue
		}
		if len(found.Current) == maxSlowWrites {
			found.MoreCurrent = true
			break
		}
		found.Current = append(found.Current, d.slowWrite(now, inv.invalidation))
	}
	return found
}

func (d *diagnostics) slowWrite(now clock.Instant, inv *invalidation) *pb.SlowWrite {
	h := &pb.SlowWrite{Name: inv.Message.Name, WaitedSeconds: seconds(inv.inheritedFor + now.Sub(inv.began)), Changes: uint32(len(inv.blocked))}
	h.Epoch = d.epoch
	h.InheritedSeconds = seconds(inv.inheritedFor)
	h.Proxies = d.addrsOf(inv.wide.Awaited())
	h.MoreSilent = len(inv.Cachers) > maxCounted
	// From the end, where there is always one that has not answered.
	for i := len(inv.Cachers) - 1; i >= max(len(inv.Cachers)-maxCounted, 0); i-- {
		c := &inv.Cachers[i]
		if now >= c.Until() {
			continue
		}
		h.Silent++
		if h.Silent <= maxNamed {
			h.Cachers = append(h.Cachers, &pb.SlowWrite_Cacher{Session: d.summary(now, c.Session), LapsesInSeconds: seconds(c.Until().Sub(now))})
		}
	}
	return h
}

// NameProxy takes the address that a proxy has announced. It outlasts the link, as a wait for that proxy can.
func (m *Master) NameProxy(id uint64, addr string) {
	if m.diag.proxyAddrs == nil || len(m.diag.proxyAddrs) >= maxProxyAddrs {
		m.diag.proxyAddrs = map[uint64]string{}
	}
	m.diag.proxyAddrs[id] = addr
}

func (d *diagnostics) addrsOf(proxies []uint64) (addrs []string) {
	for _, id := range proxies[:min(len(proxies), maxNamed)] {
		addrs = append(addrs, d.proxyAddrs[id])
	}
	return addrs
}
