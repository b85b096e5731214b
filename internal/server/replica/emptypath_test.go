package replica_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestEmptyDirectoryAtAMovedOnesPathDoesNotStrandIt(t *testing.T) {
	cell := startUnused(t)
	abortAll(t, cell)
	moved, emptied := &cell.Configs[0], &cell.Configs[1]
	must(t, errors.Join(os.RemoveAll(emptied.Dir), os.Rename(moved.Dir, moved.Dir+".moved")))
	moved.Dir, emptied.Dir = moved.Dir+".moved", moved.Dir
	must(t, cell.Restart(1))
	must(t, cell.Restart(0))
	knownbug.Expect(t, func() error {
		if why := cell.Replicas[0].Ready(); why != nil && strings.Contains(why.Error(), "started away from a witness") {
			return why
		}
		return nil
	})
}
