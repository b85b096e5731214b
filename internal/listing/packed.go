// Package listing has a directory's children in the two forms in which they are handled by the million:
// packed into bytes, as they travel, and in a Tree, as a client keeps them.
package listing

import (
	"hash/maphash"
	"iter"
)

// PageBytes bounds the packed children in one answer, and apart from that its changes.
const PageBytes = 256 << 10

// An Entry is a child of a directory. Among changes it may be one that has gone.
type Entry struct {
	Name           string
	Dir, Ephemeral bool
	Gone           bool
}

// A packed entry is a byte of these flags, a byte of length, and the name.
const (
	presentFlag = 1 << iota
	dirFlag
	ephemeralFlag

	headerBytes = 2
)

// Flags returns all that an entry says but its name. They are zero if it has gone.
func (e Entry) Flags() byte {
	if e.Gone {
		return 0
	}
	flags := byte(presentFlag)
	if e.Dir {
		flags |= dirFlag
	}
	if e.Ephemeral {
		flags |= ephemeralFlag
	}
	return flags
}

// WithFlags is the inverse of Entry.Flags.
func WithFlags(name string, flags byte) Entry {
	return Entry{Name: name, Dir: flags&dirFlag != 0, Ephemeral: flags&ephemeralFlag != 0, Gone: flags&presentFlag == 0}
}

// Size returns how many bytes the entry takes when it is packed.
func (e Entry) Size() int { return headerBytes + len(e.Name) }

// Append packs the entry after others.
func (e Entry) Append(packed []byte) []byte {
	return append(append(packed, e.Flags(), byte(len(e.Name))), e.Name...)
}

// A Packed is whole entries, in strict order of name.
type Packed string

// Parse returns a copy of packed entries, and whether they are well formed.
func Parse(b []byte) (Packed, bool) {
	p, last := Packed(b), ""
	for rest := p; rest != ""; rest = rest.rest() {
		if len(rest) < headerBytes || len(rest) < rest.firstSize() || rest.firstName() <= last {
			return "", false
		}
		last = rest.firstName()
	}
	return p, true
}

func (p Packed) firstSize() int    { return headerBytes + int(p[1]) }
func (p Packed) firstName() string { return string(p[headerBytes:p.firstSize()]) }
func (p Packed) first() Entry      { return WithFlags(p.firstName(), p[0]) }
func (p Packed) rest() Packed      { return p[p.firstSize():] }

var checksumSeed = maphash.MakeSeed()

// checksum means nothing outside this process.
func (p Packed) checksum() uint64 { return maphash.String(checksumSeed, string(p)) }

// All yields the entries.
func (p Packed) All() iter.Seq[Entry] { return func(yield func(Entry) bool) { p.each(yield) } }

func (p Packed) each(yield func(Entry) bool) (more bool) {
	for ; p != ""; p = p.rest() {
		if !yield(p.first()) {
			return false
		}
	}
	return true
}

// cut parts the entries that sort before a name from the rest.
func (p Packed) cut(name string) (before, rest Packed) {
	rest = p
	for rest != "" && rest.firstName() < name {
		rest = rest.rest()
	}
	return p[:len(p)-len(rest)], rest
}

// Through returns the entries that do not sort after a name.
func (p Packed) Through(name string) Packed {
	before, _ := p.cut(name + "\x00")
	return before
}

// appendChanged appends the entries, with the changes made, to a buffer.
func (p Packed) appendChanged(to []byte, changes Packed) []byte {
	for change := range changes.All() {
		var before Packed
		before, p = p.cut(change.Name)
		to = append(to, before...)
		if p != "" && p.firstName() == change.Name {
			p = p.rest()
		}
		if !change.Gone {
			to = change.Append(to)
		}
	}
	return append(to, p...)
}
