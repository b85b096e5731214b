package security

import (
	"crypto/tls"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestEachRolePlaysOnlyItsPart(t *testing.T) {
	allowed := map[pb.Hello_Role][]string{
		pb.Hello_CLIENT:   {"client", "admin", "proxy", "replica"},
		pb.Hello_ADMIN:    {"admin"},
		pb.Hello_PROXY:    {"proxy", "replica"},
		pb.Hello_TUNNEL:   {"admin", "proxy", "replica"},
		pb.Hello_PEER:     {"replica"},
		pb.Hello_SNAPSHOT: {"replica"},
		pb.Hello_EARLIER:  {"replica"},
		99:                nil,
	}
	atEveryServer(t, func(t *testing.T, server devcell.Process) {
		for part, roles := range allowed {
			for _, role := range allowed[pb.Hello_CLIENT] {
				for _, claim := range []*pb.Principal{nil, wire.Anonymous, {Name: "r9", Role: pb.Principal_REPLICA}} {
					_, err := showing("", sound(role, "r9")).greet(t, server.Addr, &pb.Hello{Role: part, Replica: "r9", Principal: claim})
					if want := slices.Contains(roles, role) && (server.Role == "replica" || part == pb.Hello_CLIENT && role != "admin"); want != (err == nil) {
						t.Errorf("a %s, as %v, that claims to be %v: %v", role, part, claim, err)
					}
				}
			}
		}
	})
}

func TestAReplicaSpeaksOnlyForItself(t *testing.T) {
	r9, victim := showing("", sound("replica", "r9")), servers[0]
	for _, part := range []pb.Hello_Role{pb.Hello_PEER, pb.Hello_SNAPSHOT} {
		wantForbidden(t, "a hello in another's name", errOf(r9.greet(t, victim.Addr, &pb.Hello{Role: part, Replica: "r1"})))
	}
	nc := must(r9.greet(t, victim.Addr, &pb.Hello{Role: pb.Hello_PEER, Replica: "r9"}))
	check(wire.WriteMessage(nc, &pb.PeerMessage{From: "r9"}))
	for range 3 {
		check(wire.ReadMessage(nc, &pb.PeerMessage{})) // heartbeats
	}
	err := wire.WriteMessage(nc, &pb.PeerMessage{From: "r1"})
	for err == nil {
		err = wire.ReadMessage(nc, &pb.PeerMessage{})
	}
	if os.IsTimeout(err) {
		t.Error("a message in another's name did not end the connection")
	}
}

func TestOnlyTheReplicaThatWasCalledMayAnswer(t *testing.T) {
	call := func(answerer tls.Certificate) error {
		r2 := wire.Caller{Dial: must(trust.Load(ca.Dir("r2"))).ServerDialer(wire.DialerFrom(nil)), Cell: cellName, Replica: "r2"}
		nc, err := r2.Call(within(t), &pb.Address{Name: "r1", Addr: impostor(t, &answerer)}, pb.Hello_PEER)
		if err == nil {
			nc.Close()
		}
		return err
	}
	check(call(sound("replica", "r1")))
	wantForbidden(t, "another replica", call(sound("replica", "r3")))
	wantForbidden(t, "a proxy of that name", call(sound("proxy", "r1")))
}

func TestAdministrationIsForAdministratorsAndIsLogged(t *testing.T) {
	mallory, root := newHolder("client", "mallory"), newHolder("admin", "root")
	operator := func(c caller) admin.Cell {
		return admin.Cell{Addrs: cell.Cell, Credentials: must(trust.Load(ca.Dir(c.name)))}
	}
	ctx, file := within(t), t.TempDir()+"/backup"
	for _, c := range []caller{mallory, holder("p1")} {
		wantForbidden(t, "handover", errOf(operator(c).HandOver(ctx, "")))
		_, addErr := operator(c).AddMember(ctx, "r9", "127.0.0.1:1")
		wantForbidden(t, "add", addErr)
		wantForbidden(t, "remove", operator(c).RemoveMember(ctx, "r1"))
		wantForbidden(t, "vouch", operator(c).Vouch(ctx, "r1"))
		wantForbidden(t, "backup", errOf(operator(c).Backup(ctx, ctx, file)))
	}
	must(operator(root).Backup(ctx, ctx, file))
	if !logged("backup", "who="+root.name) {
		t.Error("the backup was not logged")
	}
	eventually(t, "a refusal is logged", func() bool { // those of other tests may have used up the allowance
		operator(mallory).Vouch(ctx, "r1")
		return logged("refused", "who="+mallory.name, "administrator")
	})

	atEveryServer(t, func(t *testing.T, server devcell.Process) {
		for c, want := range map[caller]int{root: http.StatusOK, mallory: http.StatusForbidden, holder("p1"): http.StatusForbidden} {
			for _, path := range []string{"/debug/pprof/heap", "//debug/pprof/heap", "/v1/../debug/pprof/heap", "/%64ebug/pprof/heap"} {
				if status, _ := c.request(t, server, "GET", path, ""); status != want {
					t.Errorf("%s asks for %s: %d, want %d", c.name, path, status, want)
				}
			}
		}
		if status, _ := root.request(t, server, "GET", "/debug/pprof/heap", "", "Sec-Fetch-Site", "cross-site"); status != http.StatusForbidden {
			t.Errorf("another site's page has an administrator's browser ask for a profile: %d", status)
		}
	})
	if !logged("pprof", "who="+root.name) {
		t.Error("the profile was not logged")
	}
}

func TestAnAdministratorsChangesToRightsAreLogged(t *testing.T) {
	root, ctx := newHolder("admin", "root"), within(t)
	c, dir, list := root.client(t, servers[0]), "/"+root.name, bastion.ListDir+"/"+root.name
	must(c.Commit(ctx, bastion.OpMkdir(dir), bastion.OpSetACL(dir, bastion.ACL{Read: "readers"})))
	must(c.Write(ctx, list, []byte("alice"), bastion.Parents()))
	must(c.Delete(ctx, list))
	for _, deed := range [][]string{{root.name + " set the ACL of " + dir, "readers"}, {root.name + " wrote the list " + list}, {root.name + " deleted the list " + list}} {
		eventually(t, deed[0], func() bool { return logged(deed...) })
	}
}

func TestAClientCannotCallItselfAnAdministrator(t *testing.T) {
	atEveryDoor(t, func(t *testing.T, d entryPoint) {
		claim := &pb.Principal{Name: "admin", Role: pb.Principal_ADMIN}
		for c, allowed := range map[caller]bool{holder("admin"): true, newHolder("client", "mallory"): false} {
			at := d
			if allowed {
				at = d.atReplica()
			}
			l := at.enter(t, c, &pb.Hello{Principal: claim})
			l.open(t, claim)
			for _, r := range []*pb.Request{
				{Question: &pb.Question{Sessions: &pb.SessionCursor{}}},
				{Change: &pb.Change{Quota: &pb.Quota{Principal: "nobody", Files: 1}}},
				{Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/acl/planted", Parents: true}}}}},
			} {
				if err := l.ask(r).Error.Err(); allowed {
					check(err)
				} else {
					wantForbidden(t, r.String(), err)
				}
			}
		}
	})
}

func TestAServersCertificateOpensNoSession(t *testing.T) {
	atEveryServer(t, func(t *testing.T, server devcell.Process) {
		for _, role := range []string{"proxy", "replica"} {
			conn := wire.NewConn(must(showing("", sound(role, "r9")).greet(t, server.Addr, &pb.Hello{})), wire.ClientLimits)
			conn.Send(&pb.ClientFrame{Requests: []*pb.Request{{Id: 1, Open: &pb.Open{Nonce: 1}}}}, false)
			f := &pb.ServerFrame{}
			for len(f.Replies) == 0 {
				check(conn.Receive(f))
			}
			wantForbidden(t, "the session of a "+role, f.Replies[0].Error.Err())
			conn.Close()
		}
	})
}
