package state

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestAStalePlanIsNotInstalled(t *testing.T) {
	s := New()
	do(s, principals[0], writeOf("/a", 1))
	plan := s.Plan(0, &pb.Batch{Version: s.Version()})
	s.LeaveOut("/a")
	defer func() {
		if recover() == nil {
			t.Error("it was installed")
		}
	}()
	s.Install(plan)
}
