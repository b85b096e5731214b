package transfer

// A run makes its first item only if, at some time after its own note was made, no other run had one above its items.
// So of two that begin together, at least one sees the other. Each also looks as it plans, so that most refusals change nothing.
//
// A run that has finished leaves no note, and its finished items leave nothing in the tree.
// Only the cell's record of changes shows one that came and went between this run's beginning and its second look.
// A run that goes on from a note of no items cannot tell whether the earlier one came so far, so it checks too.

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A claim is what a plan assumes of other runs.
type claim struct {
	items      map[string]bool   // that it will make, and no other has
	rivalRoots map[string]string // of the runs that could make them too, by the paths at which those have no note
	madeAt     uint64            // the revision that made its note, once there is one
}

// A rivalError is a conflict that no new plan may get round.
type rivalError struct{ error }

func (e rivalError) Unwrap() error { return e.error }

// checkNoRival refuses a directory for new items if it is within the root of another unfinished import, and below its note.
// A run that has made items has passed this check before, and goes on.
func (p *itemPlanner) checkNoRival(dir string) error {
	if p.imported > 0 || dir == p.checkedDir {
		return nil
	}
	p.checkedDir = dir
	dirs := []string{dir}
	for dir != name.Root {
		dir = path.Dir(dir)
		dirs = append(dirs, dir)
	}
	for i, root := range dirs {
		for _, place := range dirs[:i+1] {
			note := path.Join(place, noteName(root))
			isKnown := note == p.note || p.copiedNotes[note] || p.claim.rivalRoots[note] != ""
			if isKnown || name.Check(note) != nil {
				continue
			}
			if err := p.checkNoNote(&p.Tree, note, root); err != nil {
				return err
			}
			p.claim.rivalRoots[note] = root
		}
	}
	return nil
}

// checkNoNote asks the cell if a reading of the tree, which may be nil, cannot tell.
func (d *Destination) checkNoNote(tree *bastion.Tree, note, root string) (err error) {
	var exists bool
	switch {
	case tree != nil && tree.Unreadable == 0 && name.IsWithin(note, d.Root):
		_, exists = tree.Get(note)
	case d.exists != nil:
		exists, err = d.exists(note)
	}
	if !exists {
		return err
	}
	return rivalError{pb.Errorf(pb.Code_CONFLICT, "%s shows that an import to %s has not finished, and it may have the same sequential files; let that finish first. "+
		"If a run of it has said that every node is imported, delete that file", note, root)}
}

// confirmClaim follows the making of a note, or the finding of one that counts no items.
// If the claim fails it deletes that again, or each run would wait for the other.
func (d *Destination) confirmClaim(ctx context.Context, c *bastion.Client, note *Batch, progress func(nodes int)) error {
	note.claim.madeAt = cmp.Or(note.claim.madeAt, note.revision)
	err := d.checkClaim(ctx, c, note, progress)
	if errors.As(err, new(rivalError)) {
		_, failure := Commit(ctx, c, []*pb.Op{{Kind: pb.Op_DELETE, Path: note.Ops[0].Path, IfGeneration: &note.revision}})
		return errors.Join(err, failure)
	}
	return err
}

func (d *Destination) checkClaim(ctx context.Context, c *bastion.Client, note *Batch, progress func(nodes int)) error {
	own := note.Ops[0].Path
	tree, err := c.ReadTree(ctx, d.Root, bastion.WithoutContents(), bastion.WithProgress(progress))
	readable := &tree
	if errors.Is(err, bastion.ErrPermission) {
		readable = nil
	} else if err != nil {
		return err
	}
	for rival, root := range note.claim.rivalRoots {
		if rival == own {
			continue
		}
		if err := d.checkNoNote(readable, rival, root); err != nil {
			return err
		}
	}
	if _, isVisible := tree.Get(own); !isVisible { // so a feed would never come to it
		return nil
	}
	// To write the note again marks a place in the feed that is after every look. It also shows that no run has made items under this note.
	revision, err := Commit(ctx, c, []*pb.Op{{Kind: pb.Op_WRITE, Path: own, Contents: note.Ops[0].Contents, IfGeneration: new(note.revision)}})
	if err != nil {
		return err
	}
	note.revision = revision
	starts := []uint64{d.began, d.Tree.Revision, note.claim.madeAt}
	slices.Sort(starts)
	for _, after := range slices.Compact(starts) { // the earliest for which the cell has the changes
		feed := c.Follow(d.Root, after, bastion.WithoutContents())
		if err := checkNoneMade(ctx, feed, note, func() { progress(tree.Len()) }); !errors.Is(err, bastion.ErrMissed) {
			return err
		}
	}
	return nil
}

// checkNoneMade reads a feed up to the latest write of the note.
func checkNoneMade(ctx context.Context, feed *bastion.Feed, note *Batch, progress func()) error {
	for {
		progress()
		commit, err := feed.Next(ctx)
		if err != nil || commit.Revision >= note.revision {
			return err
		}
		for _, change := range commit.Changes {
			if note.claim.items[change.Path] {
				return rivalError{pb.Errorf(pb.Code_CONFLICT, "%s has been there since this import began, as when another has made it, so to import it again could have a queue serve it twice", change.Path)}
			}
		}
	}
}
