package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/front/web"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
)

func TestListGivesChangesAndOldPages(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	g, ctx := c.gateways[0], c.ctx
	commit := func(ops ...*pb.Op) uint64 { return must(g.Commit(ctx, &api.CommitRequest{Ops: ops})).Revision }
	create := func(path string) *pb.Op { return &pb.Op{Kind: pb.Op_CREATE, Path: path, Parents: true} }
	first := commit(create("/d/a"), create("/d/b"))
	second := commit(&pb.Op{Kind: pb.Op_DELETE, Path: "/d/b"}, create("/d/c"))
	check := func(r *api.ListRequest, version, since uint64, want string) {
		r.Path = "/d"
		l, got := must(g.List(ctx, r)), ""
		for _, e := range l.Entries {
			got += e.Name
		}
		equal(c, [2]uint64{l.Version, l.Since}, [2]uint64{version, since})
		equal(c, got+"-"+strings.Join(l.Gone, ""), want)
	}
	check(&api.ListRequest{Since: first}, second, first, "c-b")
	check(&api.ListRequest{Since: second}, second, second, "-")
	check(&api.ListRequest{Since: first - 1}, second, 0, "ac-")
	check(&api.ListRequest{After: "a", AtVersion: first}, first, 0, "b-")
	c.fails(errOf(g.List(ctx, &api.ListRequest{Path: "/d", After: "a", Since: first})), connect.CodeInvalidArgument, pb.Code_INVALID)
	c.fails(errOf(g.List(ctx, &api.ListRequest{Path: "/d", AtVersion: first})), connect.CodeInvalidArgument, pb.Code_INVALID)
}

// The first page comes from the master twice, and then from the proxy's copy, until the directory changes.
func TestALongListingIsWholeHoweverOftenItIsRead(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	g, ctx := c.gateways[0], c.ctx
	var want []string
	for i := range 1200 {
		want = append(want, fmt.Sprintf("%0250d", i))
	}
	for batch := range slices.Chunk(want, 100) {
		var ops []*pb.Op
		for _, name := range batch {
			ops = append(ops, &pb.Op{Kind: pb.Op_MKDIR, Path: "/d/" + name, Parents: true})
		}
		must(g.Commit(ctx, &api.CommitRequest{Ops: ops}))
	}
	for round := range 6 {
		if round == 4 {
			must(g.Delete(ctx, &api.DeleteRequest{Path: "/d/" + want[0]}))
			want = want[1:]
		}
		first := must(g.List(ctx, &api.ListRequest{Path: "/d"}))
		last := first.Entries[len(first.Entries)-1].Name
		rest := must(g.List(ctx, &api.ListRequest{Path: "/d", After: last, AtVersion: first.Version}))
		equal(c, [3]bool{first.More, rest.More, rest.Version == first.Version}, [3]bool{true, false, true})
		isDir := func(e *pb.DirEntry, name string) bool { return e.Name == name && e.Dir && !e.Ephemeral }
		equal(c, slices.EqualFunc(append(first.Entries, rest.Entries...), want, isDir), true)
	}
}

func TestFilesNeedNoSession(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	g, ctx := c.gateways[0], c.ctx
	file, dir := &api.ReadRequest{Path: "/d/f"}, &api.ReadRequest{Path: "/d"}

	c.fails(errOf(g.Read(ctx, file)), connect.CodeNotFound, pb.Code_NOT_FOUND)
	create := &api.WriteRequest{Path: "/d/f", Contents: []byte("one"), IfGeneration: new(uint64)}
	revision := must(g.Write(ctx, create)).Revision
	c.fails(errOf(g.Write(ctx, create)), connect.CodeAborted, pb.Code_CONFLICT)
	node := must(g.Read(ctx, file))
	equal(c, string(node.Contents), "one")
	equal(c, node.Stat.Generation, revision)
	equal(c, len(must(g.Stat(ctx, file)).Contents), 0)
	equal(c, must(g.Stat(ctx, dir)).Stat.Dir, true)
	c.fails(errOf(g.Read(ctx, dir)), connect.CodeFailedPrecondition, pb.Code_IS_DIR)
	c.fails(errOf(g.Read(ctx, &api.ReadRequest{Path: "/d/"})), connect.CodeInvalidArgument, pb.Code_INVALID)
	c.fails(errOf(g.List(ctx, &api.ListRequest{Path: "/d/f"})), connect.CodeFailedPrecondition, pb.Code_NOT_DIR)

	ops := []*pb.Op{{Kind: pb.Op_CREATE, Path: "/d/g"}, {Kind: pb.Op_CREATE, Path: "/d/f"}}
	c.fails(errOf(g.Commit(ctx, &api.CommitRequest{Ops: ops})), connect.CodeAlreadyExists, pb.Code_EXISTS)
	must(g.Commit(ctx, &api.CommitRequest{Ops: ops[:1]}))
	equal(c, must(g.List(ctx, &api.ListRequest{Path: "/d", After: "f"})).Entries[0].Name, "g")
	must(g.Delete(ctx, &api.DeleteRequest{Path: "/d/f", IfGeneration: &revision}))
	equal(c, len(must(g.List(ctx, &api.ListRequest{Path: "/d"})).Entries), 1)

	c.fails(errOf(g.Write(ctx, &api.WriteRequest{Path: "/e", Ephemeral: true})), connect.CodeInvalidArgument, pb.Code_INVALID)
	big := &api.WriteRequest{Path: "/big", Contents: make([]byte, bastion.MaxFileSize+1)}
	c.fails(errOf(g.Write(ctx, big)), connect.CodeInvalidArgument, pb.Code_TOO_LARGE)
	big.Contents = make([]byte, pb.MaxClientFrame)
	equal(c, connect.CodeOf(errOf(g.Write(ctx, big))), connect.CodeResourceExhausted)
}

func TestJSON(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	const json = "application/json"
	for _, call := range []struct {
		method, contentType, site, body string
		status                          int
		want                            string
	}{
		{"Write", json, "", `{"path": "/a", "contents": "b25l"}`, 200, `"revision"`},
		{"Write", json, "", `{"path": "/a", "if_generation": 0}`, 409, `"CONFLICT"`},
		{"Write", json, "", `{"path": "/a", "if_generaton": 0}`, 400, "if_generaton"},
		{"Write", json + "; charset=utf-8", "", `{"path": "/a", "if_generaton": 0}`, 400, "if_generaton"},
		{"Write", json, "cross-site", `{"path": "/a"}`, 403, `"PERMISSION"`},
		{"Write", "text/plain", "", `{"path": "/a"}`, 415, ""}, // as a form of another site could send it
		{"Read", json, "", `{"path": "/a"}`, 200, `"b25l"`},
	} {
		req := must(http.NewRequestWithContext(c.ctx, http.MethodPost, "http://"+c.gateways[0].addr+"/bastion.v1.Bastion/"+call.method, strings.NewReader(call.body)))
		req.Header.Set("Content-Type", call.contentType)
		req.Header.Set("Sec-Fetch-Site", call.site)
		resp := must(http.DefaultClient.Do(req))
		if body := string(must(io.ReadAll(resp.Body))); resp.StatusCode != call.status || !strings.Contains(body, call.want) {
			t.Errorf("%+v: got %d %s", call, resp.StatusCode, body)
		}
	}
}

func TestATicketMakesAChangeHappenOnce(t *testing.T) {
	c := startCell(t, 3, replica.Config{})
	old := c.master()
	a, b, ctx := c.gateways[old], c.gateways[(old+1)%3], c.ctx
	ticket := c.open(a)
	write := &api.WriteRequest{Path: "/f", Contents: []byte("first"), Ticket: ticket(1)}
	revision := must(a.Write(ctx, write)).Revision
	must(a.Write(ctx, &api.WriteRequest{Path: "/f", Contents: []byte("second")}))

	c.kill(old)
	c.fails(errOf(a.Write(ctx, write)), connect.CodeUnavailable, pb.Code_UNKNOWN_OUTCOME)
	equal(c, must(b.Write(ctx, write)).Revision, revision)
	c.fails(errOf(b.Acquire(ctx, &api.AcquireRequest{Path: "/f", Ticket: ticket(0)})), connect.CodeInvalidArgument, pb.Code_INVALID)

	// Once the cell has forgotten the result, it says so.
	must(b.Acquire(ctx, &api.AcquireRequest{Path: "/f", Ticket: ticket(2)}))
	c.fails(errOf(b.Write(ctx, write)), connect.CodeUnknown, pb.Code_UNKNOWN_OUTCOME)
	c.fails(errOf(b.Write(ctx, &api.WriteRequest{Path: "/f", Ticket: ticket(2)})), connect.CodeInvalidArgument, pb.Code_INVALID)
	must(b.Close(ctx, &api.SessionRequest{Session: write.Ticket.Session}))
	c.fails(errOf(b.Write(ctx, write)), connect.CodeUnknown, pb.Code_UNKNOWN_OUTCOME)
	equal(c, string(must(b.Read(ctx, &api.ReadRequest{Path: "/f"})).Contents), "second")
}

func TestAChangeWithoutTicketOrAnswerIsNotCalledSafeToRepeat(t *testing.T) {
	c := startCell(t, 3, replica.Config{})
	g := c.startGateway(c.Replicas[0], web.Config{Timeout: time.Second})
	for errOf(g.Stat(c.ctx, &api.ReadRequest{Path: "/"})) != nil { // until it has a session
		c.ok(c.ctx.Err())
	}
	c.kill(1)
	c.kill(2)
	c.fails(errOf(g.Write(c.ctx, &api.WriteRequest{Path: "/f"})), connect.CodeUnknown, pb.Code_UNKNOWN_OUTCOME)
	c.fails(errOf(g.Stat(c.ctx, &api.ReadRequest{Path: "/"})), connect.CodeUnavailable, pb.Code_UNAVAILABLE)
}
