package caller

import (
	"bytes"
	"errors"
	"io"
	"log"
	"net"
	"slices"
	"testing"

	"golang.org/x/net/http2"

	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// The bytes are read in two pieces, which meet at each place in turn.
func TestATrailerNeverEndsItsStream(t *testing.T) {
	const flagsAt = 4
	before := unread(3, "/")
	trailer := []byte{0, 0, 1, headersFrame, byte(http2.FlagHeadersEndHeaders | http2.FlagHeadersEndStream), 0x80, 0, 0, 3, 0x90}
	sent := slices.Concat(before, trailer)
	want := slices.Clone(sent)
	want[len(before)+flagsAt] = byte(http2.FlagHeadersEndHeaders)

	gate := wire.NewGate()
	l := meteredListener{gate.Listener(expect.That(wire.Listen("127.0.0.1:0")).OK(t)), gate, nil}
	defer l.Close()
	for cut := len(before) - frameHeaderLen; cut < len(sent); cut++ {
		l.port = newPort(log.New(io.Discard, "", 0), true)
		caller := expect.That(net.Dial("tcp", l.Addr().String())).OK(t)
		c := expect.That(l.Accept()).OK(t).(*meteredConn)
		c.Conn = scriptedConn{c.Conn, io.MultiReader(bytes.NewReader(sent[:cut]), bytes.NewReader(sent[cut:]))}
		got, err := io.ReadAll(c)
		closed := c.raw.Context().Err() != nil
		if within := cut - len(before); flagsAt < within && within < frameHeaderLen {
			if !errors.Is(err, errTrailer) || !closed || len(got) != cut {
				t.Errorf("cut after the flags, at %d: read %d bytes, with the error %v; closed: %v", cut, len(got), err, closed)
			}
		} else if err != nil || closed || !bytes.Equal(got, want) {
			t.Errorf("cut at %d: read %x, with the error %v; closed: %v", cut, got, err, closed)
		}
		c.Close()
		caller.Close()
	}
}

// A scriptedConn is read from its script.
type scriptedConn struct {
	net.Conn
	script io.Reader
}

func (c scriptedConn) Read(p []byte) (int, error) { return c.script.Read(p) }

func TestTransferEncodingOfHTTP10IsFoundInAnyPieces(t *testing.T) {
	const http10, http11, encoding = "PUT / HTTP/1.0\r\n", "PUT / HTTP/1.1\r\n", "Transfer-Encoding: chunked\r\n"
	for _, c := range []struct {
		sent  string
		found bool
	}{
		{http10 + encoding, true},
		{"PUT / HTTP/1.0\nTRANSFER-ENCODING:\n chunked\n", true},
		{http10 + "Folded: a\r\n \r\n" + encoding, true},
		{http10 + "Content-Length: 3\r\n\r\nold" + http10 + encoding, true},
		{http11 + encoding, false},
		{http10 + "\r\n" + encoding, false},
		{http10 + "\r\n" + http11 + encoding, false},
		{http10 + "X-" + encoding, false},
		{http11 + encoding + "\r\n0\r\n\r\n" + http10 + "T:\r\n", false},
	} {
		for size := 1; size <= len(c.sent); size++ {
			var scanner http10Scanner
			for piece := range slices.Chunk([]byte(c.sent), size) {
				scanner.feed(piece)
			}
			if scanner.found.Load() != c.found {
				t.Fatalf("%q in pieces of %d bytes: found is %v", c.sent, size, !c.found)
			}
		}
	}
}
