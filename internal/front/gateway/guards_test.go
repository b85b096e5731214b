package gateway_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
)

func (c *cell) post(addr, method, header, body string) *http.Response {
	req := must(http.NewRequestWithContext(c.ctx, http.MethodPost, "http://"+addr+"/bastion.v1.Bastion/"+method, strings.NewReader(body)))
	req.Close = true
	req.Header.Set("Content-Type", "application/json")
	if name, value, ok := strings.Cut(header, ": "); ok {
		req.Header.Set(name, value)
	}
	response := must(http.DefaultClient.Do(req))
	c.Cleanup(func() { response.Body.Close() })
	return response
}

func TestAGuardThatWasGivenIsNeverDropped(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	g := c.gateways[0]
	written := must(g.Write(c.ctx, &api.WriteRequest{Path: "/f", Contents: []byte("guarded")}))
	refused := func(method, header, body string) {
		t.Helper()
		if response := c.post(g.addr, method, header, body); response.StatusCode != http.StatusBadRequest {
			t.Errorf("%s %s %s: got %d %s", method, header, body, response.StatusCode, must(io.ReadAll(response.Body)))
		}
	}
	for _, guard := range []string{`"ifHeld": ""`, `"if_held": null`, `"ifGeneration": null`, `"\u0069fGeneration": null`, `"ifGeneration": ""`} {
		refused("Write", "", `{"path": "/f", `+guard+`}`)
		refused("Delete", "", `{"path": "/f", `+guard+`}`)
		refused("Commit", "", `{"ops": [{"kind": "WRITE", "path": "/f"}], `+guard+`}`)
	}
	for _, guard := range []string{`"ifHeld": null`, `"ifHeld": {}`, `"ifGeneration": null`, `"ifInstance": null`, `"ifInstance": "0"`, `"if_acl_generation": 0`, `"contents": null`} {
		refused("Commit", "", `{"ops": [{"kind": "WRITE", "path": "/f", `+guard+`}]}`)
	}
	refused("Write", "", `{"path": "/f", "contents": null}`)
	refused("Write?ifGeneration=0", "", `{"path": "/f"}`)
	refused("Write", `If-Match: "1"`, `{"path": "/f"}`)
	refused("Delete", "Bastion-Sequencer: stale", `{"path": "/f"}`)
	c.fails(errOf(g.Write(c.ctx, &api.WriteRequest{Path: "/f", IfHeld: new("")})), connect.CodeInvalidArgument, pb.Code_INVALID)
	for _, op := range []*pb.Op{{IfInstance: new(uint64)}, {IfAclGeneration: new(uint64)}} {
		op.Kind = pb.Op_WRITE
		op.Path = "/f"
		c.fails(errOf(g.Commit(c.ctx, &api.CommitRequest{Ops: []*pb.Op{op}})), connect.CodeInvalidArgument, pb.Code_INVALID)
		c.fails(errOf(g.Commit(c.ctx, &api.CommitRequest{Ticket: c.open(g)(1), Ops: []*pb.Op{op}})), connect.CodeInvalidArgument, pb.Code_INVALID)
	}
	equal(c, must(g.Stat(c.ctx, &api.ReadRequest{Path: "/f"})).Stat.Generation, written.Revision)

	equal(c, c.post(g.addr, "Write", "", `{"path": "/new", "contents": "", "ifGeneration": "0"}`).StatusCode, http.StatusOK)
}
