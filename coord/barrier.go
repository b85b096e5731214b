package coord

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/tallowmere/bastion"
)

// Each party that waits has a sequential ephemeral file. The gate holds the name of the last that may pass.
const (
	partyPrefix = "party-"
	gateName    = "gate"
)

// A Barrier holds its callers until so many wait at once, and then lets those go. Later ones make up the next round.
type Barrier struct {
	Client  *bastion.Client
	Dir     string
	Parties int // all must give the same
}

// Wait returns nil once the caller's round is full. One that gives up, or whose
// session ends, no longer counts; but its round may have filled just before that.
func (b Barrier) Wait(ctx context.Context) error {
	if b.Parties < 1 {
		return fmt.Errorf("%w: a barrier needs at least 1 party, not %d", bastion.ErrInvalid, b.Parties)
	}
	if err := checkDir(b.Dir); err != nil {
		return err
	}
	place, err := newHold(ctx, b.Client, "", bastion.OpCreateSequential(b.Dir+"/"+partyPrefix, nil, bastion.Ephemeral(), bastion.Parents()))
	if err != nil {
		return err
	}
	defer func() { _ = place.Release(ctx) }() // which goes on, and has the others look at the gate again
	return await(ctx, b.Client, b.Dir, func(l bastion.Listing) (bool, error) { return b.mayPass(ctx, l, path.Base(place.path)) })
}

// mayPass opens the gate if the caller's round is full.
func (b Barrier) mayPass(ctx context.Context, listing bastion.Listing, own string) (bool, error) {
	gate, err := b.Client.Fetch(ctx, b.Dir+"/"+gateName)
	if err != nil && !errors.Is(err, bastion.ErrNotFound) {
		return false, err
	}
	if own <= gate.Data {
		return true, nil
	}
	var waiting []string
	for e := range listing.From(gate.Data) {
		if e.Name != gate.Data && strings.HasPrefix(e.Name, partyPrefix) {
			waiting = append(waiting, e.Name)
		}
	}
	if len(waiting) < b.Parties || own > waiting[b.Parties-1] {
		return false, nil
	}
	_, err = b.Client.Write(ctx, b.Dir+"/"+gateName, []byte(waiting[b.Parties-1]), bastion.IfGeneration(gate.Generation))
	if errors.Is(err, bastion.ErrConflict) {
		return b.mayPass(ctx, listing, own)
	}
	return err == nil, err
}
