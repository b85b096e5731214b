package gateway_test

import (
	"testing"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/server/replica"
)

// BenchmarkCall times one call after another, on a cell of one replica.
func BenchmarkCall(b *testing.B) {
	c := newCell(b, 1, replica.Config{})
	g, direct, ticket := c.gateways[0], c.client(), c.open(c.gateways[0])
	must(direct.Write(c.ctx, "/f", nil))
	var number uint64
	for _, call := range []struct {
		name string
		do   func() error
	}{
		{"KeepAlive", func() error { return errOf(g.KeepAlive(c.ctx, &api.SessionRequest{Session: ticket(0).Session})) }},
		{"WriteWithTicket", func() error {
			number++
			return errOf(g.Write(c.ctx, &api.WriteRequest{Path: "/f", Ticket: ticket(number)}))
		}},
		{"Write", func() error { return errOf(g.Write(c.ctx, &api.WriteRequest{Path: "/f"})) }},
		{"WriteByFrames", func() error { return errOf(direct.Write(c.ctx, "/f", nil)) }},
		{"Read", func() error { return errOf(g.Read(c.ctx, &api.ReadRequest{Path: "/f"})) }},
		{"ReadByFrames", func() error { return errOf(direct.Fetch(c.ctx, "/f")) }},
	} {
		b.Run(call.name, func(b *testing.B) {
			for b.Loop() {
				if err := call.do(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
