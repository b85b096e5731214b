package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// checkOverlay fails with ErrNoJournal if a path is in an overlay, such as a container's own file system, whose upper layer may be such.
func checkOverlay(path string) error {
	var volume unix.Statfs_t
	if unix.Statfs(path, &volume) != nil || volume.Type != unix.OVERLAYFS_SUPER_MAGIC {
		return nil
	}
	if info, err := os.Stat(path); err == nil && !info.IsDir() {
		path = filepath.Dir(path) // a file may report the device of one layer
	}
	if upper := upperLayer(path, volume); upper != "" {
		if isExt4WithoutJournal(upper) {
			return fmt.Errorf("%s is in an overlay that writes to %s, on %w", path, upper, ErrNoJournal)
		}
		return nil
	}
	// From inside a container the kernel tells only that layer's size, and which devices have no journal.
	if device := deviceWithoutJournal(volume.Blocks * uint64(volume.Bsize)); device != "" {
		return fmt.Errorf("%s is in an overlay that may write to %s, which has %w", path, device, ErrNoJournal)
	}
	return nil
}

// upperLayer returns the directory to which the overlay of another writes, or "" if this process cannot reach it.
// Its name may mean another directory here. But an overlay reports the size of its upper layer's file system.
func upperLayer(dir string, overlay unix.Statfs_t) string {
	var stat unix.Stat_t
	if unix.Stat(dir, &stat) != nil {
		return ""
	}
	device := fmt.Sprintf("%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev))
	mounts, _ := procfs.GetMounts() // without them, it cannot be reached
	for _, m := range mounts {
		var volume unix.Statfs_t
		upper := m.SuperOptions["upperdir"]
		if m.MajorMinorVer != device || unix.Statfs(upper, &volume) != nil {
			continue
		}
		if volume.Blocks == overlay.Blocks && volume.Files == overlay.Files && volume.Type != overlay.Type {
			return upper
		}
	}
	return ""
}

// deviceWithoutJournal returns the name of one that has a mounted ext4 without a journal, and at least so many bytes, or "".
func deviceWithoutJournal(bytes uint64) string {
	const sectorBytes = 512
	devices, _ := os.ReadDir("/sys/fs/ext4") // a kernel with no ext4 has none
	for _, device := range devices {
		text, _ := os.ReadFile(filepath.Join("/sys/class/block", device.Name(), "size"))
		sectors, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
		if err == nil && sectors*sectorBytes >= bytes && !deviceHasJournal(device.Name()) {
			return device.Name()
		}
	}
	return ""
}
