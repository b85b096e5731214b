package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tallowmere/bastion/lab/internal/history"
)

// A file is all that is known of one name.
type file struct {
	// versions are the changes known to have taken effect, by revision. The
	// first is the absence with which every name begins.
	versions []*history.Change
	// others are the rest: refused, failed, or unknown and never seen.
	others []*history.Change
	// From mayAppear a write, and from mayVanish a deletion, may have taken
	// effect at a revision that nobody learned. Either may be Never.
	mayAppear, mayVanish history.Time
	// An ephemeral file is gone by the time its session is closed.
	ephemeral bool
	goneBy    history.Time
}

var neverWritten = &history.Change{Delete: true}

func (c *checker) file(path string) *file {
	f := c.files[path]
	if f == nil {
		f = &file{
			versions:  []*history.Change{neverWritten},
			mayAppear: history.Never, mayVanish: history.Never, goneBy: history.Never,
		}
		c.files[path] = f
	}
	return f
}

// at returns the index of the version in force at a revision.
func (f *file) at(revision uint64) int {
	return sort.Search(len(f.versions), func(i int) bool { return f.versions[i].Revision > revision }) - 1
}

// replaced returns the revision that ended version i.
func (f *file) replaced(i int) uint64 {
	if i+1 == len(f.versions) {
		return noRevision
	}
	return f.versions[i+1].Revision
}

// generation is what a compare-and-swap must expect of a version.
func generation(v *history.Change) uint64 {
	if v.Delete {
		return 0
	}
	return v.Revision
}

// buildVersions puts each file's changes in order.
func (c *checker) buildVersions(histories []*history.History) {
	for _, h := range histories {
		for i := range h.Changes {
			c.addChange(&h.Changes[i])
		}
	}
	for _, f := range c.files {
		slices.SortStableFunc(f.versions, func(a, b *history.Change) int { return cmp.Compare(a.Revision, b.Revision) })
	}
	for _, h := range histories {
		for i := range h.Answers {
			if a := &h.Answers[i]; a.Version != 0 && a.Source != history.DirWatch {
				c.file(a.Path).adopt(a.Value)
			}
		}
	}
	for _, f := range c.files {
		for _, change := range f.others {
			switch {
			case change.Outcome != history.Unknown:
			case change.Delete:
				f.mayVanish = min(f.mayVanish, change.Start)
			default:
				f.mayAppear = min(f.mayAppear, change.Start)
			}
		}
	}
}

func (c *checker) addChange(change *history.Change) {
	f := c.file(change.Path)
	if change.Outcome == history.Done {
		f.versions = append(f.versions, change)
	} else {
		f.others = append(f.others, change)
	}
	if change.Outcome.Answered() {
		c.Checked++
	}
	if change.Ephemeral {
		owner := c.session(change.Session)
		f.ephemeral, f.mayVanish, f.goneBy = true, owner.SafeUntil, owner.Closed
	}
}

// adopt makes a version of the write of unknown outcome that v shows to have
// taken effect, if there is one. That write can then explain nothing else.
func (f *file) adopt(v history.Value) {
	after := f.at(v.Version)
	if f.versions[after].Revision == v.Version {
		return
	}
	var writers []*history.Change
	for _, w := range f.others {
		if w.Outcome == history.Unknown && !w.Delete && w.Sum == v.Sum {
			writers = append(writers, w)
		}
	}
	var seen history.Change
	switch len(writers) {
	case 0:
		return
	case 1:
		seen = *writers[0]
		f.others = slices.DeleteFunc(f.others, func(w *history.Change) bool { return w == writers[0] })
	default:
		// Values too short to hold their number can be alike. It was one of
		// these writes, so only what is true of them all is known.
		first := slices.MinFunc(writers, func(a, b *history.Change) int { return cmp.Compare(a.Start, b.Start) })
		seen = history.Change{Path: first.Path, Start: first.Start, Sum: v.Sum}
	}
	seen.Revision, seen.End = v.Version, history.Never
	f.versions = slices.Insert(f.versions, after+1, &seen)
}
