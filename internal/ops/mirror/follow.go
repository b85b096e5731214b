package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/bastion"
)

// protectRecord gives the record the copy's ACL. It writes the record afterwards, so that a runner cannot lock itself out.
func (w *writer) protectRecord(ctx context.Context) error {
	next := w.record
	next.State = Copying
	guards := []bastion.WriteOption{bastion.IfHeld(w.lock), bastion.IfGeneration(next.generation)}
	revision, err := w.cell.Commit(ctx, bastion.OpSetACL(RecordPath(w.root), w.acl, guards...), bastion.OpWrite(RecordPath(w.root), next.encode()))
	if errors.Is(err, bastion.ErrPermission) {
		return fmt.Errorf("a runner must be an administrator, or be in the list that --write names and have the right to change ACLs beside %s: %w", w.root, err)
	}
	next.generation, next.aclGeneration = revision, revision
	w.record = next
	return err
}

// follow makes the source's changes until something fails. Whatever has come while one transaction was under way goes into the next.
func (w *writer) follow(ctx context.Context, changes <-chan page, alterations *copyFeed, wholeFrom uint64) error {
	var flushedAt time.Time
	for saved := (Record{}); ; {
		var err error
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-alterations.news:
		case p := <-changes:
			err = w.apply(ctx, p, wholeFrom)
			for more := len(changes); more > 0 && err == nil; more-- {
				err = w.apply(ctx, <-changes, wholeFrom)
			}
		}
		err = cmp.Or(w.checkOwn(alterations), err)
		isConfirmationDue := w.record.Confirmed.After(saved.Confirmed) && time.Since(flushedAt) >= confirmEvery
		if err == nil && (len(w.batch) > 0 || w.record.State != saved.State || isConfirmationDue) {
			err = w.flush(ctx)
			saved, flushedAt = w.record, time.Now()
		}
		if err != nil {
			return err
		}
	}
}

// apply adds a page's revisions to the batch.
func (w *writer) apply(ctx context.Context, p page, wholeFrom uint64) error {
	if p.err != nil {
		return fmt.Errorf("the source: %w", p.err)
	}
	if err := p.checkReadable(); err != nil { // mutant:mirror-unreadable
		return err
	}
	for rest := p.Changes; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].Revision == rest[0].Revision {
			n++
		}
		if err := w.add(ctx, w.editsFor(rest[:n])); err != nil {
			return err
		}
		w.reach(rest[0].Revision, wholeFrom)
		rest = rest[n:]
	}
	w.reach(p.through, wholeFrom)
	if w.record.State == Following && !p.confirmed.IsZero() {
		w.record.Confirmed = p.confirmed
	}
	return nil
}

func (w *writer) reach(revision, wholeFrom uint64) {
	w.record.Revision = revision
	if revision >= wholeFrom { // mutant:mirror-wholeFrom
		w.record.State = Following
	}
}

// checkOwn fails if the destination's feed shows a change to the copy that was not ours, as an administrator can make.
func (w *writer) checkOwn(feed *copyFeed) error {
	commits, err := feed.take()
	for _, c := range commits {
		if !w.isOwn(c.revision) {
			return fmt.Errorf("%w, at %s", errAltered, c.path)
		}
	}
	return err
}

// explain takes a step that did not fit the copy to mean that somebody has altered that. It then marks
// the record, so that readers know at once that the copy is not whole.
func (w *writer) explain(ctx context.Context, err error) error {
	if errors.Is(err, bastion.ErrLimit) {
		return &noRoomError{err, w.extent}
	}
	for _, misfit := range []error{bastion.ErrNotFound, bastion.ErrExists, bastion.ErrNotEmpty, bastion.ErrIsDir, bastion.ErrNotDir} {
		if errors.Is(err, misfit) {
			err = fmt.Errorf("%w: %v", errAltered, err) //nolint:errorlint // the kind would end the runner
			break
		}
	}
	if !errors.Is(err, errAltered) {
		return err
	}
	w.discard()
	w.record.State = Copying
	return cmp.Or(w.flush(ctx), err)
}

// checkReadable fails if the page tells of a node that the runner may not read. That may be so no longer, which a comparison will show.
func (p page) checkReadable() error {
	if len(p.Unreadable) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the runner could not read %s at revision %d", bastion.ErrMissed, p.Unreadable[0].Path, p.Unreadable[0].Revision)
}
