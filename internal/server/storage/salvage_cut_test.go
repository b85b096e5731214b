package storage

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// saysMissing reports whether a salvage of fs warns of lost writes. Its Log must end at entry last.
func saysMissing(t *testing.T, fs vfs.FS, last uint64) bool {
	t.Helper()
	s := must(OpenSalvage(testPath, testOptions(fs)))
	defer func() { check(s.Close()) }()
	if got := s.LastEntry().GetIndex(); got != last {
		t.Fatalf("the log ends at entry %d, want %d", got, last)
	}
	return strings.Contains(fmt.Sprint(s.Warnings), "MISSING")
}

// The power fails after the sync that ends a segment, and before the first sync of the next.
func TestKnownIssueSalvageSaysMissingAfterAPowerCutBetweenSegments(t *testing.T) {
	mem := vfs.NewCrashableMem()
	d := openFormatted(testOptions(mem))
	check(must(d.OpenStore(0)).Close())
	l, _, err := d.OpenLog()
	check(err)
	defer func() { check(errors.Join(l.Close(), d.Close())) }()

	var last uint64
	for first := l.summary.current().id; l.summary.current().id == first; {
		if last > 0 && saysMissing(t, afterPowerCut(mem), last) {
			t.Fatalf("MISSING after a cut within a segment, at entry %d", last)
		}
		last++
		appendSynced(l, last, make([]byte, 5000))
	}
	undamaged := afterPowerCut(mem)

	// A disk that loses the next write, which was acknowledged, has just the same Log.
	appendSynced(l, last+1, nil)
	damaged := afterPowerCut(mem)
	if saysMissing(t, damaged, last+1) {
		t.Fatal("MISSING after the first sync of the next segment")
	}
	next := path.Join(testPath, logName, l.summary.current().id.name())
	writeFile(damaged, next, readFile(undamaged, next))
	if !slices.EqualFunc(filesIn(undamaged, logName), filesIn(damaged, logName), func(a, b string) bool {
		return a == b && bytes.Equal(readFile(undamaged, a), readFile(damaged, b))
	}) {
		t.Fatal("the two logs differ, so a salvage could tell them apart")
	}
	if !saysMissing(t, damaged, last) {
		t.Fatal("an acknowledged entry is lost, and the report does not say so")
	}

	knownbug.Expect(t, func() error {
		if saysMissing(t, undamaged, last) {
			return errors.New("the report says MISSING of an undamaged disk")
		}
		return nil
	})
}
