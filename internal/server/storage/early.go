package storage

import (
	"hash/crc32"
	"slices"
)

// hasEarlyLog reports whether the log was written by one of the first programs of cell version 1. Their label is
// like the later ones', but their cells had no ids, and a frame's checksum left out the number of its segment.
// Such a log cannot be read, and must not be taken for a damaged one (V2).
func (d *Dir) hasEarlyLog() bool {
	log := d.root.sub(logName)
	names, _ := log.list() // recovery reports whatever cannot be read
	return slices.ContainsFunc(names, func(name string) bool {
		data, _ := log.read(name)
		if len(data) < frameHeaderLen {
			return false
		}
		covered := le.AppendUint64(slices.Clone(data[:headerChecksumAt]), 0) // the offset
		return le.Uint32(data[headerChecksumAt:]) == crc32.Checksum(covered, castagnoli)
	})
}
