package storage

// A data directory says which witness file it has. A start that has another, or none, must erase
// the proof in that file before it counts in its cell: package consensus says why (see its witness.go).

import (
	"errors"
	"fmt"
	"os"
)

const markName = "WITNESS"

// A witnessMark names a witness file.
type witnessMark struct {
	BootID string   `json:"boot_id"`
	Path   []byte   `json:"path"` // absolute, with no symbolic link, and not always UTF-8
	Inode  uint64   `json:"inode"`
	Tree   fileTree `json:"tree"`
}

// A fileTree is a mounted file system, or the part of one that a bind mount shows. The same path may
// lead into another in another container. Only within one does a missing file show that it was deleted.
type fileTree struct {
	Device uint64 `json:"device"`
	Root   uint64 `json:"root"` // the inode of its top folder
}

func (m witnessMark) names(w *WitnessFile) bool {
	return w != nil && m.BootID == w.mark.BootID && m.Tree.Device == w.mark.Tree.Device && m.Inode == w.mark.Inode
}

// readMark reports false if the directory has no mark.
func (d *Dir) readMark() (mark witnessMark, marked bool, err error) {
	if _, err := d.root.fs.Stat(d.root.join(markName)); errors.Is(err, os.ErrNotExist) {
		return mark, false, nil
	}
	err = d.root.readLabel(markName, &mark)
	return mark, true, err
}

// VacateWitness erases the witness file at path unless it may be this directory's own. Another directory has then had
// this path, and must be able to see that its file is gone. Call it before OpenWitness, which would use the file again.
// It fails only if the mark cannot be read, and has then erased the file too.
func (d *Dir) VacateWitness(path string) error {
	mark, _, err := d.readMark()
	if err != nil || mark.disowns(path) {
		_ = EraseWitness(path) // if it stays, the other directory is only stranded
	}
	return err
}

// peekMark is readMark for a caller that can do without the mark, and so does not wait for a failing disk.
func (d *Dir) peekMark() (mark witnessMark, marked bool, err error) {
	if _, err := d.root.readOnce(markName); IsBadRead(err) {
		return mark, true, err
	}
	return d.readMark()
}

// EraseOtherWitness sees that no witness file of this directory is left on this machine
// but own, which may be nil. An error means that one may be, with its proof.
func (d *Dir) EraseOtherWitness(own *WitnessFile) error {
	mark, marked, err := d.readMark()
	if err != nil || !marked || mark.names(own) {
		return err
	}
	if own != nil && own.mark.Tree == mark.Tree && own.isAt(mark.Path) {
		return nil // it was deleted, and own has taken its place
	}
	if err := mark.erase(); err != nil {
		return fmt.Errorf("%s: %w", mark.Path, err)
	}
	return nil
}

// MarkWitness durably records that w, which may be nil, is the directory's only witness. Call
// it before a proof goes into w. It may be called while the Log and Store are in use.
func (d *Dir) MarkWitness(w *WitnessFile) error {
	switch mark, marked, err := d.peekMark(); {
	case w == nil && !marked:
		return nil
	case w == nil:
		return d.root.removeDurably(markName)
	case err != nil || !mark.names(w):
		if err := d.root.writeLabel(markName, w.mark); err != nil {
			return err
		}
	}
	w.noteDataTree()
	return nil
}
