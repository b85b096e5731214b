package storage

// A segment is a file of frames, each holding one change to the Log:
//
//	tag      4 bytes  from the segment's number; lets recovery search for frames
//	length   4        of the payload
//	synced   8        how much of this segment was durable when the frame was written
//	sum      4        CRC-32C of the payload
//	headSum  4        CRC-32C of length, synced and sum, the segment's number and the frame's offset
//	payload
//
// Files are reused without being cleared, because overwriting syncs faster than
// growing. What an earlier life left behind fails headSum, as does a frame that
// the disk wrote in the wrong place.
//
// A power cut may keep any subset of the blocks written since the last sync, so
// a good frame after a bad one does not prove damage. A good frame whose synced
// lies beyond the bad one does.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

const frameHeadLen = 24

var le = binary.LittleEndian

// A segmentID numbers a segment. Each follows the last, starting from 1.
type segmentID uint64

func (id segmentID) name() string { return fmt.Sprintf("%012d.log", uint64(id)) }

func parseSegmentName(name string) (id segmentID, ok bool) {
	_, err := fmt.Sscanf(name, "%d.log", &id)
	return id, err == nil && id.name() == name
}

// tag is scrambled so as not to resemble zeros or small numbers.
func (id segmentID) tag() uint32 { return uint32(id) ^ 0xba57109c }

func (id segmentID) headSum(head []byte, offset int64) uint32 {
	var covered [32]byte
	le.PutUint64(covered[0:], uint64(id))
	le.PutUint64(covered[8:], uint64(offset))
	copy(covered[16:], head[4:20])
	return crc32.Checksum(covered[:], castagnoli)
}

// appendFrame appends c to buf as a frame that will lie at offset.
func (id segmentID) appendFrame(buf []byte, offset, synced int64, c *change) []byte {
	start := len(buf)
	buf = c.appendTo(append(buf, make([]byte, frameHeadLen)...))
	id.sealFrame(buf[start:], offset, synced)
	return buf
}

// sealFrame fills in the head of a frame whose payload is in place.
func (id segmentID) sealFrame(frame []byte, offset, synced int64) {
	head, payload := frame[:frameHeadLen], frame[frameHeadLen:]
	le.PutUint32(head[0:], id.tag())
	le.PutUint32(head[4:], uint32(len(payload)))
	le.PutUint64(head[8:], uint64(synced))
	le.PutUint32(head[16:], crc32.Checksum(payload, castagnoli))
	le.PutUint32(head[20:], id.headSum(head, offset))
}

// A segmentImage is a segment read into memory.
type segmentImage struct {
	id   segmentID
	data []byte
}

// head reports which of the two marks of a frame's head are present at offset.
func (s segmentImage) head(offset int64) (tagged, summed bool) {
	head := s.data[offset:]
	if len(head) < frameHeadLen {
		return len(head) >= 4 && le.Uint32(head) == s.id.tag(), false
	}
	return le.Uint32(head) == s.id.tag(), le.Uint32(head[20:]) == s.id.headSum(head, offset)
}

// frame returns the payload of the frame at offset, if a whole one is there.
func (s segmentImage) frame(offset int64) (payload []byte, ok bool) {
	if tagged, summed := s.head(offset); !tagged || !summed {
		return nil, false
	}
	head, rest := s.data[offset:], s.data[offset+frameHeadLen:]
	length := int64(le.Uint32(head[4:]))
	if length > int64(len(rest)) {
		return nil, false
	}
	return rest[:length], crc32.Checksum(rest[:length], castagnoli) == le.Uint32(head[16:])
}

// remains searches from offset for signs of frames. It reports whether there are
// any, and the most that one of them says had been synced.
func (s segmentImage) remains(offset int64) (found bool, synced int64) {
	tagged, summed := s.head(offset)
	found = tagged || summed
	tag := le.AppendUint32(nil, s.id.tag())
	for ; ; offset++ {
		skip := bytes.Index(s.data[offset:], tag)
		if skip < 0 {
			return found, synced
		}
		offset += int64(skip)
		if _, summed := s.head(offset); summed {
			found, synced = true, max(synced, int64(le.Uint64(s.data[offset+8:])))
		}
	}
}
