package main

import (
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
)

// A site is one process's HTTP address.
type site struct {
	t    *testing.T
	addr string
}

type response struct {
	status     int
	etag, body string
}

// do takes headers as names and values in turn. Status 0 means no answer.
func (s site) do(method, path, body string, headers ...string) response {
	req, _ := http.NewRequest(method, "http://"+s.addr+path, strings.NewReader(body))
	for i := 0; i < len(headers); i += 2 {
		req.Header.Add(headers[i], headers[i+1])
	}
	resp, err := http.DefaultTransport.RoundTrip(req)
	if err != nil {
		return response{body: err.Error()}
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return response{resp.StatusCode, resp.Header.Get("ETag"), string(text)}
}

func (s site) want(status int, method, path, body string, headers ...string) response {
	s.t.Helper()
	r := s.do(method, path, body, headers...)
	if r.status != status {
		s.t.Fatalf("%s %s %q: status %d, want %d: %.200s", method, path, headers, r.status, status, r.body)
	}
	return r
}

func (s site) wantText(path, text string) {
	s.t.Helper()
	if body := s.want(200, "GET", path, "").body; !strings.Contains(body, text) {
		s.t.Fatalf("GET %s lacks %q:\n%s", path, text, body)
	}
}

// startCellWithUsualLeases is for a test in which no session is meant to end. With the short
// leases of startCell, a disk that stalls for 3 s would rightly fail its requests.
func startCellWithUsualLeases(t *testing.T, flags ...string) *cell {
	t.Helper()
	return startCell(t, append(flags, "--session-lease="+pb.DefaultSessionLease.String(), "--grace="+pb.DefaultGrace.String())...)
}

func TestHTTPPages(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--proxies=1")
	for _, p := range c.Processes {
		s := site{t, p.HTTP}
		s.wantText("/livez", "ok")
		s.wantText("/readyz", "ok")
		s.wantText("/", "master r1")
		s.wantText("/metrics", "bastion_has_master 1")
		s.wantText("/metrics", "bastion_sessions 0") // none is opened before a file is asked for
		s.wantText("/metrics", `bastion_applied_index{replica="r1"}`)
		s.wantText("/metrics", "go_goroutines")
		s.want(404, "GET", "/debug/pprof/", "")
	}

	lonely := site{t, loopback(c.port + 90)}
	proxy := start(t, "bastion", "proxy", "--cell", loopback(c.port+91), "--listen", loopback(c.port+92), "--http", lonely.addr, "--pprof", "--timeout=200ms")
	eventually(t, "a proxy with no cell is live", func() bool { return lonely.do("GET", "/livez", "").status == 200 })
	lonely.want(503, "GET", "/readyz", "")
	lonely.want(503, "GET", "/v1/files/a", "")
	lonely.want(200, "GET", "/debug/pprof/heap", "")
	proxy.signal(syscall.SIGTERM)
	proxy.wantExit(0)
}

func TestHTTPFiles(t *testing.T) {
	t.Parallel()
	c := startCellWithUsualLeases(t, "--proxies=1")
	a, b := site{t, c.Processes[0].HTTP}, site{t, c.Processes[1].HTTP}
	const f = "/v1/files/d/f"

	a.want(404, "GET", f, "")
	a.want(412, "PUT", f, "x", "If-Match", "*")
	a.want(412, "PUT", f, "x", "If-Match", `"0"`)
	first := a.want(201, "PUT", f, "one", "If-None-Match", "*").etag
	if got := b.want(200, "GET", f, ""); got.body != "one" || got.etag != first {
		t.Fatalf("got %+v, want one with ETag %s", got, first)
	}
	b.want(304, "GET", f, "", "If-None-Match", "W/"+first)
	b.want(412, "PUT", f, "x", "If-None-Match", "*")
	b.want(412, "PUT", f, "x", "If-Match", "")
	second := b.want(204, "PUT", f, "two", "If-Match", `"1", `+first).etag
	a.want(412, "PUT", f, "x", "If-Match", first)
	a.want(412, "DELETE", f, "", "If-Match", first)

	stale := strings.TrimSpace(c.bastion("lock", "/l", "--", "printenv", "BASTION_SEQUENCER").wantExit(0))
	a.want(412, "PUT", f, "x", "Bastion-Sequencer", stale)
	a.want(400, "PUT", f, "x", "Bastion-Sequencer", "nonsense")
	a.want(400, "PUT", f, "x", "Bastion-Sequencer", stale, "Bastion-Sequencer", stale) // or one would go untested
	a.want(413, "PUT", f, strings.Repeat("x", bastion.MaxFileSize+1))
	a.want(400, "PUT", "/v1/files/d//f", "x")
	a.want(400, "PUT", "/v1/files/d/x/../f", "x")
	a.want(405, "POST", f, "x")
	a.want(403, "PUT", f, "x", "Sec-Fetch-Site", "cross-site")
	a.wantText(f, "two")

	a.wantText("/v1/files/d/", `{"path":"/d","entries":[{"name":"f","dir":false,"ephemeral":false}]}`)
	a.wantText("/v1/files/", `"name":"d"`)
	a.want(409, "PUT", "/v1/files/d", "x")
	a.want(409, "DELETE", "/v1/files/d", "")
	a.want(204, "DELETE", f, "", "If-Match", second)
	a.want(404, "DELETE", f, "")
	a.want(201, "PUT", f, strings.Repeat("x", bastion.MaxFileSize))
}

func TestHTTPRefusesWhatItWouldMisunderstand(t *testing.T) {
	t.Parallel()
	c := startCellWithUsualLeases(t)
	s := site{t, c.Processes[0].HTTP}
	const f, past = "/v1/files/f", "Sat, 01 Jan 2000 00:00:00 GMT"
	for _, r := range []struct {
		status                      int
		method, query, field, value string
	}{
		{400, "PUT", "", "Content-Range", "bytes 5-9/10"},
		{400, "PUT", "", "Range", "bytes=5-9"},
		{400, "DELETE", "", "Range", "bytes=5-9"},
		{415, "PUT", "", "Content-Encoding", "gzip"},
		{400, "PUT", "", "If-Unmodified-Since", past},
		{400, "DELETE", "", "If-Unmodified-Since", past},
		{400, "PUT", "", "If-None-Match", ""},
		{400, "PUT", "", "If-None-Match", "12"},
		{400, "DELETE", "", "If-None-Match", "'*'"},
		{400, "PUT", "?if-generation=0", "Accept", "*/*"},
	} {
		s.do("PUT", f, "0123456789")
		got := s.do(r.method, f+r.query, "56789", r.field, r.value)
		if left := s.do("GET", f, "").body; got.status != r.status || left != "0123456789" {
			t.Errorf("%v: got status %d, and the file holds %q", r, got.status, left)
		}
	}

	// What can safely be ignored is ignored.
	whole := s.want(200, "GET", f+"?nocache", "", "Range", "bytes=5-9", "If-Modified-Since", past)
	s.want(204, "PUT", f, whole.body, "If-Match", whole.etag, "If-Unmodified-Since", past, "Content-Encoding", "identity", "If-None-Match", `W/"1", "2"`)
	s.wantText(f, "0123456789")

	holder := c.bastion("lock", "/l", "--", "sh", "-c", `echo "$BASTION_SEQUENCER"; read -r _`)
	holder.stdout.await(t, "\n")
	sequencer := strings.TrimSpace(holder.stdout.String())
	s.want(200, "GET", f, "", "Bastion-Sequencer", sequencer)
	io.WriteString(holder.stdin, "\n")
	holder.wantExit(0)
	s.want(412, "GET", f, "", "Bastion-Sequencer", sequencer)
}

func TestHTTPDirectoriesHonourPreconditions(t *testing.T) {
	t.Parallel()
	c := startCellWithUsualLeases(t)
	s := site{t, c.Processes[0].HTTP}
	const d = "/v1/files/d"
	c.bastion("mkdir", "/d").wantExit(0)
	s.want(412, "GET", d, "", "If-Match", `"1"`)
	s.want(304, "GET", d, "", "If-None-Match", "*")
	empty := s.want(200, "HEAD", d+"/", "").etag
	s.want(304, "GET", d, "", "If-None-Match", empty)

	s.want(201, "PUT", d+"/f", "")
	full := s.want(200, "GET", d, "", "If-None-Match", empty).etag
	s.want(200, "GET", d, "", "If-Match", full)
	s.want(409, "DELETE", d, "", "If-Match", "*")
	s.want(409, "PUT", d, "x", "If-Match", "*")
	s.want(409, "DELETE", d, "", "If-Match", full) // 412 would send the caller to fetch the same ETag again
	s.want(409, "PUT", d, "x", "If-Match", full)
	s.want(204, "DELETE", d+"/f", "")
	s.want(412, "DELETE", d, "", "If-Match", full)
	s.want(412, "DELETE", d, "", "If-None-Match", "*")
	s.want(204, "DELETE", d, "", "If-Match", empty)

	c.bastion("mkdir", "/d").wantExit(0)
	s.want(412, "DELETE", d, "", "If-Match", empty) // that was another directory's
	s.want(204, "DELETE", d, "", "If-Match", "*")
}

func TestHTTPCompareAndSwapLosesNoUpdate(t *testing.T) {
	t.Parallel()
	c := startCellWithUsualLeases(t, "--proxies=1")
	const counter, writers, each = "/v1/files/counter", 4, 10
	first := site{t, c.Processes[0].HTTP}
	first.want(201, "PUT", counter, "0")
	var wg sync.WaitGroup
	for i := range writers {
		s := site{t, c.Processes[i%2].HTTP}
		wg.Go(func() {
			for done := 0; done < each; {
				old := s.do("GET", counter, "")
				n, _ := strconv.Atoi(old.body)
				switch r := s.do("PUT", counter, strconv.Itoa(n+1), "If-Match", old.etag); r.status {
				case 204:
					done++
				case 412:
				default:
					t.Errorf("PUT: %+v", r)
					return
				}
			}
		})
	}
	wg.Wait()
	if got := first.want(200, "GET", counter, "").body; got != strconv.Itoa(writers*each) {
		t.Errorf("the counter is %s after %d increments", got, writers*each)
	}
}

func TestHTTPTellsOnlyOneWriterThatItCreatedAFile(t *testing.T) {
	t.Parallel()
	c := startCellWithUsualLeases(t)
	s := site{t, c.Processes[0].HTTP}
	const files, writers = 10, 8
	for file := range files {
		statuses := make([]int, writers)
		var wg sync.WaitGroup
		for i := range statuses {
			wg.Go(func() { statuses[i] = s.do("PUT", "/v1/files/"+strconv.Itoa(file), "x").status })
		}
		wg.Wait()
		slices.Sort(statuses)
		if want := append([]int{201}, slices.Repeat([]int{204}, writers-1)...); !slices.Equal(statuses, want) {
			t.Fatalf("got statuses %v, want %v", statuses, want)
		}
	}
}

func TestHTTPOutlivesItsSession(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--proxies=1")
	proxy := c.Processes[1]
	s := site{t, proxy.HTTP}
	s.want(201, "PUT", "/v1/files/a", "x")

	kill(t, proxy.PID, syscall.SIGSTOP)
	eventually(t, "the session expires", func() bool { return query[cellStatus](c, "status", "--cell", c.Processes[0].Addr).Sessions == 0 })
	kill(t, proxy.PID, syscall.SIGCONT)
	eventually(t, "files are served again", func() bool { return s.do("GET", "/v1/files/a", "").body == "x" })
}

func TestGarbageOnTheWireHarmsNobody(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--proxies=1")
	for _, p := range c.Processes {
		for _, garbage := range []string{"GET / HTTP/1.1\r\n\r\n", strings.Repeat("\xff", 64), "\x00\x00\x00\x04junk"} {
			conn, err := net.Dial("tcp", p.Addr)
			if err != nil {
				t.Fatal(err)
			}
			io.WriteString(conn, garbage)
			conn.(*net.TCPConn).CloseWrite()
			io.Copy(io.Discard, conn)
			conn.Close()
		}
		c.bastion("put", "--cell", p.Addr, "/a", "b").wantExit(0)
	}
}
