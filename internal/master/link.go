package master

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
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
	id      LinkID
	proxyID uint64 // zero until the proxy gives it
	closed  bool
	renews  bool // a KeepAlive has come by it
	// successor is the link that its proxy uses instead, if it is closed for that reason.
	successor *link

	urgent  *pb.Downlink   // renewals, invalidations and small replies
	bulk    []*pb.Downlink // answers to reads, and large replies
	room    int            // left in the last of bulk
	answers map[answerKey]*pb.Replies

	takenReads, takenCalls uint32 // batches for which the proxy has yet to be given credit
}

func (l *link) proxy() proxyKey {
	if l.proxyID == 0 {
		return proxyKey{link: l}
	}
	return proxyKey{id: l.proxyID}
}

// A caller is where a reply goes. The zero caller is the master itself.
type caller struct {
	link       *link
	client, id uint64
}

// LinkUp notes a new connection from a proxy.
func (m *Master) LinkUp(now clock.Instant, id LinkID) {
	m.now = now
	l := &link{id: id, answers: map[answerKey]*pb.Replies{}}
	m.links = append(m.links, l)
	m.repeatInvalidations(l)
}

// LinkDown notes its end, which says nothing about the sessions behind it (L4).
func (m *Master) LinkDown(id LinkID) {
	if l := m.link(id); l != nil {
		*l = link{closed: true, proxyID: l.proxyID}
		m.links = slices.DeleteFunc(m.links, func(l *link) bool { return l.closed })
	}
}

// ReplaceLink ends a link, if it is still open, whose proxy has turned to another. Its sessions are found there
// from now on, and are told again what they have yet to acknowledge. The proxy repeats their calls itself.
func (m *Master) ReplaceLink(old, next LinkID) {
	from, to := m.link(old), m.link(next)
	if to == nil {
		return
	}
	if from != nil {
		to.renews = to.renews || from.renews
		m.LinkDown(old)
		from.successor = to
	}
	for _, r := range m.rounds {
		for _, c := range r.cachers[:min(r.told, len(r.cachers))] {
			if st := m.standing(c.session); m.now < c.until && st.reachable() && st.route == to {
				to.invalidate(r, c.session)
			}
		}
		m.broadcast(r, to)
	}
}

func (m *Master) link(id LinkID) *link {
	for _, l := range m.links {
		if l.id == id {
			return l
		}
	}
	return nil
}

// Flush hands over what is to be sent, and reports whether another would have more.
func (m *Master) Flush(send func(to LinkID, batch *pb.Downlink)) (more bool) {
	more = m.serveCrowds()
	clear(m.listings)
	m.effort.endTurn(m.now)
	m.questions, m.musters.enlisted = 0, 0
	reads, calls := m.welcome()
	shared := m.effort.callers.Several(m.now)
	for _, l := range m.links {
		l.credit(reads, calls)
		if l.urgent != nil {
			l.urgent.Epoch, l.urgent.Shared = m.epoch, shared
			send(l.id, l.urgent)
		}
		for _, batch := range l.bulk {
			batch.Epoch, batch.Shared = m.epoch, shared
			send(l.id, batch)
		}
		l.urgent, l.bulk = nil, nil
		l.forgetAnswers()
	}
	return more
}

// forgetAnswers keeps the map's room only while it is well used, since clearing costs as much as the room.
func (l *link) forgetAnswers() {
	const wellUsed = 16
	if len(l.answers) >= wellUsed {
		clear(l.answers)
	} else if len(l.answers) > 0 {
		l.answers = map[answerKey]*pb.Replies{}
	}
}

func (l *link) credit(reads, calls bool) {
	if l.takenReads > 0 && reads {
		l.batch(true).Taken, l.takenReads = l.takenReads, 0
	}
	if l.takenCalls > 0 && calls {
		l.batch(false).Taken, l.takenCalls = l.takenCalls, 0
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
	if batch.Replies = append(batch.Replies, replies); batch.Bulk {
		c.link.room -= size
	}
	return replies
}

// confirm answers a read with a version whose bytes are at the other end already.
func (c caller) confirm(version uint64, cacheable bool) {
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

// yield gives up a caller's wait for a reply to another with the same request.
// The later need not be the live one: a proxy repeats the calls of connections
// that it does not know to be dead. So the earlier is told to ask again.
func (c caller) yield(to caller) caller {
	if c != to {
		c.fail(errOverloaded)
	}
	return to
}
