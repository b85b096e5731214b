package storage

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// If the label is damaged, the release at a02c09d repairs a directory only if it knows every name in it.
func TestPreviousReleaseKnowsEveryFileInADirectory(t *testing.T) {
	known := regexp.MustCompile("^(" + identityName + "|" + logName + "|" + liveStoreName + "|" + lockName + "|" + storeName(1) + ")$")
	d := openFormatted(testOptions(vfs.NewMem()))
	defer d.Close()
	unknown := func() error {
		for _, name := range must(d.root.list()) {
			if !known.MatchString(name) {
				return fmt.Errorf("it does not know %s", name)
			}
		}
		return nil
	}
	check(unknown())
	check(d.MarkWitness(&WitnessFile{mark: witnessMark{BootID: "boot"}}))
	knownbug.Expect(t, unknown)
}
