package dial

import (
	"testing"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// expectToFail takes a scenario as in testdata/scenarios.txt.
func expectToFail(t *testing.T, text string) {
	s := parseScenario(text)
	knownbug.Expect(t, func() error {
		for seed := range uint64(50) {
			if err := s.check(play(t, s, 0, seed)); err != nil {
				return err
			}
		}
		return nil
	})
}

// A relay before each closes a probe's connection itself.
func TestKnownIssueManyHungServersBehindRelaysHoldASessionForOverFiveSeconds(t *testing.T) {
	expectToFail(t, `proxies 8
		fault p0 r* refuses
		fault p[1-6] hung probe=answered
		served 5 p7`)
}

func TestKnownIssueIdleClientDialsEveryReplicaThatIsDown(t *testing.T) {
	expectToFail(t, `when search-few r0 r1 r2
		fault r[012] refuses
		fault * no-master
		unserved 2.9
		dials 1`)
}

func TestKnownIssueClientWithNoSpareSocketIsSlowToPassTwoHungServers(t *testing.T) {
	expectToFail(t, `no-spare-sockets
		fault p[12] hung
		served 5`)
}

func TestKnownIssueCrowdedServersKeepANewClientFromOneThatIsWell(t *testing.T) {
	expectToFail(t, `when new
		fault p[0-4] hangs-up greet=0.7
		served 5`)
}
