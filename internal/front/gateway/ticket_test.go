package gateway_test

import (
	"context"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/front/web"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// longLease spares a test the KeepAlives.
var longLease = replica.Config{SessionLease: pb.MaxSessionLease}

func inLane(lane uint32, t *api.Ticket) *api.Ticket {
	t.Lane = lane
	return t
}

// A ticketedCall makes one particular change under whatever ticket it is given.
type ticketedCall func(context.Context, *gateway, *api.Ticket) error

func callOf[Req, Res any](method func(api.BastionClient, context.Context, *Req) (*Res, error), request func(*api.Ticket) *Req) ticketedCall {
	return func(ctx context.Context, g *gateway, t *api.Ticket) error { return errOf(method(g, ctx, request(t))) }
}

// distinctCalls returns changes of every kind, some of which differ in one field only.
func distinctCalls() map[string]ticketedCall {
	write := func(path, contents string) ticketedCall {
		return callOf(api.BastionClient.Write, func(t *api.Ticket) *api.WriteRequest {
			return &api.WriteRequest{Ticket: t, Path: path, Contents: []byte(contents)}
		})
	}
	acquire := func(path string, create bool) ticketedCall {
		return callOf(api.BastionClient.Acquire, func(t *api.Ticket) *api.AcquireRequest {
			return &api.AcquireRequest{Ticket: t, Path: path, Shared: true, Create: create}
		})
	}
	release := func(claim uint64) ticketedCall {
		return callOf(api.BastionClient.Release, func(t *api.Ticket) *api.ReleaseRequest {
			return &api.ReleaseRequest{Ticket: t, Claim: claim}
		})
	}
	return map[string]ticketedCall{
		"a write":                   write("/a", "one"),
		"a write of other contents": write("/a", "two"),
		"a write of another file":   write("/b", "one"),
		"a deletion that fails": callOf(api.BastionClient.Delete, func(t *api.Ticket) *api.DeleteRequest {
			return &api.DeleteRequest{Ticket: t, Path: "/absent"}
		}),
		"a commit": callOf(api.BastionClient.Commit, func(t *api.Ticket) *api.CommitRequest {
			return &api.CommitRequest{Ticket: t, Ops: []*pb.Op{{Kind: pb.Op_MKDIR, Path: "/d", Parents: true}}}
		}),
		"an acquire":              acquire("/", false),
		"an acquire that creates": acquire("/l", true),
		"a release":               release(1),
		"another release":         release(2),
	}
}

func TestATicketServesOneChangeOnly(t *testing.T) {
	c := startCell(t, 3, longLease)
	old := c.master()
	a, b := c.gateways[old], c.gateways[(old+1)%3]
	calls, tickets, results := distinctCalls(), map[string]*api.Ticket{}, map[string]error{}
	for name, call := range calls {
		tickets[name] = c.open(a)(10)
		results[name] = call(c.ctx, a, tickets[name])
	}
	c.kill(old)
	for first, ticket := range tickets {
		for second, call := range calls {
			err := call(c.ctx, b, ticket)
			if second != first && connect.CodeOf(err) != connect.CodeInvalidArgument {
				t.Errorf("%s with the ticket of %s got %v", second, first, err)
			}
			if second == first && connect.CodeOf(err) != connect.CodeOf(results[first]) {
				t.Errorf("%s got %v at first, and %v when it was repeated", first, results[first], err)
			}
		}
	}
}

// A change that arrives while another of its number is on its way to the log
// must not be given that one's result.
func TestConcurrentChangesOfOneNumberGetTheirOwnResults(t *testing.T) {
	c := startCell(t, 3, longLease)
	ticket := c.open(c.gateways[0])
	paths := []string{"/a", "/b", "/c"}
	for number := uint64(1); number <= 10; number++ {
		contents := []byte{byte(number)}
		errs := make([]error, len(paths))
		var writing sync.WaitGroup
		for i, path := range paths {
			write := &api.WriteRequest{Ticket: inLane(uint32(i/2), ticket(number)), Path: path, Contents: contents}
			writing.Go(func() { errs[i] = errOf(c.gateways[i].Write(c.ctx, write)) })
		}
		writing.Wait()
		for i, path := range paths {
			node, _ := c.gateways[0].Read(c.ctx, &api.ReadRequest{Path: path})
			if written := string(node.GetContents()) == string(contents); written != (errs[i] == nil) {
				t.Fatalf("write %d of %s got error %v, and the file holds %v", number, path, errs[i], node.GetContents())
			}
		}
		if (errs[0] == nil) == (errs[1] == nil) || errs[2] != nil {
			t.Fatalf("got %v; want one success in each of the two lanes", errs)
		}
	}
}

func TestARepeatedAcquireDoesNotCreateAgain(t *testing.T) {
	c := startCell(t, 3, longLease)
	a, b, ctx := c.gateways[0], c.gateways[1], c.ctx
	ticket := c.open(a)
	acquire := &api.AcquireRequest{Ticket: ticket(1), Path: "/d/l", Create: true}
	grant := must(a.Acquire(ctx, acquire))

	must(a.Delete(ctx, &api.DeleteRequest{Path: "/d/l"}))
	equal(c, must(b.Acquire(ctx, acquire)).Sequencer, grant.Sequencer)
	c.fails(errOf(b.Stat(ctx, &api.ReadRequest{Path: "/d/l"})), connect.CodeNotFound, pb.Code_NOT_FOUND)

	// The node can no longer be created, but the session holds its lock all the same.
	must(a.Delete(ctx, &api.DeleteRequest{Path: "/d"}))
	must(a.Write(ctx, &api.WriteRequest{Ticket: ticket(2), Path: "/d"}))
	equal(c, must(b.Acquire(ctx, acquire)).Sequencer, grant.Sequencer)
	acquire.Ticket = ticket(3)
	c.fails(errOf(b.Acquire(ctx, acquire)), connect.CodeFailedPrecondition, pb.Code_NOT_DIR)
}

func TestAWithdrawnClaimMayHaveCreatedItsFile(t *testing.T) {
	c := startCell(t, 1, longLease)
	g := c.gateways[0]
	ticket := c.open(g)
	acquire := &api.AcquireRequest{Ticket: ticket(1), Path: "/l", Create: true}
	must(g.Acquire(c.ctx, acquire))
	must(g.Release(c.ctx, &api.ReleaseRequest{Ticket: ticket(2), Claim: 1}))
	err, e := errOf(g.Acquire(c.ctx, acquire)), new(connect.Error)
	c.fails(err, connect.CodeFailedPrecondition, pb.Code_STALE)
	errors.As(err, &e)
	equal(c, e.Meta().Get("Bastion-Outcome"), "unknown")
}

func TestAnAcquireThatCreatesInvalidatesCaches(t *testing.T) {
	c := startCell(t, 1, longLease)
	g, cacher := c.gateways[0], c.client()
	equal(c, errOf(cacher.Read(c.ctx, "/l")) != nil, true)
	must(g.Acquire(c.ctx, &api.AcquireRequest{Ticket: c.open(g)(1), Path: "/l", Create: true}))
	must(cacher.Read(c.ctx, "/l"))
}

func TestAReleaseThatOvertakesItsAcquireCancelsIt(t *testing.T) {
	c := startCell(t, 3, longLease)
	old := c.master()
	a, b, ctx := c.gateways[old], c.gateways[(old+1)%3], c.ctx
	ticket := c.open(a)
	must(a.Release(ctx, &api.ReleaseRequest{Ticket: inLane(0, ticket(4)), Claim: 2}))
	must(a.Release(ctx, &api.ReleaseRequest{Ticket: inLane(0, ticket(5)), Claim: 3}))
	c.kill(old)

	for _, late := range []*api.Ticket{inLane(0, ticket(2)), inLane(1, ticket(3))} {
		err := errOf(b.Acquire(ctx, &api.AcquireRequest{Ticket: late, Path: "/l", Create: true, Wait: true}))
		c.fails(err, connect.CodeFailedPrecondition, pb.Code_STALE)
	}
	c.fails(errOf(b.Inspect(ctx, &api.ReadRequest{Path: "/l"})), connect.CodeNotFound, pb.Code_NOT_FOUND)
	must(b.Acquire(ctx, &api.AcquireRequest{Ticket: inLane(2, ticket(1)), Path: "/l", Create: true})) // nobody released this one
}

func TestARepeatedAcquireDoesNotReturnAReleasedGrant(t *testing.T) {
	c := startCell(t, 1, longLease)
	g := c.gateways[0]
	ticket := c.open(g)
	acquire := &api.AcquireRequest{Ticket: ticket(1), Path: "/"}
	must(g.Acquire(c.ctx, acquire))
	must(g.Release(c.ctx, &api.ReleaseRequest{Ticket: inLane(1, ticket(2)), Claim: 1}))
	c.fails(errOf(g.Acquire(c.ctx, acquire)), connect.CodeFailedPrecondition, pb.Code_STALE)
}

func TestNoTicketCanStandInTheWayOfClose(t *testing.T) {
	c := startCell(t, 1, longLease)
	g := c.gateways[0]
	last := c.open(g)(math.MaxUint64)
	err := errOf(g.Write(c.ctx, &api.WriteRequest{Ticket: last, Path: "/f"}))
	session := &api.SessionRequest{Session: last.Session}
	must(g.Close(c.ctx, session))
	c.fails(errOf(g.KeepAlive(c.ctx, session)), connect.CodeFailedPrecondition, pb.Code_EXPIRED)
	c.fails(err, connect.CodeInvalidArgument, pb.Code_INVALID)
}

// refusingAfter returns a dialer whose proxy takes some connections and then
// turns the rest away, as one does that is full or has begun to shut down.
func refusingAfter(taken int32, dial wire.Dialer) wire.Dialer {
	var dialled atomic.Int32
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if dialled.Add(1) <= taken {
			return dial(ctx, addr)
		}
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			wire.ReadMessage(far, &pb.Hello{})
			wire.WriteMessage(far, &pb.Welcome{Error: pb.Errorf(pb.Code_OVERLOADED, "this proxy is shutting down")})
		}()
		return near, nil
	}
}

// OVERLOADED says that the call did nothing, so a caller whose first attempt gets it need not release.
func TestAnAcquireThatTookTheLockNeverSaysThatItDidNothing(t *testing.T) {
	c := startCell(t, 1, longLease)
	g, r := c.gateways[0], c.Replicas[0]
	closing := c.startGateway(r, web.Config{Timeout: testcell.Timeout, Dial: refusingAfter(1, r.Dialer())})
	acquire := &api.AcquireRequest{Ticket: c.open(g)(1), Path: "/"}
	err := errOf(closing.Acquire(c.ctx, acquire))
	equal(c, len(must(g.Inspect(c.ctx, &api.ReadRequest{Path: "/"})).Holders), 1)
	c.fails(err, connect.CodeUnavailable, pb.Code_UNKNOWN_OUTCOME)
	must(g.Acquire(c.ctx, acquire))
}

// EXPIRED alone says that the call did nothing, yet a claim that was granted keeps others out for its lock-delay.
func TestACallThatEndsWithItsSessionSaysThatItsOutcomeIsUnknown(t *testing.T) {
	c := startCell(t, 1, longLease)
	g, r := c.gateways[0], c.Replicas[0]
	inDoubt := func(err error) {
		t.Helper()
		c.fails(err, connect.CodeFailedPrecondition, pb.Code_EXPIRED)
		e := new(connect.Error)
		errors.As(err, &e)
		equal(c, e.Meta().Get("Bastion-Outcome"), "unknown")
		equal(c, len(e.Details()), 2)
		equal(c, must(e.Details()[1].Value()).(*pb.Error).Code, pb.Code_UNKNOWN_OUTCOME)
	}
	ticket := c.open(g)
	var dials atomic.Int32
	ending := c.startGateway(r, web.Config{Timeout: testcell.Timeout, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if dials.Add(1) == 2 { // between the change and the wait for its grant
			must(g.Close(ctx, &api.SessionRequest{Session: ticket(0).Session}))
		}
		return r.Dialer()(ctx, addr)
	}})
	inDoubt(errOf(ending.Acquire(c.ctx, &api.AcquireRequest{Ticket: ticket(1), Path: "/l", Create: true})))
	must(g.Stat(c.ctx, &api.ReadRequest{Path: "/l"}))

	// The cell gives a repeat the same answer whether or not the first attempt took effect.
	inDoubt(errOf(g.Acquire(c.ctx, &api.AcquireRequest{Ticket: ticket(1), Path: "/l", Create: true})))
	inDoubt(errOf(g.Release(c.ctx, &api.ReleaseRequest{Ticket: ticket(2), Claim: 1})))
	c.fails(errOf(g.Write(c.ctx, &api.WriteRequest{Ticket: ticket(3), Path: "/l"})), connect.CodeUnknown, pb.Code_UNKNOWN_OUTCOME)
}

// fromANewerSchema adds a field that this release does not know.
func fromANewerSchema[M proto.Message](m M) M {
	m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 100, protowire.VarintType), 1))
	return m
}

func TestAChangeWithAnUnknownFieldIsRefused(t *testing.T) {
	c := startCell(t, 1, longLease)
	g, ctx := c.gateways[0], c.ctx
	ticket := c.open(g)
	kept := must(g.Write(ctx, &api.WriteRequest{Path: "/f"})).Revision
	write := func() *pb.Op { return &pb.Op{Kind: pb.Op_WRITE, Path: "/f"} }
	for name, err := range map[string]error{
		"a write":      errOf(g.Write(ctx, fromANewerSchema(&api.WriteRequest{Path: "/f"}))),
		"a ticket":     errOf(g.Write(ctx, &api.WriteRequest{Ticket: fromANewerSchema(ticket(1)), Path: "/f"})),
		"a commit":     errOf(g.Commit(ctx, fromANewerSchema(&api.CommitRequest{Ops: []*pb.Op{write()}}))),
		"an operation": errOf(g.Commit(ctx, &api.CommitRequest{Ops: []*pb.Op{fromANewerSchema(write())}})),
		"a deletion":   errOf(g.Delete(ctx, fromANewerSchema(&api.DeleteRequest{Path: "/f"}))),
		"an acquire":   errOf(g.Acquire(ctx, fromANewerSchema(&api.AcquireRequest{Ticket: ticket(2), Path: "/"}))),
		"a release":    errOf(g.Release(ctx, fromANewerSchema(&api.ReleaseRequest{Ticket: ticket(3), Claim: 2}))),
	} {
		if connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("%s with an unknown field got %v", name, err)
		}
	}
	// A read has no guard to lose, and is answered.
	node, err := g.Stat(ctx, fromANewerSchema(&api.ReadRequest{Path: "/f"}))
	c.ok(err)
	equal(c, node.Version, kept)
}
