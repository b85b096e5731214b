package security

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/diag"
	"github.com/tallowmere/bastion/internal/pb"
)

// callMaster makes calls as a proxy does, in any session's name, one after another on one link.
func (c caller) callMaster(t *testing.T, calls ...*pb.Call) (replies []*pb.Reply) {
	underOneMaster(t, func(status bastion.Status) error {
		master := status.Replicas[slices.IndexFunc(status.Replicas, func(r bastion.ReplicaStatus) bool { return r.Name == status.Master })]
		conn := wire.NewConn(must(c.greet(t, master.Addr, &pb.Hello{Role: pb.Hello_PROXY})), wire.ServerLimits)
		defer conn.Close()
		replies = nil
		for sent := 0; len(replies) < len(calls); {
			if sent > 0 && sent == len(replies) {
				conn.Send(&pb.Uplink{Epoch: status.Epoch, Calls: calls[sent : sent+1]}, false)
				sent++
			}
			d := &pb.Downlink{}
			if err := conn.Receive(d); err != nil {
				return err
			}
			switch {
			case len(d.Replies) > 0:
				replies = append(replies, d.Replies[0].Reply)
			case d.Report == nil:
			case sent == 0: // a call that comes before the replica has taken the link up is dropped
				conn.Send(&pb.Uplink{Epoch: status.Epoch, Calls: calls[:1]}, false)
				sent++
			case awaitMaster(t).Epoch != status.Epoch:
				return errors.New("the master has changed")
			}
		}
		return nil
	})
	return replies
}

func TestAProxysKeyMakesNoAdministrator(t *testing.T) {
	root := &pb.Principal{Name: "admin", Role: pb.Principal_ADMIN}
	token := pb.Token(entryPoint{server: servers[0]}.enter(t, holder("admin"), &pb.Hello{}).open(t, nil).Secret, root)
	for c, allowed := range map[caller]bool{newHolder("proxy", "stolen"): false, holder("r1"): true} {
		replies := c.callMaster(t,
			&pb.Call{Client: 1, Request: &pb.Request{Id: 1, Open: &pb.Open{Nonce: rand.Uint64(), Principal: root}}},
			&pb.Call{Client: 1, Request: &pb.Request{Id: 2, Question: &pb.Question{Sessions: &pb.SessionCursor{}}}},
			&pb.Call{Client: 1, Session: token, Request: &pb.Request{Id: 3, Change: &pb.Change{Quota: &pb.Quota{Principal: "nobody", Files: 1}}}},
		)
		for what, reply := range map[string]*pb.Reply{"a new session": replies[0], "a question": replies[1], "a quota": replies[2]} {
			if allowed {
				check(reply.Error.Err())
			} else {
				wantForbidden(t, what, reply.Error.Err())
			}
		}
	}
}

func TestAProxySendsAnAdministratorToTheReplicas(t *testing.T) {
	proxy, ctx, dir := servers[1], within(t), ca.Dir("admin")
	c := must(bastion.Dial(ctx, proxy.Addr, bastion.WithCredentials(must(bastion.LoadCredentials(dir)))))
	defer c.Close()
	must(c.Write(ctx, bastion.ListDir+"/sent-on", []byte("alice"), bastion.Parents()))

	diagClient := diag.Client{Addrs: []string{proxy.Addr}, Dial: must(trust.Load(dir)).ServerDialer(wire.DialerFrom(nil))}
	defer diagClient.Close()
	must(diagClient.Ask(ctx, &pb.Question{SlowWrites: true}))

	for _, call := range [][3]string{{"GET", "/v1/files/"}, {"GET", "/console/sessions"}, {"POST", "/bastion.v1.Bastion/Open", "{}"}} {
		if status, answer := holder("admin").request(t, proxy, call[0], call[1], call[2]); status != http.StatusForbidden {
			t.Errorf("%v: %d %s", call, status, answer)
		}
	}
}
