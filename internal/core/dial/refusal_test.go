package dial

import (
	"errors"
	"testing"

	"github.com/tallowmere/bastion/internal/address"
)

func TestANamesServersCountInOneFamilyTowardGivingUp(t *testing.T) {
	const untrusted = "10.0.0.1:1"
	for dead, givesUp := range map[string]bool{"[fd00::1]:1": true, "10.0.0.2:1": false} {
		servers := table{
			given:     address.Cell{Addrs: []string{"cell:1"}},
			names:     map[string]*hostName{"cell:1": {servers: []string{dead, untrusted}}},
			endpoints: []endpoint{{server: dead}, {server: untrusted, refusal: &refusal{errors.New("untrusted"), true}}},
		}
		if err := servers.majorityRefusal(true); (err != nil) != givesUp {
			t.Errorf("beside a dead server at %s, the refusal is %v", dead, err)
		}
	}
}
