package relay

import (
	"errors"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
	"github.com/tallowmere/bastion/internal/version"
)

func TestOldMasterIsTrustedOnlyInACellThatWasSeenToServeAtTheFloor(t *testing.T) {
	master := func(version uint32) *pb.Report {
		return &pb.Report{CellId: 2, Master: "new", Status: &pb.ReplicaStatus{Epoch: 5, Version: version}}
	}
	follower := func(cell uint64, version uint32, of string) *pb.Report {
		return &pb.Report{CellId: cell, Master: of, Status: &pb.ReplicaStatus{Version: version}}
	}
	for name, test := range map[string]struct {
		reports []*pb.Report
		want    bool
	}{
		"a member has gone back":       {[]*pb.Report{master(3), follower(2, 3, "old")}, true},
		"the proxy has just started":   {[]*pb.Report{follower(2, 3, "old")}, false},
		"nobody follows it":            {[]*pb.Report{master(3), follower(2, 3, "")}, false},
		"only an empty disk follows":   {[]*pb.Report{master(3), follower(2, 0, "old")}, false},
		"another cell follows":         {[]*pb.Report{master(3), follower(9, 3, "old")}, false},
		"the cell has served above it": {[]*pb.Report{master(7), master(3), follower(2, 3, "old")}, false},
		"a follower has been above it": {[]*pb.Report{master(3), follower(2, 7, ""), follower(2, 3, "old")}, false},
	} {
		w := newRecorder(1)
		w.BelongTo(2)
		for _, report := range test.reports {
			w.FromReplica("new", &pb.Downlink{Report: report})
		}
		if got := w.TrustsOldMaster("old"); got != test.want {
			t.Errorf("when %s, it is trusted: %v", name, got)
		}
	}
}

func TestSubtreeThatAnOldMasterRefusesSaysWhy(t *testing.T) {
	for newest, want := range map[uint32]string{version.Floor: "upgrade every replica", version.Cell.Newest: "exactly one thing"} {
		f := newFleet(t, 1)
		f.say(&pb.Downlink{Report: &pb.Report{Status: &pb.ReplicaStatus{Epoch: f.uplink.epoch, Version: newest}}})
		f.subscribe(10, 1)
		f.reply(&pb.Reply{Error: pb.Errorf(pb.Code_INVALID, "a request must ask exactly one thing")})
		if got := f.heard[1][0].Replies[0].Error; got.Code != pb.Code_INVALID || !strings.Contains(got.Message, want) {
			t.Errorf("under a master of version %d it fails with %v", newest, got)
		}
	}
}

func TestKnownIssueProxyStopsWithTheLastReplicaOfItsRelease(t *testing.T) {
	w := newRecorder(1)
	w.BelongTo(2)
	members := []*pb.Address{{Name: "new"}, {Name: "old"}, {Name: "other"}}
	w.FromReplica("new", &pb.Downlink{Report: &pb.Report{CellId: 2, Master: "new", Replicas: members, Status: &pb.ReplicaStatus{Epoch: 5, Version: 3}}})
	w.LinkDown("new")
	knownbug.Expect(t, func() error {
		if !w.TrustsOldMaster("old") {
			return errors.New("it refuses the members that are left")
		}
		return nil
	})
}
