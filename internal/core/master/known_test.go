package master_test

import (
	"fmt"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// greedy opens a session for a principal, and takes locks until it is refused. It returns the principal's weight then.
func (c *tenants) greedy(principal string) int {
	c.open(principal, &pb.Principal{Name: principal})
	c.settle()
	if c.client(principal).session.Refusal() == nil {
		c.expectRefusal(c.untilRefused(principal, func(int) *pb.Request {
			return &pb.Request{Change: &pb.Change{Acquire: &pb.Acquire{Path: "/common", Shared: true}}}
		}), pb.Code_LIMIT, "share")
	}
	return c.state.Memory(principal).Principal.Memory
}

func newCommonCell(t *testing.T) *tenants {
	c := newSmallCell(t, 0)
	c.script("root write /common v\nroot acl /common read=* write=*")
	return c
}

func TestALaterPrincipalGetsAsMuchSessionMemoryAsAnEarlier(t *testing.T) {
	c := newCommonCell(t)
	first, _, third := c.greedy("first"), c.greedy("second"), c.greedy("third")
	knownbug.Expect(t, func() error {
		if third < first/2 {
			return fmt.Errorf("the first principal has %d bytes, and the third can have %d", first, third)
		}
		return nil
	})
}

// checkManyPrincipals returns an error unless so many greedy principals can each open a session.
func checkManyPrincipals(t *testing.T, n int) error {
	c := newCommonCell(t)
	for i := range n {
		if c.greedy(fmt.Sprint("hostile", i)) == 0 {
			return fmt.Errorf("after %d principals, the next can open no session", i)
		}
	}
	return nil
}

func TestManyPrincipalsCannotExhaustSessionMemory(t *testing.T) {
	if err := checkManyPrincipals(t, 200); err != nil {
		t.Error(err)
	}
}

func TestThousandsOfPrincipalsCannotExhaustSessionMemory(t *testing.T) {
	knownbug.Expect(t, func() error { return checkManyPrincipals(t, 2000) })
}
