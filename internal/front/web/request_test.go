package web

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/url"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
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
