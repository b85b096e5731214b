package wire

// TCP's own checksum is weak, and is made afresh by whatever relays a connection. So every
// frame that we send begins with a mark, its length again, and a CRC-32 of the rest (S4). One that fails
// ends its connection, and whatever was unanswered is sent again on the next.
//
// These look like a field that no message has. So a program that knows nothing of them skips
// them, and they need no agreement between the ends: they cover the Hello and the Welcome too.

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

const (
	checksumMark = "\xe9\x90\xce\xd6\x0d" // the tag of a fixed64 with a number that was drawn at random
	crcOffset    = len(checksumMark) + headerLen
	checksumLen  = crcOffset + 4
)

// ErrAltered is why a connection ends when a frame fails its checksum.
var ErrAltered = errors.New("a frame was altered on its way; look for a faulty network device or relay")

// putChecksum fills in the start of a frame's body, from the rest.
func putChecksum(body []byte) {
	copy(body, checksumMark)
	binary.BigEndian.PutUint32(body[len(checksumMark):], uint32(len(body)))
	binary.LittleEndian.PutUint32(body[crcOffset:], crc32.ChecksumIEEE(body[checksumLen:]))
}

// hasChecksum allows for one altered byte of the mark, so that such a body does not pass for one that has none.
func hasChecksum(body []byte) bool {
	if len(body) < checksumLen {
		return false
	}
	differences := 0
	for i := range len(checksumMark) {
		if body[i] != checksumMark[i] {
			differences++
		}
	}
	return differences <= 1
}

// verifyLength holds a frame's size to the start of its body, before anybody waits for the rest.
func verifyLength(start []byte, size int) error {
	if hasChecksum(start) && binary.BigEndian.Uint32(start[len(checksumMark):]) != uint32(size) {
		return ErrAltered
	}
	return nil
}

// verifyChecksum returns the message in a frame's body, which need not have a checksum.
func verifyChecksum(body []byte) (message []byte, err error) {
	if !hasChecksum(body) {
		return body, nil
	}
	message = body[checksumLen:]
	if binary.LittleEndian.Uint32(body[crcOffset:]) != crc32.ChecksumIEEE(message) { // mutant:S4-frame
		return nil, ErrAltered
	}
	return message, nil
}
