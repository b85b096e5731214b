package storage

// A segment is a file of frames, each holding one change to the Log:
//
//	tag      8 bytes  the Log's secret XOR the segment's number; lets recovery search for frames
//	length   4        of the payload
//	synced   8        how much of this segment was durable when the frame was written
//	sum      4        CRC-32C of the payload
//	headSum  4        CRC-32C of the four fields above, the segment's number and the frame's offset
//	payload
//
// Files are reused without being cleared, because overwriting syncs faster than
// growing. The frames that an earlier use left behind have another tag, and a
// frame that the disk wrote in the wrong place fails headSum.
//
// A power cut may keep any subset of the blocks written since the last sync, so
// a good frame after a bad one does not prove damage. A good frame whose synced
// lies beyond the bad one does.
//
// To find such a frame, recovery has to search bytes that clients chose: the
// payloads of broken frames, and whatever a reused file still holds. Anybody can
// compute a checksum, so it is the secret that tells a frame from an imitation.
// The secret is drawn when the Log is created and is never sent or logged.
// Recovery reads it from the first frame of a file, where no payload ever lies.

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
)

// These are the offsets of the fields in a frame's header, after the tag.
const (
	lengthAt         = 8
	syncedAt         = 12
	checksumAt       = 20
	headerChecksumAt = 24
	frameHeaderLen   = 28
)

var le = binary.LittleEndian

// A segmentID numbers a segment. Each follows the last, starting from 1.
type segmentID uint64

const firstSegment segmentID = 1

func (id segmentID) name() string { return fmt.Sprintf("%012d.log", uint64(id)) }

func parseSegmentName(name string) (id segmentID, ok bool) {
	_, err := fmt.Sscanf(name, "%d.log", &id)
	return id, err == nil && id.name() == name
}

// A logSecret is a random number that belongs to one Log.
type logSecret uint64

func newLogSecret() logSecret {
	var b [8]byte
	_, _ = rand.Read(b[:])            // it never fails
	return logSecret(le.Uint64(b[:])) // mutant:S2-newLogSecret
}

// readSecret returns the secret of the Log that wrote data as segment id. It
// reports false if the header of the first frame is broken, or is that of another segment.
func (f frameFormat) readSecret(id segmentID, data []byte) (logSecret, bool) {
	if len(data) < frameHeaderLen {
		return 0, false
	}
	secret := logSecret(le.Uint64(data) ^ uint64(id))
	return secret, le.Uint32(data[headerChecksumAt:]) == f.tag(secret, id).headerChecksum(data, 0)
}

// A frameTag begins every frame of one segment of one Log.
type frameTag struct {
	value   uint64
	segment segmentID
	format  frameFormat
}

func (s logSecret) tag(id segmentID) frameTag { return currentFrames.tag(s, id) }

func (f frameFormat) tag(s logSecret, id segmentID) frameTag {
	return frameTag{uint64(s) ^ uint64(id), id, f}
}

func (tag frameTag) headerChecksum(header []byte, offset int64) uint32 {
	var covered [headerChecksumAt + 16]byte
	le.PutUint64(covered[:], tag.value)
	copy(covered[lengthAt:], header[lengthAt:headerChecksumAt])
	if tag.format == earlyFrames {
		le.PutUint64(covered[headerChecksumAt:], uint64(offset))
		return crc32.Checksum(covered[:headerChecksumAt+8], castagnoli)
	}
	le.PutUint64(covered[headerChecksumAt:], uint64(tag.segment))
	le.PutUint64(covered[headerChecksumAt+8:], uint64(offset))
	return crc32.Checksum(covered[:], castagnoli)
}

// appendFrame appends c to buf as a frame that will lie at offset.
func (tag frameTag) appendFrame(buf []byte, offset, synced int64, c *change) []byte {
	start := len(buf)
	buf = c.appendTo(append(buf, make([]byte, frameHeaderLen)...))
	tag.sealFrame(buf[start:], offset, synced)
	return buf
}

// sealFrame fills in the header of a frame whose payload is in place.
func (tag frameTag) sealFrame(frame []byte, offset, synced int64) {
	header, payload := frame[:frameHeaderLen], frame[frameHeaderLen:]
	le.PutUint64(header, tag.value)
	le.PutUint32(header[lengthAt:], uint32(len(payload)))
	le.PutUint64(header[syncedAt:], uint64(synced))
	le.PutUint32(header[checksumAt:], crc32.Checksum(payload, castagnoli))
	le.PutUint32(header[headerChecksumAt:], tag.headerChecksum(header, offset))
}

// A segmentImage is a segment read into memory.
type segmentImage struct {
	id   segmentID
	tag  frameTag
	data []byte
}

// header reports which of the two marks of a frame's header are present at offset.
func (s segmentImage) header(offset int64) (tagged, summed bool) {
	header := s.data[offset:]
	tagged = len(header) >= lengthAt && le.Uint64(header) == s.tag.value
	summed = len(header) >= frameHeaderLen && le.Uint32(header[headerChecksumAt:]) == s.tag.headerChecksum(header, offset)
	return tagged, summed
}

// frame returns the payload of the frame at offset, if a whole one is there.
func (s segmentImage) frame(offset int64) (payload []byte, ok bool) {
	if tagged, summed := s.header(offset); !tagged || !summed {
		return nil, false
	}
	header, rest := s.data[offset:], s.data[offset+frameHeaderLen:]
	length := int64(le.Uint32(header[lengthAt:]))
	if length > int64(len(rest)) {
		return nil, false
	}
	return rest[:length], crc32.Checksum(rest[:length], castagnoli) == le.Uint32(header[checksumAt:])
}

// headerOffsets searches from an offset for the sound headers of frames, and yields their offsets.
func (s segmentImage) headerOffsets(from int64) iter.Seq[int64] {
	tag := le.AppendUint64(nil, s.tag.value)
	return func(yield func(int64) bool) {
		for offset := from; ; offset++ {
			skip := bytes.Index(s.data[offset:], tag)
			if skip < 0 {
				return
			}
			offset += int64(skip)
			if _, summed := s.header(offset); summed && !yield(offset) {
				return
			}
		}
	}
}

// findTrailingFrames searches from offset for signs of frames. It reports whether there are
// any, and the most that one of them says had been synced.
func (s segmentImage) findTrailingFrames(offset int64) (found bool, synced int64) {
	tagged, summed := s.header(offset)
	found = tagged || summed
	for at := range s.headerOffsets(offset) {
		found, synced = true, max(synced, int64(le.Uint64(s.data[at+syncedAt:])))
	}
	return found, synced
}
