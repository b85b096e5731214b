package wide

// A cache is in use through a proxy for a lease after that has passed on a KeepAlive. So it is after a read,
// since the client may keep the answer under a lease that it brought from elsewhere.
//
// A new master must assume that its predecessor served proxies of which it will never hear. Then every wide invalidation would
// wait until the inherited leases had ended. So a master declares its proxies in the log, and from then on serves no other until a
// roster that allows it is committed (F6). The next master waits only for those. A roster binds only the master that declared it,
// so the one after next believes nothing of it. It is no part of the replicated state: not to know it is always safe.

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// unknownProxies stands for those that an earlier master may have served without saying so.
	unknownProxies = 0

	// An idle proxy stays in the roster for so many more leases, lest after a stall every renewal wait for the log.
	idleLeases = 2
	// The roster is declared so many times in each lease, for the replicas that have just started.
	declarationsPerLease = 2
)

// A proxy is one through which caches may be in use until some time.
type proxy struct {
	id    uint64
	until clock.Instant
}

type roster struct {
	proxies []proxy
	// declared has the last that was committed in this epoch, if any, and those on their way. A successor may go by any of them.
	declared  []*pb.ProxyRoster
	declareAt clock.Instant
}

func inheritRoster(last *pb.ProxyRoster, until clock.Instant) (r roster) {
	if !last.GetComplete() { // mutant:F6-inheritRoster
		return roster{proxies: []proxy{{unknownProxies, until}}}
	}
	for _, id := range last.GetProxies() {
		r.proxies = append(r.proxies, proxy{id, until}) // mutant:F6-inheritRoster-2
	}
	return r
}

func allows(declared *pb.ProxyRoster, id uint64) bool {
	return !declared.Complete || slices.Contains(declared.Proxies, id)
}

// Admit takes each batch from a proxy, and reports whether it may be served. If not, the
// caller must log the roster, unless that is nil, and ask again after each call of Committed.
func (t *Table) Admit(now clock.Instant, up *pb.Uplink) (admitted bool, declare *pb.ProxyRoster) {
	if !UsesCaches(up) || t.Allows(now, up.Tracker) {
		return true, nil
	}
	if r := &t.roster; !allows(r.declared[len(r.declared)-1], up.Tracker) {
		return false, t.declare(now)
	}
	return false, nil
}

// UsesCaches reports whether a batch needs its proxy to be in the roster.
func UsesCaches(up *pb.Uplink) bool {
	return up.KeepAlives != nil || slices.ContainsFunc(up.Calls, mayFillCache) // mutant:F6-Admit
}

// Allows notes that a proxy has sent such a batch, and reports whether that may be served.
func (t *Table) Allows(now clock.Instant, id uint64) bool {
	r := &t.roster
	i := slices.IndexFunc(r.proxies, func(p proxy) bool { return p.id == id })
	if i < 0 {
		i = len(r.proxies)
		r.proxies = append(r.proxies, proxy{id: id})
	}
	r.proxies[i].until = max(r.proxies[i].until, now.Add(t.lease()))

	forbids := func(declared *pb.ProxyRoster) bool { return !allows(declared, id) }
	return !slices.ContainsFunc(r.declared, forbids) // mutant:F6-Admit-2
}

func mayFillCache(call *pb.Call) bool {
	return call.Request.GetRead().GetInterest() != 0 || call.Request.GetRevalidate() != nil
}

// DueRoster returns a roster for the caller to log, or nil. The caller need never ask.
func (t *Table) DueRoster(now clock.Instant) *pb.ProxyRoster {
	if now < t.roster.declareAt {
		return nil
	}
	return t.declare(now)
}

func (t *Table) declare(now clock.Instant) *pb.ProxyRoster {
	r := &t.roster
	linked := t.linked()
	r.proxies = slices.DeleteFunc(r.proxies, func(p proxy) bool {
		if !linked[p.id] {
			return now >= p.until // mutant:F6-declare
		}
		return now.Sub(p.until) >= idleLeases*t.lease()
	})
	next := &pb.ProxyRoster{Complete: true}
	for _, p := range r.proxies {
		next.Proxies = append(next.Proxies, p.id)
	}
	if slices.Contains(next.Proxies, unknownProxies) {
		next = &pb.ProxyRoster{}
	}
	r.declared = append(r.declared, next)
	r.declareAt = now.Add(t.lease() / declarationsPerLease)
	return next
}

// Committed takes one of this master's rosters once the log has it. Any before it are then superseded.
func (t *Table) Committed(declared *pb.ProxyRoster) {
	r := &t.roster
	r.declared = slices.Delete(r.declared, 0, slices.Index(r.declared, declared))
}
