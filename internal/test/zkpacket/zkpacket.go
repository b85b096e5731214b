// Package zkpacket is the client's side of ZooKeeper's protocol, for tests and the simulator. It shares no code with the server's.
package zkpacket

import (
	"encoding/binary"
	"time"

	"github.com/tallowmere/bastion/internal/core/zk/jute"
)

// The xids of the packets that are not answered in turn.
const (
	EventXid = -1
	PingXid  = -2
)

// Fields are part of a packet. Each is an int for 32 bits, a uint64, a bool, a string, bytes, a list of strings, an opcode or more Fields.
type Fields []any

// OpenACL gives everyone every right.
var OpenACL = Fields{1, 31, "world", "anyone"}

// Encode returns a packet without its length.
func (fields Fields) Encode() (b []byte) {
	for _, field := range fields {
		switch v := field.(type) {
		case int:
			b = binary.BigEndian.AppendUint32(b, uint32(v))
		case string:
			b = append(binary.BigEndian.AppendUint32(b, uint32(len(v))), v...)
		case []byte:
			b = append(b, Fields{string(v)}.Encode()...)
		case []string:
			b = binary.BigEndian.AppendUint32(b, uint32(len(v)))
			for _, s := range v {
				b = append(b, Fields{s}.Encode()...)
			}
		case Fields:
			b = append(b, v.Encode()...)
		default:
			b, _ = binary.Append(b, binary.BigEndian, v) // nil for a type that is not listed above
		}
	}
	return b
}

// Connect is a connection's first packet.
func Connect(seen uint64, timeout time.Duration, session uint64, password string) Fields {
	return Fields{0, seen, int(timeout.Milliseconds()), session, password, false}
}

// Create is a request without its xid.
func Create(path, data string, mode int) Fields {
	return Fields{jute.OpCreate, path, data, OpenACL, mode}
}

// Multi joins requests that have no xids into another.
func Multi(opcode jute.Opcode, ops ...Fields) Fields {
	multi := Fields{opcode}
	for _, op := range ops {
		multi = append(multi, op[0], false, -1, op[1:])
	}
	return append(multi, -1, true, -1)
}

// A Reader is the rest of a server's packet. It panics if that is too short.
type Reader []byte

// Take reads so many bytes.
func (r *Reader) Take(n int) []byte {
	taken := (*r)[:n]
	*r = (*r)[n:]
	return taken
}

// Int reads 32 bits.
func (r *Reader) Int() int { return int(int32(binary.BigEndian.Uint32(r.Take(4)))) }

// Long reads 64 bits.
func (r *Reader) Long() uint64 { return binary.BigEndian.Uint64(r.Take(8)) }

// Text reads a string, or bytes.
func (r *Reader) Text() string { return string(r.Take(max(r.Int(), 0))) }

// Texts reads a list of strings.
func (r *Reader) Texts() (list []string) {
	for range r.Int() {
		list = append(list, r.Text())
	}
	return list
}

// Header reads the start of a reply.
func (r *Reader) Header() (xid int, zxid uint64, code int) { return r.Int(), r.Long(), r.Int() }

// Session reads the answer to a Connect. The timeout is zero if the session has expired.
func (r *Reader) Session() (timeout time.Duration, id uint64, password string) {
	r.Int()
	return time.Duration(r.Int()) * time.Millisecond, r.Long(), r.Text()
}

// Event reads what follows the header of one.
func (r *Reader) Event() (kind int, path string) {
	kind = r.Int()
	r.Int()
	return kind, r.Text()
}

// A Stat is those fields of one that tests look at.
type Stat struct {
	Czxid, Mzxid, Pzxid, Owner uint64
	Version                    int
}

// Stat reads one.
func (r *Reader) Stat() (s Stat) {
	s.Czxid = r.Long()
	s.Mzxid = r.Long()
	r.Take(16)
	s.Version = r.Int()
	r.Take(8)
	s.Owner = r.Long()
	r.Take(8)
	s.Pzxid = r.Long()
	return s
}
