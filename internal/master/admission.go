package master

import (
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

// Everything that can hold a call back, or turn it away, for want of room. Each
// step keeps the queue of the next one short, so overload piles up at the
// proxies, where clients take turns and it costs the master nothing.
//
//	client   session/shed.go     does not send what a proxy would only shed
//	proxy    relay/admission.go  sheds what is over its bounds, or has no hope of its deadline
//	         Relay.HoldReads     passes on no reads while their answers cannot leave
//	link     welcome             gives proxies no more credit while entries wait for the log
//	arrival  admit               refuses a change past the turn's effort (effort.go),
//	                             its principal's rate (rate.go) or the room below
//	log      share.go            lets a session have only so much in the log at once
//
// The master's errOverloaded promises nothing, and the library asks again. Only
// shedding is a certain no (P8).

const (
	// Clients' changes are refused while this much is accepted and not applied.
	maxChanges     = 1 << 16
	maxChangeBytes = 64 << 20
	// changeOverhead charges each change its share of the bound, however small it is.
	changeOverhead = maxChangeBytes / maxChanges
	// The last of that room is for sessions that have none of it.
	reservedBytes = maxChangeBytes / 4

	// While more entries than this wait for the log, proxies may send no more reads, or other calls.
	readsBacklog = 2
	callsBacklog = 4
)

var errOverloaded = pb.Errorf(pb.Code_OVERLOADED, "the cell is overloaded; try again")

// welcome says what proxies may send more of. Reads are held back only by a
// backlog that they have a part in, or a flood of changes would starve them.
func (m *Master) welcome() (reads, calls bool) {
	ofReads := func(p *proposal) bool { return len(p.reads)+len(p.removals)+len(p.batch.Lost) > 0 }
	backlog := len(m.unproposed)
	return backlog <= readsBacklog || !slices.ContainsFunc(m.unproposed, ofReads), backlog <= callsBacklog
}

// admit reports whether a session's change may be accepted now, and if so charges for it.
func (m *Master) admit(sess *state.Session, ch *change) bool {
	if m.standing(sess).expiring {
		return false // when it asks again it will have expired
	}
	return m.afford(ch.command) && m.ration(sess, ch.command) && m.charge(ch)
}

// charge takes room for a client's change, if there is any.
func (m *Master) charge(ch *change) bool {
	size, token := max(ch.command.SizeVT(), changeOverhead), ch.command.Session
	room := maxChangeBytes - m.changeBytes
	if m.shares.bySession[token] != nil {
		room -= reservedBytes
	}
	if size > room {
		return false
	}
	ch.charge = size
	m.changeBytes += size
	if token != 0 { // or it opens a session
		ch.share = m.shares.charge(token, size)
	}
	return true
}

// refund gives back the room of a change that is done with.
func (m *Master) refund(ch *change) {
	m.changeBytes -= ch.charge
	if ch.share != nil {
		m.shares.refund(ch.share, ch.charge)
	}
}
