package master

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/share"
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
//	                             its principal's rate (rate.go) or its share of the pools below,
//	                             and a write while the disks are behind (space.go)
//	log      share.go            lets a session have only so much in the log at once
//	         throttle.go         and a principal only so much of the log's time
//
// The master's OVERLOADED promises nothing, and the library asks again. Only
// shedding is a certain no (P8).

const (
	// The sizes of the pools, which principals share by the rule of share.Fits.
	changesPoolBytes = 128 << 20
	reservePoolBytes = 32 << 20
	readsPoolBytes   = 128 << 20
	fetchesPoolBytes = 128 << 20

	// While its principal holds more than this for changes, a session may have only one
	// accepted. So a few sessions cannot take all from the others of the same principal.
	crowdedBytes = 48 << 20

	// What it takes to hold each of these, beyond its size on the wire.
	changeOverhead = 1 << 10 // the least that a change is charged
	opOverhead     = 192
	nameOverhead   = 192 // a contest, for a name that a change touches
	cacherOverhead = 32  // a session's place in a round
	readOverhead   = 256

	// While more entries than this wait for the log, proxies may send no more reads, or other calls.
	readsBacklog = 2
	callsBacklog = 4
)

var (
	errOverloaded  = pb.Errorf(pb.Code_OVERLOADED, "the cell is overloaded; try again")
	errChangesFull = poolFull(changesPoolBytes, "changes in progress")
	errReadsFull   = poolFull(readsPoolBytes, "reads and watches that wait")
	errFetchesFull = poolFull(fetchesPoolBytes, "reads that wait for the disk")
)

func poolFull(size int, of string) *pb.Error {
	return pb.Errorf(pb.Code_OVERLOADED, "this principal has used its share of the master's %d MiB for %s; try again", size>>20, of)
}

// pools account for the memory that the master holds for calls that it has yet to answer.
// An Await is not here: there is one at most for each claim, which pays for it (state/memory.go).
type pools struct {
	changes *share.Pool // accepted and not yet applied, with their invalidations
	reserve *share.Pool // the same, for those that free something or set a quota, when changes has no room
	reads   *share.Pool // that wait for a commit or a change; and removals of interests
	fetches *share.Pool // reads that wait for contents
}

func newPools() pools {
	return pools{share.NewPool(changesPoolBytes), share.NewPool(reservePoolBytes), share.NewPool(readsPoolBytes), share.NewPool(fetchesPoolBytes)}
}

// welcome says what proxies may send more of. Reads are held back only by a
// backlog that they have a part in, or a flood of changes would starve them.
func (m *Master) welcome() (reads, calls bool) {
	ofReads := func(p *proposal) bool { return len(p.reads)+len(p.removals)+len(p.batch.Lost) > 0 }
	backlog := len(m.unproposed)
	return backlog <= readsBacklog || !slices.ContainsFunc(m.unproposed, ofReads), backlog <= callsBacklog
}

// admit charges for a session's change and returns the names that it touches, or else
// returns why it must be sent again. It may replace the change with its refusal (Q2).
func (m *Master) admit(sess *state.Session, ch *change) (touches []string, again *pb.Error) {
	c, pool := ch.command, m.pools.changes
	if m.standing(sess).expiring {
		return nil, errOverloaded // when it asks again it will have expired
	}
	ch.principal, ch.size = sess.Principal(), weigh(c)
	if m.space.holdsBack(m.now, sess, c.Change) {
		m.logbook.HeldWrites++
		return nil, errDisksBehind
	}
	crowded := m.shares.bySession[c.Session] != nil && pool.Held(ch.principal) > crowdedBytes
	if crowded || !pool.Fits(ch.principal, ch.size) {
		pool = m.pools.reserve
	}
	mayUseReserve := c.Change.Frees() || c.Change.Quota != nil && sess.Admin()
	if pool == m.pools.reserve && (!mayUseReserve || !pool.Fits(ch.principal, ch.size)) {
		return nil, errChangesFull
	}
	if !m.afford(ch.principal, c) {
		return nil, errOverloaded
	}
	touches, failure := m.state.Preview(c)
	refusal, again := m.ration(sess, c, touches, failure)
	if again != nil {
		return nil, again
	}
	refusal = cmp.Or(refusal, m.space.refusal(sess, c.Change))
	if refusal != nil {
		c.Change, c.Refusal = &pb.Change{Lane: c.Change.Lane, Fingerprint: c.Change.Fingerprint}, refusal
		touches, ch.size = nil, weigh(c)
	}
	m.space.spent += ch.size
	ch.charge = pool.Force(ch.principal, ch.size)
	ch.share = m.shares.charge(c.Session, ch.size)
	return touches, nil
}

// weigh returns what a command is charged, before any invalidation.
func weigh(c *pb.Command) int {
	return max(c.SizeVT()+opOverhead*len(c.Change.GetTxn().GetOps()), changeOverhead)
}

// refund gives back the room of a change that is done with.
func (m *Master) refund(ch *change) {
	ch.charge.Release()
	if ch.share != nil {
		m.shares.refund(ch.share, ch.size)
	}
}
