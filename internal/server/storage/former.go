package storage

import (
	"errors"
	"os"
	"strings"
	"time"
)

// formerName is the file in which a restore lists the addresses of the cell that it replaces, one on each line.
const formerName = "FORMER"

// SetFormerAddrs durably records those addresses. Call it before EndFounding.
func (d *Dir) SetFormerAddrs(addrs []string) error {
	if len(addrs) == 0 {
		return d.root.removeDurably(formerName) // a founding that was cut short may have left one
	}
	if err := d.root.write(formerName, []byte(strings.Join(addrs, "\n")+"\n")); err != nil {
		return err
	}
	return d.root.sync()
}

// FormerAddrs returns them, if there are any, and when they were recorded. The time is zero only if there is no such file.
func (d *Dir) FormerAddrs() (addrs []string, since time.Time, err error) { return d.root.formerAddrs() }

// ReadFormerAddrs returns those of the directory at path, with those that it has heard of. It takes no lock.
func ReadFormerAddrs(path string, opts Options) ([]string, error) {
	addrs, _, err := folder{opts.withDefaults().FS, path}.formerAddrs()
	heard, heardErr := ReadHeard(path, opts)
	return append(addrs, heard.Addrs...), errors.Join(err, heardErr)
}

func (f folder) formerAddrs() (addrs []string, since time.Time, err error) {
	info, err := f.fs.Stat(f.join(formerName))
	if errors.Is(err, os.ErrNotExist) {
		return nil, time.Time{}, nil
	} else if err != nil {
		return nil, time.Time{}, err
	}
	text, err := f.read(formerName)
	return strings.Fields(string(text)), info.ModTime(), err
}

const heardName = "HEARD"

// Heard is what the members of a restored cell have told each other of the cells that it replaces.
type Heard struct {
	Cell       uint64   `json:"cell"` // the restored one; the directory may since have passed to another
	Addrs      []string `json:"addrs"`
	IDs        []uint64 `json:"ids"`
	RestoredAt int64    `json:"restored_at"` // in seconds since 1970
}

// SetHeard replaces that atomically, and may be called while the Log and Store are in use. It leaves the directory
// to the next sync, whose failure must reach a caller that stops for it. The other members make good what a power cut loses.
func (d *Dir) SetHeard(heard Heard) error {
	if err := d.root.writeTempLabel(heardName, heard); err != nil {
		return err
	}
	return d.root.fs.Rename(d.root.join(heardName+tempSuffix), d.root.join(heardName))
}

// Heard returns what SetHeard last wrote, if anything.
func (d *Dir) Heard() (Heard, error) { return d.root.heard() }

// ReadHeard returns that of the directory at path. It takes no lock.
func ReadHeard(path string, opts Options) (Heard, error) {
	return folder{opts.withDefaults().FS, path}.heard()
}

func (f folder) heard() (heard Heard, err error) {
	if _, err = f.fs.Stat(f.join(heardName)); errors.Is(err, os.ErrNotExist) {
		return Heard{}, nil
	}
	err = f.readLabel(heardName, &heard)
	return heard, err
}
