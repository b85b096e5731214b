package dns

import (
	"slices"
	"testing"

	"github.com/miekg/dns"
)

func TestMembersThatShareAMachineGiveEachRecordOnce(t *testing.T) {
	members := endpoints(slices.Values([]string{"10.0.0.1:1", "10.0.0.1:1", "10.0.0.1:2", "[::ffff:10.0.0.1]:2", "10.0.0.2:1", "host:1", "HOST.:1"}))
	for kind, want := range map[uint16]int{dns.TypeA: 2, dns.TypeSRV: 4} {
		if got, _ := new(Server).records(dns.Question{Name: "g.", Qtype: kind}, node{"g.", members, members}); len(got) != want {
			t.Errorf("got %v, want %d records", got, want)
		}
	}
}
