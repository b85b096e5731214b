package consensus

import "testing"

func TestPollCountsOnlyTheAdmittedRunThatAnsweredIt(t *testing.T) {
	members := membership{{Name: "a", ID: 1}, {Name: "b", ID: 2}, {Name: "c", ID: 3}}
	admitted := admissions{1: {run: 10, index: 2}, 2: {run: 20, index: 3}}
	for what, c := range map[string]struct{ latestRun, answeringRun, want uint64 }{
		"the admitted run":           {20, 20, 1},
		"a run that is not admitted": {21, 21, 0},
		"a run that it has replaced": {20, 19, 0},
	} {
		self := &localReplica{name: "a", identity: identity{member: 1}, runInfo: runInfo{run: 10}}
		log := &raftLog{commit: 4, position: Position{members: members}, electorate: electorate{memberships: []membership{members}, admissions: admitted}}
		ld := leader{tracker: progressTracker{cfg: &Config{Name: "a"}, self: self, log: log, synced: 4, followers: map[string]*progress{}}}
		ld.tracker.trackMembers(0)
		b := ld.tracker.followers["b"]
		b.run, b.match = c.latestRun, 4
		b.polled = pollAnswer{run: c.answeringRun, number: 1}
		if ld.countPollAnswers(1); ld.polls.answered != c.want {
			t.Errorf("with the answer of %s, poll %d is answered", what, ld.polls.answered)
		}
	}
}
