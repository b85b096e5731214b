package relay

import (
	"fmt"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// The master of cell 2 answers at the address of r2, and r1 has an empty disk.
func TestStatusShowsOnlyACellThatTheRelayCanTellIsItsOwn(t *testing.T) {
	for presumed, want := range []string{
		`master "" of 0 sessions, version 0, 0 proxies, refusals []; r1 at a is behind; r2 at b is unverified`,
		`master "" of 0 sessions, version 0, 0 proxies, refusals []; r1 at a is behind; r2 at b is unreachable`,
		`master "r2" of 7 sessions, version 3, 1 proxies, refusals [r9]; r1 at x is behind; r2 at b is master`,
	} {
		w := newRecorder(1)
		members := []*pb.Address{{Name: "r1", Addr: "a"}, {Name: "r2", Addr: "b"}}
		w.Presume(uint64(presumed), members)
		w.FromReplica("r1", &pb.Downlink{Report: &pb.Report{Probe: 1, Replicas: members, Status: &pb.ReplicaStatus{State: "behind"}}})
		w.FromReplica("r2", &pb.Downlink{Report: &pb.Report{
			Probe: 1, CellId: 2, Replicas: []*pb.Address{{Name: "r1", Addr: "x"}, members[1]}, ProxyList: &pb.ProxyList{Proxies: []*pb.ProxyStatus{{Addr: "p"}}},
			Status: &pb.ReplicaStatus{State: "master", Applied: 9, Epoch: 5, Sessions: 7, Version: 3, Refusals: []string{"r9"}},
		}})
		s := w.cell.status(1)
		got := fmt.Sprintf("master %q of %d sessions, version %d, %d proxies, refusals %v", s.Master, s.Sessions, s.Version, len(s.Proxies), s.Refusals)
		for _, r := range s.Replicas {
			got += fmt.Sprintf("; %s at %s is %s", r.Name, r.Addr, r.State)
		}
		if got != want || w.Master() != "" {
			t.Errorf("presuming cell %d, it follows %q and shows\n%s, want\n%s", presumed, w.Master(), got, want)
		}
	}
}
