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
