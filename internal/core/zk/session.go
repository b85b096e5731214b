package zk

// A client that has moved will look at once for what its last connection may have done, such as a
// lock's node. But the last server may still send that write. So each connection begins with an attach,
// which goes through the log, and after which the cell refuses the session's earlier connections (Z2).

import (
	"encoding/binary"
	"errors"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
)

var errExpired = errors.New("its session has expired")

// password has the session's secret, and then its id, by which one that ZooKeeper gave is told apart.
func password(secret, session uint64) (p [jute.PasswordSize]byte) {
	binary.BigEndian.PutUint64(p[:], secret)
	binary.BigEndian.PutUint64(p[8:], session)
	return p
}

// secretOf returns zero if the password is not one of ours for that session.
func secretOf(first jute.Connect) uint64 {
	if len(first.Password) != jute.PasswordSize || binary.BigEndian.Uint64(first.Password[8:]) != first.Session {
		return 0
	}
	return binary.BigEndian.Uint64(first.Password)
}

func (c *conn) begin() {
	f := c.front
	c.resultsCharge = f.results.Force(c.who.Principal.GetName(), 1+len(c.first.Password))
	c.eventsCharge = f.events.Force(c.who.Principal.GetName(), 1)
	if c.first.Session == 0 {
		f.out.Join(c.id, c.who, 0, 0)
		c.lease.ask(f.now)
		open := &pb.Open{Nonce: f.nonce(), Lease: int64(leaseFor(timeoutFor(c.first.Timeout))), Zookeeper: true}
		c.start(&c.call, &pb.Request{Open: open})
		return
	}
	if c.secret = secretOf(c.first); c.secret == 0 {
		c.sessionEnded()
		return
	}
	c.zxid = c.first.Seen
	f.out.Join(c.id, c.who, c.secret, c.first.Seen)
	c.attach()
	c.wake()
}

func (c *conn) opened(o *pb.Opened) {
	c.secret = o.Secret
	c.lease.extend(c.lease.askedAt, o.Leases)
	c.attach()
}

func (c *conn) attach() {
	c.phase = attaching
	c.lease.heard = true              // an Open may have taken most of its lease
	c.lastID = c.front.nonce()>>2 + 1 // or the master might take a call for a repeat of an earlier connection's
	c.start(&c.call, &pb.Request{Change: &pb.Change{Zk: &pb.ZKCall{Mount: c.front.mount, Attach: true}}})
}

func (c *conn) attached(r *pb.ZKReply) {
	c.phase = greeting
	c.session = r.Session
	c.attachment = r.Attachment
	c.note.inherit(r.Note(), c.first.Seen)
	if other := c.front.sessions[c.session]; other != nil && other.attachment < c.attachment {
		other.close(nil)        // one at another server is closed at its next call
		c.lease.waitingFrom = 0 // the relay may have taken that one for the live one, and dropped our renewal
	}
	c.front.sessions[c.session] = c
}

// refuseSession takes the cell's refusal to open or attach. The protocol has no way to say why, so that is only logged.
func (c *conn) refuseSession(err *pb.Error) {
	isNew := c.phase == attaching && c.first.Session == 0
	if !isNew || c.refusal != nil {
		c.close(err)
		return
	}
	c.refusal = err
	c.start(&c.call, &pb.Request{Change: &pb.Change{Close: true}}) // or each of the client's attempts would leave one
}

func (c *conn) greet() {
	if c.phase == greeting && c.mayAnswer(0) {
		c.phase = serving
		c.front.out.ToClient(c.id, c.first.Accept(c.session, password(c.secret, c.session), c.lease.timeout))
	}
}

// sessionEnded takes the master's word for it. A client that is being served finds out when it connects again.
func (c *conn) sessionEnded() {
	switch {
	case c.phase == closed:
	case c.phase == serving && c.call.request.GetChange().GetClose():
		c.sessionClosed()
	case c.answered > 0 && c.queue[c.answered-1].Opcode == jute.OpClose:
	case c.phase == serving || c.first.Session == 0:
		c.close(errExpired)
	default:
		c.front.out.ToClient(c.id, c.first.Expired())
		c.close(nil)
	}
}

func (c *conn) isClosing() bool {
	return len(c.queue) > 0 && c.queue[len(c.queue)-1].Opcode == jute.OpClose
}

// sessionClosed takes the answer to a close.
func (c *conn) sessionClosed() {
	if c.phase != serving {
		c.close(c.refusal)
		return
	}
	c.call = call{}
	c.answered++
	c.isGivenUp = true
	c.dropWatches() // it can no longer ask for their events
}
