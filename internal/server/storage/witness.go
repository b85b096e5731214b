package storage

// A witness file is memory that outlives a replica's process but not its machine:
// a file in tmpfs, mapped into the process, so that using it takes no system call.
// Package consensus says what is kept there, and why (see its witness.go).
//
// What is in the file decides whether a disk is trusted. So it is used only if it
// is in memory, nobody but this user could have written it, it was made under this
// start of the kernel and is no copy, and no other process has it.
//
// A copy is known by its ctime, which the kernel sets whenever a file is made or written, and
// which no program can set back. A store to a page that is already mapped leaves it alone. So
// the file is sealed with its own ctime, and from then on is changed only through the mapping.
// An inode's number would not do: each tmpfs has the same ones, and a file can be written over in place.
//
// There is one file for each data directory. It must stay when its process ends,
// so each start removes those whose data directories are gone.

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const witnessSuffix = ".witness"

// After the label come the caller's words, up to labelledWords of them, then these slots, and then the rest of the words.
// Earlier releases know nothing beyond the data tree, and still take the file for their own.
const (
	dataDeviceSlot = iota
	dataRootSlot
	sealSlot
	noteSlots

	labelledWords = 4106
)

// A WitnessFile is a replica's locked and mapped witness file.
type WitnessFile struct {
	file    *os.File
	mapping []byte
	slots   []atomic.Uint64 // the part of mapping that follows the label: see the constants above
	words   []uint64        // a copy of the caller's, which stays right if somebody writes over the file
	noteAt  int             // the slot that follows the caller's first words
	mark    witnessMark

	dataTree   fileTree // in which the data directory is
	wasChanged bool
	faulted    atomic.Bool // the file has missed a store
}

// noteDataTree records dataTree. That also says that a directory has named the file, so it must follow the mark: see VacateWitness.
func (w *WitnessFile) noteDataTree() {
	if w.slots == nil {
		return // it is closed
	}
	w.set(w.noteAt+dataDeviceSlot, w.dataTree.Device)
	w.set(w.noteAt+dataRootSlot, w.dataTree.Root)
}

// InPlace reports whether the file is still where the next process will look for it, and would be believed.
func (w *WitnessFile) InPlace() bool {
	info, err := w.file.Stat()
	isWhole := err == nil && info.Size() >= int64(len(w.mapping)) && !w.faulted.Load()
	return isWhole && w.isAt([]byte(w.file.Name())) && w.isSealed()
}

// WasChanged reports whether the words were discarded only because something had touched the file since its last process.
func (w *WitnessFile) WasChanged() bool { return w.wasChanged }

// Discard removes the file, unless another has taken its place. Its words can still be used.
func (w *WitnessFile) Discard() {
	if w.isAt([]byte(w.file.Name())) {
		_ = os.Remove(w.file.Name()) // if it stays, it cannot be opened again, and that is reported
	}
}

func (w *WitnessFile) isAt(path []byte) bool {
	opened, openedErr := w.file.Stat()
	named, namedErr := os.Stat(string(path))
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}

// Load returns one word.
func (w *WitnessFile) Load(word int) uint64 { return w.words[word] }

// Store sets one word. It outlasts the process, however that ends.
func (w *WitnessFile) Store(word int, value uint64) {
	w.words[word] = value
	w.set(w.slotOf(word), value)
}

func (w *WitnessFile) slotOf(word int) int {
	if word < w.noteAt {
		return word
	}
	return word + noteSlots
}

// set reads first, which maps the page if it has been swapped out. To do that by a write would change the ctime.
func (w *WitnessFile) set(slot int, value uint64) {
	w.useMapping(func() {
		if w.slots[slot].Load() != value {
			w.slots[slot].Store(value)
		}
	})
}

// useMapping runs access, which faults if somebody has truncated the file. That breaks the seal, so no later
// process believes what is left. This one goes on with its copy of the words, and finds the file out of place.
func (w *WitnessFile) useMapping(access func()) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			w.faulted.Store(true)
		default:
			panic(cause)
		}
	}()
	access()
}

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
