package history

// What a replica has trimmed because its own disk was full or slow, the others may still have.
// It takes that back once it has room, or each replica's bad hour would add to the cell's loss.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// A mendAttempt says when a segment is next to be asked for. The wait doubles, since most trims are every replica's.
type mendAttempt struct {
	due  time.Time
	wait time.Duration
}

// mend puts the peers' whole copies in place of one segment that has trims.
// It begins well below the size at which trimming ends, so that the two do not take turns.
func (k *keeper) mend(ctx context.Context) error {
	limit, files := k.limit.Load(), k.snapshot()
	if files.size() > limit/8*5 {
		return nil
	}
	if k.droppedAtLimit != 0 && limit > 2*k.droppedAtLimit { // the files that it dropped are a hole again
		k.droppedAtLimit = 0
		k.update(func() { k.floor = pb.Position{} })
	}
	for _, s := range slices.Backward(files.finished()) {
		last := k.mendAttempts[s.id]
		if len(s.trims) == 0 || time.Now().Before(last.due) {
			continue
		}
		wait := min(max(2*last.wait, retryLost), time.Hour)
		k.mendAttempts[s.id] = mendAttempt{time.Now().Add(wait), wait}
		k.wakeKeeper()
		return k.mendSegment(ctx, s, limit/4*3-files.size()+s.size())
	}
	return nil
}

// mendSegment does nothing unless the peers have all of it between them, in so many bytes. After a crash half way, the rest is a hole.
func (k *keeper) mendSegment(ctx context.Context, old *segment, room int64) error {
	fetching, cancel := context.WithTimeout(ctx, 3*retryLost) // the keeper's other steps wait meanwhile
	defer cancel()
	var copies []*segment
	for rest := (span{old.after, old.through}); rest.after.Before(rest.through); {
		var s *segment
		var err error
		finding, cancel := context.WithTimeout(fetching, beat)
		found := k.findCopy(finding, rest)
		if cancel(); isWholeFrom(rest.after, found.first) {
			s, err = k.fetch(fetching, found.from, found.first, rest, k.builder)
		}
		if s != nil {
			copies = append(copies, s)
			room -= s.size()
			rest.after = s.through
		}
		if s == nil || room < 0 {
			return errors.Join(err, k.swap(ctx, nil, copies...))
		}
	}
	if len(copies) == 0 {
		return nil
	}
	k.forgetUsage()
	return k.swap(ctx, copies, old)
}
