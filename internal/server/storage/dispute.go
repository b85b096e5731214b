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

// marksName is the label in which earlier releases noted, among other things, that an audit had
// left the state in doubt. Nothing would now end such a doubt, so it counts as a dispute.
const marksName = "MARKS"

func (f folder) dispute() (why string, disputed bool, err error) {
	if _, err := f.fs.Stat(f.join(disputeName)); !errors.Is(err, os.ErrNotExist) {
		text, err := f.read(disputeName)
		return strings.TrimSpace(string(text)), true, err
	}
	if _, err := f.fs.Stat(f.join(marksName)); errors.Is(err, os.ErrNotExist) {
		return "", false, nil
	}
	var marks struct{ Doubt struct{ Hashes string } }
	err = f.readLabel(marksName, &marks)
	if errors.Is(err, ErrDamaged) {
		return err.Error(), true, nil
	}
	if err != nil || marks.Doubt.Hashes == "" {
		return "", false, err
	}
	return "the file " + marksName + " says that an audit left this one in doubt (" + marks.Doubt.Hashes + ")", true, nil
}
