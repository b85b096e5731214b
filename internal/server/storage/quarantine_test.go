package storage

import (
	"errors"
	"testing"

	"github.com/tallowmere/bastion/internal/version"
)

func TestOnlyADirectoryThatHadJoinedHasQuarantinedState(t *testing.T) {
	for cellVersion, want := range map[uint32]bool{version.Cell.Oldest: false, version.Floor: true} {
		d, err := OpenDir(t.TempDir(), Identity{Cell: "c", Replica: "r"}, Options{})
		if err != nil {
			t.Fatal(err)
		}
		err = errors.Join(d.Format(), d.RaiseVersion(cellVersion), d.Quarantine(ErrDamaged))
		if got := d.HasQuarantinedState(); got != want {
			t.Errorf("at version %d it says %v", cellVersion, got)
		}
		if err := errors.Join(err, d.Close()); err != nil {
			t.Fatal(err)
		}
	}
}
