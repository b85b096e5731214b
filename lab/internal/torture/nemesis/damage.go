package nemesis

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallowmere/bastion/lab/internal/cell"
)

// A target lists the files of a data directory that a fault may damage.
type target func(dir string) []string

func logFiles(dir string) []string { return written(dir, "raft-log/*") }

// storeFiles has the directory's labels too.
func storeFiles(dir string) []string { return written(dir, "store-*/*", "STORE", "BASTION") }

// lastLogFile goes by the time of writing, since a spare has a later name.
func lastLogFile(dir string) []string {
	files := logFiles(dir)
	modified := func(file string) int64 {
		info, err := os.Stat(file)
		if err != nil {
			return 0
		}
		return info.ModTime().UnixNano()
	}
	if len(files) == 0 {
		return nil
	}
	return []string{slices.MaxFunc(files, func(a, b string) int { return int(modified(a) - modified(b)) })}
}

// written returns the files that match and are neither empty nor blank.
func written(dir string, patterns ...string) (files []string) {
	for _, pattern := range patterns {
		matches, _ := filepath.Glob(filepath.Join(dir, pattern)) // the patterns are sound
		files = append(files, matches...)
	}
	return slices.DeleteFunc(files, func(file string) bool {
		f, err := os.Open(file)
		if err != nil {
			return true
		}
		defer f.Close()
		head := make([]byte, 64)
		n, _ := f.Read(head) // what cannot be read counts as empty
		return inUse(head[:n]) == 0
	})
}

// inUse returns the length of data less the zeros that it was made ready with.
func inUse(data []byte) int { return len(bytes.TrimRight(data, "\x00")) }

// damage spoils one of a target's files.
func damage(files target, spoil func(*rand.Rand, []byte) []byte) func(*injector, *cell.Server) error {
	return func(s *injector, r *cell.Server) error {
		choices := files(r.Data)
		if len(choices) == 0 {
			return errNotNow
		}
		file := pick(s.rng, choices)
		data, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		s.note.Victims += " " + filepath.Base(file)
		s.mu.Lock()
		s.damaged[r] = true
		s.mu.Unlock()
		return os.WriteFile(file, spoil(s.rng, data), 0o600)
	}
}

// nearTheEnd returns an offset in use, half the time among the last few thousand.
func nearTheEnd(rng *rand.Rand, data []byte) int {
	used := inUse(data)
	return used - 1 - rng.IntN(pick(rng, []int{used, min(used, 8<<10)}))
}

func flipBit(rng *rand.Rand, data []byte) []byte {
	data[nearTheEnd(rng, data)] ^= 1 << rng.IntN(8)
	return data
}

// tear loses the end of a file, synced or not: it is cut short, or reads as zeros.
func tear(rng *rand.Rand, data []byte) []byte {
	at := nearTheEnd(rng, data)
	if rng.IntN(2) == 0 {
		return data[:at]
	}
	clear(data[at:])
	return data
}
