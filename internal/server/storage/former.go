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
func (d *Dir) FormerAddrs() (addrs []string, since time.Time, err error) {
	info, err := d.root.fs.Stat(d.root.join(formerName))
	if errors.Is(err, os.ErrNotExist) {
		return nil, time.Time{}, nil
	} else if err != nil {
		return nil, time.Time{}, err
	}
	text, err := d.root.read(formerName)
	return strings.Fields(string(text)), info.ModTime(), err
}
