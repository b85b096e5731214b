package relay

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/pb"
)

// An uplink queues what has yet to go to one master by one link, and makes batches of it. With
// no master it queues nothing: the clients keep what is unanswered, for the next uplink to requeue.
// Each take method returns a batch for the caller to send, or nil if there is none.
type uplink struct {
	master    string // the linked replica that claims the highest epoch, if any
	epoch     uint64
	number    uint64 // rises with each that a relay makes
	startedAt clock.Instant
	creditAt  clock.Instant // when the master last gave credit

	isRenewalAwaited bool // one of keepAlives is of a client that awaitsRenewals

	keepAlives []*client
	locations  locationQueue
	unread     []uint64 // tokens: see NoteUnread
	acks       []*pb.Acks
	acksOf     map[uint64]*pb.Acks // the same, by the number of the invalidation
	wideAcks   []uint64
	wideSilent []uint64 // one for each of those

	awaits        []callRef // from before this uplink, and yet to be queued: see requeueAwaits
	awaitsPerTick int

	sharedReads map[question]*sharedRead
	unasked     []*sharedRead // see askForLatecomers
	feeds       sharedFeeds
	scans       sharedFeeds

	// turns.go has the way of calls.
	priority, reads callQueue
	largeChanges    share.Limiter[string] // by principal
	large           largeWindow

	contention     share.Contention
	terms          terms
	throttled      []string      // the principals of which it has changes enough
	throttledUntil clock.Instant // unless it says so again
}

// unsent is what one client has in the uplink's queues.
type unsent struct {
	calls     [classes][]*call // oldest first; the client has a turn in each class that is not empty
	first     [classes]*call   // the memory of each that has only one
	keepAlive bool
}

func (u *unsent) push(class class, k *call) {
	if len(u.calls[class]) == 0 {
		u.first[class] = k
		u.calls[class] = u.first[class : class+1 : class+1]
		return
	}
	u.calls[class] = append(u.calls[class], k)
	u.first[class] = nil
}

func (u *unsent) pop(class class) {
	u.calls[class][0] = nil
	u.calls[class] = u.calls[class][1:]
}

func (u *unsent) dropCalls() { *u = unsent{keepAlive: u.keepAlive} }

func (u *uplink) queueKeepAlive(c *client) {
	if u.master != "" && c.unrenewed && !c.unsent.keepAlive {
		c.unsent.keepAlive = true
		u.keepAlives = append(u.keepAlives, c)
	}
}

// takeKeepAlives returns a batch for the untracked sessions, and one for the tracked.
func (u *uplink) takeKeepAlives(now clock.Instant, proxyID uint64) (untracked, tracked *pb.Uplink) {
	for i, c := range u.keepAlives {
		c.unsent.keepAlive = false
		batch := &untracked
		if c.cache.tracked {
			batch = &tracked
		}
		if *batch == nil {
			most := len(u.keepAlives) - i
			ka := &pb.KeepAlives{Sessions: make([]uint64, 0, most), Stamps: make([]int64, 0, most)}
			*batch = &pb.Uplink{Epoch: u.epoch, ProxyId: proxyID, Tracked: c.cache.tracked, KeepAlives: ka}
		}
		ka := (*batch).KeepAlives
		ka.Sessions, ka.Stamps = append(ka.Sessions, c.token), append(ka.Stamps, c.stamp)
		c.reportWaiting(now, ka) // mutant:trim-reportWaiting
	}
	clear(u.keepAlives)
	u.keepAlives = u.keepAlives[:0]
	return untracked, tracked
}

func (u *uplink) queueAck(token uint64, ack *pb.Ack) {
	if u.master == "" || ack.Epoch != u.epoch {
		return // it counts for no other master (C7)
	}
	acks := u.acksOf[ack.Id]
	if acks == nil {
		if u.acksOf == nil {
			u.acksOf = map[uint64]*pb.Acks{}
		}
		whole := new(struct {
			acks     pb.Acks
			ack      pb.Ack
			sessions [4]uint64
		})
		whole.ack = pb.Ack{Epoch: ack.Epoch, Id: ack.Id}
		whole.acks = pb.Acks{Ack: &whole.ack, Sessions: whole.sessions[:0]}
		acks = &whole.acks
		u.acksOf[ack.Id], u.acks = acks, append(u.acks, acks)
	}
	acks.Sessions = append(acks.Sessions, token)
}

func (u *uplink) queueWideAck(of *pb.Invalidation, silent uint64) {
	if u.master != "" && of.Epoch == u.epoch { // mutant:C7-queueWideAck
		u.wideAcks = append(u.wideAcks, of.Id)
		u.wideSilent = append(u.wideSilent, silent)
	}
}

// takeAcks returns as many batches as it takes for none to have more parts than the master accepts.
func (u *uplink) takeAcks() (batches []*pb.Uplink) {
	for acks := range slices.Chunk(u.acks, pb.MaxUplinkAcks) {
		batches = append(batches, &pb.Uplink{Epoch: u.epoch, Acks: acks})
	}
	if len(u.wideAcks) > 0 {
		batches = append(batches, &pb.Uplink{Epoch: u.epoch, WideAcks: u.wideAcks, WideSilent: u.wideSilent})
	}
	u.acks, u.acksOf = nil, nil
	u.wideAcks, u.wideSilent = nil, nil
	return batches
}
