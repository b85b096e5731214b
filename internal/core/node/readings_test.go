package node_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// The only proxy is the master's own. To the master, a stop of its clock is a leap of all the others.
func TestMasterLearnsFromItsFollowersThatItsClockHasStopped(t *testing.T) {
	for name, test := range map[string]struct {
		stop               time.Duration
		areOld, earnsGrace bool
	}{
		"no stop":                         {},
		"a stop":                          {stop: 5 * time.Second, earnsGrace: true},
		"followers of an earlier release": {areOld: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			var leap time.Duration
			c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
				switch {
				case test.areOld && m.AnsweredAt != 0:
					m.AskedAt, m.AnsweredAt = 0, 0
				case m.AnsweredAt != 0:
					m.AnsweredAt += int64(leap)
				}
				return m
			}
			c.writeFile()
			m := c.awaitMaster()
			token := m.state.Sessions.Slots()[0].Token
			runWithProxy := func(d time.Duration) {
				for range d / pb.Heartbeat {
					m.node.FromProxy(c.now, link, &pb.Uplink{Epoch: m.epoch(), ProxyId: 1, Echo: true, ReportSentAt: int64(c.now), EchoedAt: int64(c.now)})
					c.run(pb.Heartbeat)
				}
			}
			runWithProxy(pb.Heartbeat)
			m.node.FromProxy(c.now, link, &pb.Uplink{Epoch: m.epoch(), ProxyId: 1, KeepAlives: &pb.KeepAlives{Sessions: []uint64{token}, Stamps: []int64{1}}})
			runWithProxy(time.Second)
			leap = test.stop
			runWithProxy(pb.DefaultSessionLease - time.Second + 3*pb.Heartbeat)
			if isOpen := m.state.Session(token) != nil; isOpen != test.earnsGrace {
				t.Errorf("just after the end of its lease, that the session is open is %v", isOpen)
			}
		})
	}
}
