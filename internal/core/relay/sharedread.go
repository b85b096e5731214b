package relay

// When a popular file changes, all its watchers ask the same question. The relay takes one such read to the master,
// and gives its answer to the others (C11). That is right for a read that
//
//   - came here before the one that was sent, so the answer is not from before it began (P4);
//   - is the same principal's, since rights belong to principals (A1);
//   - has a committed interest, if the answer gives leave to cache (C1). The master has said so before, and by itself
//     drops an interest only while the name is absent. So it is enough that the file has existed ever since.
//
// Any other goes to the master by itself, as all do after an error, which may be the one session's.

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/prefetch"
)

const (
	// Sharing costs a read up to one more round trip, so it is only for a name in which so many here are interested.
	defaultShareFrom = 8
	// A client with more calls than this shares none, lest others wait behind its backlog.
	maxSharersCalls = 64
)

// A question is all that decides the answer to a read of a file.
type question struct {
	name, principal string
	role            pb.Principal_Role
	known           uint64
	wait, statOnly  bool
}

// A sharedRead is a question that one call has taken to the master, and the other calls that wait for it.
type sharedRead struct {
	question question
	uplink   uint64        // its number
	firstAt  clock.Instant // when it was first asked
	asked    *call
	waiting  []waitingRead
	pruneAt  int // the length at which to drop those whose clients have left

	hasLatecomers bool // and so it is among the uplink's unasked
}

type waitingRead struct {
	callRef
	arrivedAt event
}

// call returns the call, or nil if it has been answered or its client has left.
func (w waitingRead) call() *call {
	if k := w.client.findCall(w.id); k != nil && k.arrivedAt == w.arrivedAt {
		return k
	}
	return nil
}

func (s *sharedRead) add(c *client, k *call) {
	if len(s.waiting) >= s.pruneAt {
		s.prune()
	}
	s.waiting = append(s.waiting, waitingRead{callRef{c, k.Id}, k.arrivedAt})
}

func (s *sharedRead) prune() {
	s.waiting = slices.DeleteFunc(s.waiting, func(w waitingRead) bool { return w.client.hasLeft })
	s.pruneAt = 2*len(s.waiting) + minPruned
}

// ShareReadsFrom is for tests with few clients: it sets how many must be interested in a name for its reads to be shared.
func (r *Relay) ShareReadsFrom(clients int) { r.shareFrom = clients }

// forward queues a call for the master, unless it can wait for another's answer.
func (r *Relay) forward(c *client, k *call) {
	k.shared = nil
	k.others = 0
	if k.Feed != nil && r.shareFeed(c, k) {
		return
	}
	if r.uplink.master != "" && r.mayShare(c, k) {
		read := k.Read
		q := question{read.Name, c.principal.GetName(), c.principal.GetRole(), read.Known, read.Wait, read.StatOnly} // mutant:C11-question
		if s := r.uplink.sharedReads[q]; s != nil {
			s.add(c, k)
			if !q.wait { // watchers come one by one for as long as they are being told: see noteAllTold
				r.uplink.noteLatecomer(s)
			}
			return
		}
		k.shared = &sharedRead{question: q, uplink: r.uplink.number, firstAt: r.now, asked: k}
		r.uplink.sharedReads[q] = k.shared
	}
	r.uplink.queueCall(r.now, c, k)
}

// mayShare reports whether a call is a live session's read of a popular file that it has cached before.
func (r *Relay) mayShare(c *client, k *call) bool {
	read := k.Read
	if read.GetInterest() == 0 || read.First {
		return false
	}
	if r.now >= c.leaseUntil || c.calls.len() > maxSharersCalls {
		return false
	}
	key := pb.InterestKey(r.id, read.Name)
	if len(r.interests.byKey[key]) < cmp.Or(r.shareFrom, defaultShareFrom) || r.confirmedAt(c, key, read) == 0 {
		return false
	}
	if k.IsAltered() { // the master will not see it (S4)
		return false
	}
	_, isListing := name.Parse(read.Name)
	return !isListing
}

// confirmedAt returns a version that a name had while the interest of a read was committed, or zero.
func (r *Relay) confirmedAt(c *client, key uint64, read *pb.Read) uint64 {
	if in := r.interests.find(c, key); in != nil && in.number == read.Interest { // mutant:C11-confirmedAt
		return in.version
	}
	return 0
}

// finishShared takes the reply to a call for which others may wait. It is nil if the call's client has left.
func (r *Relay) finishShared(sent *call, reply *pb.Reply) {
	if sent.Feed != nil {
		r.finishFeed(sent, reply)
	}
	s := sent.shared
	if s == nil || s.uplink != r.uplink.number {
		return
	}
	earlier := s.take(func(w waitingRead) bool {
		return reply != nil && w.arrivedAt < sent.arrivedAt // mutant:C11-finishShared
	})
	r.sendNewest(s)
	link, key := r.uplink.number, pb.InterestKey(r.id, s.question.name)
	finish := r.answerCaller
	if s.question.wait {
		finish = r.answerWatcher
	}
	send := func(i int) {
		for _, next := range prefetch.Next(earlier, i) {
			prefetch.Object(next.client)
		}
		for _, next := range prefetch.Next(earlier, i) {
			prefetch.Object(next.client.findCall(next.id))
		}
		c, k := earlier[i].client, earlier[i].call()
		switch {
		case k == nil, r.uplink.number != link: // then it has been sent again, and must have only one reply
		case suitsAnother(reply.Answer, r.confirmedAt(c, key, k.Read)):
			r.stats.SharedReads++
			finish(c, k, reply)
		default:
			k.queuedAt = r.now
			r.uplink.queueCall(r.now, c, k)
		}
	}
	if s.question.wait {
		r.fanouts.startNews(len(earlier), func(i int) *client { return earlier[i].client }, send)
	} else {
		r.fanouts.startCalls(len(earlier), send)
	}
}

// suitsAnother reports whether an answer, which may be nil, will do for a session whose interest was confirmed at a version.
func suitsAnother(a *pb.Answer, confirmedAt uint64) bool {
	switch {
	case a == nil:
		return false
	case !a.Cacheable:
		return true
	case a.Stat != nil:
		return a.Stat.Instance <= confirmedAt // both are revisions // mutant:C11-suitsAnother
	}
	return a.Version != 0 && a.Version == confirmedAt
}

// sendNewest sends the waiting read that came last, whose answer will do for all the others.
func (r *Relay) sendNewest(s *sharedRead) {
	for len(s.waiting) > 0 {
		newest := slices.MaxFunc(s.waiting, func(a, b waitingRead) int { return cmp.Compare(a.arrivedAt, b.arrivedAt) })
		s.waiting = slices.DeleteFunc(s.waiting, func(w waitingRead) bool { return w == newest })
		if k := newest.call(); k != nil {
			k.shared = s
			s.asked = k
			k.others = uint32(len(s.waiting))
			k.queuedAt = r.now
			r.uplink.queueCall(r.now, newest.client, k)
			return
		}
		s.prune()
	}
	if r.uplink.sharedReads[s.question] == s {
		delete(r.uplink.sharedReads, s.question)
	}
}

// waited returns how long a watcher's question had been open when the call was queued. The master puts it off for that much less.
func (k *call) waited() time.Duration {
	if k.shared == nil || !k.shared.question.wait {
		return 0
	}
	return k.queuedAt.Sub(k.shared.firstAt)
}

// noteLatecomer notes that a read has come too late for the answer that is on its way.
func (u *uplink) noteLatecomer(s *sharedRead) {
	if !s.hasLatecomers {
		s.hasLatecomers = true
		u.unasked = append(u.unasked, s)
	}
}

// noteAllTold takes a name whose wide invalidation is being acknowledged. Its watchers have all asked by
// now, and the master will hold a question for them beside the first, so that both are answered at the commit.
func (u *uplink) noteAllTold(name string) {
	var asking []*sharedRead
	for q, s := range u.sharedReads {
		if q.name == name && len(s.waiting) > 0 {
			asking = append(asking, s)
		}
	}
	slices.SortFunc(asking, func(a, b *sharedRead) int { return cmp.Compare(a.asked.arrivedAt, b.asked.arrivedAt) })
	for _, s := range asking {
		u.noteLatecomer(s)
	}
}

// askForLatecomers has the reads that came after one was sent share a question of their own, so that they
// take one round trip and not two. While the first is still queued here the master is behind, and they go on gathering.
func (r *Relay) askForLatecomers() {
	u := &r.uplink
	for _, s := range u.unasked {
		s.hasLatecomers = false
		if u.sharedReads[s.question] != s || !s.asked.sent {
			continue
		}
		next := &sharedRead{question: s.question, uplink: s.uplink, firstAt: s.firstAt}
		next.waiting = s.take(func(w waitingRead) bool { return w.arrivedAt > s.asked.arrivedAt })
		u.sharedReads[s.question] = next
		r.sendNewest(next)
	}
	u.unasked = nil
}

// take removes some of the waiting reads, and returns them.
func (s *sharedRead) take(wanted func(waitingRead) bool) (taken []waitingRead) {
	s.waiting = slices.DeleteFunc(s.waiting, func(w waitingRead) bool {
		isWanted := wanted(w)
		if isWanted {
			taken = append(taken, w)
		}
		return isWanted
	})
	return taken
}

// sharedCalls returns, in order, the client's calls for which others may wait.
func (c *client) sharedCalls() (calls []*call) {
	for _, k := range c.calls.all() {
		if k.shared != nil || k.Feed != nil {
			calls = append(calls, k)
		}
	}
	slices.SortFunc(calls, func(a, b *call) int { return cmp.Compare(a.arrivedAt, b.arrivedAt) })
	return calls
}
