package relay

import (
	"container/list"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/backlog"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/pb"
)

// sessionlessTimeout is how long a new connection has to open a session, or to renew one.
const sessionlessTimeout = 2 * time.Second

// maxSentStamps is how many of a connection's newest KeepAlives can still be answered. A client sends about one a second.
const maxSentStamps = 64

// A ClientID names one client's connection. It is never used again.
type ClientID uint64

// A clientTable holds a relay's connections, and knows which one each session is using.
// A session that has connected again has two for a while, and its newest KeepAlive decides.
type clientTable struct {
	byID      map[ClientID]*client
	bySession map[uint64]*client // by token; each is also in byID
	renewers  renewers
	tenants   tenants
}

// A client is one connection.
type client struct {
	id        ClientID
	principal *pb.Principal
	tenant    *tenant
	addr      netip.AddrPort
	zone      string // empty if it names none
	token     uint64 // 0 until its session is open, and then never changed
	current   bool   // it is in bySession
	opening   *call  // its unanswered Open, if it has one

	seen        uint64 // the highest revision that it had seen when it connected
	sawLostPast bool   // the master lacks that revision, so nothing more is passed on for it

	connectedAt clock.Instant
	leaseUntil  clock.Instant // the end of the last session lease that was granted by this connection

	calls     smallMap[*call] // unanswered, by id
	callBytes int             // the sum of their sizes
	awaits    int             // how many of them wait for locks
	readWait  time.Duration   // see SetReadWait

	stamp      int64   // of its newest KeepAlive
	unrenewed  bool    // which has not been answered
	sentStamps []int64 // of its KeepAlives, in order, from the last one that was answered

	awaitsRenewals bool // it is a ZooKeeper connection, whose every reply waits for one (Z1)
	isRenewer      bool // it is in renewers

	firstStamps [2]int64 // its memory, until it has had more
	pendingAcks int      // invalidations passed to it, less acknowledgements passed on

	// Other parts keep these here, to save a lookup for each frame.
	cache                    clientCache
	hasLeft, listedAsWaiting bool           // the clientLists'
	pace                     pace           // see demand.go
	isInBacklog              bool           // the admission's
	awaitsLogin              bool           // the loginQueues'
	scoutedAt                clock.Instant  // the scouts'
	patience                 patience       // likewise
	timed                    timedFrame     // the fanoutWindow's
	roundTrip                time.Duration  // likewise: the least that the network takes
	lane                     *lane          // likewise
	givesReceipts            bool           // likewise
	unsent                   unsent         // the uplink's
	waiting                  waitingChanges // likewise
	lastPingPeriod           clock.Instant  // the busyDetector's
}

// A call is a request that has not been answered.
type call struct {
	*pb.Request
	size          int
	charge        share.Charge   // for that size
	backlog       *backlog.Queue // in which it is counted, or nil
	place         *list.Element  // among its principal's lockWaits, if it is one
	queuedAt      clock.Instant
	readWait      time.Duration // before that; only a large change has it
	sent          bool          // to any master
	earlierMillis uint32        // for which it waited before this uplink, for operators
	cached        *pb.Answer    // what the master has been told that the contentCache has

	demand    share.Demand
	arrivedAt event
	shared    *sharedRead // nil unless other reads may wait for its answer
	others    uint32      // how many did when it was queued
}

// A callRef names a call by its id, so that the call is freed if its client leaves.
type callRef struct {
	client *client
	id     uint64
}

func newClientTable() clientTable {
	return clientTable{byID: map[ClientID]*client{}, bySession: map[uint64]*client{}, renewers: renewers{}, tenants: tenants{byName: map[string]*tenant{}}}
}

func (t *clientTable) len() int { return len(t.byID) }

// ids returns every connection's, in order.
func (t *clientTable) ids() []ClientID { return slices.Sorted(maps.Keys(t.byID)) }

func (t *clientTable) add(now clock.Instant, id ClientID, principal *pb.Principal, token uint64) {
	c := &client{id: id, principal: principal, token: token, connectedAt: now}
	c.sentStamps = c.firstStamps[:0]
	c.tenant = t.tenants.join(principal.GetName())
	t.byID[id] = c
}

// remove forgets a connection, and frees its calls.
func (t *clientTable) remove(id ClientID) {
	c := t.byID[id]
	delete(t.byID, id)
	t.renewers.remove(c)
	if t.isCurrent(c) {
		delete(t.bySession, c.token)
		c.current = false
	}
	for _, k := range c.calls.all() {
		c.uncountCall(k)
		k.release(c)
	}
	c.tenant.clients--
	c.calls, c.opening = smallMap[*call]{}, nil
	c.unsent.dropCalls() // it may stay in the uplink's queues for a while
}

// isCurrent reports whether a connection is the one that its session is using.
func (t *clientTable) isCurrent(c *client) bool { return c.current }

func (t *clientTable) makeCurrent(c *client) {
	if other := t.bySession[c.token]; other != nil {
		other.current = false
	}
	t.bySession[c.token] = c
	c.current = true
}

// noteOpened records that the master has opened a session for a connection.
func (t *clientTable) noteOpened(now clock.Instant, c *client, opened *pb.Opened) {
	c.token = pb.Token(opened.Secret, c.principal)
	t.makeCurrent(c)
	c.extendLease(now, opened.Leases)
}

// noteKeepAlive records a connection's newest KeepAlive.
func (t *clientTable) noteKeepAlive(c *client, stamp int64) {
	c.stamp, c.unrenewed = stamp, true
	if len(c.sentStamps) == maxSentStamps {
		c.sentStamps = slices.Delete(c.sentStamps, 0, 1)
	}
	c.sentStamps = append(c.sentStamps, stamp)
	if c.current {
		return
	}
	if other := t.bySession[c.token]; other == nil || pb.Supersedes(c.stamp, other.stamp) {
		t.makeCurrent(c)
	}
}

// sessionless returns, in order, the connections that serve no live session, and wait for none.
//
// A fleet may share one principal, so no number of connections is too many for
// one. But sessions have a quota. So a crowded proxy hangs up on these. A client
// that was only frozen, or slow, connects again and loses nothing by it (L4).
func (t *clientTable) sessionless(now clock.Instant) (ids []ClientID) {
	for id, c := range t.byID {
		live := t.isCurrent(c) && now < c.leaseUntil
		if !live && c.opening == nil && now.Sub(c.connectedAt) > sessionlessTimeout {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// acceptRenewal reports whether a renewal answers a KeepAlive of this very connection, and if so forgets the
// earlier ones. Another connection of the session, such as a gateway's, may stamp by another machine's
// clock, and a lease that the client counted from such a stamp could outlast the master's (L2).
func (c *client) acceptRenewal(stamp int64) bool {
	i, sent := slices.BinarySearch(c.sentStamps, stamp)
	if sent {
		c.sentStamps = slices.Delete(c.sentStamps, 0, i)
	}
	return sent
}

// mayOpen reports whether an Open is the connection's only one, or a repeat of it while it is unanswered.
// Frames do not name their session, so with two on one connection each could be given the other's replies (P8).
func (c *client) mayOpen(request *pb.Request) bool {
	if c.opening != nil {
		return c.opening.Id == request.Id && c.opening.Open.Nonce == request.Open.Nonce
	}
	return c.token == 0
}

// noteLeaseFrame records that the client is being sent invalidations, a renewal or the end of its session.
func (c *client) noteLeaseFrame(now clock.Instant, f *pb.ServerFrame) {
	c.pendingAcks += len(f.Invalidations) + len(f.Renewal.GetUnacknowledged())
	c.extendLease(now, f.Renewal.GetLeases())
	if f.Ended || f.Renewal.GetKeepAlive() >= c.stamp {
		c.unrenewed = false
	}
	if f.Ended {
		c.sentStamps = nil // a renewal that the end has overtaken would be a lease for writes to wait out
	}
}

func (c *client) extendLease(now clock.Instant, leases *pb.Leases) {
	c.leaseUntil = max(c.leaseUntil, now.Add(time.Duration(leases.GetSession())))
	if leases != nil {
		c.patience = patienceOf(now, leases)
	}
}

// findCall returns an unanswered call, or nil. The client may be nil.
func (c *client) findCall(id uint64) *call {
	if c == nil {
		return nil
	}
	k, _ := c.calls.get(id)
	return k
}

// awaitsMaster reports whether it has an unanswered call, other than a wait for a lock.
func (c *client) awaitsMaster() bool {
	for _, k := range c.calls.all() {
		if k.Await == nil && !k.Feed.GetWait() {
			return true
		}
	}
	return false
}

// isForMaster reports whether a call has been passed on, or would have been if there were a master.
func (c *client) isForMaster(k *call) bool {
	if k == c.opening {
		return !c.awaitsLogin
	}
	return !k.Status
}

func (c *client) addCall(k *call) {
	c.calls.set(k.Id, k)
	c.callBytes += k.size
	c.countCall(k)
	if k.Open != nil {
		c.opening = k
	}
}

func (c *client) removeCall(k *call) {
	c.calls.remove(k.Id)
	c.callBytes -= k.size
	c.uncountCall(k)
	if k == c.opening {
		c.opening = nil
	}
	k.release(c)
}

// message returns a client's call as the master is sent it.
func (k *call) message(now clock.Instant, c *client) *pb.Call {
	m := &pb.Call{
		Client: uint64(c.id), Session: c.token, Request: k.Request,
		CachedVersion: k.cached.GetVersion(), Others: k.others, Waited: int64(k.waited()), Packed: k.Read.GetPacked(),
		Unhurried: k.demand.Unhurried, Quiet: k.demand.Quiet, Heavy: k.demand.Heavy, UnansweredBytes: uint32(k.demand.Bytes),
	}
	if k.Change != nil {
		m.QueuedMillis = millis(k.readWait + now.Sub(k.queuedAt))
		m.EarlierMillis = k.earlierMillis
	}
	return m
}

func millis(d time.Duration) uint32 { return uint32(max(d.Milliseconds(), 0)) }
