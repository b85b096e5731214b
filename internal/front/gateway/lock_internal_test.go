package gateway

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestServersThatRefuseAnEscapedSequencerAreNoticed(t *testing.T) {
	upgraded, mixed := []*pb.ReplicaStatus{{Run: 1}}, []*pb.ReplicaStatus{{Run: 1}, {}}
	for name, c := range map[string]struct {
		cell *pb.CellStatus
		want bool
	}{
		"an old replica":               {&pb.CellStatus{Version: 3, Replicas: mixed}, true},
		"an old proxy after the raise": {&pb.CellStatus{Version: 7, Replicas: upgraded, Proxies: []*pb.ProxyStatus{{Run: 1}, {}}}, true},
		"all upgraded":                 {&pb.CellStatus{Version: 3, Replicas: upgraded, Proxies: []*pb.ProxyStatus{{Run: 1}}}, false},
		"a replica that is only down":  {&pb.CellStatus{Version: 7, Replicas: mixed}, false},
	} {
		if got := mayHaveFirstRelease(c.cell); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
