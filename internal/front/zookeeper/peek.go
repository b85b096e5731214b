package zookeeper

import (
	"bufio"
	"encoding/binary"
	"sync"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/net/wire"
)

const (
	peekBytes = 256 << 10
	pingSize  = 8 // an xid and an opcode
)

// A peekBuffer is shared by all of a port's readers, so that a stopped one needs no memory to find its pings.
type peekBuffer struct {
	mu    sync.Mutex
	bytes [peekBytes]byte
}

// A pingFinder finds the pings that wait in the socket of a stopped reader, to which it belongs. It cannot see through TLS.
type pingFinder struct {
	buffer *peekBuffer
	in     *bufio.Reader // at the start of a packet
	conn   *wire.Conn
	found  func()

	ahead    int // pings that have been found, and not yet read
	lastSize int // of what it has looked at since a packet was last read
}

// look calls found if there are new pings.
func (f *pingFinder) look() {
	buffered, _ := f.in.Peek(f.in.Buffered()) // it has them
	size := min(len(buffered)+f.conn.UnreadBytes(), peekBytes)
	if size == f.lastSize {
		return
	}
	f.lastSize = size
	f.buffer.mu.Lock()
	n := copy(f.buffer.bytes[:], buffered)
	n += f.conn.Peek(f.buffer.bytes[n:])
	pings := countPings(f.buffer.bytes[:n])
	f.buffer.mu.Unlock()
	if pings > f.ahead {
		f.ahead = pings
		f.found()
	}
}

// wasFound takes each request that is read, and reports whether that is a ping which has had its pong.
func (f *pingFinder) wasFound(q *jute.Request) bool {
	f.lastSize = 0
	if q.Opcode != jute.OpPing || f.ahead == 0 {
		return false
	}
	f.ahead--
	return true
}

func countPings(packets []byte) (pings int) {
	for len(packets) >= jute.LengthSize+pingSize {
		size := binary.BigEndian.Uint32(packets)
		packets = packets[jute.LengthSize:]
		if size < pingSize || size > uint32(len(packets)) {
			break
		}
		if size == pingSize && jute.Opcode(binary.BigEndian.Uint32(packets[pingSize/2:])) == jute.OpPing {
			pings++
		}
		packets = packets[size:]
	}
	return pings
}
