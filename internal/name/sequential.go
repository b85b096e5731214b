package name

import (
	"regexp"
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

// WasRenamed reports whether a SequentialEnd is one that an import has renamed, so that it sorts before all that a cell makes.
func WasRenamed(end string) bool {
	return strings.HasPrefix(end, strings.Repeat("0", RevisionDigits)+"-")
}

// MirrorRecord returns the path of the file that records a mirror's state, beside the root of its copy.
func MirrorRecord(root string) string { return root + "~mirror" }
