package caller

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"

	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// CallParts is the most parts that a request's message may have (pb.CheckParts), unless its
	// handler calls Expect. An operation has two within it.
	CallParts = 4 * pb.MaxOps

	// A body's bytes are held in a buffer that doubles as it grows, decoded, and encoded again
	// for the proxy. A response's are held encoded, and as the message that they were made from.
	bodyCopies     = 4
	responseCopies = 2

	// messageSteps is the work of passing one message of a stream on to the proxy.
	messageSteps = 2
)

type meteredHandler struct{ next http.Handler }

func (h meteredHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c := r.Context().Value(connKey{}).(*meteredConn)
	stream := r.ProtoMajor == 2 && !c.streams.http1 // and so it was charged by Read
	if !stream {
		if !c.awaitLimiter(1, 0) {
			panic(http.ErrAbortHandler) // the connection is closed, and package http may have read further requests ahead
		}
		c.memory.Add(requestBytes)
		c.open.Add(1)
	}
	defer c.open.Add(-1)
	defer c.memory.Add(-requestBytes)
	body := &MeteredBody{ReadCloser: r.Body, conn: c, maxParts: CallParts}
	defer body.end()
	if c.stranger {
		w.Header().Set("Connection", "close") // before its time runs out in the middle of a request
	}
	if !r.ProtoAtLeast(1, 1) && c.http10.found.Load() {
		w.Header().Set("Connection", "close") // the rest of its body must not be taken for a request (RFC 9112, section 6.1)
		http.Error(w, errEncodedHTTP10.Error(), http.StatusBadRequest)
		return
	}

	if r.Trailer == nil && r.TransferEncoding != nil {
		r.Trailer = http.Header{} // so that copies of the request see the trailers that were not announced
	}
	r = r.WithContext(context.WithValue(r.Context(), bodyKey{}, body))
	r.Body, r.TLS = body, c.tls
	out := meteredWriter{w, c}
	h.next.ServeHTTP(out, r)
	if stream {
		out.Flush() // or the stream would wait for a caller that does not read, and not be charged
	}
}

type bodyKey struct{}

// A MeteredBody is a request's body, charged for the most that what has been read of it could
// take once decoded. The methods of a nil MeteredBody, other than Read and Close, do nothing.
type MeteredBody struct {
	io.ReadCloser
	conn *meteredConn

	mu       sync.Mutex
	maxParts int
	bytes    int // read and not yet consumed
	held     int // by the handler
	charged  int
	ended    bool // the handler has returned, though a goroutine of its own may still read
}

// BodyOf returns the body of the request that has this context, or nil if it is not metered.
func BodyOf(ctx context.Context) *MeteredBody {
	body, _ := ctx.Value(bodyKey{}).(*MeteredBody)
	return body
}

func (b *MeteredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.change(func() { b.bytes += n })
	return n, err
}

// Expect says how many parts one message of the body may have.
func (b *MeteredBody) Expect(maxParts int) { b.change(func() { b.maxParts = maxParts }) }

// Hold charges for so many more bytes that the handler keeps until it returns, or for fewer if bytes is negative.
// If they are too many the connection is closed, and the request's context ends.
func (b *MeteredBody) Hold(bytes int) { b.change(func() { b.held += bytes }) }

// Consumed says that nothing is left of the messages read so far. A handler of a long stream calls it after each.
// One frame of HTTP/2 can hold thousands of messages, so it waits until the caller may send another.
func (b *MeteredBody) Consumed() {
	b.change(func() { b.bytes = 0 })
	if b != nil {
		b.conn.awaitLimiter(0, messageSteps) // if the connection is closed, the body soon ends
	}
}

func (b *MeteredBody) end() { b.change(func() { b.ended = true }) }

func (b *MeteredBody) change(f func()) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
	due := 0
	if !b.ended {
		due = b.held + bodyCopies*b.bytes + pb.PartBytes*min(b.bytes/2, b.maxParts)
	}
	b.conn.memory.Add(due - b.charged)
	b.charged = due
}

// A meteredWriter charges for a response's bytes while the caller has yet to take them.
type meteredWriter struct {
	http.ResponseWriter
	conn *meteredConn
}

func (w meteredWriter) Write(p []byte) (int, error) {
	w.conn.memory.Add(responseCopies * len(p))
	defer w.conn.memory.Add(-responseCopies * len(p))
	if !w.conn.awaitLimiter(0, 1+len(p)/writtenBytesPerStep) {
		return 0, net.ErrClosed
	}
	return w.ResponseWriter.Write(p)
}

// Flush implements http.Flusher, as streams need.
func (w meteredWriter) Flush() { w.ResponseWriter.(http.Flusher).Flush() }

// Unwrap is for http.ResponseController.
func (w meteredWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
