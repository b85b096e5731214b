package check

import (
	"cmp"
	"math/big"
	"path"
	"slices"
	"sort"

	"github.com/tallowmere/bastion/lab/internal/history"
)

// A directory is all that is known of one that was listed.
type directory struct {
	path     string
	children []*child
	byName   map[string]*child
	listings []listing // by version
	changes  []uint64  // revisions by which the names are known to have changed, ascending
}

type child struct {
	*file
	name string
	bit  int
	// missed is the version that an earlier listing lacked, if one did.
	missed *history.Change
}

type listing struct {
	*history.Listing
	members *big.Int // a bit for each child
}

func (c *checker) checkListings(histories []*history.History) {
	dirs := c.buildDirectories(histories)
	for _, d := range dirs {
		slices.SortFunc(d.listings, func(a, b listing) int { return cmp.Compare(a.Version, b.Version) })
		d.findChanges()
		for i, l := range d.listings {
			c.checked += l.Count
			switch {
			case l.Disordered:
				c.violation(WrongListing, d.path, "version %d is out of order, or repeats a name", l.Version)
			case i > 0 && d.listings[i-1].Version == l.Version && d.listings[i-1].members.Cmp(l.members) != 0:
				c.violation(WrongListing, d.path, "version %d came with two different sets of names", l.Version)
			}
			for _, ch := range d.children {
				c.checkMember(d, l, ch)
			}
			c.placeAnswer(&l.Answer, d.replaced(l.Version))
		}
	}
	for _, h := range histories {
		for i := range h.Answers {
			if a := &h.Answers[i]; a.Source == history.DirWatch {
				c.placeAnswer(a, dirs[a.Path].replaced(a.Version))
			}
		}
	}
}

func (c *checker) buildDirectories(histories []*history.History) map[string]*directory {
	dirs := map[string]*directory{}
	dir := func(path string) *directory {
		if dirs[path] == nil {
			dirs[path] = &directory{path: path, byName: map[string]*child{}}
		}
		return dirs[path]
	}
	for _, h := range histories {
		latest := map[string]*big.Int{}
		for i := range h.Listings {
			l := &h.Listings[i]
			d, members := dir(l.Path), new(big.Int)
			if previous := latest[l.Path]; previous != nil {
				members.Set(previous)
			}
			for _, name := range l.Added {
				members.SetBit(members, c.child(d, name).bit, 1)
			}
			for _, name := range l.Removed {
				members.SetBit(members, c.child(d, name).bit, 0)
			}
			latest[l.Path] = members
			d.listings = append(d.listings, listing{l, members})
		}
		for i := range h.Answers {
			if h.Answers[i].Source == history.DirWatch {
				dir(h.Answers[i].Path)
			}
		}
	}
	for name := range c.files {
		if d := dirs[path.Dir(name)]; d != nil {
			c.child(d, path.Base(name))
		}
	}
	return dirs
}

func (c *checker) child(d *directory, name string) *child {
	if d.byName[name] == nil {
		d.byName[name] = &child{file: c.file(d.path + "/" + name), name: name, bit: len(d.children)}
		d.children = append(d.children, d.byName[name])
	}
	return d.byName[name]
}

// findChanges collects the creations and deletions that clients made, and
// those, such as expiries, that only the listings show.
func (d *directory) findChanges() {
	for _, ch := range d.children {
		for i := 1; i < len(ch.versions); i++ {
			surelyCreated := ch.versions[i-1].Delete && ch.mayAppear == history.Never
			if ch.versions[i].Delete || surelyCreated {
				d.changes = append(d.changes, ch.versions[i].Revision)
			}
		}
	}
	for i := 1; i < len(d.listings); i++ {
		if d.listings[i].members.Cmp(d.listings[i-1].members) != 0 {
			d.changes = append(d.changes, d.listings[i].Version)
		}
	}
	slices.Sort(d.changes)
}

// replaced returns a revision by which a version of the listing was out of date.
func (d *directory) replaced(version uint64) uint64 {
	i := sort.Search(len(d.changes), func(i int) bool { return d.changes[i] > version })
	if i == len(d.changes) {
		return noRevision
	}
	return d.changes[i]
}

// checkMember checks that a listing has a name if, and only if, the file
// existed at the listing's version.
func (c *checker) checkMember(d *directory, l listing, ch *child) {
	v, listed := ch.versions[ch.at(l.Version)], l.members.Bit(ch.bit) == 1
	kind := WrongListing
	if ch.ephemeral {
		kind = Ephemeral
	}
	switch {
	case listed && c.before(ch.goneBy, l.LastStart):
		c.outOfDate(c.mayLag(&l.Answer), kind, d.path, "session %d asked at %v and was shown %s, whose session was closed by %v", l.Session, l.LastStart, ch.name, ch.goneBy)
	case listed && (v.Delete || v == ch.missed) && c.before(l.FirstEnd, ch.mayAppear):
		c.violation(kind, d.path, "version %d has %s, which did not exist then", l.Version, ch.name)
	case !listed && !v.Delete && c.before(l.FirstEnd, ch.mayVanish):
		c.violation(kind, d.path, "version %d, seen by %v, lacks %s, written at revision %d", l.Version, l.FirstEnd, ch.name, v.Revision)
	case !listed:
		ch.missed = v
	}
}
