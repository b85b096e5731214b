package storage

import (
	"errors"
	"os"
	"strings"
)

// disputeName is the file that keeps a replica halted, across restarts, after an audit has
// left it unclear whose state is right. An operator removes it to declare this copy good.
const disputeName = "DISPUTED"

// MarkDisputed durably records why the directory's state must not be served.
// It may be called while the Log and Store are in use.
func (d *Dir) MarkDisputed(why string) error {
	if err := d.root.write(disputeName, []byte(why+"\n")); err != nil {
		return err
	}
	return d.root.sync()
}

// Disputed reports whether the directory has been marked, and why.
func (d *Dir) Disputed() (why string, disputed bool, err error) { return d.root.dispute() }

func (f folder) dispute() (why string, disputed bool, err error) {
	if _, err := f.fs.Stat(f.join(disputeName)); errors.Is(err, os.ErrNotExist) {
		return "", false, nil
	}
	text, err := f.read(disputeName)
	return strings.TrimSpace(string(text)), true, err
}
