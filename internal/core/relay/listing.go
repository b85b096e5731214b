package relay

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// minEditedListing is the fewest entries for which edits are worth the trouble.
const minEditedListing = 8

// A listingHistory has the edits that led to the last few versions of one listing, so that a client which has
// one of them is sent only what has changed since. The master knows nothing of it: it sends a
// proxy each version whole, once. The zero listingHistory knows of no earlier version.
type listingHistory struct {
	steps    []listingStep // oldest first; each begins at the version where the one before it ends
	edits    int           // in all the steps; at most pb.MaxListingEdits
	inserted int           // entries in those edits; at most half of the newest version's
}

// A listingStep leads from one version of a listing to a later one.
type listingStep struct {
	from, to uint64
	edits    []*pb.ListingEdit
}

func (s listingStep) inserted() (n int) {
	for _, e := range s.edits {
		n += len(e.Insert)
	}
	return n
}

// extend adds the step from the newest answer so far, which may be nil, to the next.
func (h *listingHistory) extend(last, next *pb.Answer) {
	if len(last.GetEntries()) == 0 || len(next.Entries) < minEditedListing {
		*h = listingHistory{}
		return
	}
	step := listingStep{last.Version, next.Version, pb.DiffListings(last.Entries, next.Entries)}
	h.steps = append(h.steps, step)
	h.edits += len(step.edits)
	h.inserted += step.inserted()
	for h.edits > pb.MaxListingEdits || h.inserted > len(next.Entries)/2 {
		h.edits -= len(h.steps[0].edits)
		h.inserted -= h.steps[0].inserted()
		h.steps = slices.Delete(h.steps, 0, 1)
	}
}

// between returns the edits from one version to a later answer, or nil if it does not have them all.
func (h *listingHistory) between(from uint64, to *pb.Answer) (edits []*pb.ListingEdit) {
	first := slices.IndexFunc(h.steps, func(s listingStep) bool { return s.from == from }) // mutant:edits-between
	if first < 0 {
		return nil
	}
	for _, step := range h.steps[first:] {
		if step.to == to.Version { // mutant:edits-between-2
			return append(edits, step.edits...)
		}
		for _, e := range step.edits {
			edits = append(edits, withoutRemoved(e, to.Entries)) // mutant:edits-between-3
		}
	}
	return nil
}

// withoutRemoved returns an edit in which a blank takes the place of each entry that a later edit will
// remove. The master has let the caller read only the final listing, and not those on the way to it (A1).
func withoutRemoved(e *pb.ListingEdit, final []*pb.DirEntry) *pb.ListingEdit {
	kept := &pb.ListingEdit{At: e.At, Remove: e.Remove, Insert: make([]*pb.DirEntry, len(e.Insert))}
	for i, entry := range e.Insert {
		at, found := slices.BinarySearchFunc(final, entry.Name, func(d *pb.DirEntry, name string) int { return cmp.Compare(d.Name, name) })
		if found {
			kept.Insert[i] = final[at]
		} else {
			kept.Insert[i] = &pb.DirEntry{}
		}
	}
	return kept
}

// size returns about the memory that it holds, beside that of the newest version.
func (h *listingHistory) size() int { return (h.edits + h.inserted) * answerOverhead / 4 }
