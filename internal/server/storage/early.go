package storage

// The first programs of cell version 1 wrote the same label as the later ones. But their cells and members had no ids,
// and a frame's checksum left out the number of its segment. No replica can run on such a directory, since ids
// that each made up alone would not tell its cell from another (P13). A Salvage reads all of it.

import "slices"

// A frameFormat says what the checksum of a frame's header covers.
type frameFormat int

const (
	currentFrames frameFormat = iota
	earlyFrames               // only ever read
)

// formatOfLog keeps an early log from being taken for a damaged one (V2).
func formatOfLog(root folder) frameFormat {
	log := root.sub(logName)
	names, _ := log.list() // recovery reports whatever cannot be read
	isEarly := func(name string) bool {
		data, _ := log.read(name)
		_, ok := earlyFrames.readSecret(firstSegment, data) // any number would do
		return ok
	}
	if slices.ContainsFunc(names, isEarly) {
		return earlyFrames
	}
	return currentFrames
}

// IsEarly reports whether one of those programs wrote the directory.
func (s *Salvage) IsEarly() bool { return s.log.format == earlyFrames }
