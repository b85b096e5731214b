package trust

// Package tls keeps each buffer of a connection at the largest size that it has had, and has no way to free one or
// to ask its size. A server has thousands of callers, and each could so make it keep 100 KiB for good (P11).
// So we reach those buffers by reflection. If a release of Go has not got them as we
// expect, nothing is freed or counted, and TestHostileConnectionsKeepLittleThatIsNotCharged fails.

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"reflect"
	"slices"
)

const (
	// keptBuffer is the size up to which an empty buffer is kept, so that small frames need no allocation.
	keptBuffer = 2 << 10
	// trimAfter is how many bytes must be read before a buffer that is in use is cut down again. It
	// bounds the copying that a caller can cause by sending a record one byte at a time.
	trimAfter = 4 << 10
)

// tlsBuffers are fields of a tls.Conn, which only its reader uses.
type tlsBuffers struct {
	records   *bytes.Buffer // that have yet to be decrypted
	data      *bytes.Reader // decrypted and unread; it points into records
	handshake *bytes.Buffer
}

// buffersOf returns nil if it cannot find them all.
func buffersOf(conn *tls.Conn) *tlsBuffers {
	b := tlsBuffers{fieldOf[bytes.Buffer](conn, "rawInput"), fieldOf[bytes.Reader](conn, "input"), fieldOf[bytes.Buffer](conn, "hand")}
	if b.records == nil || b.data == nil || b.handshake == nil {
		return nil
	}
	return &b
}

func fieldOf[T any](conn *tls.Conn, name string) *T {
	field := reflect.ValueOf(conn).Elem().FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeFor[T]() {
		return nil
	}
	return (*T)(field.Addr().UnsafePointer())
}

// Trim frees the room that the connection's buffers do not need, and returns about how many bytes its caller
// can still be making it hold. Only the goroutine that reads may call it, between reads.
func (c *Conn) Trim() (held int) {
	due := c.records.received-c.trimmedAt >= trimAfter
	if due {
		c.trimmedAt = c.records.received
	}
	// Parts of the handshake are kept, such as the certificates' message, and the caller may have padded those.
	held = c.handshakeBytes + c.records.trim()
	b := c.buffers
	if b == nil {
		return held
	}
	if b.data.Len() == 0 {
		b.data.Reset(nil)
		if due && b.records.Len() > 0 || b.records.Len() == 0 && b.records.Cap() > keptBuffer {
			cutDown(b.records)
		}
	}
	if b.handshake.Len() == 0 {
		*b.handshake = bytes.Buffer{}
	}
	return held + b.records.Cap() + b.handshake.Cap()
}

func cutDown(b *bytes.Buffer) { *b = *bytes.NewBuffer(append([]byte(nil), b.Bytes()...)) }

// dropUnusedCertificates frees what a caller has shown beside its chain. Package tls would keep
// those for as long as the connection, and 14 KiB of them can take fifty times that once they are parsed.
func dropUnusedCertificates(shown []*x509.Certificate, verified []chain) {
	for i, cert := range shown {
		if !slices.ContainsFunc(verified, func(c chain) bool { return slices.Contains(c, cert) }) { // not Equal, which would keep each copy
			shown[i] = shown[0]
		}
	}
}
