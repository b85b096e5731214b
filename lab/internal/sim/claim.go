package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// lockPaths are the first of allPaths.
var lockPaths = allPaths[:2]

// A claim is one attempt to take a lock, until it fails or is let go.
type claim struct {
	acquire *pb.Acquire
	claim   *session.Claim
	grant   *pb.Sequencer
	held    bool // as of the client's last step
}

func (c *client) someLock() string {
	return pick(c.rng, lockPaths[:min(c.settings.paths, len(lockPaths))]...)
}

// someSequencer returns one of the latest that anybody was given, or nil.
func (c *client) someSequencer() *pb.Sequencer {
	all := c.ledger.sequencers
	if len(all) == 0 {
		return nil
	}
	return pick(c.rng, all[max(0, len(all)-3):]...)
}

func (c *client) acquire(now clock.Instant) {
	if len(c.claims) == c.settings.maxClaims() {
		return
	}
	cl := &claim{acquire: &pb.Acquire{
		Path: c.someLock(), Shared: c.chance(0.3), Wait: c.chance(0.7),
		LockDelay: int64(pick(c.rng, 0, 0, 200*ms, time.Second)),
	}}
	c.claims = append(c.claims, cl)
	cl.claim = c.session.Acquire(now, cl.acquire, func(grant *pb.Sequencer, err error) { c.acquireDone(cl, grant, err) })
	if c.chance(c.cancelChance) {
		c.releaseAfter(c.upTo(pick(c.rng, 4*c.settings.latency, time.Second)), cl)
	}
}

func (c *client) acquireDone(cl *claim, grant *pb.Sequencer, err error) {
	id := c.sent[cl.acquire]
	if err == nil {
		c.Answers++
		if number := c.ledger.model.granted[request{c.token(), id}]; grant.GetNumber() != number || number == 0 {
			c.fail("P3", "%s is given %v for request %d, but the log granted it number %d", c.name, grant, id, number)
		}
		cl.grant, c.ledger.sequencers = grant, append(c.ledger.sequencers, grant)
		c.releaseAfter(c.upTo(pick(c.rng, 20*ms, 300*ms, 3*time.Second)), cl)
		return
	}
	c.abandon(cl)
	if errors.Is(err, errPermission) && c.ledger.model.refusedWaiters[request{c.token(), id}] {
		c.reach(WaiterTurnedAway)
	} else if refusal, ok := errors.AsType[*pb.Error](err); ok && !gaveUp(err) {
		c.ledger.checkResult(c, id, result{code: refusal.Code})
		if refusal.Code == pb.Code_NOT_FOUND {
			create := &pb.Op{Kind: pb.Op_CREATE, Path: cl.acquire.Path, Parents: true}
			c.actAfter(0, func(now clock.Instant) { c.commit(now, &pb.Txn{Ops: []*pb.Op{create}}) })
		}
	}
}

func (c *client) abandon(cl *claim) {
	c.claims = slices.DeleteFunc(c.claims, func(other *claim) bool { return other == cl })
}

func (c *client) releaseAfter(d time.Duration, cl *claim) {
	c.actAfter(d, func(now clock.Instant) { c.release(now, cl) })
}

// release lets go of a claim at whatever stage it is. None may be left behind.
func (c *client) release(now clock.Instant, cl *claim) {
	if !slices.Contains(c.claims, cl) {
		return
	}
	if cl.grant == nil {
		c.reach(WaitCancelled)
	}
	c.abandon(cl)
	c.pending++
	c.session.Release(now, cl.claim, func(err error) {
		if c.pending--; gaveUp(err) {
			return
		}
		must(err)
		if c.ledger.model.claim(request{c.token(), c.sent[cl.acquire]}) != nil {
			c.fail("P8", "%s is told that claim %d is released, but the cell still has it", c.name, c.sent[cl.acquire])
		}
	})
	if c.session.Holding(now, cl.claim) == nil {
		c.fail("L4", "%s acts as holder of %s while it releases it", c.name, cl.acquire.Path)
	}
}

func (c *client) check(now clock.Instant) {
	seq := c.someSequencer()
	if seq == nil {
		return
	}
	c.query(now, &pb.Request{Check: seq}, func(r *pb.Reply, since uint64) {
		if r.Error != nil {
			c.reach(StaleSequencer)
		}
		c.ledger.explain(c, "P3", lockName(seq.Path), since, func(v view) bool {
			return slices.Contains(v.held, seq.Number) == (r.Error == nil)
		})
	})
}

func (c *client) inspect(now clock.Instant) {
	path := c.someLock()
	c.query(now, &pb.Request{Inspect: &pb.Inspect{Path: path}}, func(r *pb.Reply, since uint64) {
		if !c.refused(r.Error.Err(), lockName(path), since) {
			c.ledger.explain(c, "P4", lockName(path), since, c.given(lockView(r.Lock)))
		}
	})
}

func (c *client) query(now clock.Instant, r *pb.Request, answered func(r *pb.Reply, since uint64)) {
	since := c.reading.revealed
	c.pending++
	c.await(c.session.Query(now, r, func(reply *pb.Reply, _ error) {
		if c.pending--; reply != nil {
			answered(reply, since)
		}
	}))
}
