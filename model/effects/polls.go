package main

// This stands for consensus/poll.go, and node.coveringPoll.
//
// Replica 0 is master, and never learns otherwise. Its clock may stop, so its lease always seems to hold. The others
// may vote for a successor, which then changes what a request would be told. A renewal is such a request: the successor's
// waits cover only the leases that were asked for before it was elected. Polls and their answers may take any time.
// Which runs may count is left to model/identity, since a poll counts the same as a commit does.

const maxPolls = 3

type pollState struct {
	hasVoted [maxVoters]bool  // for a successor
	answered [maxVoters]uint8 // the last poll that each has answered
	begun    uint8

	isAsked bool  // a request has come
	isStale bool  // it came after a successor was elected
	needs   uint8 // the poll that its answer waits for
}

func (s pollState) expand(yield func(pollState)) string {
	votes, answers := 0, 1
	for i := 1; i < *voters; i++ {
		next := s
		next.hasVoted[i] = true
		yield(next)
		for poll := s.answered[i] + 1; poll <= s.begun; poll++ {
			if next = s; !s.hasVoted[i] || broken("AnyTermAnswers") {
				next.answered[i] = poll
				yield(next)
			}
		}
		if s.hasVoted[i] {
			votes++
		}
		if s.answered[i] >= s.needs {
			answers++
		}
	}
	if next := s; s.begun < maxPolls {
		next.begun++
		yield(next)
	}
	if !s.isAsked {
		yield(s.withRequest(votes >= majority()))
	}
	if broken("MinorityAnswers") {
		answers++
	}
	if s.isStale && (answers >= majority() || broken("LeaseAlone")) {
		return "a stale answer is given"
	}
	return ""
}

func (s pollState) withRequest(hasSuccessor bool) pollState {
	s.isAsked = true
	s.isStale = hasSuccessor
	s.needs = s.begun + 1
	if broken("EarlierPollCounts") {
		s.needs = max(s.begun, 1)
	}
	return s
}
