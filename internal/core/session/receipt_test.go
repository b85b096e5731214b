package session_test

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestReceiptsAreOfferedWithAcknowledgementsAndGivenWhenAsked(t *testing.T) {
	c := open(1 << 20)
	for _, step := range []struct {
		frame *pb.ServerFrame
		want  bool
	}{
		{&pb.ServerFrame{Invalidations: []*pb.Invalidation{{Name: "/f"}}}, true},
		{&pb.ServerFrame{Pong: true}, false},
		{&pb.ServerFrame{WantsReceipt: true}, true},
	} {
		c.Receive(c.now, step.frame)
		hasReceipt := false
		c.Flush(func(f *pb.ClientFrame, urgent bool) { hasReceipt = hasReceipt || f.Receipt && urgent })
		if hasReceipt != step.want {
			t.Errorf("after %v, a receipt: %v", step.frame, hasReceipt)
		}
	}
}
