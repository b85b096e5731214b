// Package link gathers what a master has to send to each proxy, until the end of its turn.
package link

import (
	"slices"
	"sync/atomic"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// bulkBytes is about the most that an urgent batch finds ahead of it (L5).
	bulkBytes = 512 << 10
	// smallReply is the most that may travel in an urgent batch.
	smallReply = 256
	// callerBytes is about what it takes to say whom a reply is for.
	callerBytes = 16
	// The table of a turn with up to maxKeptAnswers is used again.
	maxKeptAnswers = 50
	// Past usualShards, another is used only for each linksPerShard links. More would only make their batches smaller.
	usualShards   = 5
	linksPerShard = 6
)

// An ID names one connection from a proxy. It is never used again.
type ID uint64

// A Link is one connection from a proxy. Its shard reads it, so it changes only while the shards are stopped.
type Link struct {
	id         ID
	Shard      int    // that serves it
	ProxyID    uint64 // zero until the proxy gives it
	Closed     bool
	Renews     bool // a KeepAlive has come by it
	Tracks     bool // its proxy is sent wide invalidations by it
	Standalone bool // it was made with a proxy's certificate
	// Successor is the link that its proxy uses instead, if it is closed for that reason.
	Successor *Link
	// UnusedSince is when it came, until its proxy first sends the master something by it.
	UnusedSince clock.Instant

	// Referred counts its batches that the shard has passed to the coordinator, and has yet to get back.
	Referred int

	wide wideQueue

	// The coordinator and the shard each have their own.
	*Queue
	OfShard *Queue

	results *Queue // the coordinator's too: see ResultCallerOf
}

// A Queue gathers what is to be sent on a link.
type Queue struct {
	taken     uint32        // batches for which the proxy has yet to be given credit
	arrivedAt clock.Instant // of the last of those

	urgent *pb.Downlink   // renewals, invalidations and small replies
	full   []*pb.Downlink // urgent batches that have no more room; they are sent first
	bulk   []*pb.Downlink // answers to reads, and large replies

	renewalBytes int                      // in the urgent batch, apart from the short form
	room         int                      // left in the last of bulk
	answers      AnswerTable[*pb.Replies] // in bulk
	hasResults   bool                     // and nothing else
}

// A Caller is where a reply goes. The zero caller is the master itself.
type Caller struct {
	Link       *Link
	queue      *Queue
	client, id uint64
}

// CallerOf returns where the coordinator's reply to a call goes.
func (l *Link) CallerOf(call *pb.Call) Caller {
	return Caller{l, l.Queue, call.Client, call.Request.GetId()}
}

// ResultCallerOf is CallerOf for a change that has yet to be proposed, and will be told only its result, or to ask again.
// The commit of its entry shows that the master led after it came (L1), so its reply is kept apart from those that wait for a poll.
func (l *Link) ResultCallerOf(call *pb.Call) Caller {
	return Caller{l, l.results, call.Client, call.Request.GetId()}
}

// ShardCallerOf returns where the shard's does.
func (l *Link) ShardCallerOf(call *pb.Call) Caller {
	return Caller{l, l.OfShard, call.Client, call.Request.GetId()}
}

// The Table has the connections from proxies. Other parts queue what is to be
// sent on a link, and the table hands it all over at the end of the turn.
type Table struct {
	Open   []*Link // oldest first
	Shards int     // among which they are divided; zero is one

	byID atomic.Pointer[map[ID]*Link] // the open ones; never changed in place

	offers []*pb.Fanout // for every link
}

// Add opens a link.
func (t *Table) Add(id ID) *Link {
	links := make([]int, min(max(t.Shards, 1), max(usualShards, len(t.Open)/linksPerShard+1)))
	for _, l := range t.Open {
		if l.Shard < len(links) {
			links[l.Shard]++
		}
	}
	l := &Link{id: id, Shard: slices.Index(links, slices.Min(links)), Queue: &Queue{}, OfShard: &Queue{}, results: &Queue{hasResults: true}}
	t.Open = append(t.Open, l)
	t.index()
	return l
}

func (t *Table) index() {
	byID := make(map[ID]*Link, len(t.Open))
	for _, l := range t.Open {
		byID[l.id] = l
	}
	t.byID.Store(&byID)
}

// Find returns an open link, or nil. Any goroutine may call it, and read the link's Shard.
func (t *Table) Find(id ID) *Link {
	if byID := t.byID.Load(); byID != nil {
		return (*byID)[id]
	}
	return nil
}

// Remove closes a link, if it is open, and drops what was queued on it. Routes and callers may still point to it.
func (t *Table) Remove(id ID) {
	if l := t.Find(id); l != nil {
		l.Closed = true
		*l.Queue = Queue{}
		*l.OfShard = Queue{}
		*l.results = Queue{}
		t.Open = slices.DeleteFunc(t.Open, func(l *Link) bool { return l.Closed })
		t.index()
	}
}

// Replace closes the old link, and makes routes to it lead to the next, which it returns.
// If the next is not open, it does nothing and returns nil.
func (t *Table) Replace(old, next ID) *Link {
	from, to := t.Find(old), t.Find(next)
	if from != nil && to != nil {
		to.Renews = to.Renews || from.Renews
		t.Remove(old)
		from.Successor = to
	}
	return to
}

// WithClients counts the links, but for those with no clients, as most replicas' own are.
func (t *Table) WithClients() (n int) {
	for _, l := range t.Open {
		if l.Renews {
			n++
		}
	}
	return n
}

// A Turn is what all the batches of one Flush have in common.
type Turn struct {
	Now             clock.Instant
	Epoch, Revision uint64
	TermClock       int64
	Terms           share.Terms // B3
	// A proxy gets credit for the batches of each kind that were taken from it, if there is room for that kind.
	RoomForReads, RoomForCalls bool
}

// Flush hands over what the coordinator has queued.
func (t *Table) Flush(turn Turn, send func(to ID, batch *pb.Downlink)) {
	offers := slices.Clip(t.offers)
	t.offers = nil
	for _, l := range t.Open {
		if offers != nil {
			l.full = append(l.full, &pb.Downlink{Fanouts: offers})
		}
		if turn.RoomForCalls {
			l.giveCredit(turn.Now, false)
		}
		l.flush(l.id, &turn, send)
		l.results.flush(l.id, &turn, send)
	}
}

// FlushShard hands over what a shard has queued, and reports whether it still owes some proxy credit.
func (t *Table) FlushShard(shard int, turn Turn, send func(to ID, batch *pb.Downlink)) (owesCredit bool) {
	for _, l := range t.Open {
		if l.Shard != shard {
			continue
		}
		q := l.OfShard
		if fanouts := l.wide.take(); fanouts != nil {
			q.endUrgentBatch()
			q.full = slices.Insert(q.full, 0, &pb.Downlink{Fanouts: fanouts}) // mutant:C10-FlushShard
		}
		if turn.RoomForReads {
			q.giveCredit(turn.Now, true)
		}
		q.flush(l.id, &turn, send)
		owesCredit = owesCredit || q.taken > 0
	}
	return owesCredit
}

func (q *Queue) flush(to ID, turn *Turn, send func(to ID, batch *pb.Downlink)) {
	if q.urgent == nil && len(q.full)+len(q.bulk) == 0 {
		return
	}
	q.endUrgentBatch()
	for _, batches := range [...][]*pb.Downlink{q.full, q.bulk} {
		for _, batch := range batches {
			batch.Epoch = turn.Epoch
			batch.TermClock = turn.TermClock
			batch.Shared = turn.Terms.IsContended()
			batch.ShortQueue = turn.Terms.ShortQueue
			batch.SparedBytes = uint32(turn.Terms.SparedBytes)
			batch.RestMicros = uint32(turn.Terms.Rest.Microseconds())
			batch.Revision = turn.Revision
			batch.Results = q.hasResults
			batch.AddChecksums()
			send(to, batch)
		}
		clear(batches)
	}
	q.full = q.full[:0]
	q.bulk = q.bulk[:0]
	q.answers.Clear()
}

// Invalidate adds a session to the invalidation's one message for this proxy.
func (l *Link) Invalidate(message *pb.Invalidation, token uint64) {
	out := l.UrgentBatch()
	out.Fanouts = withCacher(out.Fanouts, message, token)
}

// Offer is Invalidate for a session that may be behind any proxy. All links share one list of those, so nothing may change it once it is flushed.
// It keeps the tokens: a proxy that told all its cachers of the name would tell one that has lost the right to read it (A2).
func (t *Table) Offer(message *pb.Invalidation, token uint64) {
	t.offers = withCacher(t.offers, message, token)
}

func withCacher(fanouts []*pb.Fanout, message *pb.Invalidation, token uint64) []*pb.Fanout {
	if n := len(fanouts); n == 0 || fanouts[n-1].Invalidation != message {
		one := &struct { // one allocation, not two
			pb.Fanout
			sessions [2]uint64
		}{}
		one.Invalidation = message
		one.Sessions = one.sessions[:0]
		fanouts = append(fanouts, &one.Fanout)
	}
	f := fanouts[len(fanouts)-1]
	f.Sessions = append(f.Sessions, token)
	return fanouts
}

// Renew queues a renewal in the long form. Any number may come in one turn, and a frame has a bound.
func (q *Queue) Renew(r *pb.SessionRenewal) {
	out := q.UrgentBatch()
	out.Renewals = append(out.Renewals, r)
	q.renewalBytes += r.SizeVT()
	if q.renewalBytes >= bulkBytes {
		q.endUrgentBatch()
	}
}

func (q *Queue) endUrgentBatch() {
	if q.urgent != nil {
		q.full, q.urgent, q.renewalBytes = append(q.full, q.urgent), nil, 0
	}
}

// UrgentBatch returns the one that is being filled.
func (q *Queue) UrgentBatch() *pb.Downlink {
	if q.urgent == nil {
		q.urgent = pb.NewDownlink(false)
	}
	return q.urgent
}

func (q *Queue) batch(bulk bool) *pb.Downlink {
	if !bulk {
		return q.UrgentBatch()
	}
	if len(q.bulk) == 0 || q.room <= 0 {
		q.bulk, q.room = append(q.bulk, pb.NewDownlink(true)), bulkBytes
	}
	return q.bulk[len(q.bulk)-1]
}

// Gone reports whether no reply can reach the caller.
func (c Caller) Gone() bool { return c.Link == nil || c.Link.Closed }

// Reply queues a reply.
func (c Caller) Reply(r *pb.Reply) {
	if !c.Gone() {
		c.address(r)
	}
}

func (c Caller) address(r *pb.Reply) *pb.Replies {
	size := r.SizeVT() + callerBytes
	isBulk := r.IsRead() || size > smallReply
	replies := c.queue.batch(isBulk).AddReply(r, c.client, c.id)
	if isBulk {
		c.queue.room -= size
	}
	return replies
}

// ReplyVersion answers a read with a version whose bytes are at the other end already.
func (c Caller) ReplyVersion(version uint64, cacheable bool) {
	c.queue.batch(true).AddVersion(c.client, c.id, version, cacheable)
	c.queue.room -= callerBytes
}

// Fail replies with an error.
func (c Caller) Fail(err *pb.Error) { c.Reply(&pb.Reply{Error: err}) }
