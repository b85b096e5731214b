package trust

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"
	"time"
)

// A piecesConn gives its bytes in pieces of one size.
type piecesConn struct {
	net.Conn
	bytes io.Reader
	piece int
}

func (c piecesConn) Read(p []byte) (int, error) { return c.bytes.Read(p[:min(len(p), c.piece)]) }

func TestEveryRecordEndsARead(t *testing.T) {
	var sent []byte
	var ends []int
	for i, size := range []int{1, 0, 22, 300, 0, 3} {
		sent = binary.BigEndian.AppendUint16(append(sent, 23, 3, 3), uint16(size))
		sent = append(sent, bytes.Repeat([]byte{byte(i)}, size)...)
		ends = append(ends, len(sent))
	}
	for piece := 1; piece <= len(sent); piece++ {
		conn := &recordConn{Conn: piecesConn{bytes: bytes.NewReader(sent), piece: piece}}
		var got []byte
		var stops []int
		for len(got) < len(sent) {
			buffer := make([]byte, []int{512, 3, 40}[len(stops)%3])
			n, err := conn.Read(buffer)
			if n == 0 || err != nil {
				t.Fatalf("in pieces of %d: read %d bytes, with the error %v", piece, n, err)
			}
			got = append(got, buffer[:n]...)
			stops = append(stops, len(got))
		}
		missed := slices.ContainsFunc(ends, func(end int) bool { return !slices.Contains(stops, end) })
		if missed || !bytes.Equal(got, sent) || conn.buffer != nil {
			t.Fatalf("in pieces of %d: reads ended at %v, records at %v; got %v", piece, stops, ends, got)
		}
	}
}

func TestSlowKeyUpdatesHaveABoundToo(t *testing.T) {
	var conn recordConn
	allowed := 0
	for i := range 2 * maxEmptyRecords {
		if conn.allowEmpty(time.Unix(0, 0).Add(time.Duration(i) * emptyRecordInterval)) {
			allowed++
		}
	}
	if allowed != maxEmptyRecords {
		t.Errorf("%d were allowed, want %d", allowed, maxEmptyRecords)
	}
}
