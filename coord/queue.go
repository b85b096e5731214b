package coord

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tallowmere/bastion"
)

// An item is a sequential file. While it is taken there is an ephemeral file beside it, which sorts next.
const (
	itemPrefix  = "item-"
	takenSuffix = "+taken"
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
}

// Put adds an item, and returns its path.
func (q Queue) Put(ctx context.Context, data []byte) (path string, err error) {
	if err := checkDir(q.Dir); err != nil {
		return "", err
	}
	return q.Client.CreateSequential(ctx, q.Dir+"/"+itemPrefix, data, bastion.Parents())
}

// Take waits for the oldest item that nobody has. If it fails, it leaves none taken.
func (q Queue) Take(ctx context.Context) (item *Item, err error) {
	err = await(ctx, q.Client, q.Dir, func(listing bastion.Listing) (done bool, err error) {
		if name, ok := firstFree(listing); ok {
			item, err = q.claim(ctx, q.Dir+"/"+name)
		}
		return item != nil, err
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
	return &Item{hold, path, f.Bytes(), f.Generation}, nil
}

// Done removes the item, in one change with any further steps. It fails if the item
// is no longer the caller's, so of all who ever take an item, only one's steps take effect.
//
// An item that has been rewritten since it was taken is put back instead, and Done fails with ErrConflict.
// After ErrUnknownOutcome the item may still be taken, though Err says ErrReleased: call Done again, or Release.
func (it *Item) Done(ctx context.Context, steps ...bastion.Op) error {
	removal := []bastion.Op{it.OpCheck(), bastion.OpDelete(it.path), bastion.OpDelete(it.Path, bastion.IfGeneration(it.dataGeneration))}
	it.endings.Add(1)
	_, err := it.client.Commit(ctx, slices.Concat(removal, steps)...)
	if err != nil && !errors.Is(err, bastion.ErrUnknownOutcome) {
		it.endings.Add(-1)
	}
	if errors.Is(err, bastion.ErrConflict) {
		it.releaseIfChanged(ctx)
	}
	return err
}

// releaseIfChanged releases an item that can never be done. After any other conflict its consumer may try other steps.
func (it *Item) releaseIfChanged(ctx context.Context) {
	_, err := it.client.Commit(ctx, bastion.OpCheck(it.Path, bastion.IfGeneration(it.dataGeneration)))
	if errors.Is(err, bastion.ErrConflict) {
		_ = it.Release(ctx) // which goes on
	}
}
