package transfer

// A sequential name ends with a revision of the cell that made it. In a cell whose revisions
// are lower, new names would sort before it, and so a queue would give its oldest items last.

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const revisionDigits = name.RevisionDigits

func inName(revision uint64) string { return fmt.Sprintf("%0*d", revisionDigits, revision) }

// sequentialFrom returns the lowest number that a cell may have put in a name of the tree, or zero if no name ends with a lower one.
func sequentialFrom(tree bastion.Tree) uint64 {
	var from, lowest uint64 = name.FirstTimedRevision, name.FirstTimedRevision
	for path, f := range tree.All() {
		end := name.SequentialEnd(path)
		if f.Dir || end == "" || name.WasRenamed(end) {
			continue
		}
		number, _ := strconv.ParseUint(end[:revisionDigits], 10, 64) // the highest, if it is too high
		lowest = min(lowest, number)
		if number == f.Instance { // this cell chose it, perhaps before its revisions stood for times
			from = min(from, number)
		}
	}
	if lowest == from {
		return 0
	}
	return from
}

// Sequences returns how many sequential files the export has, by their paths up to the number.
func (e *Export) Sequences() map[string]int {
	counts := map[string]int{}
	for _, l := range e.nodes {
		if end := e.sequentialEnd(l); end != "" {
			counts[strings.TrimSuffix(l.Path, end)]++
		}
	}
	return counts
}

// sequentialEnd returns what the cell added to a node's name, or "" if it did not choose that.
func (e *Export) sequentialEnd(l line) string {
	end := name.SequentialEnd(strings.TrimPrefix(l.Path, e.root))
	if l.Dir || end == "" || end[:revisionDigits] > inName(e.revision) {
		return ""
	}
	if end[:revisionDigits] < inName(e.sequentialFrom) && !name.WasRenamed(end) {
		return ""
	}
	return end
}

// keepOrder returns the path that a node is to have below the root, in a cell that has reached a revision.
func (e *Export) keepOrder(l line, reached uint64, rename bool) (string, error) {
	below := strings.TrimPrefix(l.Path, e.root)
	end := e.sequentialEnd(l)
	switch {
	case end == "":
	case rename:
		return name.Renamed(below), nil
	case end[:revisionDigits] > inName(reached): // mutant:import-order
		return "", pb.Errorf(pb.Code_CONFLICT, "%s is a sequential file, and those that this cell makes next would sort before it; "+
			"run 'bastion handover', which moves the cell's numbers up to the time of day, and if that is not enough give --rename-sequential", l.Path)
	}
	return below, nil
}
