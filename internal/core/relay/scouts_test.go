package relay

import (
	"testing"
	"time"
)

// newOutage returns a fleet whose proxy, like all others, has long been cut off from the replicas.
func newOutage(t *testing.T, clients ClientID) *fleet {
	f := newFleet(t, 0)
	for id := range clients {
		f.resume(id + 1)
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
