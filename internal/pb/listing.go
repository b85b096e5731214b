package pb

import "slices"

// MaxListingEdits is the most edits in one answer. Each may move all the entries after it.
const MaxListingEdits = 64

// DiffListings returns the edits that turn one listing into another. Both must be in
// order of name. There is always at least one edit, though it may change nothing.
func DiffListings(from, to []*DirEntry) []*ListingEdit {
	var edits []*ListingEdit
	var open *ListingEdit // the edit that the next difference belongs to, if it follows at once
	for i, j := 0, 0; i < len(from) || j < len(to); {
		if i < len(from) && j < len(to) && sameEntry(from[i], to[j]) {
			i, j, open = i+1, j+1, nil
			continue
		}
		if open == nil {
			open = &ListingEdit{At: uint32(j)}
			edits = append(edits, open)
		}
		if j == len(to) || i < len(from) && from[i].Name <= to[j].Name {
			open.Remove++
			i++
		} else {
			open.Insert = append(open.Insert, to[j])
			j++
		}
	}
	if edits == nil {
		return []*ListingEdit{{}}
	}
	return edits
}

func sameEntry(a, b *DirEntry) bool {
	return a.Name == b.Name && a.Dir == b.Dir && a.Ephemeral == b.Ephemeral // mutant:edits-sameEntry
}

// EditListing returns a copy of a listing with the edits applied. It reports false if they do not fit the listing.
func EditListing(from []*DirEntry, edits []*ListingEdit) ([]*DirEntry, bool) {
	if len(edits) > MaxListingEdits {
		return nil, false
	}
	room := len(from)
	for _, e := range edits {
		room += len(e.Insert)
	}
	entries := append(make([]*DirEntry, 0, room), from...) // mutant:edits-EditListing
	for _, e := range edits {
		end := uint64(e.At) + uint64(e.Remove)
		if end > uint64(len(entries)) {
			return nil, false
		}
		entries = slices.Replace(entries, int(e.At), int(end), e.Insert...)
	}
	return entries, true
}

// NextPage returns the read of a listing's page that follows prev, at the same version.
func NextPage(name string, prev *Answer) *Read {
	return &Read{Name: name, After: prev.Entries[len(prev.Entries)-1].Name, AtVersion: prev.Version}
}

// ListingLost is the error for a directory whose pages came at different versions.
func ListingLost(dir string) *Error {
	return Errorf(Code_CONFLICT, "%s changed while it was being listed, and the master no longer has it as it was; list it again", dir)
}
