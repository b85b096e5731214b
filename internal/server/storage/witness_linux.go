package storage

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	bootIDPath = "/proc/sys/kernel/random/boot_id"
	// witnessFormat must rise with any change to the file, or to the meaning of its words.
	witnessFormat = 1
	// witnessLabelSize has room for any path that Linux allows.
	witnessLabelSize = 8 << 10
	// A process that is ending may let go of its data directory a moment before its witness file.
	witnessLockTries = 20
	witnessLockPause = 10 * time.Millisecond
)

var errWitnessInUse = errors.New("another process has it, and so has run from the same path")

// A witnessLabel begins the file, as JSON padded with zeros. Under any label but
// the one that this process would write, the words that follow are discarded.
type witnessLabel struct {
	Format int    `json:"format"`
	Words  int    `json:"words"`
	BootID string `json:"boot_id"`
	Inode  uint64 `json:"inode"` // of the file itself
	Data   []byte `json:"data"`  // the data directory's absolute path, which need not be UTF-8
}

// OpenWitness locks and maps the witness file of the data directory at dataPath,
// creating it and its folder if need be. It has the given number of words, which
// are zero unless an earlier process on this machine has set them since it started.
func OpenWitness(folder, dataPath string, words int) (*WitnessFile, error) {
	path, err := WitnessPath(folder, dataPath)
	if err != nil {
		return nil, err
	}
	dir, err := openWitnessFolder(folder)
	if err != nil {
		return nil, err
	}
	defer func() { _ = dir.Close() }() // only read
	removeOrphanedWitnesses(dir)

	file, err := openPrivate(dir, filepath.Base(path), unix.O_RDWR|unix.O_CREAT)
	if err != nil {
		return nil, err
	}
	w := &WitnessFile{file: file}
	err = inOrder(w.lock, w.identify, func() error { return w.attach(dataPath, words) })
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return w, nil
}

// openWitnessFolder returns the folder once it is known to be this user's own, and in memory.
// Files are opened through the result, so that nobody can swap the folder afterwards.
func openWitnessFolder(path string) (*os.File, error) {
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	dir, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	if err := checkPrivateMemory(dir); err != nil {
		return nil, errors.Join(err, dir.Close())
	}
	return dir, nil
}

func openPrivate(dir *os.File, name string, flags int) (*os.File, error) {
	path := filepath.Join(dir.Name(), name)
	fd, err := unix.Openat(int(dir.Fd()), name, flags|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	file := os.NewFile(uintptr(fd), path)
	if err := checkPrivateMemory(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// checkPrivateMemory returns an error unless a file or folder is in tmpfs, and only this user can write it.
func checkPrivateMemory(file *os.File) error {
	var stat unix.Stat_t
	var fs unix.Statfs_t
	if err := errors.Join(unix.Fstat(int(file.Fd()), &stat), unix.Fstatfs(int(file.Fd()), &fs)); err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	switch {
	case fs.Type != unix.TMPFS_MAGIC:
		return fmt.Errorf("%s is not in a tmpfs", file.Name())
	case int(stat.Uid) != os.Geteuid():
		return fmt.Errorf("%s belongs to another user", file.Name())
	case stat.Mode&0o022 != 0: // mutant:witness-checkPrivateMemory
		return fmt.Errorf("%s can be written by other users", file.Name())
	}
	return nil
}

func tryLock(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) } // mutant:witness-tryLock

func (w *WitnessFile) lock() error {
	for range witnessLockTries {
		if err := tryLock(w.file); !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		}
		time.Sleep(witnessLockPause)
	}
	return errWitnessInUse
}

func bootID() (string, error) {
	id, err := os.ReadFile(bootIDPath)
	return strings.TrimSpace(string(id)), err
}

// identify fills in the mark that names the file.
func (w *WitnessFile) identify() error {
	var stat unix.Stat_t
	statErr := unix.Fstat(int(w.file.Fd()), &stat)
	boot, bootErr := bootID()
	absolute, absErr := filepath.Abs(w.file.Name())
	path, linkErr := filepath.EvalSymlinks(absolute) // a link may come to lead elsewhere
	tree, treeErr := treeOf(path)
	w.mark = witnessMark{BootID: boot, Path: []byte(path), Inode: stat.Ino, Tree: tree}
	return errors.Join(statErr, bootErr, absErr, linkErr, treeErr)
}

// treeOf returns the tree in which an absolute path is, or would be if it existed.
func treeOf(path string) (tree fileTree, err error) {
	for found := false; ; path = filepath.Dir(path) {
		var stat unix.Stat_t
		switch err := unix.Stat(path, &stat); {
		case errors.Is(err, os.ErrNotExist) && !found:
		case err != nil:
			return tree, err
		case found && uint64(stat.Dev) != tree.Device: //nolint:unconvert // it is narrower on some machines
			return tree, nil
		default:
			tree, found = fileTree{Device: uint64(stat.Dev), Root: stat.Ino}, true //nolint:unconvert // likewise
		}
		if path == "/" || isMountPoint(path) {
			return tree, nil
		}
	}
}

// isMountPoint finds the bind mounts that show another part of the same file system. Linux before 5.8 does not tell of them.
func isMountPoint(path string) bool {
	var stat unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, 0, &stat) == nil && stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

// isInSight reports whether the marked file is at its path.
func (m witnessMark) isInSight() bool {
	var stat unix.Stat_t
	return unix.Stat(string(m.Path), &stat) == nil && uint64(stat.Dev) == m.Tree.Device && stat.Ino == m.Inode //nolint:unconvert // as in treeOf
}

// erase removes the marked file, or makes sure that it is gone.
func (m witnessMark) erase() error {
	if boot, err := bootID(); err != nil || boot != m.BootID {
		return err // the file went with the kernel
	}
	path := string(m.Path)
	if !filepath.IsAbs(path) || !strings.HasSuffix(path, witnessSuffix) {
		return errors.New("that is no witness file")
	}
	switch tree, err := treeOf(path); {
	case m.isInSight():
	case err != nil:
		return err
	case tree != m.Tree: // mutant:witness-erase
		return errors.New("it is in a tmpfs that this process cannot see")
	}
	err := EraseWitness(path)
	if errors.Is(err, errWitnessInUse) && !m.isInSight() {
		return nil // the marked file is gone, and another replica's has taken its place
	}
	return err
}

// disowns reports whether the file at path is one that a directory would name, and this mark, which may be
// zero, does not. A release that knows no marks leaves a file that nobody names, and its proof is still good.
func (m witnessMark) disowns(path string) bool {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }() // only read
	var label witnessLabel
	found := &WitnessFile{file: file}
	if json.NewDecoder(file).Decode(&label) != nil || found.identify() != nil {
		return false
	}
	_, isMarkedKind := label.notedTree(file)
	return isMarkedKind && !m.names(found)
}

// EraseWitness empties and removes the witness file at path, if there is one. It fails if a process has it.
func EraseWitness(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	err = inOrder(
		func() error { return checkPrivateMemory(file) },
		(&WitnessFile{file: file}).lock,
		func() error { return file.Truncate(0) }, // for a process that has opened it, and awaits the lock
		func() error { return os.RemoveAll(path) },
	)
	return errors.Join(err, file.Close())
}

// attach maps the file, and empties it unless its label and its seal are the right ones.
func (w *WitnessFile) attach(dataPath string, words int) error {
	absolute, err := filepath.Abs(dataPath)
	if err != nil {
		return err
	}
	w.noteAt = min(words, labelledWords)
	label, err := w.label(absolute, w.noteAt)
	if err != nil {
		return err
	}
	if w.dataTree, err = treeOf(absolute); err != nil {
		return err
	}
	sealed := w.isSealed() // mutant:witness-seal
	if err := w.mapSlots(words+noteSlots, sealed); err != nil {
		return err
	}
	w.words = make([]uint64, words)
	w.useMapping(func() { w.readWords(label, sealed) })
	if w.faulted.Load() {
		clear(w.words) // only some may have been read
	}
	return w.seal()
}

func (w *WitnessFile) readWords(label []byte, sealed bool) {
	labelled := bytes.Equal(w.mapping[:witnessLabelSize], label)
	w.wasChanged = labelled && !sealed
	if !sealed || !labelled {
		clear(w.mapping) // first, so that the right label is never found over the wrong words // mutant:witness-attach
		copy(w.mapping, label)
	}
	for word := range w.words {
		w.words[word] = w.slots[w.slotOf(word)].Load()
	}
}

// mapSlots allocates the file's pages, so that a full tmpfs is an error here and not a signal later.
// A sealed file has them already, and a start that was killed after asking again would leave its seal broken.
func (w *WitnessFile) mapSlots(slots int, sealed bool) error {
	info, err := w.file.Stat()
	if err != nil {
		return err
	}
	size := witnessLabelSize + 8*slots
	if !sealed || info.Size() < int64(size) {
		if err := unix.Fallocate(int(w.file.Fd()), 0, 0, int64(size)); err != nil {
			return err
		}
	}
	// A mapping would keep the lock until a dead process's memory had been freed, so it has a descriptor of its own.
	unlocked, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", w.file.Fd()), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unlocked.Close() }() // nothing is written through it
	w.mapping, err = unix.Mmap(int(unlocked.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	w.slots = unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&w.mapping[witnessLabelSize])), slots)
	return nil
}

func (w *WitnessFile) seal() error {
	var stat unix.Stat_t
	if err := unix.Fstat(int(w.file.Fd()), &stat); err != nil {
		return err
	}
	w.set(w.noteAt+sealSlot, uint64(stat.Ctim.Nano()))
	return nil
}

// isSealed reports whether nothing but a mapping has changed the file since it was sealed.
func (w *WitnessFile) isSealed() bool {
	var stat unix.Stat_t
	if unix.Fstat(int(w.file.Fd()), &stat) != nil {
		return false
	}
	var seal [8]byte
	if _, err := w.file.ReadAt(seal[:], int64(witnessLabelSize+8*(w.noteAt+sealSlot))); errors.Is(err, io.EOF) {
		// An earlier release made it, and its proof must outlast the upgrade. A copy shows if its mtime was kept, as backups keep it.
		return stat.Ctim == stat.Mtim && stat.Size >= int64(witnessLabelSize+8*w.noteAt)
	}
	return binary.NativeEndian.Uint64(seal[:]) == uint64(stat.Ctim.Nano())
}

// notedTree reads what noteDataTree recorded in the file with this label. It reports false if no directory has named the file.
func (l witnessLabel) notedTree(file *os.File) (tree fileTree, ok bool) {
	note := io.NewSectionReader(file, int64(witnessLabelSize+8*l.Words), int64(binary.Size(tree)))
	err := binary.Read(note, binary.LittleEndian, &tree)
	return tree, err == nil && tree != fileTree{}
}

// label returns the bytes with which the file should begin.
func (w *WitnessFile) label(absolute string, words int) ([]byte, error) {
	text, err := json.Marshal(witnessLabel{witnessFormat, words, w.mark.BootID, w.mark.Inode, []byte(absolute)})
	if err != nil {
		return nil, err
	}
	if len(text) > witnessLabelSize {
		return nil, errors.New("the data directory's path is too long")
	}
	return append(text, make([]byte, witnessLabelSize-len(text))...), nil
}

// Close unlocks the file, and leaves it for the next process.
func (w *WitnessFile) Close() error {
	w.slots = nil
	return errors.Join(unix.Munmap(w.mapping), w.file.Close())
}

// removeOrphanedWitnesses removes each witness file that no process has, and whose data
// directory is gone. It ignores errors, since the next start tries again.
func removeOrphanedWitnesses(dir *os.File) {
	names, _ := dir.Readdirnames(0)
	for _, name := range names {
		if !strings.HasSuffix(name, witnessSuffix) {
			continue
		}
		file, err := openPrivate(dir, name, unix.O_RDONLY)
		if err != nil {
			continue
		}
		if isOrphaned(file) && tryLock(file) == nil {
			_ = unix.Unlinkat(int(dir.Fd()), name, 0)
		}
		_ = file.Close()
	}
}

func isOrphaned(file *os.File) bool {
	var label witnessLabel
	if json.NewDecoder(file).Decode(&label) != nil {
		// It is being made at this moment, or else its maker failed.
		info, err := file.Stat()
		return err == nil && time.Since(info.ModTime()) > time.Minute
	}
	if _, err := os.Stat(string(label.Data)); !errors.Is(err, os.ErrNotExist) {
		return false
	}
	// A directory that we cannot see may be another container's, or on a disk that is not mounted.
	noted, ok := label.notedTree(file)
	if !ok {
		return true // an earlier release made it, or it has never had a proof
	}
	tree, err := treeOf(string(label.Data))
	return err == nil && tree == noted
}
