package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	maxPending = 6   // of one client's calls, unless it floods
	floodCalls = 200 // more than a session has in flight
	maxWatches = 3
)

// allPaths are so few that clients are always in each other's way.
var allPaths = []string{"/a", "/d/x", "/d", "/d/y", "/b", "/d/e/z", "/d/e"}

var errCancelled = errors.New("the caller has given up")

// An application is what a client does with its session.
type application struct {
	actions         []input
	cancelChance    float64 // the chance that it sets a call a deadline
	ephemeralChance float64 // the chance that a file that it writes is ephemeral

	pending           int                 // calls that are not yet answered
	sent              map[any]uint64      // the request that carried each *pb.Txn and *pb.Acquire
	lastSeen          map[string]*pb.Stat // for guards
	watches           []*watch
	claims            []*claim
	lastAnsweredPhase phase // the last in which it has had a change answered
}

func (c *client) drawActions() {
	actions := []input{c.read, c.read, c.read, c.fetch, c.watch, c.write, c.write, c.transact, c.check, c.inspect}
	if !c.restored { // which grants no lock for minutes
		actions = append(actions, c.acquire, c.acquire)
	}
	c.actions = mix(c.rng, 2+c.rand.IntN(6), actions)
	if c.settings.stepped && !c.restored {
		c.actions = append(c.actions, c.acquire, c.check)
	}
	if c.settings.withACLs {
		c.actions = append(c.actions, c.changeACLsOrQuota)
	}
	if c.settings.withGroup {
		c.actions = append(c.actions, c.changeGroup, c.listGroup)
	}
	if c.settings.withResults {
		c.actions = append(c.actions, c.enqueue, c.enqueue, c.guessName)
	}
	c.cancelChance = pick(c.rng, 0, 0.1, 0.5)
	c.ephemeralChance = pick(c.rng, 0, 0.15, 0.7)
	if c.restored { // which makes no ephemeral file for minutes
		c.ephemeralChance = 0
	}
	c.sent, c.lastSeen = map[any]uint64{}, map[string]*pb.Stat{}
}

func (c *client) scheduleNextAction() {
	c.actAfter(c.upTo(2*c.settings.thinkTime), func(now clock.Instant) {
		c.scheduleNextAction()
		switch {
		case c.state == session.Opening || c.state >= session.Expired:
		case c.phase == calm:
			c.finish(now)
		case c.pending < maxPending && !c.chance(c.settings.idle):
			pick(c.rng, c.actions...)(now)
		}
	})
}

// finish lets go of all locks, and shows that the cell still takes changes.
func (c *client) finish(now clock.Instant) {
	for _, cl := range slices.Clone(c.claims) {
		if cl.grant != nil {
			c.release(now, cl)
		}
	}
	if c.lastAnsweredPhase != calm && c.pending == 0 {
		c.write(now)
	}
}

func (c *client) flood(now clock.Instant) {
	action := pick(c.rng, c.read, c.fetch, c.write)
	for i := 0; i < floodCalls && c.state == session.Safe; i++ {
		action(now)
	}
}

func (c *client) somePath() string { return pick(c.rng, allPaths[:c.settings.paths]...) }

// await may cancel a call that has begun.
func (c *client) await(call *session.Call) {
	if c.chance(c.cancelChance) {
		c.actAfter(c.upTo(pick(c.rng, 4*c.settings.latency, 500*ms)), func(clock.Instant) { c.session.Cancel(call, errCancelled) })
	}
}

// gaveUp reports whether a call failed for a reason that says nothing of the cell's state.
func gaveUp(err error) bool {
	return slices.ContainsFunc([]error{errCancelled, session.ErrJeopardy, session.ErrExpired, session.ErrClosed, session.ErrReleased},
		func(reason error) bool { return errors.Is(err, reason) })
}

func (c *client) read(now clock.Instant) { c.readName(now, pick(c.rng, c.ledger.names...)) }

func (c *client) readName(now clock.Instant, name string) {
	statOnly := c.chance(0.25)
	done := c.expectAnswer(name, statOnly)
	if a := c.session.Cached(now, name, statOnly); a != nil {
		c.reach(CacheHit)
		done(a, nil)
		return
	}
	c.await(c.session.Read(now, name, statOnly, done))
}

func (c *client) fetch(now clock.Instant) {
	name := pick(c.rng, c.ledger.names...)
	c.await(c.session.Fetch(now, &pb.Read{Name: name}, c.expectAnswer(name, false)))
}

// expectAnswer begins a read, whose answer must be true at some instant before it comes (P4).
func (c *client) expectAnswer(name string, statOnly bool) func(*session.Answer, error) {
	since := c.reading.revealed
	c.pending++
	return func(a *session.Answer, err error) {
		if c.pending--; !gaveUp(err) && !c.refused(err, name, since) {
			must(err)
			c.ledger.explain(c, "P4", name, since, c.given(viewOf(a, statOnly)))
			c.lastSeen[name] = &pb.Stat{Instance: a.Node.Instance, Generation: a.Node.Generation, AclGeneration: a.Node.ACLGeneration}
		}
	}
}

// A watch must be told of true states, in order, and in the end of the last (P9).
type watch struct {
	name  string
	since uint64 // the earliest index that can explain what it has been told
	told  *session.Answer
	watch *session.Watch
}

func (c *client) watch(now clock.Instant) {
	if len(c.watches) == maxWatches {
		if c.chance(0.2) {
			c.session.EndWatch(pick(c.rng, c.watches...).watch, errCancelled)
		}
		return
	}
	w := &watch{name: pick(c.rng, c.ledger.names...), since: c.reading.revealed}
	c.watches = append(c.watches, w)
	w.watch = c.session.Watch(now, w.name, func(a *session.Answer, err error) {
		refused := c.refused(err, w.name, w.since)
		if refused && w.told != nil {
			c.reach(WatchRevoked)
		}
		if refused || c.overInterests(err) || gaveUp(err) {
			c.watches = slices.DeleteFunc(c.watches, func(other *watch) bool { return other == w })
			return
		}
		must(err)
		c.reach(WatchFired)
		told := viewOf(a, false)
		told.begun = c.settings.isPaged() && a.Children != nil && a.Children.IsPartial()
		w.since, w.told = c.ledger.explain(c, "P9", w.name, w.since, c.given(told)), a
	})
}

func (c *client) write(now clock.Instant) {
	op := c.someOp(pick(c.rng, pb.Op_WRITE, pb.Op_WRITE, pb.Op_WRITE, pb.Op_DELETE))
	c.commit(now, &pb.Txn{Ops: []*pb.Op{op}})
}

func (c *client) transact(now clock.Instant) {
	txn := &pb.Txn{}
	for range 1 + c.rand.IntN(3) {
		txn.Ops = append(txn.Ops, c.someOp(pick(c.rng, pb.Op_WRITE, pb.Op_WRITE, pb.Op_CREATE, pb.Op_MKDIR, pb.Op_DELETE, pb.Op_CHECK)))
	}
	c.commit(now, txn)
}

func (c *client) someOp(kind pb.Op_Kind) *pb.Op {
	op := &pb.Op{Kind: kind, Path: c.somePath(), Parents: c.chance(0.8)}
	if kind == pb.Op_WRITE || kind == pb.Op_CREATE {
		c.lastValue++
		op.Contents, op.Ephemeral = fmt.Append(nil, c.lastValue), c.chance(c.ephemeralChance)
		if c.settings.lowSpace && c.chance(0.2) {
			op.Contents = fmt.Appendf(nil, "%*d", largeBytes, c.lastValue)
		}
	}
	switch seen := c.lastSeen[op.Path]; c.rand.IntN(12) {
	case 0:
		op.IfGeneration = new(seen.GetGeneration())
	case 1:
		op.IfInstance = pb.GuardUnlessZero(seen.GetInstance())
	case 2, 3:
		op.IfHeld = c.someSequencer()
	}
	return op
}

// commit makes a change, which must take effect at most once, and be reported truly (P8).
func (c *client) commit(now clock.Instant, txn *pb.Txn) {
	began := c.phase
	c.pending++
	c.await(c.session.Change(now, txn, func(r *pb.Reply, err error) {
		c.pending--
		switch _, sent := c.sent[txn]; {
		case r != nil:
			c.lastAnsweredPhase = max(c.lastAnsweredPhase, began)
			c.ledger.checkResult(c, c.sent[txn], result{code: r.Error.GetCode(), revision: r.Revision, results: strings.Join(r.Results, " ")})
		case errors.Is(err, session.ErrUnknownOutcome):
			c.reach(UnknownOutcome)
		case sent && c.ledger.unrefused[sending{&c.process, c.sent[txn]}] > 0:
			c.fail("P8", "%s is told that a change that was sent has failed: %v", c.name, err)
		}
	}))
}

// A sending names a request by its client's process and its id.
type sending struct {
	by *process
	id uint64
}

// sending notes the number under which a change travels.
func (c *client) sending(r *pb.Request) {
	var change any
	switch {
	case r.Change.GetTxn() != nil:
		change = r.Change.Txn
	case r.Change.GetAcquire() != nil:
		change = r.Change.Acquire
	default:
		return
	}
	if id, again := c.sent[change]; again && id != r.Id {
		c.fail("P8", "%s sent one change as requests %d and %d", c.name, id, r.Id)
	} else if _, done := c.ledger.results[request{c.token(), id}]; done {
		c.reach(ResentAfterEffect)
	}
	if _, again := c.sent[change]; !again {
		c.ledger.unrefused[sending{&c.process, r.Id}] = 0 // an earlier session may have used the id
	}
	c.ledger.unrefused[sending{&c.process, r.Id}]++
	c.sent[change] = r.Id
	c.ledger.follow(request{c.token(), r.Id}, r.Change.Txn)
}

// names returns all that can be read of a seed's paths, and of the directories above them.
func (s settings) names() []string {
	if s.zkClients > 0 {
		return nil
	}
	var names []string
	if s.withGroup {
		names = append(names, name.Listing(groupDir))
	}
	if s.withResults {
		names = append(names, name.Listing(queueDir), counterPath)
	}
	for _, path := range allPaths[:s.paths] {
		parent, _ := name.Split(path)
		names = append(names, path, name.Listing(parent))
	}
	slices.Sort(names)
	return slices.Compact(names)
}
