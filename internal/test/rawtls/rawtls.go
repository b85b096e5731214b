// Package rawtls is a TLS client for tests that seals its own records, so that it can send what
// package tls never would: key updates, and data in records of any size.
package rawtls

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"net"
	"slices"
	"strings"
)

// Types of record, and of handshake message (RFC 8446).
const (
	handshakeRecord = 22
	dataRecord      = 23
	keyUpdate       = 24
)

// ErrOtherCipher says that the handshake chose a cipher other than AES-128, as it does on a processor without AES.
var ErrOtherCipher = errors.New("rawtls seals only with AES-128-GCM")

// A Sealer makes a client's records, which must be written to the connection in the order that they were made.
type Sealer struct {
	// Conn reads what the server sends. Do not write to it.
	Conn *tls.Conn

	secret, iv []byte
	aead       cipher.AEAD
	records    uint64 // under this secret
}

// Handshake starts TLS on a connection.
func Handshake(nc net.Conn, config *tls.Config) (*Sealer, error) {
	var keyLog strings.Builder
	config = config.Clone()
	config.KeyLogWriter = &keyLog
	s := &Sealer{Conn: tls.Client(nc, config)}
	if err := s.Conn.Handshake(); err != nil {
		return nil, err
	}
	if s.Conn.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		return nil, ErrOtherCipher
	}
	_, line, _ := strings.Cut(keyLog.String(), "CLIENT_TRAFFIC_SECRET_0 ")
	s.setSecret(must(hex.DecodeString(strings.Fields(line)[1])))
	return s, nil
}

// AppendData appends one record with the data, of which there may be up to 16 KiB.
func (s *Sealer) AppendData(to, data []byte) []byte { return s.seal(to, dataRecord, data) }

// AppendKeyUpdate appends a key update that asks the server for one in return.
func (s *Sealer) AppendKeyUpdate(to []byte) []byte {
	to = s.seal(to, handshakeRecord, []byte{keyUpdate, 0, 0, 1, 1})
	s.setSecret(s.derive("traffic upd", sha256.Size))
	return to
}

// AppendHandshake appends one record with a part of a handshake message.
func (s *Sealer) AppendHandshake(to, part []byte) []byte { return s.seal(to, handshakeRecord, part) }

func (s *Sealer) seal(to []byte, kind byte, content []byte) []byte {
	nonce := slices.Clone(s.iv)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^s.records)
	s.records++
	header := binary.BigEndian.AppendUint16([]byte{dataRecord, 3, 3}, uint16(len(content)+1+s.aead.Overhead()))
	return s.aead.Seal(append(to, header...), nonce, append(slices.Clone(content), kind), header)
}

func (s *Sealer) setSecret(secret []byte) {
	s.secret, s.records = secret, 0
	s.iv, s.aead = s.derive("iv", 12), must(cipher.NewGCM(must(aes.NewCipher(s.derive("key", 16)))))
}

func (s *Sealer) derive(label string, size int) []byte {
	label = "tls13 " + label
	return must(hkdf.Expand(sha256.New, s.secret, string([]byte{0, byte(size), byte(len(label))})+label+"\x00", size))
}

// must is for calls that fail only if they are given a key of the wrong size.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
