package master_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/relay"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

const (
	tick = 10 * time.Millisecond
	link = master.LinkID(1)
)

var administrator = &pb.Principal{Name: "anonymous", Role: pb.Principal_ADMIN}

// A cell is sessions, a relay, a master and the state, joined by a network and
// a log that take no time unless a script says so.
type cell struct {
	t          testing.TB
	now, began clock.Instant // began: when the present command did
	out        strings.Builder

	state         *state.State
	disk          map[string][]byte
	log           [][]byte
	largestEntry  int // in commands
	commands      int // in all entries
	logged        int // bytes, likewise
	index, term   uint64
	waits         master.WaitHistory
	appliedAt     clock.Instant // when the next master applied the last entry
	leases        *pb.Leases
	sessionMemory int
	budget        budget.Server
	wideFrom      int
	master        *master.Master // nil while there is none
	relay         *relay.Relay
	cacheBytes    int // of each client that is opened
	askedGrace    time.Duration
	askedLease    time.Duration // by each client that is opened
	proxyLink     proxyLink
	otherProxy    bool // see otherLink

	logHeld, stalled       bool
	storeHeld              bool
	skipping               bool            // the next master does not see the entries that are applied
	fetches                []*master.Fetch // read, and not yet reported
	uplinks, sent          []*pb.Uplink    // on their way; ever
	clients                []*client
	lastConn               relay.ClientID
	overhear               func(*pb.Downlink) // takes what is sent on links other than the relay's
	admitted, mostAdmitted int                // changes: as the last turn began, and the most that any turn has added

	mostAnswers int       // that any one turn has made
	diagReply   *pb.Reply // the last that the operator was sent
}

type client struct {
	name    string
	who     *pb.Principal
	session *session.Session
	state   session.State
	conn    relay.ClientID
	inbox   []*pb.ServerFrame
	claims  map[string]*session.Claim
	grants  map[string]*pb.Sequencer
	last    *session.Call
	lastAck *pb.Ack

	frozen    bool // does nothing, and finds its frames when it wakes
	cut       bool // runs, but all that it sends and is sent is lost
	mute      bool // never acknowledges
	deaf      bool // misses invalidations, unless a renewal carries them
	slow      bool // replies wait, while urgent frames overtake them
	slowInbox []*pb.ServerFrame
}

func newCell(t testing.TB) *cell {
	c := &cell{t: t, now: 1, state: state.NewWith(state.ContentsLimits{}), disk: map[string][]byte{}, cacheBytes: 1 << 20}
	c.leases = &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(4 * time.Second), Grace: int64(pb.DefaultGrace)}
	c.relay = relay.New(c)
	c.relay.SetID(1)
	c.elect(nil)
	return c
}

func (c *cell) say(who *client, format string, args ...any) {
	if c.now > c.began {
		fmt.Fprintf(&c.out, "+%v ", c.now.Sub(c.began).Round(100*time.Millisecond))
	}
	fmt.Fprintf(&c.out, "%s: %s\n", who.name, fmt.Sprintf(format, args...))
}

func (c *cell) ToReplica(_ string, up *pb.Uplink) {
	if !c.proxyLink.losesUplinks {
		c.uplinks, c.sent = append(c.uplinks, up), append(c.sent, up)
	}
}

func (c *cell) ToClient(id relay.ClientID, f *pb.ServerFrame, urgent bool) {
	if id == operator {
		c.diagReply = f.Replies[0]
	}
	for _, cl := range c.clients {
		switch {
		case cl.conn != id || cl.cut || cl.deaf && len(f.Invalidations) > 0:
		case cl.slow && !urgent:
			cl.slowInbox = append(cl.slowInbox, f)
		default:
			cl.inbox = append(cl.inbox, f)
		}
	}
}

// depose ends the master, with whatever it had not yet committed.
func (c *cell) depose() {
	c.master, c.log, c.uplinks = nil, nil, nil
	c.relay.LinkDown("master")
}

// save leaves all contents in the store alone, since the state has no room for them.
func (c *cell) save() {
	for r := range c.state.TakeChanges().Records() {
		if c.disk[string(r.Key)] = r.Value; r.Delete {
			delete(c.disk, string(r.Key))
		}
	}
	c.state.Saved()
}

// runStore reads contents as soon as they are asked for, and reports them unless it is held.
func (c *cell) runStore() (busy bool) {
	for _, f := range c.master.TakeFetches() {
		for _, file := range f.Files {
			file.SetFound(c.disk[file.Key()])
		}
		c.fetches = append(c.fetches, f)
	}
	for ; len(c.fetches) > 0 && !c.storeHeld; c.fetches, busy = c.fetches[1:], true {
		for _, file := range c.fetches[0].Files {
			if err := c.state.Contents.Verify(file); err != nil {
				c.t.Fatal(err)
			}
		}
		c.fetches[0].Deliver()
		c.master.Collect(c.now)
	}
	return busy
}

// elect starts a master on a state read back from its records, so that every
// failover also shows that nothing was left unsaved.
func (c *cell) elect(handover *pb.HandoverState) { c.electWith(handover, &c.waits) }

func (c *cell) electWith(handover *pb.HandoverState, waits *master.WaitHistory) {
	c.save()
	old := c.state
	c.state = state.NewWith(state.ContentsLimits{})
	for _, key := range slices.Sorted(maps.Keys(c.disk)) {
		if err := c.state.Restore([]byte(key), c.disk[key]); err != nil {
			c.t.Fatal(err)
		}
	}
	if err := errors.Join(old.Damage(), c.state.Restored()); err != nil || old.Sum() != c.state.Sum() {
		c.t.Fatalf("the sum %x was read back as %x: %v", old.Sum(), c.state.Sum(), err)
	}
	c.state.Age(c.appliedAt)
	c.term++
	c.note(nil)
	bounds := master.LeaseBounds{Min: pb.DefaultMinSessionLease, Max: pb.DefaultMaxSessionLease, MinGrace: pb.MinGrace}
	cfg := master.Config{Leases: c.leases, LeaseBounds: bounds, AlwaysWideFrom: c.wideFrom, SessionMemory: c.sessionMemory, Budget: c.budget}
	c.master = master.New(c.now, c.state.Epoch(c.term), c.state, cfg, handover, waits)
	c.linkUp()
}

// restore leaves on the disk what a restore of the present state would.
func (c *cell) restore() {
	for _, cl := range c.clients {
		cl.cut = true
	}
	c.waits = master.WaitHistory{}
	c.save()
	if err := c.state.Reincarnate(c.state.Incarnation() + 1); err != nil {
		c.t.Fatal(err)
	}
	c.state.BeginAtLeastAt(version.Cell.Newest)
	maps.DeleteFunc(c.disk, func(key string, _ []byte) bool { return !c.state.Contents.HasRecord([]byte(key)) })
}

func (c *cell) open(name string, who *pb.Principal) {
	cl := &client{name: name, who: who, claims: map[string]*session.Claim{}, grants: map[string]*pb.Sequencer{}, state: session.Safe}
	cl.session = session.New(c.now, session.Config{
		CacheBytes: c.cacheBytes,
		Lease:      c.askedLease,
		Grace:      c.askedGrace,
		Rand:       rand.New(rand.NewPCG(uint64(len(c.clients)), 1)),
		Notify: func(s session.State) {
			if s != cl.state {
				cl.state = s
				c.say(cl, "%s", []string{"opening", "safe", "jeopardy", "expired", "closed"}[s])
			}
		},
	})
	c.clients = append(c.clients, cl)
	c.connect(cl)
}

func (c *cell) connect(cl *client) {
	if cl.conn != 0 {
		c.relay.Disconnect(cl.conn)
	}
	c.lastConn++
	cl.conn, cl.inbox, cl.slowInbox = c.lastConn, nil, nil
	c.relay.Connect(cl.conn, cl.who, cl.session.Secret())
	c.relay.SetClientAddr(cl.conn, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(cl.conn)}), 5000))
	cl.session.Connected(c.now)
}

// steal has another principal present a client's secret, and try to renew the
// session, acknowledge for it and close it.
func (c *cell) steal(victim *client, principal string) {
	c.lastConn++
	thief := &client{conn: c.lastConn, frozen: true}
	c.clients = append(c.clients, thief)
	c.relay.Connect(thief.conn, &pb.Principal{Name: principal}, victim.session.Secret())
	c.relay.FromClient(c.now, thief.conn, &pb.ClientFrame{KeepAlive: int64(c.now)})
	c.settle()
	c.relay.FromClient(c.now, thief.conn, &pb.ClientFrame{
		Acks:     []*pb.Ack{{Epoch: c.master.Epoch(), Id: 1}},
		Requests: []*pb.Request{{Id: 1 << 20, Change: &pb.Change{Close: true}}},
	})
	c.settle()
	if thief.inbox[0].Ended {
		c.say(victim, "thief %s is told that there is no such session", principal)
	}
}

func (c *cell) advance(d time.Duration) {
	for end := c.now.Add(d); c.now < end; c.settle() {
		c.now = c.now.Add(tick)
		for _, cl := range c.clients {
			if cl.frozen || c.now < cl.session.Deadline() {
				continue
			}
			hungUp := cl.session.Tick(c.now)
			if hungUp || cl.session.TakeSearch() == session.SearchNewConnection {
				c.connect(cl)
			}
		}
		if c.master != nil && !c.stalled {
			c.master.Tick(c.now)
			c.heartbeat()
		}
	}
}

// settle passes messages until there are none.
func (c *cell) settle() {
	for busy := true; busy; {
		busy = false
		for _, cl := range c.clients {
			busy = c.runClient(cl) || busy
		}
		busy = busy || c.relay.FanningOut()
		c.relay.FanOut(c.now)
		c.relay.Tick(c.now)
		c.relay.Flush()
		busy = c.runMaster() || busy
	}
}

func (c *cell) runClient(cl *client) (busy bool) {
	if cl.frozen {
		return false
	}
	for _, f := range cl.inbox {
		cl.session.Receive(c.now, f)
	}
	cl.inbox = nil
	cl.session.Flush(func(f *pb.ClientFrame, _ bool) {
		if busy = true; cl.mute {
			f.Acks = nil
		}
		if n := len(f.Acks); n > 0 {
			cl.lastAck = f.Acks[n-1]
		}
		if !cl.cut {
			c.relay.FromClient(c.now, cl.conn, f)
		}
	})
	return busy
}

// asReceived returns a batch as a replica has it from a link, in memory that is zeroed once the master has released it.
func asReceived(up *pb.Uplink) master.Screened {
	received, err := pb.DecodeUplink(pb.Encode(up))
	if err != nil {
		panic(err)
	}
	return master.ScreenReceived(received)
}

func (c *cell) runMaster() (busy bool) {
	answers := 0
	if c.master == nil || c.stalled {
		return false
	}
	for _, up := range c.uplinks {
		c.master.ReceiveScreened(c.now, link, asReceived(up))
	}
	c.uplinks = nil
	c.mostAdmitted = max(c.mostAdmitted, c.master.AdmittedChanges()-c.admitted)
	c.master.Propose(c.now, func(data []byte) bool {
		c.log = append(c.log, slices.Clone(data))
		return true
	})
	for ; len(c.log) > 0 && !c.logHeld; c.log, busy = c.log[1:], true {
		c.master.Applied(c.now, c.apply(c.log[0]))
	}
	busy = c.runStore() || busy
	c.admitted = c.master.AdmittedChanges() // a turn begins with the Flush
	c.master.Flush(func(to master.LinkID, d *pb.Downlink) {
		for _, r := range d.Replies {
			if r.Reply.Error == nil {
				answers++
			}
		}
		c.mostAnswers = max(c.mostAnswers, answers)
		busy = true
		if to != link && c.overhear != nil {
			c.overhear(d)
			return
		}
		c.toProxy(d)
	})
	return busy
}

func (c *cell) apply(entry []byte) []state.Outcome {
	batch := &pb.Batch{}
	if err := batch.UnmarshalVT(entry); err != nil {
		c.t.Fatal(err)
	}
	c.largestEntry = max(c.largestEntry, len(batch.Commands))
	c.commands += len(batch.Commands)
	c.logged += len(entry)
	c.appliedAt = c.now
	defer c.note(batch)
	return c.state.Apply(c.term, batch)
}

func (c *cell) note(batch *pb.Batch) {
	if c.index++; !c.skipping {
		c.waits.Observe(c.now, c.index, c.term, batch, c.state)
	}
}
