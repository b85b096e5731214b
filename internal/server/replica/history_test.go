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
