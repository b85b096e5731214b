package history

import (
	"context"
	"errors"
	"math"
	"os"
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
)

// sampledBlocks is about how many of a segment's are read to tell whether it is worth trimming.
// Most are not, since they were trimmed before, and would otherwise be read in full at each pass.
const sampledBlocks = 4

// worthTrimming is the part of a segment that must be over its share, or else it is rewritten only as a last resort.
const worthTrimming = 0.25

var errReplaced = errors.New("a file of the history has gone")

// A keeper rewrites and deletes the finished segments. Nothing else does.
type keeper struct {
	*History
	builder *blockBuilder
	room    blockRoom

	usage   usage
	counted map[uint64]bool // the segments, by id, that are in the usage
	checked map[uint64]int  // for each, how many of the purges it is known to obey
	passes  int             // that trims have made over the segments

	mendAttempts   map[uint64]mendAttempt // by segment
	droppedAtLimit int64                  // the limit when it last dropped a file for want of room, or zero
}

func newKeeper(h *History) *keeper {
	return &keeper{History: h, builder: newBlockBuilder(), counted: map[uint64]bool{}, checked: map[uint64]int{}, mendAttempts: map[uint64]mendAttempt{}}
}

func (k *keeper) run(ctx context.Context) {
	for {
		k.measure()
		for _, step := range []func(context.Context) error{k.dropDamaged, k.expire, k.erase, k.trim, k.merge, k.mend} {
			if err := step(ctx); err != nil {
				k.report(err)
				k.forgetUsage()
			}
		}
		if ctx.Err() != nil {
			return
		}
		select {
		case <-k.toTidy:
		case <-clock.After(beat):
		case <-ctx.Done():
			return
		}
	}
}

func (k *keeper) forgetUsage() {
	k.usage = usage{}
	clear(k.counted)
}

func (s snapshot) finished() []*segment {
	return slices.DeleteFunc(slices.Clone(s.segments), func(s *segment) bool { return s.isOpen })
}

// read is folder.read, and has a segment dropped if it is damaged. It is then a hole, which peers can fill.
// One read may be inside another, so its errors are never those that would have the outer one's segment dropped too.
func (h *History) read(s *segment, use func(segmentFile) error) error {
	err := h.dir.read(s, use)
	switch {
	case errors.Is(err, os.ErrNotExist):
		err = errReplaced // mutant:H1-inner-read
	case errors.Is(err, errDamaged):
		err = errors.New(err.Error())
	default:
		return err
	}
	h.update(func() { h.damaged = append(h.damaged, s.id) })
	h.wakeKeeper()
	return err
}

func (k *keeper) dropDamaged(ctx context.Context) error {
	var ids []uint64
	k.update(func() { ids, k.damaged = k.damaged, nil })
	for _, s := range k.snapshot().finished() {
		if slices.Contains(ids, s.id) {
			k.cfg.Logger.Warn("a file of the history is damaged, and will be copied from other replicas", "file", k.dir.pathOf(s.id))
			k.forgetUsage()
			if err := k.swap(ctx, nil, s); err != nil {
				return err
			}
		}
	}
	return nil
}

// swap puts some segments in place of others, and deletes their files.
func (k *keeper) swap(ctx context.Context, fresh []*segment, old ...*segment) error {
	k.replaceAll(fresh, old)
	for _, o := range old {
		delete(k.counted, o.id)
		delete(k.checked, o.id)
		delete(k.mendAttempts, o.id)
		if err := k.dir.fs.Remove(k.dir.pathOf(o.id)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return ctx.Err()
}

// rewrite puts one segment in place of some neighbours. It leaves out what has been purged, and the records that it is told to drop, if any.
func (k *keeper) rewrite(ctx context.Context, old []*segment, drops func(*record) bool) error {
	purges := k.snapshot().purges
	isCounted := slices.ContainsFunc(old, func(s *segment) bool { return k.counted[s.id] })
	if isCounted {
		if err := k.count(old); err != nil {
			return err
		}
	}
	w := k.newSegment(old[0].after, true, k.builder)
	keep := func(r *record) error {
		weight := r.weight()
		if err := obey(purges, r); err != nil {
			return err
		}
		if isCounted && r.weight() != weight {
			k.usage.add(r.path, r.weight()-weight)
		}
		if w.add(r, k.blockBytes()) {
			w.endBlock()
		}
		return w.err
	}
	for _, s := range old {
		if err := k.read(s, func(f segmentFile) error { return k.sift(f, w, drops, keep) }); err != nil {
			w.discard()
			return err
		}
	}
	w.reached = old[len(old)-1].through
	s, err := w.finish(k.trimBytes())
	if err != nil {
		w.discard()
		return err
	}
	k.counted[s.id] = isCounted
	k.checked[s.id] = len(purges)
	return k.swap(ctx, []*segment{s}, old...)
}

// sift gives a writer a segment's trims, and adds to them the records that are dropped. It passes on the others, with their contents.
func (k *keeper) sift(f segmentFile, w *segmentWriter, drops func(*record) bool, keep func(*record) error) error {
	trims, err := f.readTrims()
	if err != nil {
		return err
	}
	w.trims.addAll(trims)
	dropped := newTrimGatherer(w.trims, k.trimBytes())
	defer dropped.finish()
	err = f.eachBlock(anyBlock, func(b *block, records []record) error {
		w.setTimes(b.Oldest, b.Newest)
		if drops != nil {
			records = k.without(drops, records, dropped)
		}
		err := b.loadContents(f, records)
		for i := 0; i < len(records) && err == nil; i++ {
			err = keep(&records[i])
		}
		return err
	})
	w.setTimes(f.oldest, f.newest)
	return err
}

// without returns the records that are not dropped, in the same memory.
func (k *keeper) without(drops func(*record) bool, records []record, dropped *trimGatherer) []record {
	k.usage.findLeaves(records)
	kept := records[:0]
	for i := range records {
		if r := &records[i]; drops(r) {
			dropped.add(r)
		} else {
			kept = append(kept, *r)
		}
	}
	return kept
}

// obey takes the contents out of a record if they have been purged, and their checksum, from which a short secret could be guessed.
func obey(purges []purge, r *record) error {
	if !slices.ContainsFunc(purges, func(p purge) bool { return p.erases(r) }) { // mutant:H2-obey
		return nil
	}
	e, err := r.event()
	if err == nil && e.Old != nil {
		e.Old.HasContents, e.Old.Contents, e.Old.Checksum = false, nil, 0
		*r = recordOf(e, nil)
	}
	return err
}

// erase rewrites the segments that still have something which has been purged.
func (k *keeper) erase(ctx context.Context) error {
	files := k.snapshot()
	for _, s := range files.finished() {
		unchecked := files.purges[min(k.checked[s.id], len(files.purges)):]
		isAffected, err := k.isAffected(s, unchecked)
		if err == nil && isAffected {
			err = k.rewrite(ctx, []*segment{s}, nil)
		} else if err == nil {
			k.checked[s.id] = len(files.purges)
		}
		if err != nil {
			return err
		}
	}
	done := slices.IndexFunc(files.purges, func(p purge) bool {
		isBeyond := func(s *segment) bool { return s.isOpen && s.after.Before(p.at) }
		return files.end().Before(p.at) || slices.ContainsFunc(files.segments, isBeyond)
	})
	if done < 0 {
		done = len(files.purges)
	}
	if done == k.erased { // only the keeper writes it
		return nil
	}
	err := k.dir.sync()
	if err == nil {
		k.update(func() { k.erased = done })
	}
	return err
}

func (k *keeper) isAffected(s *segment, purges []purge) (isAffected bool, err error) {
	wants := func(b *block) bool {
		return !isAffected && slices.ContainsFunc(purges, func(p purge) bool { return b.After.Value().Before(p.at) && b.mayHave(p.path, true) })
	}
	if !slices.ContainsFunc(s.blocks, func(b block) bool { return wants(&b) }) {
		return false, nil
	}
	err = k.read(s, func(f segmentFile) error {
		return f.eachBlock(wants, func(_ *block, records []record) error {
			for _, r := range records {
				weight := r.weight()
				if err := obey(purges, &r); err != nil {
					return err
				}
				isAffected = isAffected || r.weight() != weight
			}
			return nil
		})
	})
	return isAffected, err
}

// expiry returns the time before which events are no longer kept.
func (h *History) expiry() uint64 {
	return timeOfDay() - min(uint64(h.cfg.Age.Milliseconds()), timeOfDay())
}

// expire drops files in order.
func (k *keeper) expire(ctx context.Context) error {
	segments := k.snapshot().segments
	expired := k.countExpired(segments)
	for _, s := range segments[:expired] {
		if err := k.dropOldest(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

// countExpired returns how many of the first files are too old. An old date may come from a clock that was behind,
// so it does not have an earlier file dropped, unless that is dated in the future, or has no events, or is outlived.
func (k *keeper) countExpired(segments []*segment) int {
	expiry, future := k.expiry(), timeOfDay()+k.segmentTime()
	expired := k.countOutlived(segments)
	for i := expired; i < len(segments) && !segments[i].isOpen; i++ {
		switch s := segments[i]; {
		case s.newest < expiry:
			expired = i + 1
		case s.oldest <= future && s.hasEvents(): // a file with none is dated by when it was written
			return expired
		}
	}
	return expired
}

// countOutlived returns how many of the first files are too old whatever their own dates, because the dates of
// later ones run through the whole age, up to now, with no leap. A clock that was behind leaps when it is put right.
func (k *keeper) countOutlived(segments []*segment) int {
	expiry, reached, step := k.expiry(), timeOfDay(), k.segmentTime()
	for i, s := range slices.Backward(segments) {
		if s.newest+step < reached {
			continue
		}
		if s.newest+step < expiry { // a leap of up to one step goes unseen
			return i + 1
		}
		reached = min(reached, s.oldest)
	}
	return 0
}

func (k *keeper) dropOldest(ctx context.Context, s *segment) error {
	if k.counted[s.id] && k.eachRecord(s, func(r *record) { k.usage.remove(r.leaf, r.weight()) }) != nil {
		k.forgetUsage()
	}
	k.update(func() { k.floor = later(k.floor, s.through) })
	return k.swap(ctx, nil, s)
}

// eachRecord visits records of which nothing is good afterwards.
func (k *keeper) eachRecord(s *segment, visit func(*record)) error {
	return k.eachRecordUntil(s, 1, func() bool { return false }, visit)
}

// eachRecordUntil reads one block in every stride, and other ones in the next pass.
func (k *keeper) eachRecordUntil(s *segment, stride int, isDone func() bool, visit func(*record)) error {
	return k.read(s, func(f segmentFile) error {
		for i := k.passes % stride; i < len(f.blocks) && !isDone(); i += stride {
			records, err := f.blocks[i].readRecords(f, &k.room)
			if err != nil {
				return err
			}
			k.usage.findLeaves(records)
			for i := range records {
				visit(&records[i])
			}
		}
		return nil
	})
}

// count adds to the usage those of the segments that it lacks.
func (k *keeper) count(segments []*segment) error {
	for _, s := range segments {
		if !k.counted[s.id] {
			if err := k.eachRecord(s, k.usage.addRecord); err != nil {
				return err
			}
			k.counted[s.id] = true
		}
	}
	return nil
}

// trim takes the history from seven eighths of its limit to three quarters. Half of the limit is shared out
// fairly (usage.go). The rest holds the newest events of the paths that are over their shares.
// It makes one pass, since the recorder may fill the room as fast, and the keeper's other steps must have their turns.
func (k *keeper) trim(ctx context.Context) error {
	limit, files := k.limit.Load(), k.snapshot()
	segments := files.finished()
	if files.size() <= limit/4*3 || len(segments) == 0 {
		return nil
	}
	if err := k.count(segments); err != nil || files.size() <= limit/8*7 { // early, since the first count is a long one
		return err
	}
	overhead := snapshot{segments: segments}.size() - k.usage.root.bytes
	k.usage.root.divide(max(limit/2-overhead, limit/4))
	// No event that is within its share is lost while there is any other way to make room.
	for _, makeRoom := range []func() (bool, error){
		func() (bool, error) { return k.trimOldest(ctx, segments, sampledBlocks, worthTrimming) },
		func() (bool, error) { return k.trimOldest(ctx, segments, math.MaxInt, worthTrimming) },
		func() (bool, error) { return k.mergeSome(ctx) }, // files that have little but their trims
		func() (bool, error) { return k.trimOldest(ctx, segments, math.MaxInt, 0) },
		func() (bool, error) { // it is full of what is never trimmed
			k.droppedAtLimit = max(limit, 1)
			return true, k.dropOldest(ctx, segments[0])
		},
	} {
		if hasMadeRoom, err := makeRoom(); err != nil {
			return err
		} else if hasMadeRoom || k.snapshot().size() <= limit/8*7 {
			break
		}
	}
	k.wakeKeeper()
	return nil
}

// trimOldest rewrites the segments of which more than some part is over its share.
func (k *keeper) trimOldest(ctx context.Context, segments []*segment, sample int, part float64) (hasTrimmed bool, err error) {
	k.passes++
	target := k.limit.Load() / 4 * 3
	isOver := func(r *record) bool {
		return mayBeTrimmed(r.op) && r.leaf.isOver() // mutant:H1-fair
	}
	drops := func(r *record) bool {
		if !isOver(r) {
			return false
		}
		k.usage.remove(r.leaf, r.weight())
		hasTrimmed = true
		return true
	}
	for _, s := range segments {
		if k.snapshot().size() <= target {
			break
		}
		over, stride := 0, max(len(s.blocks)/sample, 1)
		if slices.ContainsFunc(s.blocks, func(b block) bool { return b.end()-b.offset > s.size()/sampledBlocks }) {
			stride = 1 // a sample could miss the block that matters
		}
		isWorthWriting := func() bool { return float64(over*stride) > part*float64(s.size()) }
		err := k.eachRecordUntil(s, stride, isWorthWriting, func(r *record) {
			if isOver(r) {
				over += r.weight()
			}
		})
		if err == nil && isWorthWriting() {
			err = k.rewrite(ctx, []*segment{s}, drops)
		}
		if err != nil {
			return hasTrimmed, err
		}
	}
	return hasTrimmed, nil
}

// merge joins small neighbours, and packs a quiet cell's small blocks. So memory follows the history's size, and not its age.
func (k *keeper) merge(ctx context.Context) error {
	_, err := k.mergeSome(ctx)
	return err
}

func (k *keeper) mergeSome(ctx context.Context) (hasMerged bool, _ error) {
	for segments := k.snapshot().finished(); len(segments) > 0; {
		n := k.mergeable(segments)
		if s := segments[0]; n > 1 || int64(len(s.blocks)) > 8+s.size()/(8<<10) {
			if err := k.rewrite(ctx, segments[:n], nil); err != nil {
				return hasMerged, err
			}
			hasMerged = true
		}
		segments = segments[n:]
	}
	return hasMerged, nil
}

// mergeable returns how many of the first segments should be one. The first is copied only if that makes it half as large again.
func (k *keeper) mergeable(segments []*segment) int {
	first := segments[0]
	n, size := 1, first.size()
	for ; n < len(segments); n++ {
		s := segments[n]
		if s.after != segments[n-1].through || size+s.size() > k.segmentBytes() || !k.isNear(s.oldest, first.oldest) {
			break
		}
		size += s.size()
	}
	if 2*size < 3*first.size() {
		return 1
	}
	return n
}
