package dial

import (
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
)

// Python's client has no bound on sockets, so these are not among the shared scenarios.
func TestClientWithNoSpareSocketGivesUpASilentServerForAnother(t *testing.T) {
	for _, text := range []string{
		"fault p1 hung \n served 4.1",
		"fault p1 drops \n served 4.1",
		"fault * well greet=9 \n served 20.1 \n handshakes 3",
		"given p0 \n pinned \n fault * well greet=9 \n served 9.1",
	} {
		s := parseScenario("no-spare-sockets\n" + text)
		for seed := range uint64(50) {
			expect.Is(t, s.check(play(t, s, 0, seed)), nil)
		}
	}
}
