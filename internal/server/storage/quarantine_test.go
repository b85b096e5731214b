package storage

import (
	"errors"
	"slices"
	"testing"
)

func TestOnlyADirectoryThatHadJoinedHasQuarantinedState(t *testing.T) {
	for _, want := range [][]Owner{nil, {{Cell: 1, Member: 1<<64 - 1}}} {
		d, err := OpenDir(t.TempDir(), Identity{Cell: "c", Replica: "r"}, Options{})
		if err != nil {
			t.Fatal(err)
		}
		err = d.Format()
		for _, owner := range want {
			err = errors.Join(err, d.RecordOwner(owner))
		}
		err = errors.Join(err, d.RaiseVersion(d.Version()+1), d.Quarantine(ErrDamaged), d.Quarantine(ErrDamaged))
		if got := d.QuarantinedOwners(); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
		if err := errors.Join(err, d.Close()); err != nil {
			t.Fatal(err)
		}
	}
}
