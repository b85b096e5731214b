package master_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// A rig is a master and its state, with bare calls in place of clients, so that it can
// have 100,000 sessions. It notes the largest of everything that the master's loop does.
type rig struct {
	commitTakes time.Duration

	t        testing.TB
	now      clock.Instant
	term     uint64
	state    *state.State
	master   *master.Master
	shards   master.Shards   // of the next master
	wideFrom int             // likewise
	cached   state.QuickRead // likewise
	runner   lazyRunner
	disk     map[string][]byte

	unsent  []*pb.Call
	calls   []*pb.Call        // by ID
	replies []*pb.Reply       // likewise; nil until there is one
	open    int               // calls without a reply
	living  []uint64          // the sessions that send KeepAlives
	changes map[uint64]uint32 // how many each session has sent
	turns   int

	most peaks
}

// peaks are the most of each that any one entry, record or step has had.
type peaks struct {
	entryBytes, recordBytes int
	claims                  int // granted, delayed or withdrawn
	interests               int // removed
	replies                 int // in one Flush
	step                    time.Duration
	slowest                 string // the kind of that step
}

func newRig(t testing.TB, version uint32) *rig {
	r := &rig{t: t, now: 1, state: state.New(), disk: map[string][]byte{}, changes: map[uint64]uint32{}, calls: []*pb.Call{nil}, replies: []*pb.Reply{nil}}
	r.state.Apply(0, &pb.Batch{Version: version})
	r.failover()
	return r
}

// timed runs something that a replica does on its loop without a break.
func (r *rig) timed(kind string, step func()) {
	began := time.Now()
	step()
	if took := time.Since(began); took > r.most.step {
		r.most.step, r.most.slowest = took, kind
	}
}

func (r *rig) save() {
	var changes state.Changes
	for ready := false; !ready; {
		r.timed("save", func() { ready = r.state.PrepareChanges() })
	}
	r.timed("save", func() { changes = r.state.TakeChanges() })
	for record := range changes.Records() {
		r.most.recordBytes = max(r.most.recordBytes, len(record.Value))
		r.disk[string(record.Key)] = record.Value
		if record.Delete {
			delete(r.disk, string(record.Key))
		}
	}
}

// failover starts a master on a state that is read back from its records.
func (r *rig) failover() {
	r.save()
	r.state = state.New()
	for _, key := range slices.Sorted(maps.Keys(r.disk)) {
		if err := r.state.Restore([]byte(key), r.disk[key]); err != nil {
			r.t.Fatal(err)
		}
	}
	if err := r.state.Restored(); err != nil {
		r.t.Fatal(err)
	}
	r.takeOver()
}

// takeOver starts a master on the state as it is, like a follower's that has applied every entry.
func (r *rig) takeOver() {
	r.term++
	cfg := master.Config{Leases: &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}}
	cfg.Shards, cfg.AlwaysWideFrom = r.shards, r.wideFrom
	cfg.ReadCached = r.cached
	r.timed("takeover", func() { r.master = master.New(r.now, r.state.Epoch(r.term), r.state, cfg, nil, &master.WaitHistory{}) })
	r.master.LinkUp(r.now, link)
	r.turn()
}

// send queues a call, and returns its ID.
func (r *rig) send(session uint64, request *pb.Request) uint64 {
	request.Id = uint64(len(r.calls))
	if request.Change != nil {
		request.Change.Lane = r.changes[session] % pb.MaxLanes
		r.changes[session]++
	}
	call := &pb.Call{Client: 1, Session: session, Request: request}
	r.unsent, r.calls, r.replies = append(r.unsent, call), append(r.calls, call), append(r.replies, nil)
	r.open++
	return request.Id
}

// turn is one pass of the master's loop with a batch of calls, and another for each entry that follows.
func (r *rig) turn() {
	const batch = 512
	up := &pb.Uplink{Epoch: r.master.Epoch(), ProxyId: 1, Echo: true, Calls: r.unsent[:min(len(r.unsent), batch)]}
	r.unsent = r.unsent[len(up.Calls):]
	r.timed("receive", func() { r.master.Receive(r.now, link, up) })
	for busy := true; busy; {
		var log [][]byte
		r.now = r.now.Add(10 * time.Microsecond)
		r.timed("propose", func() {
			r.master.StopShards() // which is when a lazyRunner works
			r.master.Collect(r.now)
			r.master.Propose(r.now, func(data []byte) bool {
				log = append(log, slices.Clone(data))
				return true
			})
		})
		for _, data := range log {
			r.now = r.now.Add(r.commitTakes)
			r.apply(data)
		}
		var sent []*pb.Downlink
		r.timed("flush", func() { r.flush(func(_ master.LinkID, d *pb.Downlink) { sent = append(sent, d) }) })
		r.master.StartShards()
		open := r.open
		for _, d := range sent {
			r.hear(d)
		}
		r.most.replies = max(r.most.replies, open-r.open)
		busy = len(log) > 0
	}
}

// flush takes all that the master has to say, whichever thread has made it.
func (r *rig) flush(send func(master.LinkID, *pb.Downlink)) {
	for _, a := range r.master.Answers().Take(nil) {
		send(a.To, a.Batch)
	}
	r.master.Flush(send)
}

func (r *rig) apply(data []byte) {
	var outcomes []state.Outcome
	b, interests := r.master.Committed(data), r.state.Size().Interests
	r.timed("apply", func() {
		r.master.StopShards()
		outcomes = r.state.Apply(r.term, b)
		r.master.Applied(r.now, outcomes)
	})
	if b.Audit != nil {
		r.timed("audit", func() { r.state.Audit(b.Audit) })
	}
	claims := 0
	for _, out := range outcomes {
		claims += len(out.Claims)
	}
	r.most.entryBytes, r.most.claims = max(r.most.entryBytes, len(data)), max(r.most.claims, claims)
	r.most.interests = max(r.most.interests, interests-r.state.Size().Interests)
}

func (r *rig) hear(d *pb.Downlink) {
	for _, id := range d.Versions.GetIds() {
		r.replies[id] = &pb.Reply{}
		r.open--
	}
	for _, replies := range d.Replies {
		for _, id := range replies.Ids {
			if replies.Reply.Error.GetCode() == pb.Code_OVERLOADED {
				r.unsent = append(r.unsent, r.calls[id])
			} else {
				r.replies[id] = replies.Reply
				r.open--
			}
		}
	}
}

// tick lets time pass, and sends up to 4,096 calls.
func (r *rig) tick(d time.Duration) {
	r.now = r.now.Add(d)
	r.turns++
	r.master.Receive(r.now, link, &pb.Uplink{Epoch: r.master.Epoch(), ProxyId: 1, Echo: true, KeepAlives: &pb.KeepAlives{Sessions: r.living, Stamps: make([]int64, len(r.living))}})
	r.timed("tick", func() { r.master.Tick(r.now) })
	for range 8 {
		r.turn()
	}
	if r.turns%10 == 0 {
		r.save()
	}
}

// until ticks until something is so, and returns how long that took.
func (r *rig) until(what string, done func() bool) time.Duration {
	r.t.Helper()
	began := r.now
	for !done() {
		if r.now.Sub(began) > 20*time.Second {
			r.t.Fatalf("still waiting for %s", what)
		}
		r.tick(tick)
	}
	return r.now.Sub(began)
}

func (r *rig) finish() {
	r.t.Helper()
	r.until("replies", func() bool { return r.open == 0 })
}

func (r *rig) do(session uint64, change *pb.Change) *pb.Reply {
	r.t.Helper()
	id := r.send(session, &pb.Request{Change: change})
	r.until("a reply", func() bool { return r.replies[id] != nil })
	return r.replies[id]
}

func (r *rig) must(session uint64, change *pb.Change) *pb.Reply {
	r.t.Helper()
	reply := r.do(session, change)
	if reply.Error != nil {
		r.t.Fatal(reply.Error)
	}
	return reply
}

// sessions opens so many for an administrator of the given name.
func (r *rig) sessions(principal string, n int) (tokens []uint64) {
	who, first := &pb.Principal{Name: principal, Role: pb.Principal_ADMIN}, len(r.calls)
	for range n {
		r.send(0, &pb.Request{Open: &pb.Open{Principal: who}})
	}
	r.until("sessions", func() bool { return !slices.Contains(r.replies[first:], nil) })
	for _, reply := range r.replies[first:] {
		tokens = append(tokens, pb.Token(reply.Opened.Secret, who))
	}
	return tokens
}

// acquire has each session claim a lock so many times, and returns the claims' IDs once all are made.
func (r *rig) acquire(sessions []uint64, times int, a *pb.Acquire) (claims []uint64) {
	r.t.Helper()
	for range times {
		for _, session := range sessions {
			claims = append(claims, r.send(session, &pb.Request{Change: &pb.Change{Acquire: a}}))
		}
		if r.open+len(sessions) > pb.MaxLanes { // or a later change would take an unanswered one's lane
			r.finish()
		}
	}
	r.finish()
	for _, id := range claims {
		if err := r.replies[id].Error; err != nil {
			r.t.Fatal(err)
		}
	}
	return claims
}

// claimsOn counts a lock's holders and waiters.
func (r *rig) claimsOn(path string) (holders, waiters int) {
	found, _ := r.state.Locks.Claims(path, 0)
	return int(found.GetHolders()), int(found.GetWaiters())
}

func txn(ops ...*pb.Op) *pb.Change { return &pb.Change{Txn: &pb.Txn{Ops: ops}} }
