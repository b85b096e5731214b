package resolver_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/group"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/resolver"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(bastiontest.WithCell(m)) }

func serve(t *testing.T, opts ...grpc.ServerOption) (address string) {
	server := grpc.NewServer(opts...)
	healthpb.RegisterHealthServer(server, health.NewServer())
	ln := expect.That(net.Listen("tcp", "127.0.0.1:0")).OK(t)
	go server.Serve(ln)
	t.Cleanup(server.Stop)
	return ln.Addr().String()
}

// A channel's servers all stay up, so only the resolver can move its calls.
type channel struct {
	t    *testing.T
	conn *grpc.ClientConn
}

func open(t *testing.T, c *bastion.Client, target string, opts ...grpc.DialOption) channel {
	conn, err := grpc.NewClient(target, append([]grpc.DialOption{
		resolver.With(c),
		grpc.WithDefaultServiceConfig(`{"loadBalancingConfig": [{"round_robin": {}}]}`),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
	}, opts...)...)
	expect.Is(t, err, nil)
	t.Cleanup(func() { conn.Close() })
	return channel{t, conn}
}

// reaches waits until a run of calls goes to just these addresses; "" stands for a failure.
func (c channel) reaches(ctx context.Context, want ...string) {
	c.t.Helper()
	expect.Eventually(c.t, "calls reach the right servers", func() bool {
		reached := map[string]bool{}
		for range 10 {
			var server peer.Peer
			if _, err := healthpb.NewHealthClient(c.conn).Check(ctx, &healthpb.HealthCheckRequest{}, grpc.Peer(&server)); err != nil {
				reached[""] = true
			} else {
				reached[server.Addr.String()] = true
			}
		}
		return len(reached) == len(want) && reached[want[0]] && reached[want[len(want)-1]]
	})
	expect.Is(c.t, ctx.Err(), nil)
}

func TestCallsFollowAGroup(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(3*time.Second, time.Minute))
	ctx, c, servers, a, b := cell.Context(), cell.Dial(), cell.Dial(), serve(t), serve(t)
	calls := open(t, c, "bastion-group:///services/index")
	calls.reaches(ctx, "")
	member := expect.That(group.Join(ctx, servers, "/services/index", a)).OK(t)
	expect.That(group.Join(ctx, servers, "/services/index", b)).OK(t)
	calls.reaches(ctx, a, b)

	cell.Stop()
	expect.Eventually(t, "the client is in jeopardy", func() bool { return c.State() == bastion.Jeopardy })
	calls.reaches(ctx, a, b)
	cell.Restart()
	expect.Is(t, member.Leave(ctx), nil)
	calls.reaches(ctx, b)

	expect.Is(t, c.Close(), nil)
	calls.reaches(ctx, "")
}

func TestCallsFollowALeader(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, c := cell.Context(), cell.Dial()
	calls := open(t, c, "bastion-leader:///storage/primary")
	for range 2 {
		leader, address := cell.Dial(), serve(t)
		term := expect.That(election.Campaign(ctx, leader, "/storage/primary")).OK(t)
		expect.Is(t, term.Publish(ctx, address), nil)
		calls.reaches(ctx, address)
		open(t, c, "bastion-leader://storage/primary").reaches(ctx, "")
		cell.Expire(leader)
		calls.reaches(ctx, "")
	}
}

func TestAServerIsVerifiedByItsAddressUnlessTheChannelNamesOne(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, c := cell.Context(), cell.Dial()
	lender := httptest.NewTLSServer(nil) // of a certificate for 127.0.0.1 and example.com
	lender.Close()
	roots := x509.NewCertPool()
	roots.AddCert(lender.Certificate())
	address := serve(t, grpc.Creds(credentials.NewServerTLSFromCert(&lender.TLS.Certificates[0])))
	expect.That(group.Join(ctx, c, "/services/index", address)).OK(t)

	for serverName, want := range map[string]string{"": address, "example.com": address, "another.example": ""} {
		creds := credentials.NewTLS(&tls.Config{RootCAs: roots, ServerName: serverName})
		open(t, c, "bastion-group:///services/index", grpc.WithTransportCredentials(creds)).reaches(ctx, want)
	}
}

func TestAChannelRecoversWhenItsRightToReadReturns(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, admin, address := cell.Context(), cell.Dial(), serve(t)
	expect.That(group.Join(ctx, admin, "/index", address)).OK(t)
	expect.That(admin.Write(ctx, "/acl/readers", []byte("app\n"), bastion.Parents())).OK(t)
	expect.That(admin.SetACL(ctx, "/index", bastion.ACL{Read: "readers"})).OK(t)
	calls := open(t, cell.Dial(bastion.WithPrincipal("app", false)), "bastion-group:///index")
	calls.reaches(ctx, address)

	expect.That(admin.Write(ctx, "/acl/readers", []byte("another\n"))).OK(t)
	calls.reaches(ctx, "")
	expect.That(admin.Write(ctx, "/acl/readers", []byte("app\n"))).OK(t)
	calls.reaches(ctx, address)
}

func TestAChannelThatWentIdleKeepsItsAddressesInAnOutage(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(3*time.Second, time.Minute))
	ctx, c, a, b := cell.Context(), cell.Dial(), serve(t), serve(t)
	member := expect.That(group.Join(ctx, c, "/index", a)).OK(t)
	calls := open(t, c, "bastion-group:///index", grpc.WithIdleTimeout(500*time.Millisecond))
	calls.reaches(ctx, a)

	cell.Stop()
	expect.Eventually(t, "the client is in jeopardy, and the channel idle", func() bool {
		return c.State() == bastion.Jeopardy && calls.conn.GetState() == connectivity.Idle
	})
	calls.reaches(ctx, a)
	cell.Restart()
	expect.That(group.Join(ctx, c, "/index", b)).OK(t)
	expect.Is(t, member.Leave(ctx), nil)
	calls.reaches(ctx, b)
}

func TestCallsToALeaderFailInJeopardy(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t, bastiontest.Leases(3*time.Second, time.Minute))
	ctx, c, address := cell.Context(), cell.Dial(), serve(t)
	term := expect.That(election.Campaign(ctx, cell.Dial(), "/primary")).OK(t)
	expect.Is(t, term.Publish(ctx, address), nil)
	busy := open(t, c, "bastion-leader:///primary")
	idle := open(t, c, "bastion-leader:///primary", grpc.WithIdleTimeout(500*time.Millisecond))
	keeping := open(t, c, "bastion-leader:///primary?jeopardy=keep")
	for _, calls := range []channel{busy, idle, keeping} {
		calls.reaches(ctx, address)
	}
	open(t, c, "bastion-leader:///primary?jeopardy=kep").reaches(ctx, "")

	cell.Stop()
	expect.Eventually(t, "the client is in jeopardy, and the channel idle", func() bool {
		return c.State() == bastion.Jeopardy && idle.conn.GetState() == connectivity.Idle
	})
	busy.reaches(ctx, "")
	keeping.reaches(ctx, address)
	patient, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
	defer cancel()
	if _, err := healthpb.NewHealthClient(idle.conn).Check(patient, &healthpb.HealthCheckRequest{}, grpc.WaitForReady(true)); err == nil {
		t.Error("a channel that woke in jeopardy called the last leader that it knew")
	}
	cell.Restart()
	busy.reaches(ctx, address)
	idle.reaches(ctx, address)
}

func TestChannelsOutlastTheirSession(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, c, servers, a, b := cell.Context(), cell.Dial(), cell.Dial(), serve(t), serve(t)
	toGroup, toLeader := open(t, c, "bastion-group:///index"), open(t, c, "bastion-leader:///primary")
	expect.That(group.Join(ctx, servers, "/index", a)).OK(t)
	term := expect.That(election.Campaign(ctx, servers, "/primary")).OK(t)
	expect.Is(t, term.Publish(ctx, a), nil)
	toGroup.reaches(ctx, a)
	toLeader.reaches(ctx, a)

	cell.Expire(c)
	expect.That(group.Join(ctx, servers, "/index", b)).OK(t)
	expect.Is(t, term.Publish(ctx, b), nil)
	toGroup.reaches(ctx, a, b)
	toLeader.reaches(ctx, b)
}
