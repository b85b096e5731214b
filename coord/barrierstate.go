package coord

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tallowmere/bastion"
)

// A ticket's file is ROUND.PARTY+TICKET, and a confirmation's is confirmed.TICKET.NEWEST. Tickets have one length, so they sort as text.
const (
	ticketSeparator    = "+"
	confirmationPrefix = "confirmed."
	gateName           = "passed"
)

func ticketPrefix(round uint64) string { return strconv.FormatUint(round, 10) + "." }

func confirmationName(ticket, newest string) string {
	return confirmationPrefix + ticket + "." + newest
}

// A roundState is what a barrier's files say of one round.
type roundState struct {
	hasPassed      bool
	gateGeneration uint64
	partyOf        map[string]string // by ticket
	newest         string            // of those tickets
	waitedUntil    map[string]string // by ticket, the newest that its caller has confirmed
}

// read takes the gate last, so that it sees any pass for which a ticket has gone.
func (a arrival) read(ctx context.Context) (roundState, error) {
	listing, err := list(ctx, a.Client, a.roundsDir())
	if err != nil {
		return roundState{}, err
	}
	s := roundState{partyOf: map[string]string{}, waitedUntil: map[string]string{}}
	prefix := ticketPrefix(a.round)
	for e := range listing.All() {
		if rest, ok := strings.CutPrefix(e.Name, confirmationPrefix); ok {
			ticket, until, _ := strings.Cut(rest, ".")
			s.waitedUntil[ticket] = max(s.waitedUntil[ticket], until)
		} else if i := strings.LastIndex(e.Name, ticketSeparator); i > len(prefix) && strings.HasPrefix(e.Name, prefix) {
			ticket := e.Name[i+1:]
			s.partyOf[ticket] = e.Name[len(prefix):i]
			s.newest = max(s.newest, ticket)
		}
	}

	gate, err := a.Client.Fetch(ctx, a.file(gateName))
	if errors.Is(err, bastion.ErrNotFound) {
		return s, nil
	} else if err != nil {
		return roundState{}, err
	}
	highest, err := strconv.ParseUint(strings.Trim(gate.Data, "\ufeff \t\r\n"), 10, 64)
	if err != nil {
		return roundState{}, fmt.Errorf("%w: %s does not hold the number of a round", bastion.ErrInvalid, a.file(gateName))
	}
	s.hasPassed = a.round <= highest
	s.gateGeneration = gate.Generation
	return s, nil
}

// parties counts those that have tickets.
func (s roundState) parties() int { return len(slices.Compact(slices.Sorted(maps.Values(s.partyOf)))) }

// mostAtOnce returns the largest number of parties that are known to have waited at one moment.
func (s roundState) mostAtOnce() (most int) {
	for _, moment := range slices.Compact(slices.Sorted(maps.Values(s.waitedUntil))) {
		waiting := map[string]bool{}
		for ticket, party := range s.partyOf {
			if ticket <= moment && moment <= s.waitedUntil[ticket] {
				waiting[party] = true
			}
		}
		most = max(most, len(waiting))
	}
	return most
}
