package storage

import (
	"errors"
	"os"
)

// marksName is the label in which a replica keeps what audits have yet to establish about its
// state: see node.Marks. Directories that have never needed one have none.
const marksName = "MARKS"

// WriteMarks replaces the marks, atomically and durably. It may be called while the Log and Store are in use.
func (d *Dir) WriteMarks(marks any) error {
	return d.root.writeLabel(marksName, marks)
}

// ReadMarks reads what WriteMarks last wrote, if anything, into marks. It fails with ErrDamaged if that is corrupt.
func (d *Dir) ReadMarks(marks any) error { return d.root.readMarks(marks) }

// ReadMarks is as Dir's.
func (s *Salvage) ReadMarks(marks any) error { return s.root.readMarks(marks) }

func (f folder) readMarks(marks any) error {
	if _, err := f.fs.Stat(f.join(marksName)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return f.readLabel(marksName, marks)
}
