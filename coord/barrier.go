package coord

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/tallowmere/bastion"
)

// Each party that waits has a sequential ephemeral file, whose name is the party's, a
// separator, and the suffix that is its ticket. The gate holds the last ticket that may pass.
const (
	ticketSeparator = "+"
	gateName        = "gate"
)

// A Barrier holds its callers until so many wait at once, and then lets those go. Later ones make up the next round.
type Barrier struct {
	Client  *bastion.Client
	Dir     string
	Parties int // all must give the same
}

// Wait returns nil once the caller's round is full. Each party gives a name of its own, such as its host's, so that it
// counts once if it tries again, or is restarted, before the cell has heard that it went.
//
// One that gives up, or whose session ends, no longer counts; but its round may have filled just before that.
func (b Barrier) Wait(ctx context.Context, party string) error {
	if b.Parties < 1 {
		return fmt.Errorf("%w: a barrier needs at least 1 party, not %d", bastion.ErrInvalid, b.Parties)
	}
	if party == "" || strings.Contains(party, "/") {
		return fmt.Errorf("%w: a party's name must not be empty or have a slash, as %q does", bastion.ErrInvalid, party)
	}
	if err := checkDir(b.Dir); err != nil {
		return err
	}
	place, err := newHold(ctx, b.Client, "", bastion.OpCreateSequential(b.Dir+"/"+party+ticketSeparator, nil, bastion.Ephemeral(), bastion.Parents()))
	if err != nil {
		return err
	}
	defer func() { _ = place.Release(ctx) }() // which goes on, and has the others look at the gate again
	own := strings.TrimPrefix(path.Base(place.path), party+ticketSeparator)
	return await(ctx, b.Client, b.Dir, func(l bastion.Listing) (bool, error) { return b.mayPass(ctx, l, own) })
}

// mayPass opens the gate if the round of a ticket is full.
func (b Barrier) mayPass(ctx context.Context, listing bastion.Listing, own string) (bool, error) {
	gate, err := b.Client.Fetch(ctx, b.Dir+"/"+gateName)
	if err != nil && !errors.Is(err, bastion.ErrNotFound) {
		return false, err
	}
	passed := gate.Data
	if passed > fmt.Sprintf("%020d", gate.Generation) {
		passed = "" // a ticket is older than the gate that holds it, so this was copied from another cell
	}
	if own <= passed {
		return true, nil
	}
	last := b.lastOfRound(listing, passed)
	if own > last {
		return false, nil
	}
	_, err = b.Client.Write(ctx, b.Dir+"/"+gateName, []byte(last), bastion.IfGeneration(gate.Generation))
	if errors.Is(err, bastion.ErrConflict) {
		return b.mayPass(ctx, listing, own)
	}
	return err == nil, err
}

// lastOfRound returns the last ticket of the round that follows a ticket, or "" if that round is not full.
func (b Barrier) lastOfRound(listing bastion.Listing, passed string) (last string) {
	partyOf := map[string]string{}
	for e := range listing.All() {
		if i := strings.LastIndex(e.Name, ticketSeparator); i >= 0 && e.Name[i+1:] > passed {
			partyOf[e.Name[i+1:]] = e.Name[:i]
		}
	}
	round := map[string]bool{}
	for _, ticket := range slices.Sorted(maps.Keys(partyOf)) {
		round[partyOf[ticket]] = true
		if len(round) == b.Parties {
			last = ticket
		}
	}
	return last
}
