package lease

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestSweepReturnsASilentSessionOnce(t *testing.T) {
	const start clock.Instant = 1
	st := state.New()
	apply := func(c *pb.Command) state.Outcome {
		return st.Apply(1, &pb.Batch{Epoch: st.Epoch(1), Commands: []*pb.Command{c}})[0]
	}
	leases := &pb.Leases{Session: int64(12 * time.Second), Cache: int64(8 * time.Second), Grace: int64(45 * time.Second)}
	apply(&pb.Command{Leases: leases})
	table, l := NewTable(start, st, leases, Bounds{}, nil), new(link.Table).Add(1)
	proxy := l.ProxyID
	table.expiry.streaks.hear(start, proxy)
	open := func() *state.Session {
		sess := apply(&pb.Command{Open: &pb.Open{Principal: &pb.Principal{Name: "p"}}}).Opened
		table.Add(start, sess, l)
		return sess
	}
	silent, living := open(), open()
	leaseEnd, streaks, expired := table.Of(silent).sessionUntil, &table.expiry.streaks, 0
	for now := start; now < leaseEnd.Add(time.Minute); now = now.Add(100 * time.Millisecond) {
		streaks.hear(now, proxy)
		table.extend(now, living, table.Of(living), streaks.with(now, proxy))
		for _, e := range table.Sweep(now, 0) {
			expired++
			if e.Command.Session != silent.Token || now != leaseEnd {
				t.Errorf("%v came %v after the end of the silent session's lease", e.Command, now.Sub(leaseEnd))
			}
		}
	}
	if expired != 1 {
		t.Errorf("there were %d expiries", expired)
	}
}

func TestFewerExpireAtOnceWhileTheMasterIsSaturated(t *testing.T) {
	st := state.New()
	leases := &pb.Leases{Session: int64(time.Second), Cache: int64(time.Second), Grace: int64(time.Second)}
	commands := []*pb.Command{{Leases: leases}}
	for range 1000 {
		commands = append(commands, &pb.Command{Open: &pb.Open{Principal: &pb.Principal{Name: "p"}}})
	}
	st.Apply(1, &pb.Batch{Epoch: st.Epoch(1), Commands: commands})
	table, now := NewTable(1, st, leases, Bounds{}, nil), clock.Instant(time.Minute)
	const room = 10
	for range 5 {
		table.NoteLoad(true)
	}
	if due := table.Sweep(now, expiryWindow/8-room); len(due) != room {
		t.Errorf("a saturated master began %d expiries", len(due))
	}
	table.NoteLoad(false)
	if due := table.Sweep(now, expiryWindow/8-room); len(due) <= room {
		t.Errorf("one with time to spare began %d", len(due))
	}
}

func TestRouteFollowsAReplacedLink(t *testing.T) {
	links := &link.Table{}
	lease := &Record{Route: links.Add(1)}
	if links.Replace(1, 2) != nil || !lease.Reachable() {
		t.Error("a link gave way to one that is not open")
	}
	next := links.Add(2)
	if links.Replace(1, 2) != next || links.Find(1) != nil || !lease.Reachable() || lease.Route != next {
		t.Error("the route did not move to the next link")
	}
	links.Remove(2)
	if lease.Reachable() {
		t.Error("a session is reachable by a closed link")
	}
}
