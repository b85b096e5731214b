package state

// A long listing is read in pages, and a busy directory never holds still for that long. Either of two ways
// makes the pages one moment's view (P4), and both rest on the record of recent changes:
//
//   - A packed page is of the present version, and comes with the changes since the page before it.
//     So the record need only reach back one round trip, however long the whole takes.
//   - A plain page is of the first page's version, for which the changes since then are undone.
//
// Nothing here writes to the state.

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/listing"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// entryOverhead is what a child takes in a plain page, beside its name.
	entryOverhead = 10
	// So many children are packed in the time that it takes to make one plain entry, or to look at one change.
	packedPerEntry = 6
)

// IsDirListing reports whether the name is the listing of a directory that exists.
func (l Lookup) IsDirListing() bool { return l.listing && l.node() != nil && l.node().hasListing() }

// List answers the read of a name for which IsDirListing is true. It also returns its work, counted in plain entries.
// The answer is nil if it would have a name that only ZooKeeper's clients can be told: see ErrLongChild.
func (s *View) List(l Lookup, r *pb.Read, packed bool) (a *pb.Answer, work int) {
	since := r.ListedVersion(packed)
	changes, walked, ok := s.changesSince(l, since)
	if !ok || slices.ContainsFunc(changes, func(c childChange) bool { return isLongName(c.name) }) {
		since = 0
		changes = nil
	}
	if packed {
		a, work = s.packedPage(l, r.After, since, changes)
	} else {
		a, work = s.plainPage(l, r.After, since, changes)
	}
	return a, work + walked
}

// ErrLongChild refuses a listing. To leave the child out would be a wrong answer.
var ErrLongChild = pb.Errorf(pb.Code_TOO_LARGE, "this ZooKeeper node has a child whose name is over %d bytes; list it with a ZooKeeper client", name.MaxComponent)

func isLongName(child string) bool { return len(child) > name.MaxComponent }

// changesSince is recentChanges.between, for a caller who may read the listing now. That caller may
// name any version. So it fails unless the right to read has stood since that version was current (A1).
func (s *View) changesSince(l Lookup, version uint64) (changes []childChange, walked int, ok bool) {
	if version == 0 {
		return nil, 0, false
	}
	readers := s.tree.get(listPath(l.node().acl.GetRead()))
	rightSince := max(l.node().aclGeneration, readers.version())
	return s.recent.between(l.path, version, l.node().listing, rightSince, &s.corruption)
}

// SetPageBytes is for a simulation whose listings are too short to need a second packed page.
func (s *State) SetPageBytes(n int) { s.meta.pageBytes = n }

// packedPage gives the changes since a version unless that is zero, and a page unless the caller has the listing already.
func (s *View) packedPage(l Lookup, after string, since uint64, changes []childChange) (a *pb.Answer, work int) {
	p := &pb.PackedListing{Since: since, Children: l.node().childCount()}
	a = &pb.Answer{Version: l.node().listing, Listing: p}
	pageBytes := cmp.Or(s.meta.pageBytes, listing.PageBytes)
	for _, c := range changes {
		p.Changes = listing.WithFlags(c.name, c.after).Append(p.Changes)
		if len(p.Changes) > pageBytes {
			p.Since = 0
			p.Changes = nil
			break
		}
	}
	if p.Since == 0 {
		after = ""
	} else if after == "" {
		return a, 0
	}
	const usualSize = 32
	p.Page = make([]byte, 0, min(int(l.node().childCount())*usualSize, pageBytes))
	listed := 0
	for e := range s.tree.publishedChildren(l.path, after) {
		if isLongName(e.Name) {
			return nil, listed / packedPerEntry
		}
		if a.More = len(p.Page)+e.Size() > pageBytes; a.More {
			break
		}
		p.Page = e.Append(p.Page)
		listed++
	}
	if after == "" && !a.More {
		s.verifyCount(l, listed)
	}
	return a, listed / packedPerEntry
}

// plainPage gives a page as it was at a version, or as it is if that is zero.
func (s *View) plainPage(l Lookup, after string, version uint64, changes []childChange) (_ *pb.Answer, work int) {
	a, room := &pb.Answer{Version: version}, listing.PageBytes
	if version == 0 {
		a.Version = l.node().listing
	}
	for len(changes) > 0 && changes[0].name <= after {
		changes = changes[1:]
	}
	for e := range undone(s.tree.publishedChildren(l.path, after), changes) {
		if isLongName(e.Name) {
			return nil, len(a.Entries)
		}
		room -= len(e.Name) + entryOverhead
		if a.More = room < 0; a.More {
			break
		}
		a.Entries = append(a.Entries, &pb.DirEntry{Name: strings.Clone(e.Name), Dir: e.Dir, Ephemeral: e.Ephemeral})
	}
	if after == "" && !a.More {
		s.verifyCount(l, len(a.Entries))
	}
	return a, len(a.Entries)
}

func (s *View) verifyCount(l Lookup, listed int) {
	if listed != int(l.node().childCount()) {
		s.corruption.report("%q lists %d of its %d children", l.path, listed, l.node().childCount())
	}
}

// undone yields children as they were before some changes. Both are in order of name.
func undone(children iter.Seq[listing.Entry], changes []childChange) iter.Seq[listing.Entry] {
	return func(yield func(listing.Entry) bool) {
		undoNext := func() (more bool) {
			old := listing.WithFlags(changes[0].name, changes[0].before)
			changes = changes[1:]
			return old.Gone || yield(old)
		}
		for e := range children {
			isChanged := false
			for len(changes) > 0 && changes[0].name <= e.Name {
				isChanged = changes[0].name == e.Name
				if !undoNext() {
					return
				}
			}
			if !isChanged && !yield(e) {
				return
			}
		}
		for len(changes) > 0 && undoNext() {
		}
	}
}
