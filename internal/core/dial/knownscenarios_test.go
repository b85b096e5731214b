package dial

import (
	"math/rand/v2"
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
	expectToFail(t, `proxies 8
		when new
		fault p[0-6] hangs-up greet=0.7
		served 5`)
}

// The silent address may be the cell that is meant, and the other a stranger (P13).
func TestKnownIssueHalfOfABareListIsNotEnough(t *testing.T) {
	w := world{Cell: "10.0.0.1:1,10.0.0.2:1", Servers: []server{{At: []string{"10.0.0.1:1"}, ID: 1, Name: "prod", Members: []string{"10.0.1.1:1"}}}}
	c := w.survey(t, rand.New(rand.NewPCG(0, 0)), func(*Census) {})
	knownbug.Expect(t, func() error { return c.Doubt(ToUse) })
}

// Each proxy of its zone is slow over a handshake, for want of CPU. The one that the client abandons there makes that worse.
func TestKnownIssueClientLeavesAZoneWhoseProxiesAreSlow(t *testing.T) {
	expectToFail(t, `proxies 15
		zones
		zone a
		when search-late
		fault p0 p3 p6 p9 p12 well greet=2
		served 5 p0 p3 p6 p9 p12`)
}

// The search began 3.5 s into its 5.
func TestKnownIssueLateSearchAmongManyHungServersTakesOverFiveSeconds(t *testing.T) {
	expectToFail(t, `proxies 12
		when search-late
		fault p[0-9] r* hung
		served 1.5`)
}

// The only server that runs cannot be reached for the first 2.5 s of the search.
func TestKnownIssueSearchIsSlowToFindAServerThatReturnsAmongManyHungOnes(t *testing.T) {
	s := parseScenario(`proxies 10
		pinned
		when search-late
		fault p9 well outage=drops
		fault * hung outage=drops
		served 5`)
	knownbug.Expect(t, func() error {
		for seed := range uint64(50) {
			if err := s.check(play(t, s, seconds("2.5"), seed)); err != nil {
				return err
			}
		}
		return nil
	})
}

// The tunnel takes connections at once, so the caller cannot tell it from a crowded fleet. One handshake takes 1.8 s.
func TestKnownIssueFarCallerOfAFleetBehindATunnelMakesTwoHandshakesInARow(t *testing.T) {
	expectToFail(t, `proxies 80
		when new
		fault * well greet=1.8
		served 2.1`)
}
