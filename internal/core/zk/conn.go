package zk

import (
	"errors"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
)

// A phase is how far a connection has got. It only rises.
type phase uint8

const (
	opening   phase = iota // a new session has been asked for
	attaching              // the session's earlier connections are being fenced
	greeting               // the first packet is answered as soon as the lease allows
	serving
	closed
)

var (
	errNotRenewed = errors.New("its session could not be renewed in time, or the client has gone silent")
	errStalled    = errors.New("this server has had no room for its requests, and no answer to send, for most of its timeout")
	errCutOff     = errors.New("this server is cut off from the master")
)

// A conn is one client's connection.
type conn struct {
	front       *Front
	id          ConnID
	who         Caller
	first       jute.Connect
	connectedAt clock.Instant
	phase       phase
	isReady     bool // it is in that list of the front's
	isDelayed   bool // likewise

	secret     uint64
	session    uint64
	attachment uint64
	refusal    error            // why the session that it opened cannot be used
	identities []*pb.ZKIdentity // calls share the slice, so it is only appended to

	lease          lease
	leaseCheck     call
	eventCameAfter clock.Instant // the lease's stamp when an event began to wait for it, or zero
	isSending      bool          // the lease has allowed a packet in this advance, and events may go with that
	wasBacklogged  bool          // when it last had a call to send
	isGivenUp      bool          // the client has closed its session, so no renewal will come
	hasHungUp      bool          // it has asked for a close, and has not waited
	isToldToLeave  bool          // by a relay that is cut off, and knows of a better server

	isInDoubt bool          // its last packet was read late, and its machine has not been found reachable since
	stalledAt clock.Instant // since when it has been neither read nor sent anything, or zero

	queue    []*request // unfinished, in the client's order
	answered int        // so many of those have all their results
	call     call       // for the next few
	lastID   uint64     // of its calls and polls
	zxid     uint64     // of the last reply; the client has had every event up to it

	stream       *stream // nil unless it has watches, set or pending
	memberIndex  int     // its place in that
	isWaiting    bool    // for that to move on
	watches      map[watchKey]*watch
	hits         []hit         // the events that may fire those, in order
	hitsMovedAt  clock.Instant // when there last were none, or one was taken
	hasBeenBlind bool          // one of its watches
	blindReadAt  uint64        // the zxid up to which the nodes of those have been read again; a ping makes it zero
	recheck      recheck
	note         note

	resultsCharge, eventsCharge share.Charge
	hasReserve, awaitsReserve   bool // for a read
	lastReadBytes               int  // see expectReadsOf
}

// A request is one of the client's, until it has been replied to.
type request struct {
	*jute.Request
	resultsCost int
	results     []*pb.ZKResult // so far
	pages       pages          // of the next
	zxid        uint64         // as of the last

	rightsRevision uint64         // as in the last result
	spareInterests *uint64        // likewise
	earlier        []*pb.ZKResult // of a multiRead that is being asked again
	rereads        int

	cameAfter clock.Instant // the lease's stamp when it came

	watch   *watch // that it may set; pending since it was first sent
	rewatch *rewatch

	goesAlone bool // its run was refused, perhaps for another's sake
}

func (c *conn) wake() {
	if !c.isReady {
		c.isReady = true
		c.front.ready = append(c.front.ready, c)
	}
}

// advance does all that the connection can do now.
func (c *conn) advance() {
	if c.phase == closed {
		return
	}
	c.lease.noteArrivals(c.front.now)
	c.settleDoubt()
	if c.secret != 0 && c.lease.heard { // mutant:Z1-heard
		c.renew()
	}
	if c.lease.heard || c.isInDoubt {
		c.wakeAtTick()
	}
	c.sendIfDue(&c.call)
	c.sendIfDue(&c.leaseCheck)
	c.greet()
	c.dispatch()
	if c.call.request == nil {
		c.releaseReserve()
	}
	c.deliver()
	if c.isSending {
		c.isSending = false
		c.stalledAt = 0
		c.eventCameAfter = 0
	}
	if c.stream != nil {
		c.stream.advance(c)
	}
}

// wakeAtTick is for a connection that is waiting for time to pass.
func (c *conn) wakeAtTick() {
	if !c.isDelayed {
		c.isDelayed = true
		c.front.delayed = append(c.front.delayed, c)
	}
}

// waited returns for how long the master has owed the connection an answer.
func (c *conn) waited() time.Duration {
	since := min(c.lease.unansweredSince(), c.call.unansweredSince(), c.recheck.call.unansweredSince(), c.leaseCheck.unansweredSince(), c.front.now)
	return c.front.now.Sub(since)
}

// hopeless returns why the client had better try another server, or nil.
func (c *conn) hopeless() error {
	now := c.front.now
	switch {
	case c.phase == serving && c.lease.isNearlyOver(now): // mutant:Z1-hopeless
		return errNotRenewed
	case c.phase != serving && now.Sub(c.connectedAt) > timeoutFor(c.first.Timeout):
		return errNotRenewed
	case c.isStalled(): // mutant:Z1-stalled
		return errStalled
	case c.front.cutOff && c.waited() > c.patience():
		return errCutOff
	}
	return nil
}

// patience is how long a server that is cut off keeps the client. Unless another is known to be better, this may be only a change of master.
func (c *conn) patience() time.Duration {
	if c.isToldToLeave || c.phase != serving {
		return renewEvery
	}
	return c.lease.timeout / 3
}

func (c *conn) enqueue(q *jute.Request) {
	if q.Opcode == jute.OpAddWatch { // it needs the cell's right to read the node
		q.Ops = []*pb.ZKOp{{Kind: pb.ZKOp_EXISTS, Path: q.Path}}
	}
	c.queue = append(c.queue, rewatches(q.Watches, c.lease.stamp)...)
	c.queue = append(c.queue, &request{Request: q, cameAfter: c.lease.stamp})
}

func (c *conn) close(why error) {
	if c.phase == closed {
		return
	}
	c.phase = closed
	c.resultsCharge.Release()
	c.eventsCharge.Release()
	c.dropWatches()
	c.queue = nil
	c.answered = 0
	c.hits = nil
	c.call = call{}
	delete(c.front.conns, c.id)
	if c.front.sessions[c.session] == c {
		delete(c.front.sessions, c.session)
	}
	c.front.out.Hangup(c.id, why)
}
