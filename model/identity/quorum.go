package main

// An answer is how a vote or an acknowledgement counts. The greater counts for more.
type answer uint8

const (
	silent answer = iota
	lost
	doubtful
	returning // see vouch.go
	sure
)

// A tally holds the answers to one election, or for one entry.
type tally struct {
	sure memberSet
	// These hold only answers that are known to have stood at one moment.
	answered, notLost memberSet
	current           memberSet // the sure and the returning
}

func (t *tally) add(i int, a answer) {
	if a >= lost {
		t.answered |= onlyMember(i)
	}
	if a >= doubtful {
		t.notLost |= onlyMember(i)
	}
	if a >= returning {
		t.current |= onlyMember(i)
	}
	if a == sure {
		t.sure |= onlyMember(i)
	}
}

func (t tally) without(members memberSet) tally {
	return tally{t.sure &^ members, t.answered &^ members, t.notLost &^ members, t.current &^ members}
}

// A configuration is the memberships in which a quorum must hold. There are at
// most two, since a change is proposed only after the last one is committed.
type configuration struct {
	applied, latest memberSet

	excused, muted memberSet // see suspend.go
	joining        memberSet // see overlap.go
	expired        bool      // likewise
	soleExpires    bool      // likewise
	emptied        memberSet // likewise
	shrinking      bool      // see silence.go
	limit          int       // see migration.go
	mayMissOne     bool      // only for weakenings
}

func (c configuration) voters() memberSet { return c.applied | c.latest | c.joining }

// configurationOf returns the configuration of a replica that has applied part of its log.
func (m *model) configurationOf(s *state, log, applied entrySet, forElection bool) configuration {
	c := configuration{applied: m.votersAfter(s, applied), latest: m.votersAfter(s, log)}
	if m.maxSuspensions > 0 {
		c.excused, c.muted = m.excused(s, log, applied), m.muted(s, log, applied)
	}
	if m.maxChanges > 0 {
		c.joining = m.joining(s, log)
		growers := m.outgrowing(s, log)
		if m.weakened != growersUnheard {
			c.joining |= growers
		}
		c.soleExpires = m.soleExpires || growers != 0 && m.weakened != growingSoleNeverExpires
		c.expired = m.hasExpired(s, log, forElection)
		c.emptied = m.emptied(s)
		c.shrinking = m.announcesFewer(s, log)
		c.limit = m.limitOf(s, log)
	}
	c.mayMissOne = m.weakened == allButOne
	switch {
	case m.weakened == joinersUnheard:
		c.joining = 0
	case m.weakened == switchOnAppend:
		c.applied = c.latest
	case m.weakened == appliedMembership,
		m.weakened == jointElections && !forElection,
		m.weakened == jointCommits && forElection:
		c.latest = c.applied
	}
	return c
}

// quorum is the one rule for both elections and commits. In internal/core/consensus it
// is electorate.quorum.
func (m *model) quorum(c configuration, t tally) bool {
	return m.quorumOf(c.applied, c, t) && m.quorumOf(c.latest, c, t)
}

func (m *model) quorumOf(voters memberSet, c configuration, t tally) bool {
	majority := voters.count()/2 + 1
	missing := ((voters | c.joining) &^ t.answered &^ c.excused).count()
	expired := c.expired && (voters.count() > 1 || c.soleExpires) && (m.weakened != oneSureVoterWillDo || voters&t.sure == 0)
	heardAll := missing == 0 || missing == 1 && c.mayMissOne
	heardEnough := heardAll || m.declared && m.hearsEnough(voters, c, t)
	if (voters&t.sure).count() >= majority || heardAll && (voters&t.current).count() >= majority {
		return true
	}
	needed := majority
	if (voters|c.joining)&^c.excused&c.emptied&t.answered != 0 && !m.countsEmptyDisks(voters.count()) && m.weakened != emptyDiskIsMember {
		needed++
	}
	return heardEnough && majority > c.limit && !expired && (voters&t.notLost&^c.muted).count() >= needed
}
