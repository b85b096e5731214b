// Package jute reads and writes the packets of ZooKeeper's client protocol, whose encoding has that name.
//
// A packet is its length and then its fields, in order and without tags. Numbers are big-endian. Bytes, strings
// and lists come after their length, which is -1 for null. Functions that read take a packet without its
// length, keep no reference to it, and allocate no more than a fixed multiple of its size (P11). Those that write give whole packets.
package jute

import (
	"bytes"
	"encoding/binary"
)

// MaxPacket is the most bytes that a client may send in one packet. It is ZooKeeper's default for jute.maxbuffer.
const MaxPacket = 1<<20 - 1

// LengthSize is how many bytes a packet's length takes.
const LengthSize = 4

const nullLength = -1

// A reader takes fields from a packet. Once one is missing, all the rest are zero.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) take(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.fail()
		return nil
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) fail() { *r = reader{failed: true} }

func (r *reader) bool() bool {
	b := r.take(1)
	return b != nil && b[0] != 0
}

func (r *reader) int32() int32 {
	if b := r.take(4); b != nil {
		return int32(binary.BigEndian.Uint32(b))
	}
	return 0
}

func (r *reader) uint64() uint64 {
	if b := r.take(8); b != nil {
		return binary.BigEndian.Uint64(b)
	}
	return 0
}

// zxid takes a negative one, such as an event's -1, for one that is before every change.
func (r *reader) zxid() uint64 { return uint64(max(int64(r.uint64()), 0)) } // mutant:Z4-signed

// bytes returns nil only for null.
func (r *reader) bytes() []byte { return bytes.Clone(r.sized()) }

// string takes null for empty, as which Go's and Python's clients send that.
func (r *reader) string() string { return string(r.sized()) }

func (r *reader) sized() []byte {
	n := int(r.int32())
	if n == nullLength {
		return nil
	}
	return r.take(n)
}

// count reads the length of a list, and checks that the packet has room for so many items of the least size.
func (r *reader) count(leastSize int) int {
	n := max(int(r.int32()), 0)
	if n > len(r.rest)/leastSize {
		r.fail()
		return 0
	}
	return n
}

func (r *reader) strings() []string {
	list := make([]string, r.count(LengthSize))
	for i := range list {
		list[i] = r.string()
	}
	return list
}

// A writer builds one packet.
type writer struct{ packet []byte }

// newWriter takes a guess at the size.
func newWriter(size int) writer { return writer{make([]byte, LengthSize, LengthSize+size)} }

func (w *writer) end() []byte {
	binary.BigEndian.PutUint32(w.packet, uint32(len(w.packet)-LengthSize))
	return w.packet
}

func (w *writer) raw(b ...byte)   { w.packet = append(w.packet, b...) }
func (w *writer) int32(n int32)   { w.packet = binary.BigEndian.AppendUint32(w.packet, uint32(n)) }
func (w *writer) uint64(n uint64) { w.packet = binary.BigEndian.AppendUint64(w.packet, n) }

func (w *writer) bool(b bool) {
	if b {
		w.raw(1)
	} else {
		w.raw(0)
	}
}

func (w *writer) bytes(b []byte) {
	if b == nil {
		w.int32(nullLength)
		return
	}
	w.int32(int32(len(b)))
	w.raw(b...)
}

func (w *writer) string(s string) {
	w.int32(int32(len(s)))
	w.packet = append(w.packet, s...)
}
