package relay

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// newOutage returns a fleet whose proxy, like all others, has long been cut off from the replicas.
func newOutage(t *testing.T, clients ClientID) *fleet {
	f := newFleet(t, 0)
	for id := range clients {
		f.resume(id + 1)
		f.clients.byID[id+1].extendLease(f.time, testLeases)
	}
	f.LinkDown("master")
	f.SetOutage(true)
	f.connectivity.update(f.time, linkState{cutOff: true, unreachable: []string{"r1", "r2", "r3"}})
	f.wait(cutOffTimeout)
	return f
}

// pingAll has each client ping once in a period, and returns those that were told to try the replicas.
func (f *fleet) pingAll(findsMaster func(ClientID) bool) (told []ClientID) {
	ids := f.clients.ids()
	for _, id := range ids {
		f.time = f.time.Add(scoutPeriod / time.Duration(len(ids)))
		stays := f.isToldToWait(id)
		if pong := f.heard[id][len(f.heard[id])-1]; pong.CutOff == stays || (len(pong.Unreachable) > 0) == stays {
			f.t.Fatalf("client %d was told %v", id, pong)
		}
		if !stays {
			told = append(told, id)
		}
		if !stays && findsMaster(id) {
			f.Disconnect(id)
		}
	}
	return told
}

func TestInAnOutageALargeFleetTriesTheReplicasInTurn(t *testing.T) {
	const periods = 4
	f, seen := newOutage(t, periods*cellScouts), map[ClientID]bool{}
	for range periods {
		told := f.pingAll(func(ClientID) bool { return false })
		if len(told) != cellScouts {
			t.Fatalf("%d were told in one period", len(told))
		}
		for _, id := range told {
			seen[id] = true
		}
	}
	if len(seen) != periods*cellScouts {
		t.Errorf("only %d had a turn", len(seen))
	}
}

func TestInAnOutageAllOfASmallFleetKeepTrying(t *testing.T) {
	f := newOutage(t, cellScouts)
	for range 2 {
		if told := f.pingAll(func(ClientID) bool { return false }); len(told) != cellScouts {
			t.Fatalf("only %d were told", len(told))
		}
	}
}

func TestAllAreToldOnceSomeScoutsFindAMaster(t *testing.T) {
	const clients = 4 * cellScouts
	if told := newOutage(t, clients).pingAll(func(id ClientID) bool { return id%10 == 0 }); len(told) != clients {
		t.Errorf("only %d of %d were told", len(told), clients)
	}
}

// newBusyOutage is newOutage, but one more client has been renewed, and the others take every turn.
func newBusyOutage(t *testing.T, lease, grace time.Duration) (isToldToStayAfter func(time.Duration) bool) {
	const id = cellScouts + 1
	f := newOutage(t, id)
	f.clients.byID[id].extendLease(f.time, &pb.Leases{Session: int64(lease), Grace: int64(grace)})
	renewedAt := f.time
	return func(d time.Duration) bool {
		f.time = renewedAt.Add(d)
		f.scouts = scouts{periodEnd: clock.Never}
		return f.isToldToWait(id)
	}
}

func TestEverySessionTriesTheReplicasBeforeItEnds(t *testing.T) {
	isToldToStayAfter := newBusyOutage(t, pb.DefaultSessionLease, pb.DefaultGrace)
	for _, d := range []time.Duration{time.Second, pb.DefaultSessionLease, pb.DefaultGrace + 3*time.Second} {
		if !isToldToStayAfter(d) {
			t.Errorf("after %v the whole fleet would dial", d)
		}
	}
	if isToldToStayAfter(pb.DefaultSessionLease + pb.DefaultGrace - 7*time.Second) {
		t.Error("it is told to stay, with two pings left")
	}
}

func TestAShortLeaseKeepsItsLastChanceToMove(t *testing.T) {
	isToldToStayAfter := newBusyOutage(t, 3*time.Second, pb.DefaultGrace)
	if isToldToStayAfter(time.Second) {
		t.Error("it is told to stay until its lease is over")
	}
	if !isToldToStayAfter(4 * time.Second) {
		t.Error("it goes on dialling with no lease to save")
	}
}

func TestASessionThatComesInAnOutageHasOneTurnAtOnce(t *testing.T) {
	const id = cellScouts + 1
	f := newOutage(t, cellScouts)
	f.scouts = scouts{periodEnd: clock.Never}
	f.resume(id)
	if first, second := f.isToldToWait(id), f.isToldToWait(id); first || !second {
		t.Errorf("told to stay: first %v, and then %v", first, second)
	}
}
