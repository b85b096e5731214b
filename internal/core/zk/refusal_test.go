package zk_test

import (
	"testing"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestTheRequestsOfARefusedRunAreJudgedOneByOne(t *testing.T) {
	c := newRig(t).open(named("a"))
	c.ask(set("/a"), set("/b"), set("/c"), fields{jute.OpDelete, "/d", -1})
	refusal := &pb.Error{Code: pb.Code_LIMIT}
	c.answer(&pb.Reply{Error: refusal})
	equal(t, len(c.call().GetChange().GetZk().GetOps()), 1)
	c.results(11, &pb.ZKResult{Zxid: 11})
	equal(t, len(c.call().Change.Zk.Ops), 1)
	c.answer(&pb.Reply{Error: refusal})
	equal(t, c.call().Change.Zk.Ops[0].Path, "/d")
	c.results(12, &pb.ZKResult{Zxid: 12})
	c.expect("#1 at 11", "#2 error -1", "#3 error -1", "#4 at 12")
}
