package storage

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func openLogAt(cellVersion uint32, fs vfs.FS) (*Log, *Recovered, error) {
	return (&Dir{root: folder{fs, testPath}, opts: testOptions(fs), version: cellVersion}).OpenLog()
}

// eachCache runs a test with a kernel that drops pages when it is asked to, and with one that does not.
func eachCache(t *testing.T, test func(t *testing.T, pinned bool)) {
	for _, pinned := range []bool{false, true} {
		t.Run(fmt.Sprint("pinned=", pinned), func(t *testing.T) { test(t, pinned) })
	}
}

// runProcess opens the Log and uses it, until a sync fails if one does. The process then dies, and notes nothing.
func (s *logScript) runProcess(t *testing.T, cellVersion uint32, fs vfs.FS, steps int) {
	t.Helper()
	l, got, err := openLogAt(cellVersion, fs)
	if errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	} else if err == nil {
		s.expect(t, got)
		s.allowed = []Recovered{*got}
		_ = s.run(l, steps)
	}
}

func TestLogHasNoHoleAfterAFailedSync(t *testing.T) {
	eachCache(t, func(t *testing.T, pinned bool) {
		for _, cellVersion := range []uint32{begunVersion - 1, begunVersion} {
			for n := 0; ; n++ {
				script, disk := newLogScript(7, 3000), newCachingDisk(newLogDisk().mem, pinned)
				failed := disk.failSync(n)
				script.runProcess(t, cellVersion, disk, 150)
				if !failed() {
					break
				}
				for _, again := range []int{n % 4, -1} { // the next process meets a failure too, and the third does not
					disk.failSync(again)
					script.runProcess(t, cellVersion, disk, 10)
					got, err := recoverLog(disk.afterReboot())
					if err != nil {
						t.Fatalf("at version %d sync %d failed, and after a reboot: %v", cellVersion, n, err)
					}
					script.expect(t, got)
				}
			}
		}
	})
}

// An earlier release went on after a failed sync, so its hole may be in any segment.
func TestHoleThatAnEarlierReleaseLeftIsFoundAtOnce(t *testing.T) {
	disk := newCachingDisk(newLogDisk().mem, false)
	l, _, err := openLogAt(begunVersion-1, disk)
	check(err)
	for index := range uint64(20) {
		appendSynced(l, index+1, make([]byte, 5000))
	}
	check(l.Close())
	disk.swapLost(filesIn(disk, logName)[1], map[int][]byte{testPage: make([]byte, testPage)})
	if _, _, err := openLogAt(begunVersion-1, disk); !errors.Is(err, ErrDamaged) {
		t.Errorf("the Log opens with %v", err)
	}
}

func TestStoreKeepsWhatItReadsAfterAFailedSync(t *testing.T) {
	// Each returns the index that the Store is then known to have made durable.
	for name, nextProcess := range map[string]func(d *Dir, durable uint64) uint64{
		"opens": func(d *Dir, durable uint64) uint64 {
			s := must(d.OpenStore(durable))
			defer func() { check(s.Close()) }()
			return s.Durable()
		},
		"tidies": func(d *Dir, durable uint64) uint64 {
			check(inOrder(d.RemoveLeftovers, d.root.sub(storeName(firstStore)).sync)) // as the file system soon does by itself
			return durable
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachCache(t, func(t *testing.T, pinned bool) {
				synctest.Test(t, func(t *testing.T) {
					for n := 0; ; n++ {
						disk := newCachingDisk(vfs.NewCrashableMem(), pinned)
						durable, failed := saveUntilSyncFails(t, disk, n)
						if !failed {
							return
						}
						d := openFormatted(testOptions(disk))
						durable = nextProcess(d, durable)
						check(d.Close())
						if _, err := loadStore(t, disk.afterReboot(), durable); err != nil {
							t.Fatalf("sync %d failed, and after a reboot: %v", n, err)
						}
					}
				})
			})
		})
	}
}

func saveUntilSyncFails(t *testing.T, disk *cachingDisk, n int) (durable uint64, failed bool) {
	s := openTestStore(disk)
	hasFailed := disk.failSync(n)
	for index := uint64(0); index < 10; index += 5 {
		if errors.Join(saveRange(s, index, index+5), s.Sync()) != nil || s.live.compactAll(t.Context()) != nil {
			break
		}
	}
	_ = s.Close() // after a failure it writes nothing
	return s.Durable(), hasFailed()
}
