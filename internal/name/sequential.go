package name

import (
	"regexp"
	"strconv"
	"strings"
	"sync"
)

var sequentialEnd = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`\d{20}(-\d{20})*(-\d{3}[0-9a-f]{8})?$`) })

// RevisionDigits is how many a revision has in a name.
const RevisionDigits = 20

// FirstTimedRevision stands for February 2026, before any cell had sequential names.
// Counters, and times in seconds or milliseconds, are below it.
const FirstTimedRevision = 1 << 42

// SequentialEnd returns the end of a path if a cell could have chosen that, or else "". It
// is a revision of 20 digits, and then any end that the name had before an import renamed it, and any tag.
func SequentialEnd(path string) string { return sequentialEnd().FindString(path) }

// Renamed returns a sequential name that keeps its place among others that are renamed, and sorts before all that a cell makes.
func Renamed(path string) string {
	end := SequentialEnd(path)
	return strings.TrimSuffix(path, end) + renamedMark + end
}

const renamedMark = "00000000000000000000-"

// NumberInName returns the revision with which a sequential name would end, and false if the path has none.
func NumberInName(path string) (uint64, bool) {
	if len(path) <= RevisionDigits {
		return 0, false
	}
	end := SequentialEnd(path)
	number, err := strconv.ParseUint(end[:min(len(end), RevisionDigits)], 10, 64)
	return number, err == nil
}

// WasRenamed reports whether a SequentialEnd is that of a Renamed name.
func WasRenamed(end string) bool {
	return strings.HasPrefix(end, renamedMark)
}

// MirrorRecord returns the path of the file that records a mirror's state, beside the root of its copy.
func MirrorRecord(root string) string { return root + recordMark }

// MirrorRoot undoes MirrorRecord, and returns false for a path that is no record's.
func MirrorRoot(record string) (string, bool) { return strings.CutSuffix(record, recordMark) }

const recordMark = "~mirror"
