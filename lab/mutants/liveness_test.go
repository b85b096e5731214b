package mutants

import (
	"testing"

	"github.com/tallowmere/bastion/lab/internal/overlay"
	"github.com/tallowmere/bastion/lab/internal/sim"
)

// weaknesses give no wrong answer, and a cell that has one recovers once its faults
// have ended. So of the simulator's oracles only the liveness check (P10) can see them.
var weaknesses = []struct {
	what    string
	patches []overlay.Patch
}{
	{"a master whose fixed lease has lapsed answers nothing", []overlay.Patch{
		in("node/master.go", "return n.isMaster(now) && !n.audits.inDoubt()", "return n.isMaster(now) && !n.audits.inDoubt() && n.consensus.Mastership(now).Holds(now)"),
		in("consensus/lease.go", "l.wanted, l.fitAt = max(inherited, least), now.Add(fitEvery)", "l.wanted, l.fitAt = 190*time.Millisecond, clock.Never"),
	}},
	{"a master ignores complaints that it is slow", []overlay.Patch{
		in("consensus/progress.go", "= msg.Complaint, ", "= false, "),
	}},
	{"a master ignores complaints that probes do not get through", []overlay.Patch{
		in("consensus/progress.go", "= msg.ProbesFail, ", "= false, "),
	}},
	{"a master does not watch its log", []overlay.Patch{
		in("consensus/leading.go", "\tn.leader.watchDisk(now, elapsed)\n", ""),
	}},
	{"a master waits for its store for ever", []overlay.Patch{
		in("node/fetch.go", "if len(fs.reading) == 0 || ", "if true || "),
	}},
	{"a master that hears nobody stays in office", []overlay.Patch{
		in("consensus/leading.go", "case n.ticks.overdue(now, n.leader.tracker.supportedUntil(now, n.cfg.quorumTimeout()+n.peers.roundTrip)):", "case false:"),
		in("consensus/leading.go", "\tn.leader.watchCommits(now)\n", ""), // or it would leave for want of commits
	}},
	{"a master that cannot commit stays in office", []overlay.Patch{
		in("consensus/leading.go", "\tn.leader.watchCommits(now)\n", ""),
	}},
	{"a proxy does not go through a follower", []overlay.Patch{
		in("relay/router.go", "\tif !rt.isRacing() {\n", "\tif true {\n"),
	}},
	{"a client stays with a silent proxy", []overlay.Patch{
		in("session/monitor.go", "func (m *connMonitor) leaveAt() clock.Instant {", "func (m *connMonitor) leaveAt() clock.Instant { return clock.Never }\nfunc (m *connMonitor) unused() clock.Instant {"),
	}},
	{"followers help any candidate against a live master", []overlay.Patch{
		in("consensus/campaign.go", "case pre && !msg.Urgent && n.follower.hasLiveMaster(now):", "case false:"),
	}},
	{"followers judge the master without regard to the others", []overlay.Patch{
		in("consensus/ping.go", "toMaster.delay(now), others)", "toMaster.delay(now), min(others, time.Millisecond))"),
	}},
	{"followers ignore repeated heartbeats", []overlay.Patch{
		in("consensus/node.go", "if msg.Term == n.self.term && msg.Term == known.term && n.leader == nil {", "if false {"),
	}},
}

// shownBy names the sickness that must show a weakness whose patches include another's.
// Otherwise it would count as caught by whatever catches the other.
var shownBy = map[string]string{"a master that hears nobody stays in office": "cut from the replicas"}

func TestWeaknessesAreCurrent(t *testing.T) {
	for _, w := range weaknesses {
		t.Run(w.what, func(t *testing.T) { overlay.Flag(t, repository, w.patches...) })
	}
}

func TestLivenessCheckCatchesEachWeakness(t *testing.T) {
	if *seeds == 0 {
		t.Skip("this takes minutes: run make mutants MUTANTFLAGS=-seeds=1000")
	}
	for _, w := range weaknesses {
		t.Run(w.what, func(t *testing.T) {
			v := hunt(t, overlay.Flag(t, repository, w.patches...), "-liveness", "-detail="+shownBy[w.what])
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
