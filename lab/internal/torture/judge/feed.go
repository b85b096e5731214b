package judge

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// commits are all that is known to have changed one room, in order of revision.
type commits []*record.Op

// through returns those up to and including a revision.
func (cs commits) through(revision uint64) commits {
	return cs[:sort.Search(len(cs), func(i int) bool { return cs[i].Revision > revision })]
}

// checkFeeds holds feeds, and the revisions of trees and views, against the changes that took effect (P14).
// To the model, a tree or a view is also a read of all of a room's files at once.
func (t *checker) checkFeeds(ops []*record.Op) {
	byRoom := commitsByRoom(ops)
	for _, op := range ops {
		switch {
		case op.Outcome != record.OK:
		case op.Kind == record.FeedEvent:
			t.checkFeedEvent(op, byRoom[op.Room])
		case op.Kind == record.Tree, op.Kind == record.View:
			t.checkRevisionOf(op, byRoom[op.Room])
		}
	}
}

// commitsByRoom takes a feed's word for when an ephemeral file went with its session. Every other feed must then agree.
func commitsByRoom(ops []*record.Op) map[string]commits {
	var changes, vanishings commits
	for _, op := range ops {
		switch {
		case op.Outcome != record.OK:
		case op.Kind == record.Change:
			changes = append(changes, op)
		case op.Kind == record.FeedEvent && effectOf(op) == effect{record.Ephemeral: {Verb: record.Delete}}:
			vanishings = append(vanishings, op)
		}
	}
	all := slices.Concat(changes, vanishings)
	slices.SortStableFunc(all, func(a, b *record.Op) int { return cmp.Compare(a.Revision, b.Revision) })
	byRoom := map[string]commits{}
	changed := map[uint64]bool{}
	for _, op := range all {
		known := byRoom[op.Room]
		isRepeat := len(known) > 0 && known[len(known)-1].Revision == op.Revision
		if !isRepeat && !changed[op.Revision] { // only the end of a session can change several rooms at one revision
			byRoom[op.Room] = append(known, op)
			changed[op.Revision] = op.Kind == record.Change
		}
	}
	return byRoom
}

// An effect is what a commit leaves of each file, without its guards.
type effect [len(record.Files)]record.Step

func effectOf(op *record.Op) (e effect) {
	for _, step := range op.Steps {
		e[step.File] = record.Step{Verb: record.Write, Sum: step.Sum}
		if step.Verb == record.Delete {
			e[step.File] = record.Step{Verb: record.Delete}
		}
	}
	return e
}

func (t *checker) checkFeedEvent(op *record.Op, all commits) {
	t.Checked[op.Kind]++
	isCommit := len(op.Steps) > 0
	if op.Revision < op.Since || isCommit && op.Revision == op.Since {
		t.violate("P14", "a feed had reached %d already: %s", op.Since, op.Describe())
		return
	}
	due := all.through(op.Revision)[len(all.through(op.Since)):]
	if isCommit {
		last := len(due) - 1
		if last < 0 || due[last].Revision != op.Revision || effectOf(due[last]) != effectOf(op) {
			t.violate("P14", "a feed told of what no transaction did: %s", op.Describe())
			return
		}
		due = due[:last]
	}
	if len(due) > 0 {
		t.violate("P14", "a feed passed over %s, in going from %d to %s", due[0].Describe(), op.Since, op.Describe())
	}
}

// checkRevisionOf sees that a feed from a tree's revision would neither repeat a change to a lasting file nor lack one.
func (t *checker) checkRevisionOf(tree *record.Op, all commits) {
	for file, node := range tree.Nodes[:record.Ephemeral] {
		if want := all.through(tree.Revision).generationOf(file); node.Generation != want {
			t.violate("P14", "at its revision %s was of generation %d: %s", record.Files[file], want, tree.Describe())
		}
	}
}

// generationOf returns that in which the commits leave a file, or zero if it is absent.
func (cs commits) generationOf(file int) uint64 {
	for _, op := range slices.Backward(cs) {
		if verb := effectOf(op)[file].Verb; verb == record.Write {
			return op.Revision
		} else if verb == record.Delete {
			break
		}
	}
	return 0
}
