package mutants

import (
	"testing"

	"github.com/tallowmere/bastion/lab/internal/sim"
)

// weaknesses give no wrong answer, and a cell that has one recovers once its faults
// have ended. So of the simulator's oracles only the liveness check (P10) can see them.
var weaknesses = []struct {
	what      string
	mutations []mutation
}{
	{"a master whose fixed lease has lapsed answers nothing", []mutation{
		edit("V4-serving", "return c.isMaster(now) && !c.inDoubt()", "return c.isMaster(now) && !c.inDoubt() && now < c.consensus.Mastership(now).Until"),
		edit("P10-begin", "l.wanted, l.fitAt = max(inherited, least), now.Add(fitEvery)", "l.wanted, l.fitAt = 190*time.Millisecond, clock.Never"),
	}},
	{"a master ignores complaints that it is slow", []mutation{
		edit("P10-update", "= msg.Complaint, ", "= false, "),
		skip("P10-suspects"),
	}},
	{"a master ignores complaints that probes do not get through", []mutation{
		edit("P10-update-2", "= msg.ProbesFail, ", "= false, "),
	}},
	{"a master does not watch its log", []mutation{
		skip("P10-tickLeader"),
	}},
	{"a master waits for its store for ever", []mutation{
		edit("P10-resignReason", "if len(fs.reading) == 0 || ", "if true || "),
	}},
	{"a master that hears nobody stays in office", []mutation{
		never("P10-tickLeader-2"),
		skip("P10-tickLeader-3"), // or it would leave for want of commits
	}},
	{"a master that cannot commit stays in office", []mutation{
		skip("P10-tickLeader-3"),
	}},
	{"a proxy does not go through a follower", []mutation{
		always("P10-pingRoute"),
	}},
	{"a client stays with a silent proxy", []mutation{
		edit("P10-leaveAt", "func (m *connMonitor) leaveAt() clock.Instant {", "func (m *connMonitor) leaveAt() clock.Instant { return clock.Never }\nfunc (m *connMonitor) unused() clock.Instant {"),
		always("P10-replaceAt"),
		always("P10-searchAt"),
	}},
	{"followers help any candidate against a live master", []mutation{
		never("P10-handleVoteRequest"),
	}},
	{"followers judge the master without regard to the others", []mutation{
		edit("P10-checkMaster", "toMaster.delay(now), others)", "toMaster.delay(now), min(others, time.Millisecond))"),
	}},
	{"followers ignore repeated heartbeats", []mutation{
		never("P10-handleAppend"),
	}},
}

// shownBy names the sickness that must show a weakness whose patches include another's.
// Otherwise it would count as caught by whatever catches the other.
var shownBy = map[string]string{"a master that hears nobody stays in office": "cut from the replicas"}

func TestWeaknessesAreCurrent(t *testing.T) {
	for _, w := range weaknesses {
		t.Run(w.what, func(t *testing.T) { overlayFlag(t, w.mutations...) })
	}
}

func TestLivenessCheckCatchesEachWeakness(t *testing.T) {
	if *seeds == 0 {
		t.Skip("this takes minutes: run make mutants MUTANTFLAGS=-seeds=1000")
	}
	for _, w := range weaknesses {
		t.Run(w.what, func(t *testing.T) {
			v := hunt(t, overlayFlag(t, w.mutations...), "-liveness", "-detail="+shownBy[w.what])
			if v == nil || v.Promise != "P10" {
				t.Fatalf("want P10 broken within %d liveness seeds, got %v", *seeds, v)
			}
			if unbroken := sim.Run(v.Seed, nil).Violation; unbroken != nil {
				t.Fatalf("with nothing broken, %v", unbroken)
			}
			t.Log(v)
		})
	}
}
