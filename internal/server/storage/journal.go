package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// ErrNoJournal means that a power cut could destroy synced data. After one, merely to mount ext4 without a journal can wipe
// inodes that were synced, and so can any program's next write. Nothing of Bastion's runs in either.
var ErrNoJournal = errors.New("ext4 without a journal")

// CheckJournal fails with ErrNoJournal if any of a replica's data is, or would be, on such a file system. It changes nothing.
func CheckJournal(dir string) error {
	paths := []string{nearestExisting(dir)}
	entries, _ := os.ReadDir(dir) // whoever opens it reports why it cannot be read
	for _, entry := range entries {
		if isReplicaData(entry.Name()) || entry.Name() == HistoryName { // each may be a link, or a mount of its own
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	for _, path := range paths {
		if isExt4WithoutJournal(path) {
			return fmt.Errorf("%s is on %w, or /sys does not show that it has one", path, ErrNoJournal)
		}
		if err := checkOverlay(path); err != nil {
			return err
		}
	}
	return nil
}

func nearestExisting(path string) string {
	for {
		_, err := os.Stat(path)
		if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
			path = parent
			continue
		}
		return path
	}
}
