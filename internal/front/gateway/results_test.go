package gateway_test

import (
	"io"
	"regexp"
	"testing"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/server/replica"
)

func TestResultsAreTheSameForARepeatedTicket(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	g := c.gateways[0]
	ticket := c.open(g)
	put := &api.WriteRequest{Path: "/q/", Contents: []byte("job"), Sequential: true, Ticket: ticket(1)}
	path := must(g.Write(c.ctx, put)).Paths[0]
	equal(c, must(g.Write(c.ctx, put)).Paths[0], path)
	equal(c, must(g.Stat(c.ctx, &api.ReadRequest{Path: path})).Stat.Writer, "anonymous")
	for range 2 {
		equal(c, must(g.Add(c.ctx, &api.AddRequest{Path: "/ids/n", Delta: -3, Ticket: ticket(2)})).Sums[0], -3)
	}

	ops := `{"ops": [{"kind": "ADD", "path": "/ids/n", "delta": 10}, {"kind": "CREATE", "path": "/q/", "sequential": true}]}`
	body := must(io.ReadAll(c.post(g.addr, "Commit", "", ops).Body))
	if !regexp.MustCompile(`"paths": *\["/q/[-0-9a-f]+"\], *"sums": *\["7"\]`).Match(body) {
		t.Fatalf("got %s", body)
	}
}
