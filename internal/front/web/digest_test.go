package web

import (
	"net/http"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
)

// The digests of "new".
const (
	newSHA256 = "EVB6Di9eadXfpApiob17buV+a82FxnybhDGzb/8hxDc="
	newMD5    = "Iq9kXRhZy1ym2gxITx836g=="
)

func TestBodyThatFailsItsDigestIsNotStored(t *testing.T) {
	const put = "PUT /v1/files/f HTTP/1.1\r\nHost: localhost\r\n"
	inHeader := func(field, body string) string { return put + field + "\r\nContent-Length: 3\r\n\r\n" + body }
	inTrailer := func(field, body string) string {
		return put + "Transfer-Encoding: chunked\r\n\r\n3\r\n" + body + "\r\n0\r\n" + field + "\r\n\r\n"
	}
	s := startSite(t, 1<<30)
	check := func(request string, wantStatus int, want string) {
		expect.That(s.direct.Write(s.ctx, "/f", []byte("old"))).OK(t)
		status := s.send(request)
		if file := expect.That(s.direct.Fetch(s.ctx, "/f")).OK(t); status != wantStatus || file.Data != want {
			t.Errorf("%q: status %d, and the file has %q", request, status, file.Data)
		}
	}
	for _, field := range []string{
		"Content-Digest: sha-256=:" + newSHA256 + ":",
		"Repr-Digest: unixsum=:AAA=:, sha-256=:" + newSHA256 + ":",
		"Digest: SHA-256=" + newSHA256,
		"Content-MD5: " + newMD5,
	} {
		for _, request := range []func(string, string) string{inHeader, inTrailer} {
			check(request(field, "new"), 204, "new")
			check(request(field, "nev"), 400, "old")
		}
	}
	check(inHeader("Content-Digest: sha256=:"+newSHA256+":", "new"), 400, "old")
	check(inHeader("Content-Digest: ", "new"), 400, "old")
}

func TestFileComesWithItsDigest(t *testing.T) {
	s := startSite(t, 1<<30)
	expect.That(s.direct.Write(s.ctx, "/f", []byte("new"))).OK(t)
	r := expect.That(http.NewRequestWithContext(s.ctx, http.MethodGet, s.url+"/f", nil)).OK(t)
	response := expect.That((&http.Transport{DisableKeepAlives: true}).RoundTrip(r)).OK(t)
	defer response.Body.Close()
	if got := response.Header.Get("Repr-Digest"); got != "sha-256=:"+newSHA256+":" {
		t.Errorf("status %d, with the digest %q", response.StatusCode, got)
	}
}
