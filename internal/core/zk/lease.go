package zk

// A ZooKeeper client counts no lease. It pings three times in each timeout, and believes that it is connected
// until two thirds of one have passed since the last packet that it received. So its server counts for it (Z1):
//
//   - The session's lease is its timeout and some slack, and it has no grace period.
//   - It is renewed only if the client has been heard since it last was.
//   - The client is sent nothing, not even a pong, unless the lease will outlast the belief that the packet gives it.
//   - Our clock may have stopped for a while, and then the lease seems longer than it is. So a pong or a reply
//     also waits for a renewal that was asked for after its request came. An event cannot, since that would renew a silent client.
//   - The connection is closed before the lease ends, for the sake of clients that reset their timers when they send.
//
// That holds if no packet takes longer than the margin to arrive, counting any time for which our clock
// has stood still since its renewal was asked for. model/zookeeper.pml checks it.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// slack is the same as ZooKeeper's default tick, by which it too may be late to end a session.
	slack      = 2 * time.Second
	margin     = slack / 2      // for a packet's journey
	renewEvery = slack - margin // while one is unanswered, so a session lasts a whole timeout from when it was last heard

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
	renewed     clock.Instant // the askedAt of the last that was answered
	waitingFrom clock.Instant // since when one has been unanswered, or zero
}

func (l *lease) isDue(now clock.Instant) bool {
	return l.heard && (l.waitingFrom == 0 || now.Sub(l.askedAt) >= renewEvery) // mutant:Z1-heard
}

// ask returns the stamp for a KeepAlive that is sent now.
func (l *lease) ask(now clock.Instant) int64 {
	l.heard = false
	l.askedAt = max(now, l.askedAt+1)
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
	l.until = max(l.until, sentAt.Add(clock.LessDrift(length))) // mutant:Z1-extend
	l.renewed = max(l.renewed, sentAt)
	l.waitingFrom = 0
	if l.renewed < l.askedAt {
		l.waitingFrom = l.askedAt
	}
}

func (l *lease) allowsSending(now clock.Instant) bool {
	return now.Add(l.timeout*2/3+margin) <= l.until // mutant:Z1-allowsSending
}

// allowsAnswer reports whether there has been a renewal for a request, given askedAt as it was when that came.
func (l *lease) allowsAnswer(cameAfter clock.Instant) bool { return l.renewed > cameAfter }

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
	}
}
