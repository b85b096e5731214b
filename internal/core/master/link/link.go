// Package link gathers what a master has to send to each proxy, until the end of its turn.
package link

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// bulkBytes is about the most that an urgent batch finds ahead of it (L5).
	bulkBytes = 512 << 10
	// smallReply is the most that may travel in an urgent batch.
	smallReply = 256
)

// An ID names one connection from a proxy. It is never used again.
type ID uint64

// A Link gathers what is to be sent to one proxy.
type Link struct {
	id         ID
	ProxyID    uint64 // zero until the proxy gives it
	Closed     bool
	Renews     bool // a KeepAlive has come by it
	Standalone bool // it was made with a proxy's certificate
	// Successor is the link that its proxy uses instead, if it is closed for that reason.
	Successor *Link

	full         []*pb.Downlink // urgent batches that have no more room; they are sent first
	renewalBytes int            // in the urgent batch, apart from the short form

	urgent  *pb.Downlink   // renewals, invalidations and small replies
	bulk    []*pb.Downlink // answers to reads, and large replies
	room    int            // left in the last of bulk
	answers AnswerTable[*pb.Replies]

	TakenReads, TakenCalls uint32 // batches for which the proxy has yet to be given credit
}

// Proxy says which proxy the link is from.
func (l *Link) Proxy() ProxyKey {
	if l.ProxyID == 0 { // mutant:contact-proxy
		return ProxyKey{link: l}
	}
	return ProxyKey{ID: l.ProxyID}
}

// A Caller is where a reply goes. The zero caller is the master itself.
type Caller struct {
	Link       *Link
	client, id uint64
}

// CallerOf returns where the reply to a call goes.
func (l *Link) CallerOf(call *pb.Call) Caller { return Caller{l, call.Client, call.Request.GetId()} }

// The Table has the connections from proxies. Other parts queue what is to be
// sent on a link, and the table hands it all over at the end of the turn.
type Table struct {
	Open []*Link // oldest first
}

// Add opens a link.
func (t *Table) Add(id ID) *Link {
	l := &Link{id: id, answers: AnswerTable[*pb.Replies]{}}
	t.Open = append(t.Open, l)
	return l
}

// Find returns an open link, or nil.
func (t *Table) Find(id ID) *Link {
	for _, l := range t.Open {
		if l.id == id {
			return l
		}
	}
	return nil
}

// Remove closes a link, if it is open, and drops what was queued on it. Routes and callers may still point to it.
func (t *Table) Remove(id ID) {
	if l := t.Find(id); l != nil {
		*l = Link{Closed: true, ProxyID: l.ProxyID}
		t.Open = slices.DeleteFunc(t.Open, func(l *Link) bool { return l.Closed })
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

// GrantCredit lets each proxy send as many more batches of reads, or of other calls, as were taken from it.
func (t *Table) GrantCredit(reads, calls bool) {
	for _, l := range t.Open {
		if l.TakenReads > 0 && reads {
			l.batch(true).Taken, l.TakenReads = l.TakenReads, 0
		}
		if l.TakenCalls > 0 && calls {
			l.batch(false).Taken, l.TakenCalls = l.TakenCalls, 0
		}
	}
}

// Flush hands over all that is queued. Shared tells the proxies that several principals are calling (B3).
func (t *Table) Flush(epoch, revision uint64, shared bool, send func(to ID, batch *pb.Downlink)) {
	for _, l := range t.Open {
		l.endUrgentBatch()
		for _, batch := range l.full {
			batch.Epoch, batch.Shared = epoch, shared
			batch.Revision = revision
			send(l.id, batch)
		}
		for _, batch := range l.bulk {
			batch.Epoch, batch.Shared = epoch, shared
			batch.Revision = revision
			send(l.id, batch)
		}
		l.full, l.bulk = slices.Delete(l.full, 0, len(l.full)), nil
		l.answers = l.answers.Emptied()
	}
}

// Invalidate adds a session to the invalidation's one message for this proxy.
func (l *Link) Invalidate(message *pb.Invalidation, token uint64) {
	out := l.UrgentBatch()
	if n := len(out.Fanouts); n == 0 || out.Fanouts[n-1].Invalidation != message {
		out.Fanouts = append(out.Fanouts, &pb.Fanout{Invalidation: message})
	}
	f := out.Fanouts[len(out.Fanouts)-1]
	f.Sessions = append(f.Sessions, token)
}

// Renew queues a renewal in the long form. Any number may come in one turn, and a frame has a bound.
func (l *Link) Renew(r *pb.SessionRenewal) {
	out := l.UrgentBatch()
	out.Renewals = append(out.Renewals, r)
	l.renewalBytes += r.SizeVT()
	if l.renewalBytes >= bulkBytes {
		l.endUrgentBatch()
	}
}

func (l *Link) endUrgentBatch() {
	if l.urgent != nil {
		l.full, l.urgent, l.renewalBytes = append(l.full, l.urgent), nil, 0
	}
}

// UrgentBatch returns the one that is being filled.
func (l *Link) UrgentBatch() *pb.Downlink {
	if l.urgent == nil {
		l.urgent = &pb.Downlink{Renewed: &pb.KeepAlives{}}
	}
	return l.urgent
}

func (l *Link) batch(bulk bool) *pb.Downlink {
	if !bulk {
		return l.UrgentBatch()
	}
	if len(l.bulk) == 0 || l.room <= 0 {
		l.bulk, l.room = append(l.bulk, &pb.Downlink{Bulk: true, Versions: &pb.Versions{}}), bulkBytes
	}
	return l.bulk[len(l.bulk)-1]
}

// Gone reports whether no reply can reach the caller.
func (c Caller) Gone() bool { return c.Link == nil || c.Link.Closed }

// Reply queues a reply.
func (c Caller) Reply(r *pb.Reply) {
	if !c.Gone() {
		c.Link.queue(c.Address(r))
	}
}

// An Addressed is a reply that is ready to be queued. The zero value is none.
type Addressed struct {
	replies *pb.Replies
	size    int
	bulk    bool
}

// Address addresses a reply to the caller. It does not touch the link, so a shard may call it.
func (c Caller) Address(r *pb.Reply) Addressed {
	one := &struct { // one allocation, not three
		pb.Replies
		client, id [1]uint64
	}{client: [1]uint64{c.client}, id: [1]uint64{c.id}}
	replies := &one.Replies
	replies.Reply, replies.Clients, replies.Ids = r, one.client[:], one.id[:]
	size := replies.SizeVT()
	return Addressed{replies, size, r.IsRead() || size > smallReply}
}

func (l *Link) queue(a Addressed) {
	batch := l.batch(a.bulk)
	batch.Replies = append(batch.Replies, a.replies)
	if a.bulk {
		l.room -= a.size
	}
}

// ReplyVersion answers a read with a version whose bytes are at the other end already.
func (c Caller) ReplyVersion(version uint64, cacheable bool) {
	const size = 16
	v := c.Link.batch(true).Versions
	v.Clients, v.Ids = append(v.Clients, c.client), append(v.Ids, c.id)
	v.Versions, v.Cacheable = append(v.Versions, version), append(v.Cacheable, cacheable)
	c.Link.room -= size
}

// Fail replies with an error.
func (c Caller) Fail(err *pb.Error) { c.Reply(&pb.Reply{Error: err}) }

// A ProxyKey says which proxy a link is from. A proxy of an earlier release gives
// no id, so its link stands for it. The zero key is that of no link.
type ProxyKey struct {
	ID   uint64
	link *Link // nil unless id is zero
}

// SendWide implements wide.Link.
func (l *Link) SendWide(f *pb.Fanout) {
	out := l.UrgentBatch()
	out.Fanouts = append(out.Fanouts, f)
}
