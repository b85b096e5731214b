package relay

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// leaseLog records who is sent renewals, and the ends of sessions.
type leaseLog struct {
	*recorder
	renewed map[ClientID][]int64
	ended   []ClientID
}

func (l *leaseLog) ToClient(id ClientID, f *pb.ServerFrame, _ bool) {
	if f.Renewal != nil {
		l.renewed[id] = append(l.renewed[id], f.Renewal.KeepAlive)
	}
	if f.Ended {
		l.ended = append(l.ended, id)
	}
}

// newLeaseLog has so many connections of one session send a KeepAlive each, stamped with its number from 1.
func newLeaseLog(connections int, sessionLeaseOnly bool) *leaseLog {
	l := &leaseLog{recorder: &recorder{}, renewed: map[ClientID][]int64{}}
	l.Relay = New(l)
	l.announce("r1", 1)
	for i := 1; i <= connections; i++ {
		l.Connect(ClientID(i), nil, 100)
		l.FromClient(1, ClientID(i), &pb.ClientFrame{KeepAlive: int64(i), SessionLeaseOnly: sessionLeaseOnly})
	}
	return l
}

func TestEachRepeatedCallGetsItsOwnRenewalAndNoOther(t *testing.T) {
	l := newLeaseLog(4, true)
	l.renews(1)
	l.Disconnect(2)
	l.renews(2)
	l.Disconnect(4) // so that none is current
	l.renews(3)
	l.renews(4)
	expect.Equal(t, l.renewed, map[ClientID][]int64{1: {1}, 3: {3}})
}

func TestOvertakenConnectionThatCachesGetsNoRenewal(t *testing.T) {
	l := newLeaseLog(2, false)
	l.renews(1)
	l.renews(2)
	expect.Equal(t, l.renewed, map[ClientID][]int64{2: {2}})
}

func TestOvertakenCallHearsOfTheEndAndOfNoLaterRenewal(t *testing.T) {
	l := newLeaseLog(2, true)
	l.FromReplica("r1", &pb.Downlink{Epoch: 1, Ended: []uint64{100}})
	l.renews(1)
	expect.Equal(t, l.ended, []ClientID{1, 2})
	expect.Equal(t, len(l.renewed), 0)
}

func TestRenewersAreBoundedAndForgotten(t *testing.T) {
	const connections = 3 * maxRenewers
	l := newLeaseLog(connections, true)
	expect.Equal(t, len(l.clients.renewers[100]), maxRenewers)
	for id := range ClientID(connections) {
		l.Disconnect(id + 1)
	}
	expect.Equal(t, len(l.clients.renewers), 0)
}
