package jute

import (
	"errors"
	"time"
)

// PasswordSize is how many bytes a session's password has. Some clients allow no other number.
const PasswordSize = 16

// ErrMalformed is for a packet that cannot even be answered.
var ErrMalformed = errors.New("this is not a packet of ZooKeeper's protocol")

// A Connect is a connection's first packet.
type Connect struct {
	Seen     uint64 // the highest zxid that the client has had in a reply
	Timeout  time.Duration
	Session  uint64 // zero for a new one
	Password []byte
	// HasReadOnly says that the packet ends with a flag which older clients lack. Then so must the answer.
	HasReadOnly bool
}

// ReadConnect reads a connection's first packet.
func ReadConnect(packet []byte) (Connect, error) {
	r := reader{rest: packet}
	version := r.int32()
	c := Connect{Seen: r.zxid(), Timeout: time.Duration(r.int32()) * time.Millisecond, Session: r.uint64(), Password: r.bytes()}
	c.HasReadOnly = len(r.rest) > 0
	if r.failed || version != 0 {
		return Connect{}, ErrMalformed
	}
	return c, nil
}

// Accept returns the answer that gives the client its session.
func (c Connect) Accept(session uint64, password [PasswordSize]byte, timeout time.Duration) []byte {
	w := newWriter(40)
	w.int32(0)
	w.int32(int32(timeout / time.Millisecond))
	w.uint64(session)
	w.bytes(password[:])
	if c.HasReadOnly {
		w.bool(false)
	}
	return w.end()
}

// Expired returns the answer that tells the client that its session is over.
func (c Connect) Expired() []byte { return c.Accept(0, [PasswordSize]byte{}, 0) }
