package sim

import (
	"fmt"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
)

// zkJourney is how long the manual says that a packet may take.
const zkJourney = time.Second

var zkPaths = []string{"/a", "/a/x", "/a/y", "/b"}

// A zkClient acts as ZooKeeper's own library does, and sends several requests at a time. zkcheck.go checks what it gets.
type zkClient struct {
	process
	zkSessionState

	conn      *end    // nil between connections
	far       *zkConn // the server's side of that
	accepted  bool    // on that
	answers   int     // likewise, with the greeting and the pongs
	heardAt   clock.Instant
	sentAt    clock.Instant
	sent      []zkRequest // unanswered, in order
	lastWrite *zkWrite
	lastXid   int

	answeredIn phase // the one in which its last answered request was sent
}

// zkSessionState is what a client keeps from one connection to the next.
type zkSessionState struct {
	session  uint64 // zero until it has one
	password string
	timeout  time.Duration
	seen     uint64
	zkWatches
}

type zkRequest struct {
	xid      int
	opcode   jute.Opcode
	path     string
	watch    zkWatchKind // or zero
	write    *zkWrite
	revealed uint64 // the ledger's, as it was sent
	phase    phase
}

func newZKClient(w *world, m *machine) *zkClient {
	c := &zkClient{process: process{world: w, machine: m}}
	c.launch()
	c.forgetSession(0)
	c.connect()
	c.tick(pick(w.rng, 0.02, 0.3, 1))
	return c
}

func (c *zkClient) forgetSession(now clock.Instant) {
	c.accepted = false
	c.disconnect(now)
	c.zkSessionState = zkSessionState{timeout: pick(c.rng, 4*time.Second, 6*time.Second)}
	c.watches = map[zkWatch]uint64{}
	c.lastWrite = nil
}

func (c *zkClient) connect() {
	p := c.someProxy()
	c.dial(&p.process, func(near, far *end) {
		if near == nil {
			c.connect()
			return
		}
		served := p.zk.accept(far)
		near.receive = c.receive
		near.broken = c.disconnect
		c.post(func(now clock.Instant) {
			c.conn = near
			c.far = served
			c.answers = 0
			c.heardAt = now
			near.sendBytes(zkpacket.Connect(c.seen, c.timeout, c.session, c.password).Encode(), false)
		})
	})
}

func (c *zkClient) disconnect(now clock.Instant) {
	if c.conn == nil {
		return
	}
	switch {
	case !c.accepted || !c.isSpared():
	case c.hasLostPatience(now) && c.far.hasStarved(c.answers, c.now, c.timeout/3): // nothing excuses a server that hangs up
		c.reach(ZKStarved)
	default:
		c.fail("P10", "%s is disconnected, though only masters have failed", c.name)
	}
	c.note("%s disconnects", c.name)
	if c.chance(0.5) {
		c.conn.hangUp()
	}
	c.conn.closed = true
	c.conn = nil
	c.accepted = false
	c.sent = nil
	c.later(c.upTo(redialPause), c.connect)
}

func (c *zkClient) hasLostPatience(now clock.Instant) bool { return now.Sub(c.heardAt) > c.timeout*2/3 }

// isSpared reports whether only masters have failed. After the calm a bare majority is restarted.
func (c *zkClient) isSpared() bool { return c.settings.liveness && c.answeredIn != calm }

// tick makes requests with the given chance, and keeps the connection.
func (c *zkClient) tick(busy float64) {
	c.later(c.about(c.settings.thinkTime), func() {
		c.post(func(now clock.Instant) {
			switch {
			case c.hasLostPatience(now):
				c.disconnect(now)
			case !c.accepted:
			case c.phase == calm && c.answeredIn != calm:
				c.send(zkRequest{opcode: jute.OpSync}, "/")
			case c.phase != calm && c.requestsOut() < 16 && c.chance(busy):
				for range pick(c.rng, 1, 1, 2, 6) {
					c.ask()
				}
			case now.Sub(c.sentAt) > c.timeout/3-c.settings.thinkTime:
				c.sentAt = now
				c.sent = append(c.sent, zkRequest{xid: zkpacket.PingXid, opcode: jute.OpPing})
				c.conn.sendBytes(zkpacket.Fields{zkpacket.PingXid, jute.OpPing}.Encode(), false)
			}
			c.tick(busy)
		})
	})
}

func (c *zkClient) requestsOut() (n int) {
	for _, q := range c.sent {
		if q.opcode != jute.OpPing {
			n++
		}
	}
	return n
}

func (c *zkClient) send(q zkRequest, body ...any) {
	c.lastXid++
	q.xid = c.lastXid
	q.revealed = c.ledger.revealed
	q.phase = c.phase
	c.note("%s sends #%d, opcode %d: %v", c.name, q.xid, q.opcode, body)
	c.sent = append(c.sent, q)
	c.sentAt = c.reading.now
	c.conn.sendBytes(zkpacket.Fields{q.xid, q.opcode, zkpacket.Fields(body)}.Encode(), false)
}

func (c *zkClient) ask() {
	q := zkRequest{path: pick(c.rng, append(zkPaths, "/")...)}
	switch {
	case c.chance(0.5):
		c.write()
	case c.chance(0.005):
		c.ledger.zk.session(c.session).staysOpen = false
		c.send(zkRequest{opcode: jute.OpClose})
	case c.chance(0.02):
		q.opcode = jute.OpAddWatch
		q.watch = pick(c.rng, zkPersistent, zkRecursive)
		c.send(q, q.path, int(q.watch-zkPersistent))
	case c.chance(0.3):
		q.opcode = jute.OpGetChildren2
		q.watch = pick(c.rng, 0, zkOfChildren)
		c.send(q, q.path, q.watch != 0)
	default:
		q.opcode = pick(c.rng, jute.OpExists, jute.OpGetData)
		q.watch = pick(c.rng, 0, zkOfData)
		c.send(q, q.path, q.watch != 0)
	}
}

func (c *zkClient) write() {
	c.lastValue++
	tag := fmt.Sprint(c.lastValue)
	c.lastWrite = &zkWrite{after: c.lastWrite}
	c.ledger.zk.writes[tag] = c.lastWrite
	tagged := func() zkpacket.Fields {
		path := pick(c.rng, zkPaths...)
		return pick(c.rng, zkpacket.Create(path, tag, c.rand.IntN(2)), zkpacket.Fields{jute.OpSetData, path, tag, pick(c.rng, -1, -1, 1)})
	}
	request := tagged()
	if c.chance(0.5) {
		remove := zkpacket.Fields{jute.OpDelete, pick(c.rng, zkPaths...), -1}
		last := zkpacket.Fields{jute.OpSetData, "/", tag, -1}
		request = pick(c.rng, zkpacket.Multi(jute.OpMulti, remove, last), zkpacket.Multi(jute.OpMulti, request, remove, tagged()))
	}
	c.send(zkRequest{opcode: request[0].(jute.Opcode), write: c.lastWrite}, request[1:]...)
}

func (c *zkClient) receive(now clock.Instant, packet []byte) {
	c.heardAt = now
	r := zkpacket.Reader(packet)
	decidedAt := time.Duration(r.Long())
	if !c.accepted {
		c.greeted(now, &r)
	} else {
		c.check(now, &r)
	}
	if s := c.ledger.zk.session(c.session); c.accepted {
		s.believedUntil = max(s.believedUntil, decidedAt+zkJourney+c.timeout*2/3)
		c.ledger.checkBelief(c.session)
	}
}

func (c *zkClient) greeted(now clock.Instant, r *zkpacket.Reader) {
	timeout, session, password := r.Session()
	if timeout == 0 {
		for _, open := range c.ledger.model.sessions {
			if open == c.session {
				c.fail("Z1", "%s is told that session %d has expired, and it has not", c.name, open)
			}
		}
		if c.isSpared() && c.ledger.zk.session(c.session).expiredAt != 0 {
			c.fail("P6", "%s has lost session %d, though only masters have failed", c.name, c.session)
		}
		c.reach(ZKToldExpired)
		c.forgetSession(now)
		return
	}
	if timeout != c.timeout || c.session != 0 && session != c.session {
		c.fail("Z1", "%s asked for session %d of %v, and has %d of %v", c.name, c.session, c.timeout, session, timeout)
	}
	if c.session != 0 {
		c.reach(ZKMoved)
	}
	c.accepted = true
	c.answers++
	c.session = session
	c.password = password
	c.ledger.zk.session(session).staysOpen = true
	for ; c.lastWrite != nil; c.lastWrite = c.lastWrite.after {
		c.lastWrite.fenced = true
	}
	c.setWatchesAgain()
}
