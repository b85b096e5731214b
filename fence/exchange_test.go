package fence_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/fence"
	"github.com/tallowmere/bastion/internal/test/expect"
)

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func fencedPut(body io.Reader) *http.Request {
	r := httptest.NewRequest(http.MethodPut, "/", body)
	fence.Attach(r, exclusive(1))
	return r
}

// A Read may write to the response's header, as that of http.MaxBytesReader does.
func TestHeaderIsLeftAloneWhileAnAbandonedReadRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, w, proceed := durable(t, t.TempDir(), nil), httptest.NewRecorder(), make(chan struct{})
		body := readerFunc(func([]byte) (int, error) {
			<-proceed
			return 0, io.EOF
		})
		go g.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			kept := w.Header()
			io.Copy(io.Discard, r.Body)
			kept.Set("Late", "yes")
		})).ServeHTTP(w, fencedPut(body))
		synctest.Wait()
		expect.Is(t, g.Read(t.Context(), exclusive(2), nothing), nil)
		synctest.Wait()
		if len(w.Header()) > 0 {
			t.Errorf("the header became %v during the read", w.Header())
		}
		close(proceed)
		synctest.Wait()
		expect.Equal(t, w.Code, http.StatusConflict)
	})
}

// A slowWriter reads its header only once it may proceed.
type slowWriter struct {
	*httptest.ResponseRecorder
	proceed <-chan struct{}
}

func (w slowWriter) WriteHeader(status int) {
	<-w.proceed
	w.ResponseRecorder.WriteHeader(status)
}

func TestKeptHeaderIsNotTheOneThatAnAbandonedWriteReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, w, proceed := durable(t, t.TempDir(), nil), httptest.NewRecorder(), make(chan struct{})
		go func() {
			defer func() { expect.Equal(t, recover(), any(http.ErrAbortHandler)) }()
			g.Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				kept := w.Header()
				kept.Set("Step", "early")
				w.WriteHeader(http.StatusOK)
				kept.Set("Step", "late")
			})).ServeHTTP(slowWriter{w, proceed}, fencedPut(nil))
		}()
		synctest.Wait()
		expect.Is(t, g.Read(t.Context(), exclusive(2), nothing), nil)
		synctest.Wait()
		expect.Equal(t, w.Header().Get("Step"), "early")
		close(proceed)
	})
}

func TestHandlersHeaderIsMergedWithThatOfMiddleware(t *testing.T) {
	t.Parallel()
	for _, respond := range []func(http.ResponseWriter){func(http.ResponseWriter) {}, func(w http.ResponseWriter) { w.Write([]byte("x")) }} {
		w := httptest.NewRecorder()
		w.Header().Set("Kept", "outer")
		w.Header().Set("Removed", "outer")
		body := readerFunc(func([]byte) (int, error) {
			w.Header().Set("Connection", "close")
			return 0, io.EOF
		})
		durable(t, t.TempDir(), nil).Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			w.Header().Add("Kept", "inner")
			w.Header().Del("Removed")
			w.Header()["Content-Type"] = nil // which keeps the server from guessing one
			respond(w)
		})).ServeHTTP(w, fencedPut(body))
		expect.Equal(t, w.Result().Header, http.Header{"Kept": {"outer", "inner"}, "Connection": {"close"}, "Content-Type": nil})
	}
}

// The body of a request over HTTP/2 is such a pipe.
func TestClosingTheBodyEndsAReadThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body, sender := io.Pipe()
		defer sender.Close()
		w := httptest.NewRecorder()
		go durable(t, t.TempDir(), nil).Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			stopped := make(chan struct{})
			go func() {
				defer close(stopped)
				io.Copy(io.Discard, r.Body)
			}()
			time.Sleep(time.Second)
			r.Body.Close()
			<-stopped
			w.WriteHeader(http.StatusInsufficientStorage)
		})).ServeHTTP(w, fencedPut(body))
		time.Sleep(time.Minute)
		synctest.Wait()
		expect.Equal(t, w.Code, http.StatusInsufficientStorage)
	})
}

func TestHijackThatCannotSucceedCompletesNoResponse(t *testing.T) {
	t.Parallel()
	for _, minor := range []int{0, 1} {
		recorder, r := httptest.NewRecorder(), fencedPut(nil)
		r.ProtoMinor = minor
		durable(t, t.TempDir(), nil).Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if minor == 1 {
				w.Header().Set("Content-Length", "5")
			}
			io.WriteString(w, "whole")
			_, _, err := w.(http.Hijacker).Hijack()
			expect.Is(t, err, http.ErrNotSupported)
			expect.Equal(t, recorder.Body.String() == "whole", false)
		})).ServeHTTP(recorder, r)
		expect.Equal(t, recorder.Body.String(), "whole")
	}
}
