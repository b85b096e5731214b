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
const (
	itemPrefix  = "item-"
	takenSuffix = "+taken" // the cell knows it too, and needs no room in a quota for such a file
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

// Take waits for the oldest item that nobody has. If it fails, it leaves none taken.
// A backlog that fills its principal's quota of files can still be taken. If a quota does refuse it, it tries again for 30 s.
func (q Queue) Take(ctx context.Context) (item *Item, err error) {
	err = recipe.RetryOverQuota(ctx, func() error {
		return await(ctx, q.Client, q.Dir, func(listing bastion.Listing) (done bool, err error) {
			if name, ok := firstFree(listing); ok {
				item, err = q.claim(ctx, q.Dir+"/"+name)
			}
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

func firstFree(listing bastion.Listing) (name string, ok bool) {
	for e := range listing.From(itemPrefix) {
		switch {
		case e.Name == name+takenSuffix:
			name = ""
		case name != "" || !strings.HasPrefix(e.Name, itemPrefix):
			return name, name != ""
		case !e.Ephemeral && !e.Dir:
			name = e.Name
		}
	}
	return name, name != ""
}

// claim returns nil if another was quicker. The listing has then changed.
func (q Queue) claim(ctx context.Context, path string) (*Item, error) {
	var hold *Hold
	f, err := q.Client.Fetch(ctx, path)
	if err == nil {
		hold, err = newHold(ctx, q.Client, path+takenSuffix,
			bastion.OpCheck(path, bastion.IfGeneration(f.Generation)), bastion.OpCreate(path+takenSuffix, nil, bastion.Ephemeral()))
	}
	switch {
	case errors.Is(err, bastion.ErrConflict):
		return q.claim(ctx, path) // it may only have been rewritten
	case errors.Is(err, bastion.ErrNotFound), errors.Is(err, bastion.ErrExists):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return &Item{Hold: hold, Path: path, Data: f.Bytes(), dataGeneration: f.Generation}, nil
}
