package main

import (
	"fmt"
	"strings"
)

type stepKind uint8

const (
	elect stepKind = iota
	propose
	change
	follow
	acknowledge
	delayReply
	arrive
	campaign
	castVote
	confirm
	winCampaign
	stop
	stopAll
	learnTerm
	clone
	stepKinds
)

// A step says what happened between two states, for a person to read.
type step struct {
	kind         stepKind
	member, slot int
	from         source
	term         uint8
	entry        entry
	sources      [maxMembers]source
	slots        [maxMembers]int
}

// describe puts a step into words. Members are letters, and A1 and A2 are A's two runs.
func (m *model) describe(before, after *state, s step) string {
	who := runName(s.member, s.slot) + origins[s.from]
	var text string
	switch s.kind {
	case elect:
		text = fmt.Sprintf("%s wins term %d with log %d; the voters are %s", who, s.term, s.entry, s.participants())
	case propose:
		text = fmt.Sprintf("master %d proposes entry %d, which admits %s", s.term, s.entry, s.participants())
	case change:
		voters := m.votersAfter(after, after.terms[s.term].log)
		text = fmt.Sprintf("master %d proposes entry %d, which makes the voters %s", s.term, s.entry, voters)
	case follow:
		text = fmt.Sprintf("%s gets master %d's log up to entry %d", who, s.term, s.entry)
	case acknowledge:
		text = fmt.Sprintf("%s acknowledges entry %d to master %d", who, s.entry, s.term)
	case delayReply:
		text = fmt.Sprintf("%s gets master %d's log up to entry %d, and its reply is delayed", who, s.term, s.entry)
	case arrive:
		text = fmt.Sprintf("%s's delayed reply reaches master %d", onlyMember(s.member), s.term)
	case campaign:
		text = fmt.Sprintf("%s campaigns for term %d with log %d", who, s.term, s.entry)
	case castVote:
		text = fmt.Sprintf("%s votes in term %d", who, s.term)
	case confirm:
		text = fmt.Sprintf("%s confirms its vote", who)
	case winCampaign:
		text = fmt.Sprintf("the candidate wins term %d", s.term)
	case stop:
		text = who + " stops"
	case stopAll:
		text = fmt.Sprintf("every run of %s stops", onlyMember(s.member))
	case learnTerm:
		text = fmt.Sprintf("%s learns of term %d", who, s.term)
	case clone:
		text = who + " is cloned with its memory"
	}
	return text + m.consequences(before, after)
}

var origins = map[source]string{
	restarted:     " (restarted)",
	restarted + 1: " (restarted)",
	rolledBack:    " (a new run on an old disk)",
	wiped:         " (a new run on an empty disk)",
	departed:      " (a run that has stopped)",
	impostor:      " (something else under its name)",
}

func (s step) participants() string {
	var names []string
	for i, from := range s.sources {
		switch {
		case from == nobody:
		case from.isRunning():
			names = append(names, runName(i, int(from-running)))
		case s.kind == propose && from != departed:
			names = append(names, runName(i, s.slots[i])+origins[from])
		default:
			names = append(names, onlyMember(i).String()+origins[from])
		}
	}
	if names == nil {
		return "nobody"
	}
	return strings.Join(names, ", ")
}

func (m *model) consequences(before, after *state) string {
	var text strings.Builder
	for t, record := range after.terms {
		if record.commit != before.terms[t].commit {
			fmt.Fprintf(&text, "; master %d commits entry %d", t, record.commit)
		}
	}
	for i := range m.size {
		was, is := &before.members[i], &after.members[i]
		for j, r := range is.runs {
			if r.role != stopped && r.proof != noProof && r.proof != was.runs[j].proof {
				fmt.Fprintf(&text, "; %s is proven by entry %d", runName(i, j), r.proof)
			}
		}
		if was.bad && !is.bad {
			fmt.Fprintf(&text, "; %s is no longer bad", onlyMember(i))
		}
	}
	return text.String()
}

func runName(member, slot int) string { return fmt.Sprintf("%s%d", onlyMember(member), slot+1) }

func (s memberSet) String() string {
	var letters []byte
	for i := range maxMembers {
		if s.has(i) {
			letters = append(letters, 'A'+byte(i))
		}
	}
	return string(letters)
}
