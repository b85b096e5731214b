package trust

// After its handshake a caller can still make a server compute, with TLS records that hold no data.
// A KeyUpdate is 27 bytes, and package tls derives two keys for it and writes an answer, all inside
// one Read, where nothing that paces or charges a caller can see it (P11). Honest callers send one
// after many gigabytes, if ever. So a connection that sends more than a few such records is closed.
//
// Records are encrypted, but their lengths are not. Below TLS a recordConn passes on one record at a time,
// and above it a Conn notes when data comes out. If TLS asks for another record first, the last held none.

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	recordHeaderLen = 5 // the type, two bytes of version, and two of length

	// A connection may send a record with no data once in emptyRecordInterval, and maxEmptyRecords in all.
	// The latter bounds the answers that can pile up for a caller that does not read.
	emptyRecordInterval = 10 * time.Second
	maxEmptyRecords     = 256
)

// ErrEmptyRecords is why a connection ends if its caller sends too many key updates.
var ErrEmptyRecords = errors.New("the caller sends too many TLS records that hold no data, such as key updates")

// A Conn is a connection in TLS that a listener has accepted. Only one goroutine may read it at a time.
type Conn struct {
	*tls.Conn
	records *recordConn

	buffers        *tlsBuffers // may be nil
	handshakeBytes int         // that the caller sent
	trimmedAt      int64       // records.received when Trim last cut a buffer down
}

func newConn(conn *tls.Conn, records *recordConn) *Conn {
	records.established = true
	return &Conn{Conn: conn, records: records, buffers: buffersOf(conn), handshakeBytes: int(records.received), trimmedAt: records.received}
}

func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.records.dataDue = false
	}
	return n, err
}

var readAheadBuffers = sync.Pool{New: func() any { return new([]byte) }}

// A recordConn never returns the bytes of two TLS records from one Read.
type recordConn struct {
	net.Conn
	header  [recordHeaderLen]byte
	filled  int // bytes of header
	payload int // bytes of the current record that have yet to be returned

	received int64 // bytes in all

	buffer    *[]byte // nil unless it has read ahead, so that an idle connection holds none
	readAhead []byte  // in buffer

	established bool // the handshake is over
	dataDue     bool // a record has ended, and no data has come out of TLS since
	empty       int  // records that held no data
	lastEmpty   time.Time
}

// NetConn gives package wire the socket.
func (c *recordConn) NetConn() net.Conn { return c.Conn }

func (c *recordConn) Read(p []byte) (int, error) {
	if c.dataDue && !c.allowEmpty(time.Now()) {
		return 0, ErrEmptyRecords
	}
	c.dataDue = false
	if c.buffer != nil {
		return c.takeReadAhead(p), nil
	}
	n, err := c.Conn.Read(p)
	c.received += int64(n)
	first := c.advance(p[:n])
	if first == n {
		return n, err
	}
	c.buffer = readAheadBuffers.Get().(*[]byte)
	*c.buffer = append((*c.buffer)[:0], p[first:n]...)
	c.readAhead = *c.buffer
	return first, nil // the next read of the connection will have any error again
}

func (c *recordConn) takeReadAhead(p []byte) int {
	n := c.advance(c.readAhead[:min(len(p), len(c.readAhead))])
	copy(p, c.readAhead[:n])
	c.readAhead = c.readAhead[n:]
	if len(c.readAhead) == 0 {
		readAheadBuffers.Put(c.buffer)
		c.buffer, c.readAhead = nil, nil
	}
	return n
}

// trim exchanges the pool's buffer, which may be large, for one that fits what has been read ahead. It returns the size of that.
func (c *recordConn) trim() int {
	if c.buffer == nil {
		return 0
	}
	if cap(*c.buffer) > 2*len(c.readAhead) {
		own := bytes.Clone(c.readAhead)
		readAheadBuffers.Put(c.buffer)
		c.buffer, c.readAhead = &own, own
	}
	return cap(*c.buffer)
}

// advance takes as much of data as belongs to the current record, and returns how much that is.
func (c *recordConn) advance(data []byte) (n int) {
	if c.filled < recordHeaderLen {
		n = copy(c.header[c.filled:], data)
		c.filled += n
		if c.filled < recordHeaderLen {
			return n
		}
		c.payload = int(binary.BigEndian.Uint16(c.header[3:]))
	}
	taken := min(len(data)-n, c.payload)
	c.payload -= taken
	if c.payload == 0 {
		c.filled, c.dataDue = 0, c.established
	}
	return n + taken
}

// allowEmpty counts a record that held no data, unless it is one too many.
func (c *recordConn) allowEmpty(now time.Time) bool {
	if c.empty == maxEmptyRecords || c.empty > 0 && now.Sub(c.lastEmpty) < emptyRecordInterval {
		return false
	}
	c.empty, c.lastEmpty = c.empty+1, now
	return true
}
