package mirror

// A runner that follows its source sees at once what another does to the copy. While none does, the record's digest shows it.

import (
	"context"
	"errors"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
)

// checkDigest returns the record, and errAltered if that says Following of a copy that is not as its runners left it.
func checkDigest(ctx context.Context, c *bastion.Client, root string, o PromoteOptions) (Record, error) {
	tree, err := o.read(ctx, c, root)
	if err != nil {
		return Record{}, err
	}
	r, err := Status(ctx, c, root)
	if err != nil || r.State != Following || r.generation > tree.Revision || tree.Unreadable > 0 {
		return r, err
	}
	w := writer{root: root}
	if w.load(tree); w.record.Digest != r.Digest {
		return r, errAltered
	}
	return r, nil
}

// markAlterations marks the copy Copying if it is altered while no runner writes its record. It returns when ctx ends.
func (r Runner) markAlterations(ctx context.Context) {
	const restPerWork = 10 // a large copy is read seldom
	var last Record
	for pause := confirmEvery + retryAfter; clock.Sleep(ctx, pause); {
		destination, err := r.Destination.Recover(ctx)
		if err != nil {
			continue // the turns tell of failures
		}
		began := time.Now()
		record, _ := readRecord(ctx, destination, r.Root)
		if record.State == Following && record.generation == last.generation {
			r.markIfAltered(ctx, destination)
		}
		last, pause = record, max(confirmEvery+retryAfter, restPerWork*time.Since(began))
	}
}

func (r Runner) markIfAltered(ctx context.Context, destination *bastion.Client) {
	record, err := checkDigest(ctx, destination, r.Root, PromoteOptions{})
	if !errors.Is(err, errAltered) {
		return
	}
	r.Logger.Warn("the copy is no longer whole", "path", r.Root, "because", err)
	record.State = Copying
	_, _ = destination.Commit(ctx, record.write(r.Root)) // or else the next look finds it again
}
