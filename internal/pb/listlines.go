package pb

import (
	"maps"
	"slices"
	"strings"
)

// ListLines are the lines of a list of principals, without the space around them.
type ListLines map[string]bool

// LinesOf takes the contents of a list.
func LinesOf(list string) ListLines {
	lines := ListLines{}
	for line := range strings.Lines(list) {
		lines[strings.TrimSpace(line)] = true
	}
	return lines
}

// Admits reports whether the list has a principal, or everyone.
func (l ListLines) Admits(principal string) bool { return l[principal] || l[Everyone] }

// String returns the contents of a list that has the lines.
func (l ListLines) String() string { return strings.Join(slices.Sorted(maps.Keys(l)), "\n") }

// NarrowList returns the lines that admit only those whom two versions of a list both admit, unless the next drops no line.
func NarrowList(old, next string) (kept ListLines, dropsAny bool) {
	kept, wanted := LinesOf(old), LinesOf(next)
	switch {
	case wanted[Everyone]:
		return nil, false
	case kept[Everyone]:
		return wanted, true
	}
	before := len(kept)
	maps.DeleteFunc(kept, func(line string, _ bool) bool { return !wanted[line] })
	return kept, len(kept) < before
}
