package agent_test

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/agent"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestAgentPassesNoCallToACellWhoseRestorationHasAnswered(t *testing.T) {
	c := startCell(t)
	id, late := expect.That(bastion.FetchStatus(c.ctx, c.Addrs())).OK(t).CellID, testcell.PortsFor(t).Addr(0)
	a := expect.That(agent.Start(c.ctx, agent.Config{
		Listen: "127.0.0.1:0", Cell: id + "@" + c.Addrs() + "," + late, Dial: wire.DialerFrom(nil), Timeout: testcell.Timeout, Logger: quiet,
	})).OK(t)
	p := c.serve(a.Addr(), a.Serve)
	expect.That(p.Open(c.ctx, &api.OpenRequest{})).OK(t)

	l := expect.That(net.Listen("tcp", late)).OK(t)
	defer l.Close()
	go func() {
		for nc, err := l.Accept(); err == nil; nc, err = l.Accept() {
			if wire.ReadMessage(nc, &pb.Hello{}) == nil {
				_ = wire.WriteMessage(nc, &pb.Welcome{CellId: 1, Ancestors: []uint64{pb.ParseCellID(id)}}) // the agent may have left
			}
			nc.Close()
		}
	}()
	expect.Eventually(t, "the agent's own session ends", func() bool { return p.get("/readyz")[:3] != "200" })
	brief, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if _, err := p.Open(brief, &api.OpenRequest{}); err == nil {
		t.Error("a caller has opened a session in the old cell")
	}
	request := expect.That(http.NewRequestWithContext(c.ctx, http.MethodGet, "http://"+a.Addr()+api.BastionOpenProcedure, nil)).OK(t)
	request.Header.Set("Bastion-Cell", id)
	request.Close = true
	response := expect.That(http.DefaultClient.Do(request)).OK(t)
	defer response.Body.Close()
	expect.Equal(t, response.Header.Get("Bastion-Replaced"), id)
}
