package replica

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestAProxyMayAskOnlyForAClientsHistory(t *testing.T) {
	as := func(role pb.Principal_Role) *pb.Principal { return &pb.Principal{Name: "x", Role: role} }
	query := func(role pb.Principal_Role) *pb.HistoryCall {
		return &pb.HistoryCall{Query: &pb.HistoryQuery{Path: "/"}, Principal: as(role)}
	}
	for _, c := range []struct {
		caller pb.Principal_Role
		call   *pb.HistoryCall
		want   pb.Code
	}{
		{pb.Principal_PROXY, query(pb.Principal_CLIENT), 0},
		{pb.Principal_PROXY, query(pb.Principal_ADMIN), pb.Code_PERMISSION},
		{pb.Principal_PROXY, &pb.HistoryCall{Copy: &pb.HistoryBlock{}, Principal: as(pb.Principal_CLIENT)}, pb.Code_PERMISSION},
		{pb.Principal_PROXY, &pb.HistoryCall{Act: &pb.Act{Purge: "/"}}, pb.Code_PERMISSION},
		{pb.Principal_PROXY, &pb.HistoryCall{Query: &pb.HistoryQuery{Path: "no slash"}, Principal: as(pb.Principal_CLIENT)}, pb.Code_INVALID},
		{pb.Principal_REPLICA, query(pb.Principal_ADMIN), 0},
		{pb.Principal_REPLICA, query(pb.Principal_BACKUP), pb.Code_PERMISSION},
		{pb.Principal_REPLICA, query(pb.Principal_PROXY), pb.Code_PERMISSION},
	} {
		if got := checkHistoryCall(as(c.caller), c.call); got.GetCode() != c.want {
			t.Errorf("%v asks %v, and gets %v; want %v", c.caller, c.call, got, c.want)
		}
	}
}

func TestNoMemberLeavesWithTheOnlyCopyOfTheHistory(t *testing.T) {
	var (
		whole     = historyStatus{reply: &pb.HistoryReply{}}
		down      = historyStatus{}
		mistyped  = historyStatus{isJoining: true}
		joining   = historyStatus{isJoining: true, reply: &pb.HistoryReply{}}
		slow      = historyStatus{isSlow: true}
		broken    = historyStatus{reply: &pb.HistoryReply{Error: pb.Errorf(pb.Code_OVERLOADED, "not loaded")}}
		copying   = historyStatus{reply: &pb.HistoryReply{IsCopying: true, Sources: &pb.HistorySources{}}}
		copying08 = historyStatus{reply: &pb.HistoryReply{IsCopying: true}}
		unasked   = historyStatus{reply: &pb.HistoryReply{Sources: &pb.HistorySources{}}}
		exhausted = historyStatus{reply: &pb.HistoryReply{Sources: &pb.HistorySources{Exhausted: []string{"old"}}}}
		givenUp   = historyStatus{reply: &pb.HistoryReply{Sources: &pb.HistorySources{Silent: []string{"old"}}}}
	)
	for i, c := range []struct {
		leaver  historyStatus
		stayers []historyStatus
		want    bool
	}{
		{whole, []historyStatus{whole, down}, true},
		{whole, []historyStatus{exhausted}, true},
		{whole, []historyStatus{whole, unasked}, true},
		{whole, []historyStatus{whole, copying}, false},
		{whole, []historyStatus{whole, copying08}, false},
		{whole, []historyStatus{whole, slow}, false},
		{whole, []historyStatus{unasked}, false},
		{whole, []historyStatus{givenUp}, false},
		{whole, []historyStatus{down}, false},
		{whole, []historyStatus{broken}, false},
		{slow, []historyStatus{whole, copying}, false},
		{down, []historyStatus{whole, copying}, true},
		{down, []historyStatus{copying}, false},
		{down, []historyStatus{givenUp}, true},
		{down, []historyStatus{unasked}, false},
		{mistyped, []historyStatus{unasked}, true},
		{mistyped, []historyStatus{copying}, false},
		{joining, []historyStatus{unasked}, false},
		{broken, []historyStatus{broken}, true},
	} {
		c.leaver.name, c.leaver.leaves = "old", true
		if err := mayLeave(c.leaver, append(c.stayers, c.leaver)); (err == nil) != c.want {
			t.Errorf("case %d: got %v", i, err)
		}
	}
}
