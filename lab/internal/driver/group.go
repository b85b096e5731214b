package driver

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// A group is one shard's part of a workload's group.
//
// Whoever takes a session out of live decides its fate, so churn, faults and
// expiry never act on the same one at once.
type group struct {
	*workload.Group
	name         string
	streams      []*stream
	timeouts     system.Timeouts // of its sessions
	slots        []int           // those of this shard
	workingItems int             // of each session, in all streams
	// silenceable is set if any session of the group may be frozen or crashed.
	silenceable bool
	// silentUntil has, for every slot of the whole group, the end of the last event that struck it. It belongs to playEvents.
	silentUntil []time.Duration

	mu     sync.Mutex
	live   []*session
	bySlot map[int]*session // the live ones
}

// A stream is a workload's stream, ready to play.
type stream struct {
	*workload.Stream
	index        int // in the group
	distribution *workload.Distribution
	paths        pathSet
	deletable    bool
	firstWorking int // where its working set begins in session.working
}

func (s *stream) target(path string) target {
	return target{path: path, dir: s.Op == workload.List, deletable: s.deletable}
}

// workingItems returns the size of each session's working set.
func (s *stream) workingItems() int { return min(s.WorkingSet, s.paths.count) }

func (s *stream) cached() bool {
	return isRead(s.Op) && s.Op != workload.Fetch
}

// newGroups deals the slots of all groups to the shards, and returns this one's.
func (d *driver) newGroups() (groups []*group) {
	hands, _ := d.w.AssignShards(d.Shards)
	dealt := 0
	for _, name := range workload.Names(d.w.Groups) {
		g := &group{Group: d.w.Groups[name], name: name, bySlot: map[int]*session{}}
		g.timeouts = d.System.Timeouts(g.Lease.Duration)
		g.timeouts.Grace = cmp.Or(g.Grace.Duration, g.timeouts.Grace)
		g.silentUntil = make([]time.Duration, g.Sessions)
		hand := hands[name]
		if traits := d.System.Traits(); traits.PeerClients() || traits.Packed {
			// A peer's writers, all in one process, do not recover from a cold start. Packed ones would all use a few proxies.
			hand = workload.ShardRange{Count: d.Shards}
		}
		for slot := range g.Sessions {
			if hand.First+(dealt+slot)%hand.Count == d.Shard {
				g.slots = append(g.slots, slot)
			}
		}
		dealt += g.Sessions
		for i, s := range g.Ops {
			deletable := s.Op != workload.Leader && d.w.Uses(workload.Delete, s.On)
			g.streams = append(g.streams, &stream{s, i, d.w.Distribution(s), d.layout.targets(s), deletable, g.workingItems})
			g.workingItems += g.streams[i].workingItems()
		}
		g.silenceable = g.Churn.Crash > 0
		for _, e := range d.w.Events {
			g.silenceable = g.silenceable || e.Group == name || e.Do == workload.LoseZone
		}
		groups = append(groups, g)
	}
	return groups
}

// share is the part of the group's traffic that falls to this shard.
func (g *group) share() float64 { return float64(len(g.slots)) / float64(g.Sessions) }

func (g *group) add(s *session) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s.place = len(g.live)
	g.live = append(g.live, s)
	g.bySlot[s.slot] = s
}

// pick returns where a random live session is, or nil if there is none. The caller holds g.mu until it has marked that busy.
func (g *group) pick(r *rand.Rand) **session {
	point := r.Float64() // drawn in any case, so that later draws do not depend on it
	if len(g.live) == 0 {
		return nil
	}
	return &g.live[int(point*float64(len(g.live)))]
}

// take removes and returns the session in a slot, or if that is not live, or
// slot is anySlot, a random one. It returns nil if none is live.
func (g *group) take(slot int, r *rand.Rand) *session {
	point := r.Float64()
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.bySlot[slot]
	if s == nil && len(g.live) > 0 {
		s = g.live[int(point*float64(len(g.live)))]
	}
	if s != nil {
		g.remove(s)
	}
	return s
}

const anySlot = -1

// takeIfLive removes a session, and reports whether it was live.
func (g *group) takeIfLive(s *session) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	live := g.bySlot[s.slot] == s
	if live {
		g.remove(s)
	}
	return live
}

func (g *group) remove(s *session) {
	last := g.live[len(g.live)-1]
	g.live[s.place], last.place = last, s.place
	g.live = g.live[:len(g.live)-1]
	delete(g.bySlot, s.slot)
}

// liveSessions returns the sessions that are live in any of the groups.
func liveSessions(groups []*group) (all []*session) {
	for _, g := range groups {
		g.mu.Lock()
		all = append(all, g.live...)
		g.mu.Unlock()
	}
	return all
}
