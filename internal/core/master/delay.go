package master

import (
	"maps"
	"slices"
	"time"

	"github.com/google/btree"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/lease"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// delaysAtOnce is how many lock-delays one Tick inherits, and how many it finds to be over.
// Dead sessions can leave hundreds of thousands.
const delaysAtOnce = 2048

// A lockDelay is a time for which a holder that has gone keeps others out. Unless
// a handover says how much of it is left, a new master counts it all again.
type lockDelay struct {
	until clock.Instant
	order uint64 // of those with the same until
	owner stepOwner
	end   *pb.Command
}

// lockDelays are those that are running.
type lockDelays struct {
	running *btree.BTreeG[lockDelay] // the soonest to end first
	added   uint64
	// The claims whose numbers are from inheritFrom to inheritTo may have been delayed
	// under earlier masters, and have yet to be looked at.
	inheritFrom, inheritTo uint64
	// handedOver is when some of those end, by the number of the grant.
	handedOver map[uint64]clock.Instant
	// over has the grants whose delays have left running, until the log has their ends.
	over map[uint64]bool
}

func newLockDelays(now clock.Instant, st *state.State, note []*pb.HandoverState_Delay) lockDelays {
	sooner := func(a, b lockDelay) bool { return a.until < b.until || a.until == b.until && a.order < b.order }
	d := lockDelays{
		running: btree.NewG(32, sooner), inheritTo: st.Revision(),
		handedOver: map[uint64]clock.Instant{}, over: map[uint64]bool{},
	}
	for _, delay := range note {
		d.handedOver[delay.Grant] = now.Add(time.Duration(delay.Left))
	}
	return d
}

// handOver lists for a successor the delays that end soonest. It counts the others again.
func (d *lockDelays) handOver(now clock.Instant) (note []*pb.HandoverState_Delay) {
	for _, grant := range slices.Sorted(maps.Keys(d.over)) {
		note = append(note, &pb.HandoverState_Delay{Grant: grant})
	}
	if len(note) >= lease.MaxHandedOver {
		return note[:lease.MaxHandedOver]
	}
	d.running.Ascend(func(delay lockDelay) bool {
		if grant := delay.end.EndDelay; grant != nil {
			note = append(note, &pb.HandoverState_Delay{Grant: grant.Number, Left: int64(delay.until.Sub(now))})
		}
		return len(note) < lease.MaxHandedOver
	})
	return note
}

// inherit starts some more of the delays that earlier masters left. It may start again one that
// this master has started. That is harmless: each ends late enough, and the second end does nothing.
func (d *lockDelays) inherit(now clock.Instant, st *state.State) {
	if d.inheritFrom > d.inheritTo {
		return
	}
	left := delaysAtOnce
	for c := range st.Locks.Delayed(d.inheritFrom) {
		if left == 0 {
			d.inheritFrom = c.Sequencer().Number
			return
		}
		d.addClaim(now, c)
		left--
	}
	d.inheritFrom = d.inheritTo + 1
}

func (d *lockDelays) addClaim(now clock.Instant, c *state.Claim) {
	owner, end := stepOwner{session: c.Token}, &pb.Command{EndDelay: c.Sequencer()}
	if until, ok := d.handedOver[end.EndDelay.Number]; ok {
		d.addUntil(until, owner, end)
		return
	}
	d.add(now, c.Delay, owner, end)
}

// add has a command proposed once a delay has passed on every clock, and returns when that will be.
func (d *lockDelays) add(now clock.Instant, delay time.Duration, owner stepOwner, end *pb.Command) clock.Instant {
	until := now.Add(clock.PlusDrift(delay))
	d.addUntil(until, owner, end)
	return until
}

func (d *lockDelays) addUntil(until clock.Instant, owner stepOwner, end *pb.Command) {
	d.added++
	d.running.ReplaceOrInsert(lockDelay{until, d.added, owner, end})
}

// queueEnded moves the commands of delays that are over to the queue.
func (d *lockDelays) queueEnded(now clock.Instant, queue *stepPacer) {
	for range delaysAtOnce {
		first, ok := d.running.Min()
		if !ok || now < first.until {
			return
		}
		d.running.DeleteMin()
		if grant := first.end.EndDelay; grant != nil {
			d.over[grant.Number] = true // mutant:handover-queueEnded
		}
		queue.push(first.owner, &change{command: first.end})
	}
}

// ended notes that the log has the end of a grant's delay.
func (d *lockDelays) ended(grant *pb.Sequencer) { delete(d.over, grant.Number) }
