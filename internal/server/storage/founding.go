package storage

import (
	"errors"
	"os"
	"slices"
)

// foundingName is the file that is in a directory while it is being prepared for a new cell.
// Nothing else tells what is left of that from a member that has lost its disk, and must found nothing.
const foundingName = "FOUNDING"

// ErrNotEmpty means that a directory holds a replica's data, and so cannot be prepared for a new cell.
var ErrNotEmpty = errors.New("already holds this replica's data")

// FoundingIsUnfinished reports whether BeginFounding was not followed by EndFounding. The Log must be closed.
func (d *Dir) FoundingIsUnfinished() (bool, error) {
	if _, err := d.root.fs.Stat(d.root.join(foundingName)); errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil || d.empty {
		return err == nil, err
	}
	// A release that does not know the file may since have served from the directory.
	log, found, err := d.OpenLog()
	if errors.Is(err, ErrDamaged) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return found.HardState.GetTerm() == 0 && len(found.Meta) == 0, log.Close()
}

// BeginFounding leaves the directory empty, and marked as being prepared for a new cell.
// It discards an unfinished founding, and fails with ErrNotEmpty if there is any other data.
func (d *Dir) BeginFounding() error {
	if d.empty {
		return inOrder(func() error { return d.root.write(foundingName, nil) }, d.root.sync)
	}
	if unfinished, err := d.FoundingIsUnfinished(); err != nil {
		return err
	} else if !unfinished {
		return ErrNotEmpty
	}
	names, err := d.root.list()
	if err != nil {
		return err
	}
	data := slices.DeleteFunc(names, func(name string) bool { return !isReplicaData(name) })
	d.empty, d.unusable = true, errUnformatted
	// With only a draft identity the directory counts as empty, however much of the rest a crash leaves.
	return inOrder(d.writeTempIdentity, func() error { return d.root.removeDurably(identityName) }, func() error { return d.root.removeDurably(data...) })
}

// EndFounding says that the directory is ready. What was saved must be durable.
func (d *Dir) EndFounding() error { return d.root.removeDurably(foundingName) }
