package history

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"
)

// NewValue returns the bytes of write number id. They describe themselves: the
// first eight are the number, scrambled one to one, and the rest is the random
// stream that it seeds. So no two writes of eight bytes or more are alike, and
// nothing can compress them.
func NewValue(id uint64, size int) []byte {
	const scramble = 0x9e3779b97f4a7c15 // odd, so it has an inverse
	value := binary.BigEndian.AppendUint64(make([]byte, 0, size+8), id*scramble)
	for stream := rand.NewPCG(id, scramble); len(value) < size; {
		value = binary.LittleEndian.AppendUint64(value, stream.Uint64())
	}
	return value[:size]
}

// Sum identifies a value that was written.
func Sum(value []byte) uint64 { return xxhash.Sum64(value) }

// SumString is Sum for a value that was read.
func SumString(value string) uint64 { return xxhash.Sum64String(value) }
