package web

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// send returns the status of a request that is given as its bytes.
func (s *site) send(request string) int {
	nc := expect.That(new(net.Dialer).DialContext(s.ctx, "tcp", expect.That(url.Parse(s.url)).OK(s.t).Host)).OK(s.t)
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

		{http10 + "Content-Length: 3\r\n\r\nnew", 204, "new"},
		{http10 + "Content-Length: 0\r\n\r\n", 204, ""},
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

// The frames are made by hand, since package http's client announces its trailers.
func TestKnownIssueConditionInAnUnannouncedHTTP2TrailerIsIgnored(t *testing.T) {
	s := startSite(t, 1<<30)
	expect.That(s.direct.Write(s.ctx, "/f", []byte("old"))).OK(t)
	nc := expect.That(new(net.Dialer).DialContext(s.ctx, "tcp", expect.That(url.Parse(s.url)).OK(t).Host)).OK(t)
	defer nc.Close()
	expect.That(io.WriteString(nc, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"+frame(settingsFrame, 0, 0, "")+
		frame(headersFrame, endHeaders, 1, fields(":method", "PUT", ":scheme", "http", ":authority", "localhost", ":path", "/v1/files/f"))+
		frame(dataFrame, 0, 1, "new")+
		frame(headersFrame, endHeaders|endStream, 1, fields("if-none-match", "*")))).OK(t)
	for head := make([]byte, 9); head[3] != headersFrame && head[3] != resetFrame; { // until the answer
		expect.That(io.ReadFull(nc, head)).OK(t)
		expect.That(io.CopyN(io.Discard, nc, int64(binary.BigEndian.Uint32(head)>>8))).OK(t)
	}
	file := expect.That(s.direct.Fetch(s.ctx, "/f")).OK(t)
	knownbug.Expect(t, func() error {
		if file.Data != "old" {
			return fmt.Errorf("a PUT with If-None-Match: * replaced the file with %q", file.Data)
		}
		return nil
	})
}
