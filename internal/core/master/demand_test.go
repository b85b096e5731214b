package master_test

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// sendAs is send, with what a proxy has seen of the caller.
func (c *tenants) sendAs(client string, r *pb.Request, call *pb.Call) {
	cl := c.client(client)
	c.lastID++
	r.Id = c.lastID
	call = &pb.Call{Session: pb.Token(cl.session.Secret(), cl.who), Request: r, Unhurried: call.Unhurried, Quiet: call.Quiet, Heavy: call.Heavy}
	c.master.Receive(c.now, rawLink, &pb.Uplink{Epoch: c.master.Epoch(), Calls: []*pb.Call{call}})
}

func TestProxiesHoldAPrincipalBackOnlyForACallerThatGains(t *testing.T) {
	hurried, heavy, steady, quiet := &pb.Call{}, &pb.Call{Heavy: true}, &pb.Call{Unhurried: true}, &pb.Call{Unhurried: true, Quiet: true}
	c := newTenants(t, 1)
	var shared bool
	c.overhear = func(d *pb.Downlink) { shared = d.Shared }
	for _, step := range []struct {
		mallory, alice *pb.Call
		want           bool
	}{
		{heavy, hurried, true}, {steady, hurried, true},
		{hurried, quiet, false}, {heavy, quiet, false}, {heavy, heavy, false}, {steady, steady, false},
	} {
		c.advance(time.Second)
		c.sendAs("m0", &pb.Request{Read: &pb.Read{Name: "/absent"}}, step.mallory)
		c.sendAs("a", &pb.Request{Read: &pb.Read{Name: "/absent"}}, step.alice)
		if c.settle(); shared != step.want {
			t.Errorf("after calls that were {%v} and {%v}, the proxy was told %v", step.mallory, step.alice, shared)
		}
	}
}
