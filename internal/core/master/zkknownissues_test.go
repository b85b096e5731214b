package master_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueZooKeepersACLClosesNoOtherPortBeforeTheRise(t *testing.T) {
	c, _ := newCellWithZnode(t, state.ZKReadersVersion-1, onlyBob)
	c.script("as carol stranger")
	c.out.Reset()
	c.script("stranger read /zk/f")
	knownbug.Expect(t, func() error {
		if strings.Contains(c.out.String(), "secret") {
			return errors.New(c.out.String())
		}
		return nil
	})
}

// An older proxy gives the refusal of a run to each of its requests.
func TestKnownIssueRunOverItsQuotaIsRefusedWithItsDeletion(t *testing.T) {
	z := newZKRig(t)
	z.master.RaiseVersion(7)
	z.change(z.call(zkCreate("/lock", 0, nil)))
	z.must(z.admin, &pb.Change{Quota: &pb.Quota{Principal: "zoe", Writes: 1}})
	reply := z.change(z.call(zkCreate("/a", 0, nil), zkCreate("/b", 0, nil), &pb.ZKOp{Kind: pb.ZKOp_DELETE, Path: "/lock"}))
	knownbug.Expect(t, func() error {
		if reply.Error.GetCode() == pb.Code_LIMIT {
			return fmt.Errorf("the whole run got %w", reply.Error)
		}
		return nil
	})
}

func TestKnownIssueOrdinaryClientCannotCacheAZooKeeperNodeWithALongName(t *testing.T) {
	z := newZKRig(t)
	path := "/" + strings.Repeat("n", 300)
	z.change(z.call(zkCreate(path, 0, nil)))
	reply := z.await(z.send(z.admin, &pb.Request{Read: &pb.Read{Name: "/zk" + path, Interest: 1}}))
	knownbug.Expect(t, func() error {
		if reply.Error != nil {
			return reply.Error
		}
		return nil
	})
}
