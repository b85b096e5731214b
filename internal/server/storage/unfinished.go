package storage

import (
	"errors"
	"os"
	"slices"
)

// discardUnfinishedFormat removes what an interrupted Format has made, if that is all that
// the directory holds. Set aside, it would pass for damaged data and call for an operator.
//
// Format makes the Log before the Store, and the first OpenLog adds a segment. So beside a Log
// that has never been opened, and with no identity, the first Store has never been used either.
func (d *Dir) discardUnfinishedFormat() error {
	names, err := d.root.list()
	if err != nil {
		return err
	}
	storeParts := []string{liveStoreName, liveStoreName + tempSuffix, storeName(firstStore)}
	others := slices.DeleteFunc(names, func(name string) bool { return !isReplicaData(name) || slices.Contains(storeParts, name) })
	if !slices.Equal(others, []string{logName}) {
		return nil
	}
	if _, err := d.root.fs.Stat(d.incoming().path); !errors.Is(err, os.ErrNotExist) {
		return err // nil if a Quarantine is under way
	}
	segments, err := d.root.sub(logName).list()
	if err != nil {
		return err
	}
	switch {
	case len(segments) == 0:
		return d.root.removeDurably(logName)
	case slices.Equal(segments, []string{firstSegment.name()}):
		return inOrder(func() error { return d.root.removeDurably(storeParts...) }, func() error { return d.root.removeDurably(logName) })
	}
	return nil
}
