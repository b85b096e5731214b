package fence

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"strconv"
	"time"
)

// chunkSize bounds the bytes that one transfer copies.
const chunkSize = 32 << 10

// An exchange stands between a handler and its peer, so that the handler stops
// waiting for that peer when its request is overtaken.
//
// A deadline on the connection cannot do that, because middleware often hides the
// connection. So each call that can block, a transfer, runs in a goroutine of its
// own, on a buffer of its own, and the handler is free to go on without it.
type exchange struct {
	w         http.ResponseWriter
	request   *http.Request
	overtaken context.Context
	in, out   direction
	closing   direction // for the body's Close, which may be meant to end a Read
	// header is the handler's own, since a transfer that it has left may be using that of w.
	// published is what header was when its changes were last copied there.
	header, published http.Header
	// responding is set once w has been given a final status or any of a body.
	responding bool
	// A response of known length is whole as soon as its last byte is sent, and the server may send
	// what it has been given at any time. So that byte is withheld until the handler has returned.
	// unwritten counts the bytes that the handler has yet to write, and is negative if the length is unknown.
	unwritten int64
	withheld  []byte
	// held is set, and responding is not, once the handler has begun a response for which mustHold is true.
	held *heldResponse
	// disarm, if the connection was hijacked, cancels its closing for a successor.
	disarm func() bool
}

// A direction carries one transfer at a time.
type direction struct {
	busy   chan struct{} // full while a transfer runs, even one that the handler has left
	buffer []byte
}

func newExchange(w http.ResponseWriter) *exchange {
	return &exchange{w: w, in: newDirection(), out: newDirection(), closing: newDirection(), header: w.Header().Clone(), published: w.Header().Clone()}
}

func newDirection() direction { return direction{busy: make(chan struct{}, 1)} }

// serve runs next, and fails with errOvertaken if a successor came before it returned.
func (x *exchange) serve(next http.Handler, r *http.Request, overtaken context.Context) error {
	x.request, x.overtaken = r, overtaken
	if r.Body != nil && r.Body != http.NoBody {
		r.Body = requestBody{x, r.Body}
	}
	x.call(next, r)
	if x.disarm != nil {
		x.disarm()
	}
	err := x.failure()
	if err == nil && x.held == nil {
		x.publishHeader() // for trailers, and for a handler that wrote nothing
	}
	return err
}

// call runs next. If that panics once the exchange has failed, as httputil.ReverseProxy does, it is taken to have
// returned. Otherwise middleware might recover, and the server would finish the response as if it were whole.
func (x *exchange) call(next http.Handler, r *http.Request) {
	defer func() {
		if x.failure() != nil {
			logPanic(r, recover())
		}
	}()
	next.ServeHTTP(x, r)
}

// failure returns why the handler's response must not be completed, or nil.
func (x *exchange) failure() error {
	if cause := context.Cause(x.overtaken); cause != nil {
		return fmt.Errorf("%w: %w", errOvertaken, cause)
	}
	if x.held != nil {
		return x.held.err
	}
	return nil
}

// logPanic reports a recovered value, if any, as the server would have done.
func logPanic(r *http.Request, value any) {
	err, _ := value.(error)
	if value == nil || errors.Is(err, http.ErrAbortHandler) {
		return
	}
	logger := log.Default()
	server, ok := r.Context().Value(http.ServerContextKey).(*http.Server)
	if ok && server.ErrorLog != nil {
		logger = server.ErrorLog
	}
	logger.Printf("fence: panic serving %s: %v\n%s", r.RemoteAddr, value, debug.Stack())
}

// finish completes the response of a handler that was not overtaken. It may wait for the peer.
func (x *exchange) finish() {
	if x.held != nil {
		x.held.sendTo(x.w)
	}
	if x.withheld != nil {
		_, _ = x.w.Write(x.withheld) // it fails only if the peer has gone
	}
}

// awaitTransfers waits for those that an overtaken handler left running, since
// net/http forbids using a request or its writer once the outermost handler returns.
func (x *exchange) awaitTransfers() {
	if x.overtaken == nil || x.overtaken.Err() == nil {
		return
	}
	// Where middleware hides the connection the deadlines fail, and the wait lasts
	// until the peer wakes or goes, or the server's own timeouts end it.
	conn := http.NewResponseController(x.w)
	if len(x.in.busy) > 0 || len(x.closing.busy) > 0 {
		_ = conn.SetReadDeadline(time.Now())
	}
	if len(x.out.busy) > 0 {
		_ = conn.SetWriteDeadline(time.Now())
	}
	x.in.busy <- struct{}{}
	x.closing.busy <- struct{}{}
	x.out.busy <- struct{}{}
}

// transfer runs op, and waits until it returns or the request is overtaken. Only
// if it returns nil has op finished. A panic in op is passed on to the handler.
func (x *exchange) transfer(d *direction, op func()) error {
	if x.overtaken.Err() != nil {
		return context.Cause(x.overtaken)
	}
	select {
	case d.busy <- struct{}{}:
	case <-x.overtaken.Done():
		return context.Cause(x.overtaken)
	}
	finished := make(chan any, 1)
	go func() {
		defer func() {
			<-d.busy
			finished <- recover()
		}()
		op()
	}()
	select {
	case panicked := <-finished:
		if panicked != nil {
			panic(panicked)
		}
		return nil
	case <-x.overtaken.Done():
		return context.Cause(x.overtaken)
	}
}

// chunk returns the direction's buffer, with room for up to n bytes.
func (d *direction) chunk(n int) []byte {
	n = min(n, chunkSize)
	if len(d.buffer) < n {
		d.buffer = make([]byte, n)
	}
	return d.buffer[:n]
}

// holds reports whether the final response, which the handler begins or continues, is to go to x.held.
func (x *exchange) holds() bool {
	if x.overtaken.Err() != nil || x.responding {
		return false
	}
	if x.held == nil && mustHold(x.w, x.request, x.header) {
		x.publishHeader()
		x.held = &heldResponse{isHead: x.request.Method == http.MethodHead}
	}
	return x.held != nil
}

// respond is transfer for an op that begins or continues the final response.
func (x *exchange) respond(op func() error) error {
	if x.overtaken.Err() != nil {
		return context.Cause(x.overtaken)
	}
	if !x.responding {
		x.publishHeader()
		x.unwritten = declaredLength(x.header)
		// With neither chunks nor a length, a body that is broken off looks whole. "identity" asks
		// for no chunks. HTTP/1.0 has none, and any other encoding makes the server drop the length.
		if x.w.Header().Get("Transfer-Encoding") == "identity" || !x.request.ProtoAtLeast(1, 1) {
			x.w.Header().Del("Transfer-Encoding")
		}
	}
	x.responding = true
	var opErr error
	if err := x.transfer(&x.out, func() { opErr = op() }); err != nil {
		return err
	}
	return opErr
}

// declaredLength returns -1 if the header declares no length.
func declaredLength(header http.Header) int64 {
	length, err := strconv.ParseInt(header.Get("Content-Length"), 10, 64)
	if err != nil {
		return -1
	}
	return length
}

// Header implements http.ResponseWriter.
func (x *exchange) Header() http.Header { return x.header }

// publishHeader copies only what the handler has changed, since middleware may have made changes too.
func (x *exchange) publishHeader() {
	outer, current := x.w.Header(), x.header.Clone()
	for key := range x.published {
		if _, kept := current[key]; !kept {
			delete(outer, key)
		}
	}
	for key, values := range current {
		if before, known := x.published[key]; !known || !slices.Equal(before, values) {
			outer[key] = slices.Clone(values)
		}
	}
	x.published = current
}

// WriteHeader implements http.ResponseWriter.
func (x *exchange) WriteHeader(status int) {
	if x.held != nil {
		return // the status has been given, or implied
	}
	informational := !x.responding && status >= 100 && status < 200 && status != http.StatusSwitchingProtocols
	if !informational && x.holds() {
		x.held.status = status
		return
	}
	bodiless := !x.responding && (status == http.StatusNoContent || status == http.StatusNotModified)
	err := x.respond(func() error {
		if bodiless {
			x.unwritten = 0
		}
		x.w.WriteHeader(status)
		return nil
	})
	if informational && err == nil {
		x.responding = false // the final header is still to come
	}
}

// Write implements http.ResponseWriter.
func (x *exchange) Write(p []byte) (written int, err error) {
	if x.holds() {
		return x.held.write(p)
	}
	for x.overtaken.Err() == nil { // or a transfer that was left may still be using the buffer
		chunk := x.out.chunk(len(p) - written)
		copy(chunk, p[written:])
		err := x.respond(func() error { return x.writeChunk(chunk) })
		if err != nil {
			return written, err
		}
		written += len(chunk)
		if written == len(p) {
			return written, nil
		}
	}
	return written, context.Cause(x.overtaken)
}

// writeChunk passes on all of a chunk but the last byte of the response. Only a transfer calls it.
func (x *exchange) writeChunk(chunk []byte) error {
	size := int64(len(chunk))
	if size > 0 && x.withheld != nil {
		return http.ErrContentLength
	}
	var last []byte
	if size > 0 && size == x.unwritten {
		chunk, last = chunk[:size-1], []byte{chunk[size-1]}
	}
	if _, err := x.w.Write(chunk); err != nil || size == 0 {
		return err
	}
	x.unwritten, x.withheld = x.unwritten-size, last
	return nil
}

// Flush implements http.Flusher.
func (x *exchange) Flush() { _ = x.FlushError() }

// FlushError is what http.ResponseController calls to flush.
func (x *exchange) FlushError() error {
	if x.holds() {
		x.held.flushed = true
		return nil
	}
	impliesStatus := !x.responding
	return x.respond(func() error {
		if x.unwritten == 0 && x.withheld == nil {
			if impliesStatus {
				x.w.WriteHeader(http.StatusOK) // which sends nothing, but gives a hijack a header to send
			}
			return nil // there is no body, so the header would be the whole response
		}
		return http.NewResponseController(x.w).Flush()
	})
}

// Hijack implements http.Hijacker. The connection is closed if a successor comes before the handler returns.
// What has been withheld is sent first, since nothing can be added once the handler has the connection.
func (x *exchange) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	if x.overtaken.Err() != nil {
		return nil, nil, context.Cause(x.overtaken)
	}
	if !x.canHijack() { // and so what is withheld must stay so
		return nil, nil, http.ErrNotSupported
	}
	if last := x.withheld; last != nil {
		x.withheld = nil
		if err := x.transfer(&x.out, func() { writeAndFlush(x.w, last) }); err != nil {
			return nil, nil, err
		}
	}
	if held := x.held; held != nil { // as when CONNECT has been accepted
		x.held, x.responding = nil, true
		if err := x.transfer(&x.out, func() { held.sendTo(x.w) }); err != nil {
			return nil, nil, err
		}
	}
	conn, buffered, err := http.NewResponseController(x.w).Hijack()
	if err == nil {
		x.responding = true
		x.disarm = context.AfterFunc(x.overtaken, func() { _ = conn.Close() })
	}
	return conn, buffered, err
}

// canHijack looks for a Hijacker as http.ResponseController does. Middleware may have the method even over HTTP/2, where it fails.
func (x *exchange) canHijack() bool {
	for w := x.w; ; {
		switch outer := w.(type) {
		case http.Hijacker:
			return x.request.ProtoMajor < 2 || x.held == nil && x.withheld == nil
		case interface{ Unwrap() http.ResponseWriter }:
			w = outer.Unwrap()
		default:
			return false
		}
	}
}

// writeAndFlush ignores errors. They mean that the peer has gone, which the handler will find on the connection.
func writeAndFlush(w http.ResponseWriter, p []byte) {
	_, _ = w.Write(p)
	_ = http.NewResponseController(w).Flush()
}

// Unwrap lets an http.ResponseController set the connection's deadlines.
func (x *exchange) Unwrap() http.ResponseWriter { return x.w }

// A requestBody is read through its exchange.
type requestBody struct {
	x    *exchange
	body io.ReadCloser
}

func (b requestBody) Read(p []byte) (int, error) {
	var n int
	var readErr error
	chunk := b.x.in.chunk(len(p))
	if err := b.x.transfer(&b.x.in, func() { n, readErr = b.body.Read(chunk) }); err != nil {
		return 0, err
	}
	return copy(p, chunk[:n]), readErr
}

// Close is a transfer too, since it reads what is left of the body.
func (b requestBody) Close() error {
	var closeErr error
	if err := b.x.transfer(&b.x.closing, func() { closeErr = b.body.Close() }); err != nil {
		return err
	}
	return closeErr
}
