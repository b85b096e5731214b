package storage

import (
	"errors"
	"fmt"
	"path"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// openNewLog returns the Log of a new directory of a cell version.
func openNewLog(t *testing.T, fs vfs.FS, version uint32) *Log {
	d := openFormatted(testOptions(fs))
	check(errors.Join(d.RaiseVersion(version), must(d.OpenStore(0)).Close()))
	l, _, err := d.OpenLog()
	check(err)
	t.Cleanup(func() { check(errors.Join(l.Close(), d.Close())) })
	return l
}

// The power fails after each sync, and so after those that begin a segment and those that end one.
func TestSalvageSaysMissingAfterNoPowerCut(t *testing.T) {
	mem := vfs.NewCrashableMem()
	l := openNewLog(t, mem, begunVersion)
	for last, first := uint64(1), l.summary.current().id; l.summary.current().id < first+3; last++ {
		appendSynced(l, last, make([]byte, 5000))
		if saysMissing(t, afterPowerCut(mem), last) {
			t.Fatalf("the report says MISSING of an undamaged disk, at entry %d", last)
		}
	}
}

func TestSalvageSaysMissingOfALostLastSegment(t *testing.T) {
	for _, version := range []uint32{begunVersion - 1, begunVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { loseLastSegment(t, version) })
	}
}

func loseLastSegment(t *testing.T, version uint32) {
	mem := vfs.NewCrashableMem()
	l := openNewLog(t, mem, version)
	var last uint64
	for first := l.summary.current().id; l.summary.current().id == first; {
		last++
		appendSynced(l, last, make([]byte, 5000))
	}
	segment := path.Join(testPath, logName, l.summary.current().id.name())
	for acknowledged := last + 1; acknowledged <= last+3; acknowledged++ { // by when a further segment is begun
		appendSynced(l, acknowledged, make([]byte, 5000))
		for how, lose := range map[string]func(vfs.FS){
			"removed": func(fs vfs.FS) { check(fs.Remove(segment)) },
			"emptied": func(fs vfs.FS) { writeFile(fs, segment, nil) },
			"zeroed":  func(fs vfs.FS) { writeFile(fs, segment, make([]byte, len(readFile(fs, segment)))) },
		} {
			damaged := afterPowerCut(mem)
			if lose(damaged); !saysMissing(t, damaged, last) {
				t.Errorf("the segment with entry %d was %s, and the report does not say so", acknowledged, how)
			}
		}
	}
}

func TestLogWithBegunSegmentsSurvivesPowerCutAtEverySync(t *testing.T) {
	script, mem := newLogScript(1, 3000), newLogDisk().mem
	for range 6 {
		disk := newTestDisk(mem)
		disk.cutPowerAtEverySync(func(left *vfs.MemFS) { script.expect(t, must(recoverLog(left))) })
		l, got, err := openLogAt(begunVersion, disk)
		check(err)
		script.expect(t, got)
		check(script.run(l, 50))
		mem = afterPowerCut(mem)
	}
}
