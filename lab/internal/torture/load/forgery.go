package load

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// appendFalseFrames appends at least size bytes of frames in the format of a
// replica's log (internal/server/storage/segment.go). Their checksums are right, and each
// says that far more was synced than a segment holds, which recovery would take
// for proof of damage. A client can only guess the rest: the log's secret, which it
// takes to be zero, the segment's number, and where in the segment the bytes will lie.
func appendFalseFrames(data []byte, rng *rand.Rand, size int) []byte {
	const segments, segmentSize, synced = 16, 16 << 20, 1 << 40
	le := binary.LittleEndian
	for end := len(data) + size; len(data) < end; {
		segment, offset := 1+rng.Uint64N(segments), rng.Uint64N(segmentSize)
		payload := make([]byte, rng.IntN(16))
		head := le.AppendUint64(nil, segment) // the tag
		head = le.AppendUint32(head, uint32(len(payload)))
		head = le.AppendUint64(head, synced)
		head = le.AppendUint32(head, crc32.Checksum(payload, castagnoli))
		data = append(data, head...)
		data = le.AppendUint32(data, crc32.Checksum(le.AppendUint64(le.AppendUint64(head, segment), offset), castagnoli))
		data = append(data, payload...)
	}
	return data
}
