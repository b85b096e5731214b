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

// checkOverlay fails if a path is in an overlay, such as a container's own file system, that may have no journal, or ignores syncs.
func checkOverlay(path string) error {
	var volume unix.Statfs_t
	if unix.Statfs(path, &volume) != nil || volume.Type != unix.OVERLAYFS_SUPER_MAGIC {
		return nil
	}
	if info, err := os.Stat(path); err == nil && !info.IsDir() {
		path = filepath.Dir(path) // a file may report the device of one layer
	}
	options := mountOptions(path)
	if _, isVolatile := options["volatile"]; isVolatile || options["fsync"] == "volatile" {
		return fmt.Errorf("%s is in an overlay that is volatile, and so ignores syncs", path)
	}
	if upper := options["upperdir"]; isUpperLayer(upper, volume) {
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

// mountOptions returns those of a directory's file system, or none if they cannot be read.
func mountOptions(dir string) map[string]string {
	var stat unix.Stat_t
	if unix.Stat(dir, &stat) != nil {
		return nil
	}
	device := fmt.Sprintf("%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev))
	mounts, _ := procfs.GetMounts()
	for _, m := range mounts {
		if m.MajorMinorVer == device {
			return m.SuperOptions
		}
	}
	return nil
}

// isUpperLayer reports whether a path means, for this process, the directory to which an overlay writes.
// An overlay reports the size of that directory's file system.
func isUpperLayer(path string, overlay unix.Statfs_t) bool {
	var volume unix.Statfs_t
	return unix.Statfs(path, &volume) == nil && volume.Blocks == overlay.Blocks && volume.Files == overlay.Files && volume.Type != overlay.Type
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
