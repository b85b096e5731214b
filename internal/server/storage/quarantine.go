package storage

// Data that cannot be used is moved aside and never deleted. One replica cannot
// know that it does not hold the only copy of a write: the other replicas may be
// setting theirs aside at the same moment, or an operator may later accept a loss
// that this copy could undo. Only an operator removes a copy.
//
// Each copy is laid out as a data directory, in quarantine/1, quarantine/2 and so
// on. It is gathered in quarantine/incoming and numbered once it is whole, so a
// move that a crash interrupts is finished by the next Format.

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
)

const (
	quarantineName = "quarantine"
	incomingName   = "incoming"
	causeName      = "CAUSE"
)

// Quarantine moves the directory's contents into a new folder under quarantine/,
// with a note of the cause, and formats the directory afresh. The Log and Store
// must be closed. After a crash the directory is as it was, or empty.
func (d *Dir) Quarantine(cause error) error {
	incoming := d.incoming()
	err := inOrder(
		incoming.create, // mutant:S2-quarantine
		func() error { return incoming.write(causeName, []byte(cause.Error()+"\n")) },
		incoming.sync,
	)
	if err != nil {
		return fmt.Errorf("quarantine %s: %w", d.root.path, err)
	}
	d.empty, d.unusable = true, errUnformatted
	return d.Format()
}

func (d *Dir) incoming() folder { return d.root.sub(quarantineName).sub(incomingName) }

// moveToQuarantine moves whatever data the directory holds into a new copy. The identity
// sorts first, so a directory that is being taken apart never passes for a whole one.
func (d *Dir) moveToQuarantine() error {
	names, err := d.root.list()
	if err != nil {
		return err
	}
	incoming := d.incoming()
	for _, name := range names {
		if name == disputeName { // it goes with the data that it is about, if any is being set aside
			if _, err := d.root.fs.Stat(incoming.path); errors.Is(err, os.ErrNotExist) {
				continue
			}
		} else if !isReplicaData(name) {
			continue
		}
		move := func() error { return d.root.fs.Rename(d.root.join(name), incoming.join(name)) }
		if err := inOrder(incoming.create, move, incoming.sync, d.root.sync); err != nil {
			return err
		}
	}
	return d.numberIncoming()
}

// numberIncoming gives the copy that has been gathered, if there is one, the next number.
func (d *Dir) numberIncoming() error {
	quarantine := d.root.sub(quarantineName)
	names, err := quarantine.list()
	if err != nil || !slices.Contains(names, incomingName) {
		return err
	}
	highest := 0
	for _, name := range names {
		if n, err := strconv.Atoi(name); err == nil {
			highest = max(highest, n)
		}
	}
	return quarantine.rename(incomingName, strconv.Itoa(highest+1))
}

// QuarantinePath returns the folder that holds the copies that were set aside.
func (d *Dir) QuarantinePath() string { return d.root.join(quarantineName) }

// QuarantineBytes returns how much room those copies take. It may be called
// beside any other method.
func (d *Dir) QuarantineBytes() (int64, error) { return d.root.sub(quarantineName).size(anyName) }

// RecordOwner durably states in the directory's label whose data it holds, so that this is
// still known if the data is damaged. It may be called while the Log and Store are in use.
func (d *Dir) RecordOwner(owner Owner) error {
	d.relabelling.Lock()
	defer d.relabelling.Unlock()
	if owner == d.owner {
		return nil
	}
	err := inOrder(
		func() error { return d.writeTempIdentityAt(d.version, owner) },
		func() error { return d.root.commitLabel(identityName) },
	)
	if err != nil {
		return fmt.Errorf("state the member's id in %s: %w", d.root.join(identityName), err)
	}
	d.owner = owner
	return nil
}

// QuarantinedOwners returns the owners that the labels of those copies state.
func (d *Dir) QuarantinedOwners() (owners []Owner) {
	quarantine := d.root.sub(quarantineName)
	names, _ := quarantine.list() // what cannot be read shows nothing
	for _, name := range names {
		var label identityLabel
		if quarantine.sub(name).readLabel(identityName, &label) == nil && label.Owner != (Owner{}) {
			owners = append(owners, label.Owner)
		}
	}
	return owners
}

// QuarantinedCopies returns the paths of the copies that were set aside in the data directory at path.
func QuarantinedCopies(path string, opts Options) ([]string, error) {
	quarantine := folder{opts.withDefaults().FS, path}.sub(quarantineName)
	names, err := quarantine.list()
	for i, name := range names {
		names[i] = quarantine.join(name)
	}
	return names, err
}

func anyName(string) bool { return true }

// size returns the bytes in those of the folder's files and folders that count. Files may vanish meanwhile.
func (f folder) size(counts func(name string) bool) (int64, error) { return f.roundedSize(1, counts) }

// roundedSize is size, with each file rounded up to a multiple of unit.
func (f folder) roundedSize(unit int64, counts func(name string) bool) (total int64, err error) {
	names, err := f.list()
	if err != nil {
		return 0, err
	}
	for _, name := range names {
		if !counts(name) {
			continue
		}
		info, err := f.fs.Stat(f.join(name))
		if errors.Is(err, os.ErrNotExist) {
			continue
		} else if err != nil {
			return 0, err
		}
		size := (info.Size() + unit - 1) / unit * unit
		if info.IsDir() {
			if size, err = f.sub(name).roundedSize(unit, anyName); err != nil {
				return 0, err
			}
		}
		total += size
	}
	return total, nil
}
