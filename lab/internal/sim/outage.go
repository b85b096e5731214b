package sim

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A span is a stretch of true time.
type span struct{ from, until time.Duration }

// unended is the end of a span that still lasts.
const unended = time.Duration(math.MaxInt64)

// covered returns how much of a window lies in at least one of the spans.
func covered(window span, spans ...[]span) (sum time.Duration) {
	all := slices.Concat(spans...)
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range all {
		if from, until := max(s.from, window.from), min(s.until, window.until); from < until {
			sum += until - from
			window.from = until
		}
	}
	return sum
}

// isolation has the times in which partitions have parted every proxy from every replica.
type isolation struct {
	spans []span
	from  []*replica // while one lasts. No proxy can learn of a replica that is added meanwhile.
}

// noteIsolation follows a change of the partitions.
func (w *world) noteIsolation() {
	switch i := &w.isolation; {
	case i.from == nil && len(w.replicas) > 0 && !w.someProxyReaches(w.replicas):
		i.spans, i.from = append(i.spans, span{w.now, unended}), slices.Clone(w.replicas)
	case i.from != nil && w.someProxyReaches(i.from):
		i.spans[len(i.spans)-1].until, i.from = w.now, nil
	}
}

func (w *world) someProxyReaches(replicas []*replica) bool {
	return slices.ContainsFunc(w.proxies, func(p *proxy) bool {
		return slices.ContainsFunc(replicas, func(r *replica) bool { return w.net.reachable(p.machine, r.machine) })
	})
}
