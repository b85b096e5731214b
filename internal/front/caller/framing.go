package caller

// Package http discards two parts of a request before any handler can see them. A request must not be
// served without them (R68), so they are looked for in the connection's bytes.
//
// One is the trailer of an HTTP/2 request, unless a header announced it. It could hold a condition. Its fields are
// compressed against all earlier ones, so every trailer is refused: gRPC clients and browsers send none.
//
// The other is the Transfer-Encoding of an HTTP/1.0 request. Its chunks' framing would be taken for the body.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync/atomic"
)

var (
	errTrailer       = errors.New("an HTTP/2 request may not have a trailer")
	errEncodedHTTP10 = errors.New("HTTP/1.0 has no Transfer-Encoding; leave it out, or use HTTP/1.1")
)

// refuseTrailer is called for each HEADERS frame, with as much of the end of its header as package http has yet to get.
//
// If the frame is a trailer it clears the flag that ends the stream. That makes the request malformed (RFC 9113,
// section 8.1), so package http resets that stream alone, and its handler gets an error in place of the body's end.
// If package http already has the flags, as when a packet ended within the header, the connection must be closed.
func (s *streamCounter) refuseTrailer(unsent []byte) {
	const flagsAt, streamAt, endStream, reservedBit = 4, 5, 1, 1 << 31
	stream := binary.BigEndian.Uint32(s.header[streamAt:]) &^ reservedBit
	sent := frameHeaderLen - len(unsent)
	switch {
	case stream > s.lastStream: // each new stream has a higher number
		s.lastStream = stream
	case sent <= flagsAt:
		unsent[flagsAt-sent] &^= endStream
	default:
		s.mustClose = true
	}
}

const transferEncoding = "transfer-encoding:"

// An http10Scanner finds a Transfer-Encoding between the first line of an HTTP/1.0 request and the next empty line,
// in bytes that come in any pieces. It does not know where bodies end, so it also finds one in a body that quotes such a request.
type http10Scanner struct {
	found atomic.Bool

	inHeader bool
	// Of the current line, without carriage returns:
	length int
	first  [len(transferEncoding)]byte
	last   uint64 // eight bytes
}

func (s *http10Scanner) feed(data []byte) {
	for _, b := range data {
		switch b {
		case '\r':
		case '\n':
			s.endLine()
		default:
			if s.length < len(s.first) {
				s.first[s.length] = b
			}
			s.length++
			s.last = s.last<<8 | uint64(b)
		}
	}
}

func (s *http10Scanner) endLine() {
	switch {
	case s.length == 0:
		s.inHeader = false
	case s.inHeader && s.length >= len(s.first) && bytes.EqualFold(s.first[:], []byte(transferEncoding)):
		s.found.Store(true)
	case s.last == binary.BigEndian.Uint64([]byte("HTTP/1.0")):
		s.inHeader = true
	}
	s.length, s.last = 0, 0
}
