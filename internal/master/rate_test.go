package master_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestFloodOverTheRateStaysOutOfTheLog(t *testing.T) {
	c := newCell(t)
	for _, line := range []string{"open root", "as alice a", "root acl / write=*", "root quota alice writes=10"} {
		c.run(strings.Fields(line))
		c.settle()
	}
	const flood = 500
	var written, refused int
	for range flood {
		c.client("a").session.Change(c.now, &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}, func(_ *pb.Reply, err error) {
			if err == nil {
				written++
			} else if errors.Is(err, &pb.Error{Code: pb.Code_LIMIT}) {
				refused++
			}
		})
	}
	if c.settle(); written != 10 || refused != 100 {
		t.Fatalf("at once %d were written and %d refused", written, refused)
	}
	if c.advance(10 * time.Second); written+refused != flood || written > 110 {
		t.Fatalf("after ten seconds %d were written and %d refused, of %d", written, refused, flood)
	}
}
