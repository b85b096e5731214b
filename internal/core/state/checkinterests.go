package state

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/pb"
)

// interestPasses is how often a check reads the interest log. Each pass holds the events of only its share of the sessions.
const interestPasses = 4

var errPastInterests = errors.New("the scan has passed the interest log")

// sumInterests returns the sum of the interests that the log leaves to some sessions, whose tokens are in order.
func sumInterests(scan Scan, tokens []uint64) (sum uint64, _ error) {
	var r interestReplay
	for pass := range interestPasses {
		r.begin(tokens[len(tokens)*pass/interestPasses : len(tokens)*(pass+1)/interestPasses])
		if err := scan(r.addRecord); err != nil && !errors.Is(err, errPastInterests) {
			return 0, err
		}
		for session := range r.tokens {
			sum += r.sumOf(session)
		}
	}
	return sum, nil
}

// An interestReplay follows the interest log for some sessions, as reduceEvents does. Each pass uses the memory of the last.
type interestReplay struct {
	nameHashes []uint64 // of all the names that the log has had, in order; the first pass finds them
	names      uint64   // how many of those this pass has met

	tokens []uint64
	latest []int32 // for each token, its last event's place plus one, or zero
	events pagedList[replayedEvent]
	used   int32 // of the events, by this pass

	lastToken   uint64 // of the last event that was within the range of the tokens
	lastSession int    // its place among them, or -1

	page pb.InterestLogPage
	own  []hashedEvent
}

type replayedEvent struct {
	number  uint64
	name    uint32 // among the nameHashes
	earlier int32  // the place of its session's event before, plus one, or zero
}

type hashedEvent struct{ nameHash, number uint64 }

func (r *interestReplay) begin(tokens []uint64) {
	r.tokens = tokens
	r.latest = append(r.latest[:0], make([]int32, len(tokens))...)
	r.names, r.used = 0, 0
	if len(tokens) > 0 {
		r.lastToken, r.lastSession = tokens[0], 0
	}
}

func (r *interestReplay) addRecord(key, value []byte) error {
	if key[0] > kindInterest {
		return errPastInterests
	}
	if !isPageKey(asString(key)) {
		return nil
	}
	r.page = pb.InterestLogPage{Events: r.page.Events[:0]}
	err := decode(&r.page, value)
	if err == nil && !readPage(&r.page, r.addEvent) {
		err = errPage
	}
	return inRecord(asString(key), err)
}

func (r *interestReplay) addEvent(e loggedEvent) {
	if e.name != "" {
		if r.names == uint64(len(r.nameHashes)) {
			r.nameHashes = append(r.nameHashes, xxhash.Sum64String(e.name))
		}
		r.names++
		e.namesBack = 1
	}
	switch session := r.sessionOf(e.token); {
	case session < 0:
	case e.namesBack > r.names: // the name's page is missing, which the sum shows
	case e.namesBack == 0:
		r.latest[session] = 0
	default:
		if int(r.used) == r.events.len {
			r.events.grow()
		}
		*r.events.at(r.used) = replayedEvent{e.number, uint32(r.names - e.namesBack), r.latest[session]}
		r.used++
		r.latest[session] = r.used
	}
}

// sessionOf returns a token's place, or -1. A session's events mostly come together.
func (r *interestReplay) sessionOf(token uint64) int {
	if len(r.tokens) == 0 || token < r.tokens[0] || token > r.tokens[len(r.tokens)-1] {
		return -1
	}
	if token != r.lastToken {
		session, isFound := slices.BinarySearch(r.tokens, token)
		if !isFound {
			session = -1
		}
		r.lastToken, r.lastSession = token, session
	}
	return r.lastSession
}

// sumOf gives each name the highest number that the session has logged for it since its last removal.
func (r *interestReplay) sumOf(session int) (sum uint64) {
	r.own = r.own[:0]
	for place := r.latest[session]; place != 0; {
		e := r.events.at(place - 1)
		r.own = append(r.own, hashedEvent{r.nameHashes[e.name], e.number})
		place = e.earlier
	}
	slices.SortStableFunc(r.own, func(a, b hashedEvent) int { return cmp.Compare(a.nameHash, b.nameHash) })
	for events := r.own; len(events) > 0; { // each name's are together, the latest first
		nameHash, number, isRemoved := events[0].nameHash, uint64(0), false
		for ; len(events) > 0 && events[0].nameHash == nameHash; events = events[1:] {
			if isRemoved = isRemoved || events[0].number == 0; !isRemoved {
				number = max(number, events[0].number)
			}
		}
		if number != 0 {
			sum += interestSum(r.tokens[session], nameHash, number)
		}
	}
	return sum
}
