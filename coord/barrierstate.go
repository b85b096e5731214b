package coord

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallowmere/bastion"
)

// A ticket's file is PARTY+TICKET, and a confirmation's is confirmed.TICKET.NEWEST.GENERATION.
// The latter has no "+", so a client that knows nothing of confirmations takes none for a ticket.
const (
	ticketSeparator    = "+"
	confirmationPrefix = "confirmed."
	gateName           = "gate"
)

// A barrierState is what a barrier's files say.
type barrierState struct {
	passed        string              // the last ticket that may pass
	generation    uint64              // of the gate
	last          string              // the last ticket of the next round, or "" if that is not full
	newest        string              // the newest ticket of any party in that round, which may be after last
	partyOf       map[string]string   // by ticket
	confirmations map[string][]string // their files' names, by ticket. One that was given up may land beside a later one.
}

// read takes the gate first, so a change that is guarded by its generation has missed no withdrawal.
func (b Barrier) read(ctx context.Context) (barrierState, error) {
	gate, err := b.Client.Fetch(ctx, b.file(gateName))
	if err != nil && !errors.Is(err, bastion.ErrNotFound) {
		return barrierState{}, err
	}
	s := barrierState{passed: gate.Data, generation: gate.Generation, partyOf: map[string]string{}, confirmations: map[string][]string{}}
	if s.passed > fmt.Sprintf("%020d", gate.Generation) {
		s.passed = "" // a ticket is older than the gate that holds it, so this was copied from another cell
	}
	listing, err := list(ctx, b.Client, b.Dir)
	if err != nil {
		return barrierState{}, err
	}
	for e := range listing.All() {
		if i := strings.LastIndex(e.Name, ticketSeparator); i > 0 {
			s.partyOf[e.Name[i+1:]] = e.Name[:i]
		} else if rest, ok := strings.CutPrefix(e.Name, confirmationPrefix); ok {
			ticket, _, _ := strings.Cut(rest, ".")
			s.confirmations[ticket] = append(s.confirmations[ticket], e.Name)
		}
	}
	s.last, s.newest = s.nextRound(b.Parties)
	return s, nil
}

func (s barrierState) nextRound(parties int) (last, newest string) {
	round, hasEnded := map[string]bool{}, false
	for _, ticket := range slices.Sorted(maps.Keys(s.partyOf)) {
		switch party := s.partyOf[ticket]; {
		case ticket <= s.passed:
		case len(round) == parties && !round[party]:
			hasEnded = true
		default:
			round[party] = true
			newest = ticket
			if len(round) == parties && !hasEnded {
				last = ticket
			}
		}
	}
	return last, newest
}

// placeInRound returns the ticket that a caller is to confirm: its own, or an earlier one of its party. It is "" if there is none.
func (s barrierState) placeInRound(party, own string) (place string) {
	for ticket, owner := range s.partyOf {
		if owner == party && s.passed < ticket && ticket <= min(own, s.last) {
			place = max(place, ticket)
		}
	}
	return place
}

func (s barrierState) confirmationName(ticket string) string {
	return fmt.Sprintf("%s%s.%s.%d", confirmationPrefix, ticket, s.newest, s.generation)
}

// hasConfirmed reports whether a ticket is confirmed for the next round as it now stands.
func (s barrierState) hasConfirmed(ticket string) bool {
	return slices.Contains(s.confirmations[ticket], s.confirmationName(ticket))
}

func (s barrierState) confirmedParties() int {
	confirmed := map[string]bool{}
	for ticket, party := range s.partyOf {
		if s.hasConfirmed(ticket) {
			confirmed[party] = true
		}
	}
	return len(confirmed)
}

// unheardPasses returns the confirmations of a party's tickets that have passed.
func (s barrierState) unheardPasses(party string) (names []string) {
	for ticket, its := range s.confirmations {
		if ticket <= s.passed && s.partyOf[ticket] == party {
			names = append(names, its...)
		}
	}
	return names
}

// orphans returns the confirmations whose tickets have gone.
func (s barrierState) orphans() (names []string) {
	for ticket, its := range s.confirmations {
		if s.partyOf[ticket] == "" {
			names = append(names, its...)
		}
	}
	return names
}
