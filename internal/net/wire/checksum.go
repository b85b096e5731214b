package wire

// TCP's own checksum is weak, and is made afresh by whatever relays a connection. So every
// frame that we send begins with a mark and a CRC-32 of the rest (S4). One that fails ends its connection,
// and whatever was unanswered is sent again on the next.
//
// The two look like a field that no message has. So a program that knows nothing of them skips
// them, and they need no agreement between the ends: they cover the Hello and the Welcome too.

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

const (
	checksumMark = "\xed\x90\xce\xd6\x0d" // the tag of a fixed32 with a number that was drawn at random
	checksumLen  = len(checksumMark) + 4
)

// ErrAltered is why a connection ends when a frame fails its checksum.
var ErrAltered = errors.New("a frame was altered on its way; look for a faulty network device or relay")

// putChecksum fills in the start of a frame's body, from the rest.
func putChecksum(body []byte) {
	copy(body, checksumMark)
	binary.LittleEndian.PutUint32(body[len(checksumMark):], crc32.ChecksumIEEE(body[checksumLen:]))
}

// verifyChecksum returns the message in a frame's body, which need not have a checksum.
// One altered byte of the mark does not make it pass for a body that has none.
func verifyChecksum(body []byte) (message []byte, err error) {
	if len(body) < checksumLen {
		return body, nil
	}
	differences := 0
	for i := range len(checksumMark) {
		if body[i] != checksumMark[i] {
			differences++
		}
	}
	if differences > 1 {
		return body, nil
	}
	message = body[checksumLen:]
	if binary.LittleEndian.Uint32(body[len(checksumMark):]) != crc32.ChecksumIEEE(message) { // mutant:S4-frame
		return nil, ErrAltered
	}
	return message, nil
}
