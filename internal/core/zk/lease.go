package zk

// A ZooKeeper client counts no lease. It pings three times in each timeout, and believes that it is connected
// until two thirds of one have passed since the last packet that it received. So its server counts for it (Z1):
//
//   - The session's lease is its timeout and some slack, and it has no grace period.
//   - It is renewed only if the client has been heard since it last was, or once if an answer is ready and cannot
//     otherwise be sent. Some clients say nothing while they await an answer. An event renews nothing, or a dead client would stay.
//   - A client that we have stopped reading is not silent. It is renewed while it may still believe in its connection, and then hung up on.
//   - The client is sent nothing, not even a pong, unless the lease will outlast the belief that the packet gives it.
//   - Our clock may have stopped for a while, and then the lease seems longer than it is. So each packet waits for the master's word
//     on what is left, which must have been asked for after the packet's cause came. That is a renewal, or a check, which renews nothing.
//   - The connection is closed before the lease ends, for the sake of clients that reset their timers when they send.
//
// That holds if no packet takes longer than the margin to arrive, counting any time for which our clock
// has stood still since that word was asked for. model/zookeeper.pml checks it.

import (
	"cmp"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// slack is the same as ZooKeeper's default tick, by which it too may be late to end a session.
	slack      = 2 * time.Second
	margin     = slack / 2      // for a packet's journey
	renewEvery = slack - margin // while one is unanswered, so a session lasts a whole timeout from when it was last heard
	// goodFor is for how long after its arrival the master's word is used. The reply to a slower call needs another.
	goodFor = margin / 4
	// lateAfter is for how long a packet may have lain unread, and still show by itself that its client is alive.
	lateAfter = margin / 4

	// minTimeout is ZooKeeper's default too. A third of it outlasts a failover.
	minTimeout = 2 * slack
	// A timeout is lengthened by one part in so many, which is more than clock.LessDrift takes back.
	driftParts = 25
)

// timeoutFor returns the timeout to seek for a client that has asked for one.
func timeoutFor(asked time.Duration) time.Duration {
	return min(max(asked, minTimeout), pb.MaxSessionLease)
}

func leaseFor(timeout time.Duration) time.Duration { return timeout + timeout/driftParts + slack }

// timeoutOf undoes leaseFor. The cell may have granted a shorter lease than was sought.
func timeoutOf(lease time.Duration) time.Duration {
	return (lease - slack) / (driftParts + 1) * driftParts
}

// A lease is what one connection knows of how long the master will keep its session.
type lease struct {
	timeout time.Duration // as the client is told; the first renewal fixes it
	until   clock.Instant // counted from when a KeepAlive was sent, less drift (L2)

	heard       bool          // the client has sent something since askedAt
	askedAt     clock.Instant // of the last KeepAlive, or of the Open
	waitingFrom clock.Instant // since when one has been unanswered, or zero

	// A client that has died may have left many slow requests. So its answers get one renewal, until it is heard or is seen to take them.
	isForAnswer, hasHadAnswer bool

	stamp          clock.Instant // of the last KeepAlive or check; each has a higher one
	renewal, check confirmation  // the latest of each
}

// A confirmation is the master's word on what is left of a lease.
type confirmation struct {
	askedAt, until clock.Instant
	cameAt         clock.Instant // clock.Never until the next Flush, which has a fresh time
}

func confirm(askedAt clock.Instant, left time.Duration) confirmation {
	return confirmation{askedAt, askedAt.Add(clock.LessDrift(left)), clock.Never} // mutant:Z1-extend
}

func (l *lease) hear() {
	l.heard = true
	l.noteLife()
}

func (l *lease) noteLife() {
	l.isForAnswer = false
	l.hasHadAnswer = false
}

func (l *lease) noteArrivals(now clock.Instant) {
	l.renewal.cameAt = min(l.renewal.cameAt, now)
	l.check.cameAt = min(l.check.cameAt, now)
}

func (l *lease) nextStamp(now clock.Instant) clock.Instant {
	l.stamp = max(now, l.stamp+1)
	return l.stamp
}

func (l *lease) mayAsk(now clock.Instant) bool {
	return l.waitingFrom == 0 || now.Sub(l.askedAt) >= renewEvery
}

// ask returns the stamp for a KeepAlive that is sent now.
func (l *lease) ask(now clock.Instant) int64 {
	l.heard = false
	l.askedAt = l.nextStamp(now)
	if l.waitingFrom == 0 {
		l.waitingFrom = now
	}
	return int64(l.askedAt)
}

func (l *lease) extend(sentAt clock.Instant, granted *pb.Leases) {
	length := time.Duration(granted.GetSession())
	if l.timeout == 0 {
		l.timeout = max(timeoutOf(length), time.Millisecond) // zero would say that it has expired
	}
	if sentAt > l.renewal.askedAt {
		l.renewal = confirm(sentAt, length)
	}
	l.until = max(l.until, l.renewal.until)
	l.waitingFrom = 0
	if l.renewal.askedAt < l.askedAt {
		l.waitingFrom = l.askedAt
	}
}

// belief is for how long after a packet is sent the client may think itself connected.
func (l *lease) belief() time.Duration { return l.timeout*2/3 + margin } // mutant:Z1-allowsSending

// outlastsBelief reports whether a lease that ends at some time will outlast the belief that a packet gives, if that is sent now.
func (l *lease) outlastsBelief(now, until clock.Instant) bool {
	return now.Add(l.belief()) <= until
}

// allowsSending takes the lease's stamp as it was when the packet's cause came.
func (l *lease) allowsSending(now, cameAfter clock.Instant) bool {
	for _, word := range [...]confirmation{l.renewal, l.check} {
		isFresh := word.askedAt > cameAfter && now.Sub(word.cameAt) <= goodFor // mutant:Z1-fresh
		if isFresh && l.outlastsBelief(now, min(word.until, l.until)) {        // mutant:Z1-advance
			return true
		}
	}
	return false
}

func (l *lease) isNearlyOver(now clock.Instant) bool { return now.Add(margin) >= l.until }

func (l *lease) unansweredSince() clock.Instant {
	if l.waitingFrom == 0 {
		return clock.Never
	}
	return l.waitingFrom
}

// takeLeaseFrame takes a renewal. The session caches nothing, so any invalidation can be acknowledged at once.
func (c *conn) takeLeaseFrame(f *pb.ServerFrame) {
	var acks []*pb.Ack
	for _, list := range [][]*pb.Invalidation{f.Invalidations, f.Renewal.GetUnacknowledged()} {
		for _, inv := range list {
			acks = append(acks, &pb.Ack{Epoch: inv.Epoch, Id: inv.Id})
		}
	}
	if len(acks) > 0 {
		c.front.out.ToRelay(c.id, &pb.ClientFrame{Acks: acks})
	}
	if r := f.Renewal; r != nil && clock.Instant(r.KeepAlive) <= c.lease.askedAt {
		c.lease.extend(clock.Instant(r.KeepAlive), r.Leases) // mutant:Z1-takeLeaseFrame
		c.isToldToLeave = c.isToldToLeave && c.front.cutOff
	}
}

// renew sends a KeepAlive, unless a recent one is unanswered.
func (c *conn) renew() {
	if c.lease.mayAsk(c.front.now) {
		c.front.out.ToRelay(c.id, &pb.ClientFrame{KeepAlive: c.lease.ask(c.front.now)})
	}
}

// mayAnswer reports whether a greeting, a pong or a reply may be sent now. If not, it asks for what that lacks.
func (c *conn) mayAnswer(cameAfter clock.Instant) bool {
	l, now := &c.lease, c.front.now
	isCheckSlow := c.leaseCheck.request != nil && now.Sub(c.leaseCheck.startedAt) > goodFor // a busy master renews first
	switch {
	case l.allowsSending(now, cameAfter), c.isGivenUp && l.outlastsBelief(now, l.until):
		c.isSending = true
		l.hasHadAnswer = l.isForAnswer
		return true
	case l.waitingFrom == 0 && l.outlastsBelief(now, l.until) && (!isCheckSlow || l.hasHadAnswer):
		c.checkLease(cameAfter)
	case !l.hasHadAnswer && !c.isInDoubt:
		l.isForAnswer = l.isForAnswer || l.waitingFrom == 0
		c.renew() // mutant:Z1-owed
	}
	c.wakeAtTick()
	return false
}

// mayTell is mayAnswer for an event.
func (c *conn) mayTell() bool {
	l, now := &c.lease, c.front.now
	c.eventCameAfter = cmp.Or(c.eventCameAfter, l.stamp)
	c.isSending = c.isSending || l.allowsSending(now, c.eventCameAfter) // mutant:Z1-event
	if !c.isSending && l.outlastsBelief(now, l.until) {
		c.checkLease(c.eventCameAfter)
	}
	return c.isSending
}

// checkLease asks the master what is left of the lease, by a read of nothing. If that was too little just now, it first waits.
func (c *conn) checkLease(cameAfter clock.Instant) {
	last, now := c.lease.check, c.front.now
	wasShort := last.askedAt > cameAfter && !c.lease.outlastsBelief(now, last.until)
	switch {
	case c.leaseCheck.request != nil:
	case wasShort && now.Sub(last.askedAt) < renewEvery:
		c.wakeAtTick()
	default:
		c.start(&c.leaseCheck, &pb.Request{ZkRead: &pb.ZKCall{Mount: c.front.mount, Attachment: c.attachment}})
		c.leaseCheck.startedAt = c.lease.nextStamp(now)
	}
}

func (c *conn) takeLeaseCheck(reply *pb.Reply) {
	k := &c.leaseCheck
	switch code := reply.Error.GetCode(); {
	case code == pb.Code_EXPIRED:
		c.sessionEnded()
	case code == pb.Code_OVERLOADED, reply.Zk != nil && reply.Zk.Checksum != reply.Zk.ComputeChecksum(): // S4
		k.isRefused = true
	case reply.Error != nil:
		c.close(reply.Error)
	default:
		c.lease.check = confirm(k.startedAt, time.Duration(reply.Zk.GetLease()))
		*k = call{}
	}
}

// hearPacket takes a packet as a sign of life, unless it was read late: a dead client may have left megabytes in our socket.
func (c *conn) hearPacket(cameAt clock.Instant) {
	c.stalledAt = 0
	c.isInDoubt = c.front.now.Sub(cameAt) > lateAfter
	if !c.isInDoubt {
		c.lease.hear()
	}
}

// settleDoubt lets a packet that was read late count, as soon as the client's machine answers.
func (c *conn) settleDoubt() {
	if c.isInDoubt && !c.front.out.Unreachable(c.id) {
		c.isInDoubt = false
		c.lease.hear()
	}
}

// renewUnread acts for a client whose pings are not being read, unless that is because it takes no replies (L5).
// Only a packet to a client shows that it has died, and none may be sent unasked. So this lasts only as long as the belief that the last one gave.
func (c *conn) renewUnread() {
	out, now := c.front.out, c.front.now
	if c.phase != serving || !out.Unread(c.id) || out.Backlogged(c.id) { // mutant:Z1-unread
		c.stalledAt = 0
		return
	}
	c.stalledAt = cmp.Or(c.stalledAt, now)
	if now.Sub(c.lease.askedAt) >= c.lease.timeout/4 {
		out.Hurry(c.id)
		c.lease.hear()
		c.wake()
	}
}

// isStalled reports whether an unread client had better reconnect now, while it has most of a lease in which to do so.
func (c *conn) isStalled() bool {
	return c.stalledAt != 0 && c.front.now.Sub(c.stalledAt) >= c.lease.belief()
}
