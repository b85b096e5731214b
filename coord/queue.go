package coord

import (
	"context"
	"errors"
	"strings"
	"sync"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/recipe"
)

// An item is a sequential file. While it is taken there is an ephemeral file beside it, which sorts next.
// Consumers that contend each have a turn, an ephemeral sequential file: the nth turn claims the nth free item.
// A claim deletes its turn in the same change, so every listing pairs the others as before.
const (
	itemPrefix  = "item-"
	takenSuffix = "+taken" // the cell knows it too, and needs no room in a quota for such a file
	turnPrefix  = "turn-"
)

// A Queue gives each item to one consumer at a time, oldest first. An item stays
// until its consumer calls Done, so if that one's session ends first, another gets it.
type Queue struct {
	Client *bastion.Client
	Dir    string
}

// An Item has been taken from a queue. Call Done to remove it, or Release to put it back in its place.
type Item struct {
	*Hold
	Path string
	Data []byte

	dataGeneration uint64

	mu      sync.Mutex
	inDoubt []*removal // whose outcomes no caller has been told
}

// Put adds an item, and returns its path.
func (q Queue) Put(ctx context.Context, data []byte) (path string, err error) {
	if err := checkDir(q.Dir); err != nil {
		return "", err
	}
	return q.Client.CreateSequential(ctx, q.Dir+"/"+itemPrefix, data, bastion.Parents())
}

// Take waits for the oldest item that nobody has, or has a turn for. If it fails, it leaves none taken.
// A backlog that fills its principal's quota of files can still be taken. If a quota does refuse it, it tries again for 30 s.
func (q Queue) Take(ctx context.Context) (item *Item, err error) {
	err = recipe.RetryOverQuota(ctx, func() error {
		return await(ctx, q.Client, q.Dir, func(listing bastion.Listing) (done bool, err error) {
			item, err = q.claimAny(ctx, listing)
			return item != nil, err
		})
	})
	if err == nil {
		err = item.awaitSure(ctx)
	}
	if err != nil {
		return nil, err
	}
	return item, nil
}

// claimAny returns nil once no item is free. A turn only spares collisions, so it does without one that a quota refuses.
func (q Queue) claimAny(ctx context.Context, listing bastion.Listing) (item *Item, err error) {
	var turn *Hold
	defer func() {
		if turn != nil && item == nil {
			_ = turn.Release(ctx) // which goes on
		}
	}()
	for hasLost, hasAsked := false, false; ; {
		ahead, isListed := q.turnsBefore(listing, turn)
		if !isListed {
			turn = nil
		}
		free := firstFree(listing, ahead+2)
		switch {
		case len(free) == 0:
			return nil, nil
		case !hasAsked && (hasLost || ahead > 0) && len(free) > max(ahead, 1):
			hasAsked = true
			if turn, err = newHold(ctx, q.Client, "", bastion.OpCreateSequential(q.Dir+"/"+turnPrefix, nil, bastion.Ephemeral())); errors.Is(err, bastion.ErrLimit) {
				err = nil
			}
		case turn != nil && ahead < len(free):
			item, err = q.claim(ctx, free[ahead], turn)
		default: // even if a turn is for it, since its consumer may be dead
			item, err = q.claim(ctx, free[0], turn)
			hasLost = true
		}
		if item != nil || err != nil {
			return item, err
		}
		if listing, err = list(ctx, q.Client, q.Dir); err != nil {
			return nil, err
		}
	}
}

// turnsBefore counts all the turns if the given one is nil, or has been deleted.
func (q Queue) turnsBefore(listing bastion.Listing, turn *Hold) (count int, isListed bool) {
	for e := range listing.From(turnPrefix) {
		switch {
		case !strings.HasPrefix(e.Name, turnPrefix):
			return count, false
		case turn != nil && turn.path == q.Dir+"/"+e.Name:
			return count, true
		case e.Ephemeral:
			count++
		}
	}
	return count, false
}

// firstFree returns the names of up to so many of the oldest items that are not taken.
func firstFree(listing bastion.Listing, most int) (names []string) {
	for e := range listing.From(itemPrefix) {
		switch last := len(names) - 1; {
		case last >= 0 && e.Name == names[last]+takenSuffix:
			names = names[:last]
		case len(names) == most || !strings.HasPrefix(e.Name, itemPrefix):
			return names
		case !e.Ephemeral && !e.Dir:
			names = append(names, e.Name)
		}
	}
	return names
}

// claim uses up the turn, if there is one. It returns nil if another was quicker. The listing has then changed.
func (q Queue) claim(ctx context.Context, name string, turn *Hold) (*Item, error) {
	var hold *Hold
	path := q.Dir + "/" + name
	f, err := q.Client.Fetch(ctx, path)
	if err == nil {
		steps := []bastion.Op{bastion.OpCheck(path, bastion.IfGeneration(f.Generation)), bastion.OpCreate(path+takenSuffix, nil, bastion.Ephemeral())}
		if turn != nil {
			steps = append(steps, bastion.OpDelete(turn.path))
		}
		hold, err = newHold(ctx, q.Client, path+takenSuffix, steps...)
	}
	switch {
	case errors.Is(err, bastion.ErrConflict):
		return q.claim(ctx, name, turn) // it may only have been rewritten
	case errors.Is(err, bastion.ErrNotFound), errors.Is(err, bastion.ErrExists):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return &Item{Hold: hold, Path: path, Data: f.Bytes(), dataGeneration: f.Generation}, nil
}
