package fence_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/fence"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// An opaqueWriter hides the connection, as the writers of logging middleware often do.
type opaqueWriter struct{ http.ResponseWriter }

// middleware is what servers commonly put around a handler.
var middleware = map[string]func(http.Handler) http.Handler{
	"none": func(next http.Handler) http.Handler { return next },
	"wrapped writer": func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { next.ServeHTTP(opaqueWriter{w}, r) })
	},
	"expired context": func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut {
				ctx, cancel := context.WithTimeout(r.Context(), 0)
				defer cancel()
				r = r.WithContext(ctx)
			}
			next.ServeHTTP(w, r)
		})
	},
	"recovery": func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			defer func() {
				if recover() != nil {
					w.WriteHeader(http.StatusInternalServerError) // too late, if the response has begun
				}
			}()
			next.ServeHTTP(opaqueWriter{w}, r)
		})
	},
	"TimeoutHandler": func(next http.Handler) http.Handler { return http.TimeoutHandler(next, time.Hour, "") },
}

// A race is a former holder's PUT, on a connection that the test drives by hand, and its successor.
type race struct {
	t       *testing.T
	server  *httptest.Server
	conn    net.Conn
	entered chan struct{}
}

// startRace returns once put is handling the former holder's request, of whose ten bytes it has been sent body.
func startRace(t *testing.T, wrap func(http.Handler) http.Handler, body string, put http.HandlerFunc) *race {
	r := &race{t: t, entered: make(chan struct{})}
	r.server = httptest.NewServer(wrap(durable(t, t.TempDir(), nil).Handler(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.Method == http.MethodPut {
			close(r.entered)
			put(w, req)
		}
	}))))
	t.Cleanup(r.server.Close)
	r.conn = expect.That(net.Dial("tcp", r.server.Listener.Addr().String())).OK(t)
	t.Cleanup(func() { r.conn.Close() })
	r.conn.SetDeadline(time.Now().Add(time.Minute))
	fmt.Fprintf(r.conn, "PUT / HTTP/1.1\r\nHost: x\r\n%s: %s\r\nContent-Length: 10\r\n\r\n%s", fence.Header, exclusive(1), body)
	<-r.entered
	return r
}

func (r *race) admitSuccessor() {
	r.t.Helper()
	expect.Equal(r.t, expect.That(send(r.server, http.MethodGet, exclusive(2).String(), nil)).OK(r.t), http.StatusOK)
}

// answer returns the status of the former holder's request, or an error if the response is not whole.
func (r *race) answer() (int, error) {
	response, err := http.ReadResponse(bufio.NewReader(r.conn), nil)
	if err != nil {
		return 0, err
	}
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, err
}

func behindEach(t *testing.T, names []string, test func(*testing.T, func(http.Handler) http.Handler)) {
	t.Parallel()
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, middleware[name])
		})
	}
}

const wholeBody = "0123456789"

func TestOvertakenWriteIsNotAcknowledged(t *testing.T) {
	behindEach(t, []string{"none", "wrapped writer", "TimeoutHandler"}, func(t *testing.T, wrap func(http.Handler) http.Handler) {
		for _, giveUp := range []func(http.ResponseWriter){
			func(http.ResponseWriter) {},
			func(w http.ResponseWriter) { w.WriteHeader(http.StatusOK) }, // as frameworks do for a silent handler
		} {
			r := startRace(t, wrap, wholeBody, func(w http.ResponseWriter, req *http.Request) {
				w.Header().Set("Content-Encoding", "gzip")
				<-req.Context().Done()
				giveUp(w)
			})
			r.admitSuccessor()
			expect.Equal(t, expect.That(r.answer()).OK(t), http.StatusConflict)
		}
	})
}

func TestResponseThatIsCutShortDoesNotLookWhole(t *testing.T) {
	behindEach(t, []string{"none", "wrapped writer", "recovery", "TimeoutHandler"}, func(t *testing.T, wrap func(http.Handler) http.Handler) {
		begun := make(chan struct{})
		r := startRace(t, wrap, wholeBody, func(w http.ResponseWriter, req *http.Request) {
			io.WriteString(w, "the first half")
			close(begun)
			<-req.Context().Done()
		})
		<-begun
		r.admitSuccessor()
		if status, err := r.answer(); err == nil {
			t.Errorf("the former holder got a whole response, with status %d", status)
		}
	})
}

func TestHolderThatStopsSendingDoesNotKeepItsSuccessorOut(t *testing.T) {
	behindEach(t, []string{"none", "wrapped writer", "expired context", "TimeoutHandler"}, func(t *testing.T, wrap func(http.Handler) http.Handler) {
		read := make(chan error, 1)
		r := startRace(t, wrap, wholeBody[:4], func(_ http.ResponseWriter, req *http.Request) {
			defer req.Body.Close()
			_, err := io.ReadAll(req.Body)
			read <- err
		})
		r.admitSuccessor()
		expect.Equal(t, <-read != nil, true)

		io.WriteString(r.conn, wholeBody[4:]) // it wakes
		if status, err := r.answer(); err == nil && status != http.StatusConflict {
			t.Errorf("the former holder got status %d", status)
		}
	})
}

func TestHolderThatStopsReceivingDoesNotKeepItsSuccessorOut(t *testing.T) {
	behindEach(t, []string{"none", "wrapped writer", "expired context"}, func(t *testing.T, wrap func(http.Handler) http.Handler) {
		r := startRace(t, wrap, wholeBody, func(w http.ResponseWriter, _ *http.Request) {
			w.Write(make([]byte, 64<<20)) // more than the sockets hold
		})
		expect.That(r.conn.Read(make([]byte, 1))).OK(t)
		r.admitSuccessor()
	})
}

func TestHijackedConnectionIsClosedForASuccessor(t *testing.T) {
	t.Parallel()
	hijacked := make(chan error, 1)
	r := startRace(t, middleware["none"], wholeBody, func(w http.ResponseWriter, _ *http.Request) {
		conn, _, err := w.(http.Hijacker).Hijack()
		hijacked <- err
		if err == nil {
			defer conn.Close()
			io.Copy(io.Discard, conn)
		}
	})
	expect.Is(t, <-hijacked, nil)
	r.admitSuccessor()
}

func TestRequestThatIsNotOvertakenPassesUnchanged(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(durable(t, t.TempDir(), nil).Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if len(body) == 0 {
			defer func() { http.Error(w, fmt.Sprint(recover()), http.StatusTeapot) }()
			w.WriteHeader(0) // which panics
		}
		w.Header().Set("Trailer", "Done")
		w.WriteHeader(http.StatusCreated)
		w.(http.Flusher).Flush()
		w.Write(body)
		w.Header().Set("Done", "yes")
	})))
	defer server.Close()
	sent := strings.Repeat(wholeBody, 100_000)
	request := expect.That(http.NewRequest(http.MethodPut, server.URL, strings.NewReader(sent))).OK(t)
	fence.Attach(request, exclusive(1))
	response := expect.That(server.Client().Do(request)).OK(t)
	defer response.Body.Close()
	echoed := expect.That(io.ReadAll(response.Body)).OK(t)
	expect.Equal(t, fmt.Sprint(response.StatusCode, string(echoed) == sent, response.Trailer["Done"]), "201 true [yes]")

	expect.Equal(t, expect.That(send(server, http.MethodPut, exclusive(1).String(), nil)).OK(t), http.StatusTeapot)
}

// Over HTTP/2 the server resets the one stream, where over HTTP/1 it closes the connection.
func TestResponseThatIsCutShortDoesNotLookWholeOverHTTP2(t *testing.T) {
	behindEach(t, []string{"none", "wrapped writer", "recovery"}, func(t *testing.T, wrap func(http.Handler) http.Handler) {
		begun, result := make(chan struct{}), make(chan error, 1)
		server := httptest.NewUnstartedServer(wrap(durable(t, t.TempDir(), nil).Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut {
				w.WriteHeader(http.StatusOK)
				close(begun)
				<-r.Context().Done()
			}
		}))))
		server.EnableHTTP2 = true
		server.StartTLS()
		defer server.Close()
		go func() {
			_, err := send(server, http.MethodPut, exclusive(1).String(), nil)
			result <- err
		}()
		<-begun
		expect.Equal(t, expect.That(send(server, http.MethodGet, exclusive(2).String(), nil)).OK(t), http.StatusOK)
		expect.Equal(t, <-result != nil, true)
	})
}

// A response whose length is declared needs nothing more to look whole, once all of it has left the server's buffers.
func TestResponseOfKnownLengthIsNotWholeUntilItsHandlerReturns(t *testing.T) {
	behindEach(t, []string{"none", "wrapped writer", "recovery"}, func(t *testing.T, wrap func(http.Handler) http.Handler) {
		for _, response := range []struct {
			status, size int
			flush        bool
		}{{200, 3000, false}, {200, 100_000, false}, {200, 1, true}, {200, 0, true}, {204, 0, true}} {
			written := make(chan struct{})
			r := startRace(t, wrap, wholeBody, func(w http.ResponseWriter, req *http.Request) {
				if response.status == http.StatusOK {
					w.Header().Set("Content-Length", fmt.Sprint(response.size))
				}
				w.WriteHeader(response.status)
				w.Write(make([]byte, response.size))
				if response.flush {
					w.(http.Flusher).Flush()
				}
				close(written)
				<-req.Context().Done()
			})
			answered := make(chan error)
			go func() {
				_, err := r.answer()
				answered <- err
			}()
			<-written
			r.admitSuccessor()
			if <-answered == nil {
				t.Errorf("the former holder got the whole of the response %+v", response)
			}
		}
	})
}

func TestResponseOfKnownLengthArrivesWholeIfItIsNotOvertaken(t *testing.T) {
	t.Parallel()
	for _, size := range []int{0, 1, 3000, 32 << 10, 100_000} {
		r := startRace(t, middleware["none"], wholeBody, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", fmt.Sprint(size))
			if n, err := w.Write(make([]byte, size)); n != size || err != nil {
				t.Errorf("it wrote %d of %d bytes: %v", n, size, err)
			}
			w.(http.Flusher).Flush()
		})
		expect.Equal(t, expect.That(r.answer()).OK(t), http.StatusOK)
	}
}

// ask sends a request as the first holder, and returns the status and length of the body, or an error if the response is not whole.
func ask(server *httptest.Server, method, protocol string) (string, error) {
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		return "", err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(time.Minute))
	fmt.Fprintf(conn, "%s /first %s\r\nHost: x\r\n%s: %s\r\n\r\n", method, protocol, fence.Header, exclusive(1))
	response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: method})
	if err != nil {
		return "", err
	}
	size, err := io.Copy(io.Discard, response.Body)
	return fmt.Sprint(response.StatusCode, size), err
}

// The header is all of the answer to HEAD, and a body that is not in chunks ends when its connection closes.
func TestResponseThatNeedsNoEndingIsNotWholeIfItIsOvertaken(t *testing.T) {
	behindEach(t, []string{"none", "wrapped writer", "recovery"}, func(t *testing.T, wrap func(http.Handler) http.Handler) {
		for _, c := range []struct{ method, protocol, encoding string }{
			{"HEAD", "HTTP/1.1", ""}, {"GET", "HTTP/1.0", ""}, {"PUT", "HTTP/1.0", ""}, {"PUT", "HTTP/1.1", "identity"},
		} {
			written, answered := make(chan struct{}), make(chan string)
			server := httptest.NewServer(wrap(durable(t, t.TempDir(), nil).Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != "/first" {
					return
				}
				if c.encoding != "" {
					w.Header().Set("Transfer-Encoding", c.encoding)
				}
				w.Write(make([]byte, 10_000))
				w.(http.Flusher).Flush()
				close(written)
				<-r.Context().Done()
			}))))
			t.Cleanup(server.Close)
			go func() {
				answer, err := ask(server, c.method, c.protocol)
				if err != nil {
					answer = "broken"
				}
				answered <- answer
			}()
			<-written
			expect.Equal(t, expect.That(send(server, http.MethodPut, exclusive(2).String(), nil)).OK(t), http.StatusOK)
			if answer := <-answered; answer != "broken" && !strings.HasPrefix(answer, "409") {
				t.Errorf("%v: the former holder got the status and length %s", c, answer)
			}
		}
	})
}

// A lengthRemover drops the declared length, as the writers of middleware that rewrites bodies do.
type lengthRemover struct{ http.ResponseWriter }

func (w lengthRemover) WriteHeader(status int) {
	w.Header().Del("Content-Length")
	w.ResponseWriter.WriteHeader(status)
}

func TestLongResponseOverHTTP10IsNotWholeThoughMiddlewareRemovesItsLength(t *testing.T) {
	t.Parallel()
	written, answered := make(chan struct{}), make(chan string)
	fenced := durable(t, t.TempDir(), nil).Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/first" {
			return
		}
		w.Header().Set("Content-Length", fmt.Sprint(9<<20))
		w.WriteHeader(http.StatusOK)
		w.Write(make([]byte, 100_000))
		close(written)
		<-r.Context().Done()
	}))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fenced.ServeHTTP(lengthRemover{w}, r) }))
	t.Cleanup(server.Close)
	go func() {
		answer, err := ask(server, http.MethodPut, "HTTP/1.0")
		answered <- fmt.Sprint(answer, err)
	}()
	<-written
	expect.Equal(t, expect.That(send(server, http.MethodPut, exclusive(2).String(), nil)).OK(t), http.StatusOK)
	if answer := <-answered; !strings.HasPrefix(answer, "409") {
		t.Errorf("the former holder got the status and length %s", answer)
	}
}

// The server drops a declared length in favour of an encoding, though HTTP/1.0 has none.
func TestLongResponseOverHTTP10IsNotWholeThoughItsHandlerAsksForChunks(t *testing.T) {
	t.Parallel()
	written, answered := make(chan struct{}), make(chan string)
	server := httptest.NewServer(durable(t, t.TempDir(), nil).Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/first" {
			return
		}
		w.Header().Set("Content-Length", fmt.Sprint(9<<20))
		w.Header().Set("Transfer-Encoding", "chunked")
		w.Write(make([]byte, 100_000))
		close(written)
		<-r.Context().Done()
	})))
	t.Cleanup(server.Close)
	go func() {
		answer, err := ask(server, http.MethodPut, "HTTP/1.0")
		if err != nil {
			answer = "broken"
		}
		answered <- answer
	}()
	<-written
	expect.Equal(t, expect.That(send(server, http.MethodPut, exclusive(2).String(), nil)).OK(t), http.StatusOK)
	expect.Equal(t, <-answered, "broken")
}

func TestHeldResponseArrivesIfItIsNotOvertaken(t *testing.T) {
	t.Parallel()
	const tooLong = 8<<20 + 1
	for _, c := range []struct {
		method, protocol string
		size             int
		declared         bool
		want             string
	}{
		{"HEAD", "HTTP/1.1", tooLong, false, "201 0"},
		{"PUT", "HTTP/1.0", 0, false, "201 0"},
		{"PUT", "HTTP/1.0", 100_000, false, "201 100000"},
		{"GET", "HTTP/1.0", 100_000, true, "201 100000"},
		{"GET", "HTTP/1.0", tooLong, true, "201 8388609"},
		{"GET", "HTTP/1.0", tooLong, false, "505 "},
	} {
		server := httptest.NewServer(durable(t, t.TempDir(), nil).Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if c.declared {
				w.Header().Set("Content-Length", fmt.Sprint(c.size))
			}
			w.WriteHeader(http.StatusCreated)
			w.(http.Flusher).Flush()
			w.Write(make([]byte, c.size))
			w.WriteHeader(http.StatusTeapot) // too late
		})))
		t.Cleanup(server.Close)
		if got := expect.That(ask(server, c.method, c.protocol)).OK(t); !strings.HasPrefix(got, c.want) {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestResponseIsWholeIfItsHandlerThenHijacksTheConnection(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(durable(t, t.TempDir(), nil).Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "5")
		io.WriteString(w, "whole")
		w.(http.Flusher).Flush()
		if conn, _, err := w.(http.Hijacker).Hijack(); err == nil {
			conn.Close()
		}
	})))
	defer server.Close()
	request := expect.That(http.NewRequest(http.MethodPut, server.URL, nil)).OK(t)
	fence.Attach(request, exclusive(1))
	response := expect.That(server.Client().Do(request)).OK(t)
	defer response.Body.Close()
	expect.Equal(t, string(expect.That(io.ReadAll(response.Body)).OK(t)), "whole")
}

// httputil.ReverseProxy panics with http.ErrAbortHandler whenever it is interrupted.
func TestOvertakenHandlerThatPanicsIsNotAcknowledged(t *testing.T) {
	behindEach(t, []string{"none", "recovery", "TimeoutHandler"}, func(t *testing.T, wrap func(http.Handler) http.Handler) {
		for _, value := range []any{http.ErrAbortHandler, "a bug in the handler"} {
			for _, begins := range []bool{true, false} {
				waiting := make(chan struct{})
				r := startRace(t, wrap, wholeBody, func(w http.ResponseWriter, req *http.Request) {
					if begins {
						io.WriteString(w, "the first half")
					}
					close(waiting)
					<-req.Context().Done()
					panic(value)
				})
				<-waiting
				r.admitSuccessor()
				status, err := r.answer()
				if begins && err == nil || !begins && status != http.StatusConflict {
					t.Errorf("after a panic with %q (response begun: %v) the answer is %d, %v", value, begins, status, err)
				}
			}
		}
	})
}

func TestPanicOfAHandlerThatIsNotOvertakenIsPassedOn(t *testing.T) {
	r := startRace(t, middleware["recovery"], wholeBody, func(http.ResponseWriter, *http.Request) { panic("a bug in the handler") })
	expect.Equal(t, expect.That(r.answer()).OK(t), http.StatusInternalServerError)
}

func TestEmptyResponseThatWasFlushedArrivesIfItsHandlerThenHijacks(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(durable(t, t.TempDir(), nil).Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "0")
		w.(http.Flusher).Flush()
		if conn, _, err := w.(http.Hijacker).Hijack(); err == nil {
			conn.Close()
		}
	})))
	defer server.Close()
	request := expect.That(http.NewRequest(http.MethodPut, server.URL, nil)).OK(t)
	fence.Attach(request, exclusive(1))
	response := expect.That(server.Client().Do(request)).OK(t)
	defer response.Body.Close()
	expect.Equal(t, response.StatusCode, http.StatusOK)
}
