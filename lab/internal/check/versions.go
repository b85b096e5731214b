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
	// suspects are the writes of unknown outcome that may have made each adopted
	// version, by its revision.
	suspects map[uint64][]*history.Change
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
		c.checked++
	}
	if change.Ephemeral {
		owner := c.session(change.Session)
		f.ephemeral, f.mayVanish, f.goneBy = true, owner.SafeUntil, owner.Closed
	}
}

// adopt makes a version of the write of unknown outcome that v shows to have
// taken effect, if there is one. That write can then explain nothing else.
//
// Values too short to hold their number can be alike, and then it may have been
// any of several. Together they explain no more versions than their number.
func (f *file) adopt(v history.Value) {
	after := f.at(v.Version)
	if f.versions[after].Revision == v.Version {
		return
	}
	suspect := func(w *history.Change) bool { return w.Outcome == history.Unknown && !w.Delete && w.Sum == v.Sum }
	suspects := slices.DeleteFunc(slices.Clone(f.others), func(w *history.Change) bool { return !suspect(w) })
	if len(suspects) == 0 {
		return
	}
	seen := *slices.MinFunc(suspects, func(a, b *history.Change) int { return cmp.Compare(a.Start, b.Start) })
	seen.Revision, seen.End = v.Version, history.Never
	f.versions = slices.Insert(f.versions, after+1, &seen)

	if f.suspects == nil {
		f.suspects = map[uint64][]*history.Change{}
	}
	f.suspects[v.Version] = suspects
	if f.adoptions(v.Sum) == len(suspects) {
		f.others = slices.DeleteFunc(f.others, suspect)
	}
}

// adoptions counts the adopted versions that have the given bytes.
func (f *file) adoptions(sum uint64) (n int) {
	for _, suspects := range f.suspects {
		if suspects[0].Sum == sum {
			n++
		}
	}
	return n
}

// possibleWriters returns the changes of which one made version v.
func (f *file) possibleWriters(v *history.Change) []*history.Change {
	if suspects := f.suspects[v.Revision]; suspects != nil {
		return suspects
	}
	return []*history.Change{v}
}
