package zk

// A client may send many requests without waiting, and they must take effect in order. The cell keeps no order
// among a session's calls, so a connection has only one at a time (Z3). That has all the writes at the head
// of its queue, which succeed or fail one by one, or else all the reads, which are answered as of one zxid.
//
// A ping is a request like any other, and is answered in its turn: some libraries match answers only by their order.

import (
	"errors"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxRunCost bounds a run of several requests. It is far below the cell's limits, so that other sessions get their turns.
const maxRunCost = 256 << 10

var errBadReply = errors.New("the master's reply does not fit its call")

// A call is a request to the master, until it is answered. The zero call is none.
type call struct {
	request   *pb.Request
	run       int // how many of the client's requests it is for
	startedAt clock.Instant
	sentAt    clock.Instant
	isRefused bool // for now, so it must be sent again
}

func (k *call) unansweredSince() clock.Instant {
	if k.request == nil {
		return clock.Never
	}
	return k.startedAt
}

func (k *call) isAnsweredBy(reply *pb.Reply) bool {
	return k.request != nil && k.request.Id == reply.Id
}

func (c *conn) start(k *call, r *pb.Request) {
	c.lastID++
	r.Id = c.lastID
	if r.Open == nil {
		r.Checksum = r.ComputeChecksum()
	}
	*k = call{request: r, startedAt: c.front.now}
	c.send(k)
}

func (c *conn) send(k *call) {
	k.sentAt = c.front.now
	k.isRefused = false
	c.front.out.ToRelay(c.id, &pb.ClientFrame{Requests: []*pb.Request{k.request}})
}

func (c *conn) sendIfDue(k *call) {
	switch {
	case !k.isRefused:
	case c.front.now.Sub(k.sentAt) < TickEvery:
		c.wakeAtTick()
	default:
		c.send(k)
	}
}

// A class says how a request is answered. Only those of one class share a call.
type class uint8

const (
	local class = iota // by the front alone
	read
	write
	closing
)

func (q *request) class() class {
	if q.Refusal != pb.ZKCode_ZK_OK {
		return local
	}
	switch q.Opcode {
	case jute.OpClose:
		return closing
	case jute.OpSync: // it needs only the present zxid
		return read
	default:
	}
	switch {
	case len(q.Ops) == 0:
		return local
	case q.Ops[0].Kind < pb.ZKOp_EXISTS:
		return write
	}
	return read
}

// dispatch answers requests until it comes to one that needs the master, and starts that call.
func (c *conn) dispatch() {
	for c.phase == serving && c.call.request == nil && c.answered < len(c.queue) { // mutant:Z3-dispatch
		if c.note.isAwaited || c.answered > 0 && c.queue[c.answered-1].endsConnection() {
			return
		}
		q := c.queue[c.answered]
		c.pendWatch(q)
		switch class := q.class(); {
		case class == local:
			c.answerLocally(q)
			c.answered++
		case class == closing && c.answered > 0 && len(c.watches) > 0 && !c.hasHungUp: // mutant:Z4-close
			return // the earlier replies may need events, which a closed session cannot ask for
		case class == closing:
			c.start(&c.call, &pb.Request{Change: pb.ZKClose(c.attachment)})
		case c.isBacklogged():
			c.wakeAtTick()
			return
		case !c.mayAsk(q):
			c.awaitStream()
			return
		case class == read && !c.reserveForRead(q):
			return
		default:
			c.startRun(class)
		}
	}
}

// isBacklogged also notes the end of a backlog, which shows that the client is alive.
func (c *conn) isBacklogged() bool {
	was := c.wasBacklogged
	c.wasBacklogged = c.front.out.Backlogged(c.id)
	if was && !c.wasBacklogged {
		c.lease.noteLife()
	}
	return c.wasBacklogged
}

func (q *request) endsConnection() bool {
	return q.Opcode == jute.OpClose || q.Refusal == jute.CodeAuthFailed
}

func (c *conn) startRun(class class) {
	zk := &pb.ZKCall{Mount: c.front.mount, Attachment: c.attachment, Identities: c.identities, Room: c.queue[c.answered].room()}
	run := 0
	cost := 0
	for _, q := range c.queue[c.answered:] {
		if cost += q.Cost; run > 0 && (cost > maxRunCost || q.class() != class || c.queue[c.answered].goesAlone) {
			break
		}
		if c.pendWatch(q); q.class() != class || !c.mayAsk(q) {
			break
		}
		zk.Ops = append(zk.Ops, q.Ops[len(q.results):]...)
		run++
	}
	if c.stream != nil && len(c.stream.backlog) == 0 && !c.stream.isDense {
		zk.EventsSince = c.stream.through
	}
	if class == write {
		c.start(&c.call, &pb.Request{Change: &pb.Change{Zk: zk}})
	} else {
		if c.hasReserve {
			zk.Limit = uint32(c.readLimit())
		}
		c.start(&c.call, &pb.Request{ZkRead: zk})
	}
	c.call.run = run
}

func (c *conn) takeReply(reply *pb.Reply) {
	switch {
	case c.stream != nil && c.stream.carrier == c && c.stream.poll.isAnsweredBy(reply):
		c.stream.takeReply(reply)
	case c.recheck.call.isAnsweredBy(reply):
		c.takeRecheck(reply)
	case c.leaseCheck.isAnsweredBy(reply):
		c.takeLeaseCheck(reply)
	case !c.call.isAnsweredBy(reply):
	case reply.Error != nil:
		c.takeError(reply.Error)
	case reply.Opened != nil:
		c.opened(reply.Opened)
	case c.call.request.Change.GetClose():
		c.sessionClosed()
	case reply.Zk == nil:
		c.close(errBadReply)
	default:
		c.takeZKReply(reply)
	}
}

func (c *conn) takeZKReply(reply *pb.Reply) {
	results, altered := reply.Zk.Decode()
	if altered != nil {
		c.call.isRefused = true // S4
		return
	}
	if c.isNoting() {
		c.endNote(true)
		return
	}
	run := c.queue[c.answered:][:c.call.run]
	wasRead := c.call.request.ZkRead != nil
	c.call = call{}
	c.releaseReserve()
	if wasRead && len(results) == 1 && results[0].Needs != 0 {
		c.expectReadsOf(int(results[0].Needs)) // it is asked again, in its turn
		return
	}
	if wasRead {
		c.expectReadsOf(len(reply.Zk.Results))
	}
	if c.phase == attaching {
		c.attached(reply.Zk)
		return
	}
	c.takeResults(run, results, reply.Zk.Zxid)
	if c.stream != nil && reply.ZkEvents != nil {
		c.stream.takePages(reply.ZkEvents)
	}
}

// takeResults shares a call's results among its requests. Those that get too few are asked again.
func (c *conn) takeResults(run []*request, results []*pb.ZKResult, zxid uint64) {
	for _, q := range run {
		q.zxid = zxid
		for len(q.results) < len(q.Ops) {
			if len(results) == 0 || !c.takeResult(q, results[0], zxid) {
				return
			}
			results = results[1:]
		}
		if q.class() == write {
			q.zxid = q.results[0].Zxid // mutant:Z4-takeResults
		}
		if q.class() == read && q.isTorn() && q.reread() { // mutant:Z5-torn
			return
		}
		c.answered++
	}
}

// refusals has ZooKeeper's nearest code for each error that means that a call had no effect, and never will have.
var refusals = map[pb.Code]pb.ZKCode{
	pb.Code_PERMISSION: pb.ZKCode_ZK_NO_AUTH,
	pb.Code_LIMIT:      pb.ZKCode_ZK_QUOTA_EXCEEDED,
	pb.Code_TOO_LARGE:  pb.ZKCode_ZK_BAD_ARGUMENTS,
	pb.Code_DAMAGED:    pb.ZKCode_ZK_DATA_INCONSISTENCY,
}

// takeError takes the failure of a whole call. To ZooKeeper's clients a lost connection means that the outcome is unknown.
func (c *conn) takeError(err *pb.Error) {
	code, isDefinite := refusals[err.Code]
	switch {
	case err.Code == pb.Code_OVERLOADED:
		c.call.isRefused = true
	case err.Code == pb.Code_EXPIRED:
		c.sessionEnded()
	case c.phase != serving:
		c.refuseSession(err)
	case c.isNoting() && err.Code != pb.Code_STALE && err.Code != pb.Code_UNKNOWN_OUTCOME:
		c.endNote(false)
	case isDefinite && c.call.run > 1:
		for _, q := range c.queue[c.answered:][:c.call.run] {
			q.goesAlone = true
		}
		c.call = call{}
	case isDefinite && c.call.run == 1:
		c.queue[c.answered].Refusal = code
		c.answered++
		c.call = call{}
		c.refuseRestOfRun(code)
	default:
		c.close(err)
	}
}

// refuseRestOfRun lets a run's refusal stand for its remaining writes, once one has been refused alone.
// Refusals have a low rate, so to ask for each would hold up its deletions, and the end of a dead client's session.
func (c *conn) refuseRestOfRun(code pb.ZKCode) {
	for _, q := range c.queue[c.answered:] {
		if q.goesAlone && q.class() == write && !pb.OnlyDeletes(q.Ops) {
			q.Refusal = code
		}
	}
}
