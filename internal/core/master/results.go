package master

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/pb"
)

// results are what a shard has for the coordinator.
type results struct {
	referred     []arrival
	calls        []passedCall // in the order in which they came
	acknowledged []uint64     // the invalidations in which a cacher has been settled
	wideAcks     []*pb.Uplink
	calming      []string // busy names
	putOff       []putOffWatcher
	interests    []*interestGroup
	removals     []linkCall
	fetches      []*Fetch

	renewals, reads, heldWrites uint64
}

// A passedCall is a change that has been admitted, another call that is for the coordinator, or else the end of a batch of calls.
type passedCall struct {
	linkCall
	isAdmitted bool
	touches    []string  // that are to be invalidated, if so
	reply      *pb.Reply // that a change has had before, which goes the way of its first
}

type putOffWatcher struct {
	shard.Read
	until clock.Instant
}

func (r *results) hasWork() bool {
	return len(r.referred)+len(r.calls)+len(r.acknowledged)+len(r.wideAcks)+len(r.calming)+len(r.putOff)+len(r.interests)+len(r.removals)+len(r.fetches) > 0
}

func (r *results) add(more *results) {
	r.referred = append(r.referred, more.referred...)
	r.calls = append(r.calls, more.calls...)
	r.acknowledged = append(r.acknowledged, more.acknowledged...)
	r.wideAcks = append(r.wideAcks, more.wideAcks...)
	r.calming = append(r.calming, more.calming...)
	r.putOff = append(r.putOff, more.putOff...)
	r.interests = append(r.interests, more.interests...)
	r.removals = append(r.removals, more.removals...)
	r.fetches = append(r.fetches, more.fetches...)
	r.renewals += more.renewals
	r.reads += more.reads
	r.heldWrites += more.heldWrites
}

func (r *results) reset() {
	*r = results{
		referred: emptied(r.referred), calls: emptied(r.calls), acknowledged: r.acknowledged[:0], calming: emptied(r.calming),
		putOff: emptied(r.putOff), interests: emptied(r.interests), removals: emptied(r.removals), fetches: emptied(r.fetches),
		wideAcks: emptied(r.wideAcks),
	}
}

// pullResults adds what the shards have posted to the coordinator's own results, and sets the referred batches apart.
func (m *Master) pullResults() {
	r := &m.results
	for _, w := range m.workers.all {
		if w.posted.take(&m.posted) {
			r.add(&m.posted)
			m.posted.reset()
		}
	}
	for _, a := range r.referred {
		m.referred.arrivals = append(m.referred.arrivals, a)
		m.referred.isUrgent = m.referred.isUrgent || len(a.Calls) > 0 || a.hasAcksLeft()
	}
	r.referred = emptied(r.referred)
}

// takeResults acts on all that the shards have posted. They may be running.
func (m *Master) takeResults() {
	m.pullResults()
	r := &m.results
	m.diag.stats.Renewals += r.renewals
	m.diag.stats.Reads += r.reads
	m.diag.stats.HeldWrites += r.heldWrites
	m.fetches = append(m.fetches, r.fetches...)
	for i, c := range r.calls {
		m.prefetchAdmitted(r.calls, i)
		m.takeCall(c)
	}
	slices.Sort(r.acknowledged)
	m.proceed(m.invalidator.acknowledged(m.now, slices.Compact(r.acknowledged)))
	for _, up := range r.wideAcks {
		m.acknowledgeWide(up)
	}
	for _, name := range r.calming {
		m.invalidator.calm(m.now, name)
	}
	for _, w := range r.putOff {
		m.invalidator.putOff(m.now, w.until, w.Read)
	}
	for _, g := range r.interests {
		m.logInterests(g)
	}
	for _, c := range r.removals { // after the interests, so that none overtakes its own
		m.removeInterests(removal{caller: c.from.CallerOf(c.Call), session: c.Session, forgets: c.Request.Forgets})
	}
	r.reset()
}

// referredBatches wait for the shards to be stopped.
type referredBatches struct {
	arrivals []arrival
	isUrgent bool // they have more than KeepAlives and echoes, which can wait for a Tick
}

// serveReferred takes the batches that shards could not serve by themselves. They must be stopped.
func (m *Master) serveReferred() {
	for _, a := range m.referred.arrivals {
		a.link.Referred--
		m.receive(a)
	}
	m.referred = referredBatches{arrivals: emptied(m.referred.arrivals)}
}

// receive takes what a batch says of its proxy, and gives it back to its shard unless it must wait for a roster.
func (m *Master) receive(a arrival) {
	if !m.AreShardsStopped() {
		panic("master: a link would change while the shards run")
	}
	if a.link.Closed {
		return
	}
	if a.link.Standalone {
		a.Unread = slices.DeleteFunc(a.Unread, func(token uint64) bool { return isAdmin(&m.state.View, token) })
	}
	m.noteFirstUse(a.link)
	if !m.invalidator.wide.HasIdentified(a.link, a.Uplink) {
		m.invalidator.wide.Identify(a.link, a.Uplink)
		a.link.Tracks = true
		m.workers.askToFlush()
	}
	if m.admitOrHold(a) {
		m.serve(a)
	}
}

func (m *Master) serve(a arrival) {
	w := m.workers.all[a.link.Shard]
	if a.hasAcksLeft() {
		w.takeAcks(a)
		m.acknowledgeWide(a.Uplink)
	}
	w.accept(a, m.sessions.Receive(a.at, a.link, a.Uplink))
}
