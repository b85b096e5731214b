package master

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

// A LinkID names one connection from a proxy. It is never used again.
type LinkID uint64

// A link gathers what is to be sent to one proxy.
type link struct {
	id         LinkID
	proxyID    uint64 // zero until the proxy gives it
	closed     bool
	renews     bool // a KeepAlive has come by it
	standalone bool // it was made with a proxy's certificate
	// successor is the link that its proxy uses instead, if it is closed for that reason.
	successor *link

	full         []*pb.Downlink // urgent batches that have no more room; they are sent first
	renewalBytes int            // in the urgent batch, apart from the short form

	urgent  *pb.Downlink   // renewals, invalidations and small replies
	bulk    []*pb.Downlink // answers to reads, and large replies
	room    int            // left in the last of bulk
	answers map[answerKey]*pb.Replies

	takenReads, takenCalls uint32 // batches for which the proxy has yet to be given credit
}

func (l *link) proxy() proxyKey {
	if l.proxyID == 0 { // mutant:contact-proxy
		return proxyKey{link: l}
	}
	return proxyKey{id: l.proxyID}
}

// A caller is where a reply goes. The zero caller is the master itself.
type caller struct {
	link       *link
	client, id uint64
}

// The linkTable has the connections from proxies. Other parts queue what is to be
// sent on a link, and the table hands it all over at the end of the turn.
type linkTable struct {
	open []*link // oldest first
}

func (t *linkTable) add(id LinkID) *link {
	l := &link{id: id, answers: map[answerKey]*pb.Replies{}}
	t.open = append(t.open, l)
	return l
}

// find returns an open link, or nil.
func (t *linkTable) find(id LinkID) *link {
	for _, l := range t.open {
		if l.id == id {
			return l
		}
	}
	return nil
}

// remove closes a link, if it is open, and drops what was queued on it. Routes and callers may still point to it.
func (t *linkTable) remove(id LinkID) {
	if l := t.find(id); l != nil {
		*l = link{closed: true, proxyID: l.proxyID}
		t.open = slices.DeleteFunc(t.open, func(l *link) bool { return l.closed })
	}
}

// replace closes the old link, and makes routes to it lead to the next, which it returns.
// If the next is not open, it does nothing and returns nil.
func (t *linkTable) replace(old, next LinkID) *link {
	from, to := t.find(old), t.find(next)
	if from != nil && to != nil {
		to.renews = to.renews || from.renews
		t.remove(old)
		from.successor = to
	}
	return to
}

// withClients counts the links, but for those with no clients, as most replicas' own are.
func (t *linkTable) withClients() (n int) {
	for _, l := range t.open {
		if l.renews {
			n++
		}
	}
	return n
}

// grantCredit lets each proxy send as many more batches of reads, or of other calls, as were taken from it.
func (t *linkTable) grantCredit(reads, calls bool) {
	for _, l := range t.open {
		if l.takenReads > 0 && reads {
			l.batch(true).Taken, l.takenReads = l.takenReads, 0
		}
		if l.takenCalls > 0 && calls {
			l.batch(false).Taken, l.takenCalls = l.takenCalls, 0
		}
	}
}

// flush hands over all that is queued. Shared tells the proxies that several principals are calling (B3).
func (t *linkTable) flush(epoch, revision uint64, shared bool, send func(to LinkID, batch *pb.Downlink)) {
	for _, l := range t.open {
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
		l.answers = emptiedMap(l.answers)
	}
}

func (l *link) sender(token uint64) sender { return sender{token: token, standalone: l.standalone} }

// invalidate adds a session to the invalidation's one message for this proxy.
func (l *link) invalidate(message *pb.Invalidation, token uint64) {
	out := l.urgentBatch()
	if n := len(out.Fanouts); n == 0 || out.Fanouts[n-1].Invalidation != message {
		out.Fanouts = append(out.Fanouts, &pb.Fanout{Invalidation: message})
	}
	f := out.Fanouts[len(out.Fanouts)-1]
	f.Sessions = append(f.Sessions, token)
}

// renew queues a renewal in the long form. Any number may come in one turn, and a frame has a bound.
func (l *link) renew(r *pb.SessionRenewal) {
	out := l.urgentBatch()
	out.Renewals = append(out.Renewals, r)
	l.renewalBytes += r.SizeVT()
	if l.renewalBytes >= bulkBytes {
		l.endUrgentBatch()
	}
}

func (l *link) endUrgentBatch() {
	if l.urgent != nil {
		l.full, l.urgent, l.renewalBytes = append(l.full, l.urgent), nil, 0
	}
}

func (l *link) urgentBatch() *pb.Downlink {
	if l.urgent == nil {
		l.urgent = &pb.Downlink{Renewed: &pb.KeepAlives{}}
	}
	return l.urgent
}

func (l *link) batch(bulk bool) *pb.Downlink {
	if !bulk {
		return l.urgentBatch()
	}
	if len(l.bulk) == 0 || l.room <= 0 {
		l.bulk, l.room = append(l.bulk, &pb.Downlink{Bulk: true, Versions: &pb.Versions{}}), bulkBytes
	}
	return l.bulk[len(l.bulk)-1]
}

func (c caller) gone() bool { return c.link == nil || c.link.closed }

// reply queues a reply, and returns it for others on the link to join.
func (c caller) reply(r *pb.Reply) *pb.Replies {
	if c.gone() {
		return nil
	}
	one := &struct { // one allocation, not three
		pb.Replies
		client, id [1]uint64
	}{client: [1]uint64{c.client}, id: [1]uint64{c.id}}
	replies := &one.Replies
	replies.Reply, replies.Clients, replies.Ids = r, one.client[:], one.id[:]
	size := replies.SizeVT()
	batch := c.link.batch(r.Answer != nil || size > smallReply)
	batch.Replies = append(batch.Replies, replies)
	if batch.Bulk {
		c.link.room -= size
	}
	return replies
}

// replyVersion answers a read with a version whose bytes are at the other end already.
func (c caller) replyVersion(version uint64, cacheable bool) {
	const size = 16
	v := c.link.batch(true).Versions
	v.Clients, v.Ids = append(v.Clients, c.client), append(v.Ids, c.id)
	v.Versions, v.Cacheable = append(v.Versions, version), append(v.Cacheable, cacheable)
	c.link.room -= size
}

func (c caller) join(r *pb.Replies) {
	r.Clients, r.Ids = append(r.Clients, c.client), append(r.Ids, c.id)
}

func (c caller) fail(err *pb.Error) { c.reply(&pb.Reply{Error: err}) }

// replaceWith gives up a caller's wait for a reply to another with the same request.
// The later need not be the live one: a proxy repeats the calls of connections
// that it does not know to be dead. So the earlier is told to ask again.
func (c caller) replaceWith(to caller) caller {
	if c != to {
		c.fail(errOverloaded)
	}
	return to
}
