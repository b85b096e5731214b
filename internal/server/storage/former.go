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
		return d.removeDurably(formerName) // a founding that was cut short may have left one
	}
	if err := d.root.write(formerName, []byte(strings.Join(addrs, "\n")+"\n")); err != nil {
		return err
	}
	return d.root.sync()
}

// FormerAddrs returns them, if there are any, and when they were recorded.
func (d *Dir) FormerAddrs() (addrs []string, since time.Time, err error) { return d.root.formerAddrs() }

// ReadFormerAddrs returns those of the directory at path. It takes no lock.
func ReadFormerAddrs(path string, opts Options) ([]string, error) {
	addrs, _, err := folder{opts.withDefaults().FS, path}.formerAddrs()
	return addrs, err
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
