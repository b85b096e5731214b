package storage

// A witness file is memory that outlives a replica's process but not its machine:
// a file in tmpfs, mapped into the process, so that using it takes no system call.
// Package consensus says what is kept there, and why (see its witness.go).
//
// What is in the file decides whether a disk is trusted. So it is used only if it
// is in memory, nobody but this user could have written it, it was made under this
// start of the kernel and is no copy, and no other process has it.
//
// There is one file for each data directory. It must stay when its process ends,
// so each start removes those whose data directories are gone.

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const witnessSuffix = ".witness"

// A WitnessFile is a replica's locked and mapped witness file.
type WitnessFile struct {
	file    *os.File
	mapping []byte
	words   []atomic.Uint64 // the part of mapping that follows the label
	mark    witnessMark

	dataTree fileTree // in which the data directory is
}

// noteDataTree records dataTree after the words. It is no part of the label, so that earlier releases still take the file
// for their own. It also says that a directory has named the file, so it must follow the mark: see VacateWitness.
func (w *WitnessFile) noteDataTree() {
	// Without the note the file is only taken for an earlier release's.
	_ = binary.Write(io.NewOffsetWriter(w.file, int64(len(w.mapping))), binary.LittleEndian, w.dataTree)
}

// InPlace reports whether the file is still where the next process will look for it.
func (w *WitnessFile) InPlace() bool { return w.isAt([]byte(w.file.Name())) }

func (w *WitnessFile) isAt(path []byte) bool {
	opened, openedErr := w.file.Stat()
	named, namedErr := os.Stat(string(path))
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}

// Load returns one word.
func (w *WitnessFile) Load(word int) uint64 { return w.words[word].Load() }

// Store sets one word. It outlasts the process, however that ends.
func (w *WitnessFile) Store(word int, value uint64) { w.words[word].Store(value) }

// DefaultWitnessDir returns the folder in which this user's witness files are kept, unless another is chosen.
func DefaultWitnessDir() string { return fmt.Sprintf("/dev/shm/bastion-%d", os.Geteuid()) }

// WitnessPath returns the witness file, in folder, of the data directory at dataPath.
// To remove the file does to a stopped replica what a restart of its machine would.
func WitnessPath(folder, dataPath string) (string, error) {
	absolute, err := filepath.Abs(dataPath)
	if err != nil {
		return "", err
	}
	return filepath.Join(folder, fmt.Sprintf("%016x%s", xxhash.Sum64String(absolute), witnessSuffix)), nil
}
