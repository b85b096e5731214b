package web

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/url"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func (s *site) connect() net.Conn {
	return expect.That(new(net.Dialer).DialContext(s.ctx, "tcp", expect.That(url.Parse(s.url)).OK(s.t).Host)).OK(s.t)
}

// send returns the status of a request that is given as its bytes.
func (s *site) send(request string) int {
	nc := s.connect()
	defer nc.Close()
	expect.That(io.WriteString(nc, request)).OK(s.t)
	response := expect.That(http.ReadResponse(bufio.NewReader(nc), nil)).OK(s.t)
	defer response.Body.Close()
	return response.StatusCode
}

func TestAChangeThatWouldBeMisreadIsRefused(t *testing.T) {
	const (
		http10  = "PUT /v1/files/f HTTP/1.0\r\n"
		chunked = "PUT /v1/files/f HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n"
		chunks  = "\r\n3\r\nnew\r\n0\r\n"
	)
	s := startSite(t, 1<<30)
	for _, c := range []struct {
		request  string
		status   int
		contents string
	}{
		{http10 + "\r\nnew", 400, "old"},
		{http10 + "Transfer-Encoding: chunked\r\n" + chunks + "\r\n", 400, "old"},
		{"PUT /v1/files/f? HTTP/1.0\r\nContent-Length: 3\r\n\r\nnew", 400, "old"},
		{"DELETE /v1/files/f? HTTP/1.0\r\n\r\n", 400, "old"},
		{chunked + "Trailer: If-Match\r\n" + chunks + "If-Match: \"1\"\r\n\r\n", 400, "old"},
		{chunked + chunks + "if-none-match: *\r\n\r\n", 400, "old"},
		{chunked + chunks + "Bastion-Sequencer: stale\r\n\r\n", 400, "old"},
		{chunked + chunks + "if-none-match : *\r\n\r\n", 400, "old"},
		{chunked + chunks + "Content-Range: bytes 3-5/6\r\n\r\n", 400, "old"},
		{chunked + chunks + "Range: bytes=3-5\r\n\r\n", 400, "old"},
		{chunked + chunks + "Content-Encoding: gzip\r\n\r\n", 400, "old"},
		{chunked + chunks + "Content-Length: 6\r\n\r\n", 400, "old"},
		{"GET" + chunked[len("PUT"):] + chunks + "Bastion-Sequencer: stale\r\n\r\n", 400, "old"},
		{http10 + "Content-Length: 3\r\nTransfer-Encoding: chunked\r\n" + chunks + "\r\n", 400, "old"},
		{http10 + "transfer-encoding:chunked\nContent-Length: 13\n" + chunks + "\r\n", 400, "old"},

		{http10 + "Content-Length: 3\r\n\r\nnew", 204, "new"},
		{http10 + "Content-Length: 0\r\n\r\n", 204, ""},
		{http10 + "Content-Length: 27\r\n\r\nTransfer-Encoding: chunked\n", 204, "Transfer-Encoding: chunked\n"},
		{chunked + chunks + "Server-Timing: none\r\n\r\n", 204, "new"},
	} {
		expect.That(s.direct.Write(s.ctx, "/f", []byte("old"))).OK(t)
		status := s.send(c.request)
		file, err := s.direct.Fetch(s.ctx, "/f")
		if status != c.status || err != nil || file.Data != c.contents {
			t.Errorf("%q: status %d, and the file has %q (%v); want %d and %q", c.request, status, file.Data, err, c.status, c.contents)
		}
	}
}

// The types and flags of HTTP/2's frames (RFC 9113).
const (
	dataFrame, headersFrame, resetFrame, settingsFrame = 0, 1, 3, 4
	endStream, endHeaders                              = 1, 4
)

// frame returns a frame of HTTP/2 with a payload of under 256 bytes.
func frame(kind, flags, stream byte, payload string) string {
	return string([]byte{0, 0, byte(len(payload)), kind, flags, 0, 0, 0, stream}) + payload
}

// fields encodes short names and values, given in turn, as HPACK's literals.
func fields(pairs ...string) (block string) {
	for i, s := range pairs {
		if i%2 == 0 {
			block += "\x00"
		}
		block += string([]byte{byte(len(s))}) + s
	}
	return block
}

// answerOn reads frames until a stream is answered, and returns the type of the frame that does so.
func answerOn(t *testing.T, nc net.Conn, stream byte) byte {
	for head := make([]byte, 9); ; {
		expect.That(io.ReadFull(nc, head)).OK(t)
		expect.That(io.CopyN(io.Discard, nc, int64(binary.BigEndian.Uint32(head)>>8))).OK(t)
		if kind := head[3]; head[8] == stream && (kind == headersFrame || kind == resetFrame) {
			return kind
		}
	}
}

// The frames are made by hand, since package http's client announces its trailers, and sends true lengths.
func TestAChangeOverHTTP2ThatWouldBeMisreadIsRefused(t *testing.T) {
	s := startSite(t, 1<<30)
	begin := func(method string, flags, stream byte, path string, more ...string) string {
		return frame(headersFrame, endHeaders|flags, stream, fields(":method", method, ":scheme", "http", ":authority", "localhost", ":path", filesPrefix+path)+fields(more...))
	}
	body := frame(dataFrame, 0, 3, "new")
	trailer := func(pair ...string) string { return frame(headersFrame, endHeaders|endStream, 3, fields(pair...)) }
	for name, c := range map[string]struct {
		request string
		answer  byte
	}{
		"a condition in a trailer": {begin("PUT", 0, 3, "/f") + body + trailer("if-none-match", "*"), resetFrame},
		"after a known length":     {begin("PUT", 0, 3, "/f", "content-length", "3") + body + trailer("if-none-match", "*"), resetFrame},
		"another one is announced": {begin("PUT", 0, 3, "/f", "trailer", "server-timing") + body + trailer("bastion-sequencer", "stale"), resetFrame},
		"a DELETE with a trailer":  {begin("DELETE", 0, 3, "/f") + trailer("if-match", `"1"`), resetFrame},
		"a length and no body":     {begin("PUT", endStream, 3, "/f", "content-length", "3"), headersFrame},
		"two lengths":              {begin("PUT", 0, 3, "/f", "content-length", "3", "content-length", "6") + frame(dataFrame, endStream, 3, "new"), headersFrame},
	} {
		expect.That(s.direct.Commit(s.ctx, bastion.OpWrite("/f", []byte("old")), bastion.OpWrite("/other", nil))).OK(t)
		nc := s.connect()
		expect.That(io.WriteString(nc, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"+frame(settingsFrame, 0, 0, "")+begin("PUT", 0, 1, "/other")+c.request)).OK(t)
		answer := answerOn(t, nc, 3)
		expect.That(io.WriteString(nc, frame(dataFrame, endStream, 1, "unharmed"))).OK(t)
		answerOn(t, nc, 1)
		nc.Close()
		file, err := s.direct.Fetch(s.ctx, "/f")
		other := expect.That(s.direct.Fetch(s.ctx, "/other")).OK(t)
		if answer != c.answer || file.Data != "old" || other.Data != "unharmed" {
			t.Errorf("%s: the answer is a frame of type %d, the file has %q (%v), and another stream wrote %q", name, answer, file.Data, err, other.Data)
		}
	}
}
