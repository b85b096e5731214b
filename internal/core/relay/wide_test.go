package relay

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/pb"
)

const cacheLease = 2 * time.Second

var testLeases = &pb.Leases{Session: int64(time.Minute), Cache: int64(cacheLease)}

// A fleet is a relay for which a test plays both the master and the clients.
type fleet struct {
	*Relay
	t              testing.TB
	time           clock.Instant
	epoch, lastID  uint64
	calls          []*pb.Call // that the master has yet to answer
	acknowledged   []uint64
	lastKeepAlives *pb.Uplink
	lastReckoning  int64
	heard          map[ClientID][]*pb.ServerFrame
}

// newFleet returns one whose clients, from 1, have opened their sessions and cached version 10 of /f.
func newFleet(t testing.TB, clients int) *fleet {
	f := &fleet{t: t, time: 1, heard: map[ClientID][]*pb.ServerFrame{}}
	f.Relay = New(f)
	f.SetID(7)
	f.failover()
	for id := range ClientID(clients) {
		f.open(id+1, "fleet")
	}
	return f
}

func (f *fleet) ToReplica(_ string, batch *pb.Uplink) {
	f.calls = append(f.calls, batch.Calls...)
	f.acknowledged = append(f.acknowledged, batch.WideAcks...)
	if len(batch.WideAcks) > 0 {
		f.lastReckoning = batch.Reckoning
	}
	if batch.KeepAlives != nil {
		f.lastKeepAlives = batch
	}
}

func (f *fleet) ToClient(id ClientID, frame *pb.ServerFrame, _ bool) {
	f.heard[id] = append(f.heard[id], frame)
}

func (f *fleet) failover() {
	f.epoch++
	f.calls = nil
	f.FromReplica("master", &pb.Downlink{Report: &pb.Report{Status: &pb.ReplicaStatus{Epoch: f.epoch}}})
	f.Flush()
}

func (f *fleet) wait(d time.Duration) {
	f.time = f.time.Add(d)
	f.Tick(f.time)
	f.Flush()
}

func (f *fleet) send(id ClientID, frame *pb.ClientFrame) {
	f.FromClient(f.time, id, frame)
	f.Flush()
}

func (f *fleet) ask(id ClientID, r *pb.Request) {
	f.lastID++
	r.Id = f.lastID
	f.send(id, &pb.ClientFrame{Requests: []*pb.Request{r}})
}

func (f *fleet) say(d *pb.Downlink) {
	d.Epoch = f.epoch
	f.FromReplica("master", d)
	f.Flush()
}

// reply answers the oldest call.
func (f *fleet) reply(r *pb.Reply) {
	call := f.calls[0]
	f.calls = f.calls[1:]
	replies := &pb.Replies{Reply: r, Clients: []uint64{call.Client}, Ids: []uint64{call.Request.Id}}
	f.say(&pb.Downlink{Replies: []*pb.Replies{replies}, Taken: 1, Bulk: call.Request.Read != nil || call.Request.Revalidate != nil})
}

func fileAt(instance, version uint64) *pb.Reply {
	return &pb.Reply{Answer: &pb.Answer{Version: version, Cacheable: true, Stat: &pb.Stat{Instance: instance}}}
}

func (f *fleet) open(id ClientID, principal string) {
	f.Connect(id, &pb.Principal{Name: principal}, 0)
	f.ask(id, &pb.Request{Open: &pb.Open{}})
	f.reply(&pb.Reply{Opened: &pb.Opened{Secret: uint64(id), Leases: testLeases}})
	f.ask(id, &pb.Request{Read: &pb.Read{Name: "/f", Interest: 5, First: true}})
	f.reply(fileAt(10, 10))
	delete(f.heard, id)
}

func (f *fleet) resume(id ClientID) { f.Connect(id, &pb.Principal{Name: "fleet"}, uint64(id)) }

func (f *fleet) poll(ids ...ClientID) {
	for _, id := range ids {
		f.ask(id, &pb.Request{Read: &pb.Read{Name: "/f", Interest: 5, Known: 10, Wait: true}})
	}
}

func (f *fleet) keepAlive(id ClientID) {
	f.send(id, &pb.ClientFrame{KeepAlive: int64(f.time)})
	f.wait(1)
}

// renew answers the last KeepAlive. If there are any names it lists them as the session's interests.
func (f *fleet) renew(names ...string) {
	ka := f.lastKeepAlives.KeepAlives
	r := &pb.SessionRenewal{Session: ka.Sessions[0], Renewal: &pb.Renewal{KeepAlive: ka.Stamps[0], Leases: testLeases}}
	for _, name := range names {
		r.Interests = &pb.InterestKeys{Keys: append(r.Interests.GetKeys(), pb.InterestKey(f.id, name))}
	}
	f.say(&pb.Downlink{Renewals: []*pb.SessionRenewal{r}})
}

func (f *fleet) invalidate(id uint64, name string) {
	message := &pb.Invalidation{Epoch: f.epoch, Id: id, Name: name}
	f.say(&pb.Downlink{Fanouts: []*pb.Fanout{{Invalidation: message, Wide: &pb.Wide{CacheLease: int64(cacheLease)}}}})
}

func (f *fleet) acknowledge(client ClientID, id uint64) {
	f.send(client, &pb.ClientFrame{Acks: []*pb.Ack{{Epoch: f.epoch, Id: id}}})
}

// wantAcks checks which wide invalidations have been acknowledged since the last call.
func (f *fleet) wantAcks(ids ...uint64) {
	f.t.Helper()
	if !slices.Equal(f.acknowledged, ids) {
		f.t.Fatalf("it acknowledged %v, want %v", f.acknowledged, ids)
	}
	f.acknowledged = nil
}

// wantHeard checks what a client has been sent since the last call.
func (f *fleet) wantHeard(id ClientID, want string) {
	f.t.Helper()
	var got []string
	for _, frame := range f.heard[id] {
		got = append(got, describe(frame))
	}
	if strings.Join(got, ", ") != want {
		f.t.Fatalf("client %d heard %q, want %q", id, got, want)
	}
	delete(f.heard, id)
}

func describe(frame *pb.ServerFrame) string {
	switch {
	case frame.Renewal != nil:
		text := "renewal"
		for _, inv := range frame.Renewal.Unacknowledged {
			text += " with " + describe(&pb.ServerFrame{Invalidations: []*pb.Invalidation{inv}})
		}
		return text
	case frame.Ended:
		return "ended"
	case len(frame.Invalidations) > 0 && frame.Invalidations[0].All:
		return "drop all"
	case len(frame.Invalidations) > 0:
		return "drop " + frame.Invalidations[0].Name
	}
	switch r := frame.Replies[0]; {
	case r.Error != nil:
		return "error"
	case r.Revalidated != nil:
		return fmt.Sprint("good ", r.Revalidated.Good)
	case r.Answer.Cacheable:
		return fmt.Sprint("cache ", r.Answer.Version)
	default:
		return fmt.Sprint("use ", r.Answer.Version)
	}
}

func TestWideInvalidationWaitsForEachCacherOrItsLease(t *testing.T) {
	f := newFleet(t, 2)
	f.invalidate(1, "/other")
	f.wantAcks(1)
	f.invalidate(2, "/f")
	f.wantHeard(1, "drop /f")
	f.acknowledge(1, 2)
	f.wait(cacheLease / 2)
	f.keepAlive(2)
	f.renew()
	f.invalidate(2, "/f") // as on a new link
	f.wantAcks()
	f.wait(cacheLease / 2)
	f.wantAcks(2)
	f.wantHeard(2, "drop /f, renewal with drop /f")

	f.invalidate(3, "/f") // neither has read it since
	f.wantAcks(3)
	f.wantHeard(1, "")

	f.poll(2)
	f.reply(fileAt(10, 11))
	f.invalidate(4, "/f")
	f.wantAcks()
	f.acknowledge(2, 4)
	f.wantAcks(4)
}

func TestDepartedCacherIsWaitedForUnlessItsSessionEnded(t *testing.T) {
	f := newFleet(t, 1)
	f.Disconnect(1)
	f.wait(cacheLease / 2)
	f.invalidate(1, "/f")
	f.wantAcks()
	f.wait(pb.MaxCacheLease)
	f.wantAcks(1)
	f.wantHeard(1, "")

	f.open(2, "fleet")
	f.say(&pb.Downlink{Ended: []uint64{f.clients.byID[2].token}})
	f.invalidate(2, "/f")
	f.wantAcks(2)
	if used := f.interests.pool.Used(); used != 0 || len(f.interests.byKey) != 0 {
		t.Errorf("the index still has %d bytes, and %d names", used, len(f.interests.byKey))
	}
}

func TestLargeFanoutIsPacedButNoRenewalOvertakesIt(t *testing.T) {
	const last = 2 * firstFrames
	f := newFleet(t, last)
	f.keepAlive(last)
	f.invalidate(1, "/f")
	if len(f.heard) != firstFrames {
		t.Fatalf("%d were told at once", len(f.heard))
	}
	f.renew()
	for range last / fanoutPart {
		f.wait(10 * time.Millisecond)
	}
	f.wantHeard(last-1, "drop /f")
	f.wantHeard(last, "renewal with drop /f")
}

func TestOvertakenLeaveIsWithheld(t *testing.T) {
	f := newFleet(t, 1)
	f.ask(1, &pb.Request{Read: &pb.Read{Name: "/g", Interest: 6}})
	f.ask(1, &pb.Request{Revalidate: &pb.Revalidate{Entries: []*pb.Revalidate_Entry{{Name: "/g", Interest: 6}, {Name: "/h", Interest: 7}}}})
	f.invalidate(1, "/g")
	f.reply(fileAt(3, 3))
	f.reply(&pb.Reply{Revalidated: &pb.Revalidated{Good: []bool{true, true}}})
	f.invalidate(2, "/h")
	f.wantHeard(1, "use 3, good [false true], drop /h")
}

func TestLeaveOutlastsAnEarlierInvalidationAndAnEarlierForget(t *testing.T) {
	f := newFleet(t, 1)
	f.invalidate(1, "/f")
	late := &pb.Ack{Epoch: f.epoch, Id: 1}
	f.failover()
	f.poll(1)
	f.reply(fileAt(10, 10))
	f.send(1, &pb.ClientFrame{Acks: []*pb.Ack{late}})
	f.ask(1, &pb.Request{Forgets: []*pb.Forget{{Name: "/f", Interest: 4}}})
	f.invalidate(1, "/f")
	f.wantAcks()
	f.ask(1, &pb.Request{Forgets: []*pb.Forget{{Name: "/f", Interest: 5}}})
	f.invalidate(2, "/f")
	f.wantAcks(2)
}

func TestResumedSessionMayCacheAnythingUntilItsInterestsAreListed(t *testing.T) {
	f := newFleet(t, 0)
	f.resume(1)
	f.keepAlive(1)
	f.renew()
	f.invalidate(1, "/secret")
	f.wantAcks()
	f.wait(cacheLease)
	f.wantAcks(1)

	f.keepAlive(1)
	f.renew("/f")
	f.invalidate(2, "/secret")
	f.invalidate(3, "/f")
	f.wantAcks(2)
	f.wantHeard(1, "renewal, renewal, drop /f")
	f.keepAlive(1)
	if !f.lastKeepAlives.Tracked {
		t.Error("it asked for the list again")
	}
}

func TestOvertakenRenewalOfAResumedSessionVoidsItsCache(t *testing.T) {
	f := newFleet(t, 0)
	f.resume(1)
	f.keepAlive(1)
	f.invalidate(1, "/f")
	f.renew("/f")
	f.wantHeard(1, "renewal with drop all")
}

func TestResumedSessionMayLoseItsFirstRenewals(t *testing.T) {
	f := newFleet(t, 0)
	f.resume(1)
	for i, r := range []*pb.Renewal{{Unacknowledged: []*pb.Invalidation{{Epoch: f.epoch, Id: 9, Name: "/f"}}}, {}, {Epoch: f.epoch}} {
		f.keepAlive(1)
		if f.lastKeepAlives.Tracked != (i > 0) {
			t.Fatalf("before the renewal %v, tracked is %v", r, f.lastKeepAlives.Tracked)
		}
		ka := f.lastKeepAlives.KeepAlives
		r.KeepAlive = ka.Stamps[0]
		f.say(&pb.Downlink{Renewals: []*pb.SessionRenewal{{Session: ka.Sessions[0], Renewal: r, Interests: &pb.InterestKeys{}}}})
	}
	if got := f.heard[1][2].Renewal.Epoch; got == f.epoch || got == 0 {
		t.Errorf("its last renewal has the epoch %d, though it may have missed changes in %d", got, f.epoch)
	}
	f.wantHeard(1, "renewal with drop /f, renewal with drop /f, renewal with drop /f")
	f.acknowledge(1, 9)
	f.keepAlive(1)
	f.renew()
	f.wantHeard(1, "renewal")
}

// If it did, the next would be open at its next renewal too, and so on for ever.
func TestSessionThatMovesDuringAnInvalidationDoesNotHoldUpTheNext(t *testing.T) {
	f := newFleet(t, 0)
	f.resume(1)
	f.keepAlive(1)
	ka := f.lastKeepAlives.KeepAlives
	renewal := &pb.Renewal{KeepAlive: ka.Stamps[0], Unacknowledged: []*pb.Invalidation{{Name: "/f"}}}
	list := &pb.InterestKeys{Keys: []uint64{pb.InterestKey(f.id, "/f")}}
	f.say(&pb.Downlink{Renewals: []*pb.SessionRenewal{{Session: ka.Sessions[0], Renewal: renewal, Interests: list}}})
	f.invalidate(1, "/f")
	f.wantAcks()
	f.acknowledge(1, 1)
	f.wantAcks(1)
}

func TestClientThatOwesTooMuchIsSentASummary(t *testing.T) {
	for _, gap := range []time.Duration{0, cacheLease} {
		f := newFleet(t, 1)
		for id := range uint64(maxOwed + 1) {
			f.poll(1)
			f.reply(fileAt(10, 10))
			f.invalidate(id+1, "/f")
			f.wait(gap)
		}
		clear(f.heard)
		f.keepAlive(1)
		f.renew()
		owed := f.heard[1][0].Renewal.Unacknowledged
		if len(owed) == 0 || !owed[len(owed)-1].All {
			t.Fatalf("its renewal carries %d invalidations, and no summary", len(owed))
		}
		f.send(1, &pb.ClientFrame{Acks: []*pb.Ack{{Id: owed[len(owed)-1].Id}}})
		clear(f.heard)
		f.keepAlive(1)
		f.renew()
		f.wantHeard(1, "renewal")
	}
}

func TestAnotherCellsInvalidationIsNotTakenForARepeat(t *testing.T) {
	f := newFleet(t, 0)
	f.invalidate(1, "/other")
	f.BelongTo(2)
	f.FromReplica("master", &pb.Downlink{Report: &pb.Report{CellId: 2, Status: &pb.ReplicaStatus{Epoch: f.epoch}}})
	f.open(1, "fleet")
	f.invalidate(1, "/f")
	f.wantHeard(1, "drop /f")
}

func TestLeaseFromAnotherProxyIsWaitedFor(t *testing.T) {
	f := newFleet(t, 0)
	f.wait(time.Minute)
	f.resume(1)
	f.poll(1)
	f.reply(fileAt(10, 10))
	f.invalidate(1, "/f")
	f.wantAcks()
}

func TestFullIndexLeavesASessionToTheMaster(t *testing.T) {
	f := newFleet(t, 0)
	f.interests.pool = share.NewPool(1)
	f.open(1, "fleet")
	f.invalidate(1, "/f")
	f.wantAcks()
	f.keepAlive(1)
	if f.lastKeepAlives.Tracked {
		t.Error("it claims to know the session's cache")
	}
}

func TestWideRevocationIsForOnePrincipal(t *testing.T) {
	f := newFleet(t, 1)
	f.open(2, "other")
	message := &pb.Invalidation{Epoch: f.epoch, Id: 1, All: true}
	f.say(&pb.Downlink{Fanouts: []*pb.Fanout{{Invalidation: message, Wide: &pb.Wide{CacheLease: int64(cacheLease), Principal: "other"}}}})
	f.wantHeard(1, "")
	f.wantHeard(2, "drop all")
	f.wantAcks()
	f.acknowledge(2, 1)
	f.wantAcks(1)
}

func TestNewMasterIsSentChangesBeforeWaitsForLocks(t *testing.T) {
	f := newFleet(t, 1000)
	f.ask(1, &pb.Request{Await: &pb.Await{Claim: 1}})
	f.ask(2, &pb.Request{Change: &pb.Change{Release: 1}})
	f.failover()
	if len(f.calls) != 2 || f.calls[0].Client != 2 {
		t.Errorf("it was sent %v", f.calls)
	}
	if n := len(f.lists.waiting); n > 2*minPruned {
		t.Errorf("two clients waited, and %d were visited", n)
	}
}

func TestNewMasterIsSentManyWaitsForLocksByDegrees(t *testing.T) {
	const waiters = 800
	f := newFleet(t, waiters)
	for id := range ClientID(waiters) {
		f.ask(id+1, &pb.Request{Await: &pb.Await{Claim: 1}})
	}
	f.failover()
	f.wait(time.Millisecond)
	f.failover()
	if len(f.calls) != fewAwaits {
		t.Errorf("it was sent %d at once", len(f.calls))
	}
	for range awaitTicks {
		f.say(&pb.Downlink{Taken: fullBatches})
		f.wait(time.Millisecond)
	}
	sent := map[uint64]bool{}
	for _, call := range f.calls {
		sent[call.Client] = true
	}
	if len(f.calls) != waiters || len(sent) != waiters {
		t.Errorf("in the end it was sent %d, of %d clients", len(f.calls), len(sent))
	}
}

func BenchmarkFailover(b *testing.B) {
	f := newFleet(b, 15_000)
	for b.Loop() {
		f.failover()
	}
}

func TestAlteredIndexCostsOnlyTime(t *testing.T) {
	for _, alter := range []func(x *interestIndex, key uint64){
		func(x *interestIndex, key uint64) { x.byKey[key][0].leaveAt = 0 },
		func(x *interestIndex, key uint64) { x.byKey[key] = x.byKey[key][:0] },
		func(x *interestIndex, key uint64) { delete(x.byKey, key) },
	} {
		f := newFleet(t, 1)
		alter(&f.interests, pb.InterestKey(f.id, "/f"))
		f.invalidate(1, "/f")
		f.wantAcks()
		f.keepAlive(1)
		f.renew()
		f.wantHeard(1, "renewal with drop all")
		f.wait(cacheLease)
		f.invalidate(2, "/f")
		f.wantAcks(1, 2)
	}
}

// The master listed the cachers when it took the right away, so the index still has their leave.
func TestOnlyReadersAreToldOfAChange(t *testing.T) {
	f := newFleet(t, 1)
	f.open(2, "revoked")
	f.open(3, "root")
	f.clients.byID[3].principal.Role = pb.Principal_ADMIN
	scope := &pb.Wide{CacheLease: int64(cacheLease), Restricted: true, Readers: []uint64{pb.ReaderKey("fleet")}}
	f.say(&pb.Downlink{Fanouts: []*pb.Fanout{{Invalidation: &pb.Invalidation{Epoch: f.epoch, Id: 1, Name: "/f"}, Wide: scope}}})
	f.wantHeard(1, "drop /f")
	f.wantHeard(2, "")
	f.wantHeard(3, "drop /f")
	f.acknowledge(1, 1)
	f.acknowledge(3, 1)
	f.wantAcks(1)
}
