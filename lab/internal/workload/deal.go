package workload

import "slices"

// What one driver process can hold, and deal out in a second with time to spare.
const (
	sessionsPerShard = 18_000
	arrivalsPerShard = 40_000
	namesPerArrival  = 50 // to check so many in a listing costs as much as a cache hit
	changesPerShard  = 20_000
	// A watcher's event is an invalidation, a read and a listing to check. A cell merges those beyond mostEvents.
	eventsPerShard = 10_000
	mostEvents     = 20_000
	// startSeconds is about how long a batch of new clients takes to join its groups.
	startSeconds = 20
)

// A ShardRange is the run of shards that play one group.
type ShardRange struct{ First, Count int }

// AssignShards shares out the shards among the groups. If there are enough, no two
// groups have one in common: real programs do not share a scheduler or a heap,
// and a writer should not wait because readers in its process have woken.
func (w *Workload) AssignShards(shards int) (hands map[string]ShardRange, apart bool) {
	names, counts := Names(w.Groups), map[string]int{}
	loadPerShard := func(name string) float64 { return w.Weight(w.Groups[name]) / float64(counts[name]) } // infinite at first
	for range shards {
		worst := names[0]
		for _, name := range names {
			if loadPerShard(name) > loadPerShard(worst) {
				worst = name
			}
		}
		counts[worst]++
	}
	hands, apart = map[string]ShardRange{}, true
	first := 0
	for _, name := range names {
		hands[name], first = ShardRange{first, counts[name]}, first+counts[name]
		apart = apart && loadPerShard(name) <= 1
	}
	if !apart {
		for _, name := range names {
			hands[name] = ShardRange{0, shards}
		}
	}
	return hands, apart
}

// Weight returns how many shards the group needs, if they are not packed.
func (w *Workload) Weight(g *Group) float64 {
	rate := 0.0
	for _, s := range g.Ops {
		rate += s.Rate * (1 + float64(w.namesListed(s))/namesPerArrival)
	}
	// KeepAlives and changes add up, since the same threads do both. Cache hits have their own.
	calls := float64(g.Sessions)/sessionsPerShard + g.Rate(Write, CAS, Delete)/changesPerShard + w.joinsHeard(g)/eventsPerShard
	return max(calls, rate/arrivalsPerShard)
}

// joinsHeard returns about how many events a group's watchers have in a second, while the largest batch of clients starts.
func (w *Workload) joinsHeard(g *Group) (rate float64) {
	for _, s := range g.Ops {
		joining := w.Groups[s.On]
		if s.Op != List || !s.Watch || joining == nil {
			continue
		}
		watchers := float64(g.Sessions*s.WorkingSet) / float64(w.Items(s))
		for _, e := range w.Events {
			if e.Do == LoseZone || e.Do == CrashClients && e.Group == s.On {
				rate = max(rate, watchers*float64(e.Victims(joining))/startSeconds)
			}
		}
	}
	return min(rate, mostEvents)
}

// namesListed returns about how many names each of a stream's answers has.
func (w *Workload) namesListed(s *Stream) int {
	if s.Op != List {
		return 0
	}
	if f := w.Filesets[s.On]; f != nil {
		return min(f.Count, f.PerDir)
	}
	return w.Groups[s.On].Sessions / w.Items(s)
}

// Rate returns how many operations of some kinds are due in a second.
func (g *Group) Rate(kinds ...Op) (rate float64) {
	for _, s := range g.Ops {
		if slices.Contains(kinds, s.Op) {
			rate += s.Rate
		}
	}
	return rate
}
