// Package wide invalidates a name for many cachers, at a cost to the master that depends only on the number of proxies (C10).
//
// A wide invalidation names no session. It goes to every proxy that tracks what its clients may cache. It ends when each
// proxy through which a cache may be in use has acknowledged it, or the leases that were running there at its start have ended.
// Renewals do not prolong the wait (C5): a
// tracking proxy is sent the invalidation before any later renewal, and the master adds it to the renewals of untracked sessions.
//
// roster.go says through which proxies caches may be in use, across failovers too. relay/wide.go has the proxy's half.
// model/wide.pml checks both, and journal/wide.md has the alternatives.
package wide

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxEnded is how many invalidations are kept after their end, for a proxy whose link was down.
const maxEnded = 256

// A Link is a connection from a proxy. What is sent on it must arrive in order and with no gap, and before any renewal that is made later.
type Link interface{ SendWide(*pb.Fanout) }

// A Table has one master's wide invalidations, and the proxies that they wait for.
type Table struct {
	lease func() time.Duration // no cache lease that is running, or about to be granted, is longer

	links  map[Link]uint64 // those of tracking proxies, with their ids
	order  []Link          // the same, oldest first
	roster roster
	// Until then a session that has lately moved may have a lease from a proxy that cannot reach it.
	movedUntil clock.Instant

	recent   []*Invalidation  // in order of id: all from the oldest that is open, and some before it
	open     []*Invalidation  // likewise: those that are open, or have ended since the last Tick
	dropped  *pb.Invalidation // the newest that is no longer in recent, or nil
	anyEnded bool
}

// An Invalidation is one wide invalidation.
type Invalidation struct {
	fanout  *pb.Fanout
	awaited []proxy // it has ended once this is empty
	last    uint64  // the id of the proxy that it last stopped waiting for

	// Lapsed says that it waited for a lease to end. Silent is then the token of that session, if a proxy has said which.
	Lapsed bool
	Silent uint64
}

// Message returns what clients are sent.
func (inv *Invalidation) Message() *pb.Invalidation { return inv.fanout.Invalidation }

// IsOpen reports whether a change must still wait for the invalidation, which may be nil.
func (inv *Invalidation) IsOpen() bool { return inv != nil && len(inv.awaited) > 0 }

// Awaited returns the ids of the proxies that the invalidation, which may be nil, waits for; or once it has ended, that of the last.
func (inv *Invalidation) Awaited() (ids []uint64) {
	if inv == nil {
		return nil
	}
	if !inv.IsOpen() {
		return []uint64{inv.last}
	}
	for _, p := range inv.awaited {
		ids = append(ids, p.id)
	}
	return ids
}

// New returns the table of a new master, whose predecessors' cache leases may run until a given
// time. The roster is the last that the previous epoch has in the log, or nil if that is not known.
func New(last *pb.ProxyRoster, inheritedUntil clock.Instant, lease func() time.Duration) *Table {
	return &Table{lease: lease, links: map[Link]uint64{}, roster: inheritRoster(last, inheritedUntil)}
}

// Identify takes each batch from a proxy, before anything else does. On a new link it sends what the proxy lacks, or has yet
// to acknowledge. One that has ended counts too, or a late renewal would let a client keep the copy that it was for (C6).
func (t *Table) Identify(l Link, up *pb.Uplink) {
	if t.HasIdentified(l, up) {
		return
	}
	t.links[l] = up.Tracker
	t.order = append(t.order, l)
	if up.LastWide < t.dropped.GetId() { // mutant:C6-Identify-2
		summary := &pb.Invalidation{Epoch: t.dropped.Epoch, Id: t.dropped.Id, All: true}
		summary.Checksum = summary.ComputeChecksum()
		l.SendWide(t.newFanout(summary, &pb.Wide{Principal: pb.Everyone}))
	}
	for _, inv := range t.recent {
		if inv.IsOpen() || up.LastWide < inv.Message().Id { // mutant:C6-Identify
			l.SendWide(inv.fanout)
		}
	}
}

// HasIdentified reports whether Identify would do nothing.
func (t *Table) HasIdentified(l Link, up *pb.Uplink) bool { return up.Tracker == 0 || t.links[l] != 0 }

// LinkDown forgets a link. Its proxy is still waited for.
func (t *Table) LinkDown(l Link) {
	delete(t.links, l)
	t.order = slices.DeleteFunc(t.order, func(other Link) bool { return other == l })
}

func (t *Table) newFanout(message *pb.Invalidation, scope *pb.Wide) *pb.Fanout {
	scope.CacheLease = int64(t.lease())
	return &pb.Fanout{Invalidation: message, Wide: scope}
}

// Start starts an invalidation, whose id is higher than any before. The scope says whom it is for.
func (t *Table) Start(now clock.Instant, message *pb.Invalidation, scope *pb.Wide, expiredBy clock.Instant) *Invalidation {
	inv := &Invalidation{fanout: t.newFanout(message, scope)}
	for _, p := range t.roster.proxies {
		p.until = min(p.until, expiredBy) // mutant:F5-Start
		if now < p.until {
			inv.awaited = append(inv.awaited, p)
		}
	}
	t.recent = append(t.recent, inv)
	t.open = append(t.open, inv)
	t.anyEnded = t.anyEnded || !inv.IsOpen()
	for _, l := range t.order {
		l.SendWide(inv.fanout)
	}
	return inv
}

// Acknowledge takes a batch of this epoch, and returns the invalidations that it has ended.
func (t *Table) Acknowledge(up *pb.Uplink) (ended []*Invalidation) {
	for i, id := range up.WideAcks {
		at, found := slices.BinarySearchFunc(t.open, id, func(inv *Invalidation, id uint64) int { return cmp.Compare(inv.Message().Id, id) })
		if !found || up.Tracker == unknownProxies || !t.open[at].IsOpen() {
			continue
		}
		inv := t.open[at]
		if i < len(up.WideSilent) && up.WideSilent[i] != 0 {
			inv.Lapsed = true
			inv.Silent = up.WideSilent[i]
		}
		t.stopWaiting(inv, func(p proxy) bool { return p.id == up.Tracker }) // mutant:C10-Acknowledge
		if !inv.IsOpen() {
			ended = append(ended, inv)
		}
	}
	return ended
}

func (t *Table) stopWaiting(inv *Invalidation, isDone func(proxy) bool) {
	if i := slices.IndexFunc(inv.awaited, isDone); i >= 0 {
		inv.last = inv.awaited[i].id
	}
	inv.awaited = slices.DeleteFunc(inv.awaited, isDone)
	t.anyEnded = t.anyEnded || !inv.IsOpen()
}

// Tick stops waiting for the proxies whose leases have ended.
func (t *Table) Tick(now clock.Instant) {
	t.open = slices.DeleteFunc(t.open, func(inv *Invalidation) bool {
		before := len(inv.awaited)
		t.stopWaiting(inv, func(p proxy) bool { return now >= p.until })
		inv.Lapsed = inv.Lapsed || len(inv.awaited) < before
		return !inv.IsOpen()
	})
	for len(t.recent) > maxEnded && !t.recent[0].IsOpen() {
		t.dropped = t.recent[0].Message()
		t.recent[0] = nil
		t.recent = t.recent[1:]
	}
}

// Open returns, in order, the invalidations that are open, and some that have just ended.
func (t *Table) Open() []*Invalidation { return t.open }

// AnyEnded reports whether a change may have gone ahead with no record at the master of who missed it (C6).
func (t *Table) AnyEnded() bool { return t.anyEnded }

// NoteMoved notes that a session with a cache has come by a new connection.
func (t *Table) NoteMoved(now clock.Instant) { t.movedUntil = now.Add(t.lease()) }

// IsPrompt reports whether an invalidation would end as soon as its cachers had answered. If not it is
// as safe, but may take a whole lease where one that lists its cachers would follow them to other proxies.
func (t *Table) IsPrompt(now clock.Instant) bool {
	if now < t.movedUntil {
		return false
	}
	linked := t.linked()
	return !slices.ContainsFunc(t.roster.proxies, func(p proxy) bool { return now < p.until && !linked[p.id] })
}

// linked returns the set of proxies that can be sent an invalidation.
func (t *Table) linked() map[uint64]bool {
	ids := make(map[uint64]bool, len(t.links))
	for _, id := range t.links {
		ids[id] = true
	}
	return ids
}
