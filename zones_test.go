package bastion

import (
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestWhichZonesCanBeLost(t *testing.T) {
	for name, c := range map[string]struct{ zones, fit, want string }{
		"two, two and one":            {"aabbc", "12345", "abcp"},
		"three in one":                {"aaabc", "12345", "bcp"},
		"one of a pair is unfit":      {"aabbc", "2345", "acp"},
		"the single one is unfit":     {"aabbc", "1234", "cp"},
		"a zone is gone":              {"--bbc", "345", "p"},
		"one names no zone":           {"aabb-", "12345", "p"},
		"a learner counts for no one": {"aabbca", "12345", "abcp"},
		"there is no master":          {"aabbc", "", ""},
	} {
		s := &pb.CellStatus{FitVoters: strings.Split(c.fit, ""), Spare: uint32(max(len(c.fit)-3, 0)), Proxies: []*pb.ProxyStatus{{Zone: "p"}}}
		for i, zone := range c.zones {
			s.Replicas = append(s.Replicas, &pb.ReplicaStatus{Name: string(rune('1' + i)), Zone: strings.Trim(string(zone), "-")})
		}
		got := ""
		for _, zone := range zonesOf(s) {
			if zone.Survivable {
				got += zone.Name
			}
		}
		if got != c.want {
			t.Errorf("%s: the cell could lose %q, not %q", name, got, c.want)
		}
	}
}

func TestZonesThatCanBeLostWhileALinkIsCut(t *testing.T) {
	s := &pb.CellStatus{FitVoters: strings.Split("12345", ""), SurvivableLosses: []uint32{0b00011, 0b01100}}
	for i, zone := range "aabbc" {
		s.Replicas = append(s.Replicas, &pb.ReplicaStatus{Name: s.FitVoters[i], Zone: string(zone)})
	}
	if z := zonesOf(s); !z[0].Survivable || !z[1].Survivable || z[2].Survivable {
		t.Errorf("the zones are %+v", z)
	}
}
