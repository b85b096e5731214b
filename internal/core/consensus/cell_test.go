package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/pb"
)

// timeout is the election timeout that the scenarios were timed for, whatever the default.
const timeout = 300 * time.Millisecond

var firstDay = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// A cell runs replicas on a simulated clock and network, a millisecond at a
// time, and fails the test as soon as any of them breaks a promise.
type cell struct {
	t        *testing.T
	rand     *rand.Rand
	now      time.Duration // true time
	events   map[time.Duration][]func()
	replicas []*replica
	options  FoundOptions // of the founders that are prepared from now on
	images   Images       // what the operator says with add and remove
	// The operator vouches for each empty disk as he starts it, which gives it all the say that it can have, unless this is set.
	leavesEmptyDisks bool
	pollsEarly       bool // a master does so after each sync

	// These two are for the replicas that are started from now on.
	atVersionThree bool
	calendarSpeed  int64
	timeOff        time.Duration // how far the wall clocks have gone on while nothing ran

	blocked map[[2]string]bool
	delays  map[string]time.Duration // what each sender's messages take, beyond a millisecond
	loss    float64                  // the chance that a message is lost; likewise duplicated; likewise late
	late    time.Duration            // how late, at most
	// intercept sees each message as it is sent, and returns true to take it off the network.
	intercept  func(*pb.PeerMessage) bool
	streamTime time.Duration
	// snapshotBytes are reported by the receiver, evenly over streamTime.
	snapshotBytes int

	history   map[uint64]uint64 // the state's hash at each index applied by anyone
	masters   map[uint64]uint64 // the run that led each term
	committed uint64            // the highest index that a master has committed
	lastData  uint64            // the highest index at which anyone has applied a proposal
	lastTerm  uint64            // the highest term of such a proposal
	revealed  uint64            // the highest index that a serving master has applied
	proposals int
	padding   int // bytes added to each proposal
	installs  int
	drops     int
	shortcuts int
	journal   []string
}

// newCell founds a cell of the given size, named a, b, c..., and starts nobody.
func newCell(t *testing.T, seed uint64, size int, options ...func(*cell)) *cell {
	c := &cell{
		t: t, rand: rand.New(rand.NewPCG(seed, 0)), streamTime: 20 * time.Millisecond,
		events: map[time.Duration][]func(){}, blocked: map[[2]string]bool{}, delays: map[string]time.Duration{},
		options: FoundOptions{Date: firstDay}, calendarSpeed: 1,
		history: map[uint64]uint64{}, masters: map[uint64]uint64{},
	}
	for range size {
		c.addReplica()
	}
	for _, set := range options {
		set(c)
	}
	for _, r := range c.replicas {
		c.prepare(r, c.replicas)
	}
	return c
}

// prepare gives r the disk of one of a new cell's founders.
func (c *cell) prepare(r *replica, founders []*replica) {
	var members []Member
	for _, founder := range founders {
		members = append(members, Member{Name: founder.as, Addr: founder.addr()})
	}
	founding, err := c.options.Found(members, r.as, c.rand.Uint64(), 0)
	c.check(err)
	r.disk = image{store: store{at: founding}}
}

// servingCell returns a cell that is up and settled, its master, and the rest.
func servingCell(t *testing.T, size int, options ...func(*cell)) (*cell, *replica, []*replica) {
	c := newCell(t, 1, size, options...)
	c.start(c.replicas...)
	if c.options.RequireProof || c.options.Date.IsZero() { // the vouch stands for the earlier release's first election
		c.vouchAsAdvised(c.replicas...)
	}
	master := c.settle()
	return c, master, c.except(master)
}

func (c *cell) addReplica() *replica {
	r := &replica{cell: c, name: string(rune('a' + len(c.replicas))), rate: 1, syncTime: 2 * time.Millisecond}
	r.as = r.name
	c.replicas = append(c.replicas, r)
	return r
}

// addNamesake adds a machine that runs under r's name, with the given disk. The
// network is at its worst: what is sent to a name reaches all who bear it.
func (c *cell) addNamesake(r *replica, disk image) *replica {
	namesake := c.addReplica()
	namesake.as, namesake.cfg, namesake.disk = r.as, r.cfg, disk
	return namesake
}

// reachedBy returns the machines to which a message from r gets through.
func (c *cell) reachedBy(r *replica, msg *pb.PeerMessage) []*replica {
	return slices.DeleteFunc(slices.Clone(c.replicas), func(to *replica) bool { return to.as != msg.To || c.blocked[[2]string{r.name, to.name}] })
}

func (c *cell) replica(name string) *replica { return c.replicas[name[0]-'a'] }

func (c *cell) except(rs ...*replica) []*replica {
	return slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool { return slices.Contains(rs, r) })
}

func (c *cell) start(rs ...*replica) {
	for _, r := range rs {
		r.start()
	}
}

func (c *cell) crash(rs ...*replica) {
	for _, r := range rs {
		r.crash()
	}
}

// split heals the network, and then cuts rs off from the rest.
func (c *cell) split(rs ...*replica) {
	clear(c.blocked)
	for _, in := range rs {
		for _, out := range c.except(rs...) {
			c.blocked[[2]string{in.name, out.name}] = true
			c.blocked[[2]string{out.name, in.name}] = true
		}
	}
}

func (c *cell) heal() { c.split() }

func (c *cell) after(d time.Duration, f func()) {
	at := c.now + max(d.Truncate(time.Millisecond), time.Millisecond)
	c.events[at] = append(c.events[at], f)
}

func (c *cell) upTo(d time.Duration) time.Duration { return time.Duration(c.rand.Int64N(int64(d) + 1)) }

func (c *cell) chance(p float64) bool { return c.rand.Float64() < p }

func (c *cell) run(d time.Duration) {
	c.within(d, func() bool { return false })
}

// within runs the cell until done, for at most d, and reports whether it was.
func (c *cell) within(d time.Duration, done func() bool) bool {
	for end := c.now + d; !done(); {
		if c.now >= end {
			return false
		}
		c.now += time.Millisecond
		for _, f := range c.events[c.now] {
			f()
		}
		delete(c.events, c.now)
		for _, r := range c.replicas {
			r.work()
		}
		c.checkLeases()
	}
	return true
}

func (c *cell) await(what string, done func() bool) {
	c.t.Helper()
	if !c.within(20*time.Second, done) {
		c.fail("gave up waiting until %s", what)
	}
}

// never fails the test if what happens within ten election timeouts.
func (c *cell) never(what string, happened func() bool) {
	c.t.Helper()
	if c.within(10*timeout, happened) {
		c.fail("%s", what)
	}
}

// master returns the replica that holds the lease, or nil.
func (c *cell) master() *replica {
	for _, r := range c.replicas {
		if r.holdsLease() {
			return r
		}
	}
	return nil
}

// write has the master propose count entries, and waits until it has applied them.
func (c *cell) write(master *replica, count int) {
	c.t.Helper()
	for range count {
		c.await("the master takes a proposal", master.propose)
		last := master.node.leader.last
		c.await("the master applies it", func() bool { return master.store.at.Index >= last })
	}
}

func (c *cell) hasMaster() bool { return c.master() != nil }

func (c *cell) awaitMaster() *replica {
	c.t.Helper()
	c.await("a master serves", c.hasMaster)
	return c.master()
}

// settle waits until there is a master, every running member is proven, and all
// have applied something proposed since the call.
func (c *cell) settle() *replica {
	c.t.Helper()
	since, proposed := c.lastData, uint64(0)
	c.await("the cell settles", func() bool {
		m := c.master()
		if m != nil && proposed != m.node.self.term && m.propose() {
			proposed = m.node.self.term
		}
		return m != nil && c.lastData > since && !slices.ContainsFunc(c.replicas, func(r *replica) bool {
			return r.node != nil && r.mayBeIn(m.node.log.position) && (!r.proven() || r.store.at.Index < c.lastData)
		})
	})
	return c.master()
}

func (c *cell) transmit(from *replica, msg *pb.PeerMessage) {
	if c.intercept != nil && c.intercept(msg) {
		return
	}
	if ConnectionsFor(msg.Kind)[0] == ProbeConnection {
		c.transmitProbe(from, msg)
		return
	}
	for _, to := range c.reachedBy(from, msg) {
		if c.chance(c.loss) {
			continue
		}
		c.deliverTo(to, msg)
		if c.chance(c.loss) {
			c.after(c.upTo(c.late), func() { c.deliverTo(to, msg) })
		}
	}
}

// deliver gives each message to the first machine that bore its addressee's name.
func (c *cell) deliver(msgs ...*pb.PeerMessage) {
	for _, msg := range msgs {
		c.deliverTo(c.replica(msg.To), msg)
	}
}

func (c *cell) deliverTo(to *replica, msg *pb.PeerMessage) {
	delay := time.Millisecond + c.delays[msg.From]
	if c.chance(c.loss) {
		delay = c.upTo(c.late)
	}
	var received pb.PeerMessage
	c.check(received.UnmarshalVT(pb.Encode(msg)))
	c.after(delay, func() { to.input(func() { to.node.Step(to.clock(), &received) }) })
}

// hold takes matching messages off the network, and collects them.
func (c *cell) hold(match func(*pb.PeerMessage) bool) *[]*pb.PeerMessage {
	var held []*pb.PeerMessage
	c.intercept = func(msg *pb.PeerMessage) bool {
		if match(msg) {
			held = append(held, msg)
			return true
		}
		return false
	}
	return &held
}

// checkLeases holds the cell to L1, and to what L1 is for: whoever may answer a
// read has applied all that any master could have revealed, and no successor has
// taken on work. (A successor does apply what it inherits during its wait.)
func (c *cell) checkLeases() {
	var holder *replica
	for _, r := range c.replicas {
		if r.node != nil && r.node.Mastership(r.clock()).Serving {
			c.revealed = max(c.revealed, r.store.at.Index)
		}
		if !r.holdsLease() {
			continue
		}
		if holder != nil {
			c.fail("%s and %s both hold the lease", holder.name, r.name)
		}
		holder = r
	}
	if holder != nil && (holder.store.at.Index < c.revealed || holder.node.self.term < c.lastTerm) {
		c.fail("%s holds the lease, but is behind index %d or term %d", holder.name, c.revealed, c.lastTerm)
	}
}

// checkMaster sees that no term has two masters, and checks what r has committed.
func (c *cell) checkMaster(r *replica) {
	n := r.node
	if n.leader != nil || n.follower.learner.poll != nil {
		c.checkCommit(r)
	}
	if n.leader == nil {
		return
	}
	if run := c.masters[n.self.term]; run != 0 && run != n.self.run {
		c.fail("term %d has a second master, %s", n.self.term, r.name)
	}
	c.masters[n.self.term] = n.self.run
}

// checkCommit holds r to P1 if it is the first to commit an entry. Only voters' copies count, and one on a disk that has since gone bad does.
func (c *cell) checkCommit(r *replica) {
	n := r.node
	if n.log.commit <= c.committed || !n.log.tail.holds(n.log.commit, n.self.term) {
		return
	}
	c.committed = n.log.commit
	holders := map[string]bool{}
	for _, holder := range c.replicas {
		if n.log.position.members.isVoter(holder.as) && !holder.isStranger(n.log.position) && holder.hasSynced(n.log.commit, n.self.term) {
			holders[holder.as] = true
		}
	}
	if copies := len(holders); copies < n.log.position.members.majority() {
		c.fail("%s committed index %d, which is on %d disks", r.name, n.log.commit, copies)
	}
}

// apply adds e to r's state, which must come out as everyone else's did.
func (c *cell) apply(r *replica, e Entry) {
	r.store.hash = xxhash.Sum64(fmt.Append(nil, r.store.hash, e.Index, e.Term, xxhash.Sum64(e.Data)))
	if hash, ok := c.history[e.Index]; ok && hash != r.store.hash {
		c.fail("%s applied a different history at index %d", r.name, e.Index)
	}
	c.history[e.Index] = r.store.hash
	if e.Data != nil {
		c.lastData, c.lastTerm = max(c.lastData, e.Index), max(c.lastTerm, e.Term)
	}
}

func (c *cell) note(format string, args ...any) {
	c.journal = append(c.journal, fmt.Sprintf("%v ", c.now)+fmt.Sprintf(format, args...))
}

func (c *cell) check(err error) {
	if err != nil {
		c.t.Helper()
		c.fail("%v", err)
	}
}

func (c *cell) fail(format string, args ...any) {
	c.t.Helper()
	for _, r := range c.replicas {
		if r.node != nil {
			s := r.status()
			c.note("%s is %s in term %d, at %d of %d, with %d voters: %s", r.name, s.Role, s.Term, s.Applied, r.node.log.tail.last(), r.node.log.position.members.voters(), s.Detail)
		}
	}
	c.t.Fatalf("%s\n%s", fmt.Sprintf(format, args...), strings.Join(c.journal[max(0, len(c.journal)-60):], "\n"))
}
