package fence

import (
	"errors"
	"net/http"
	"reflect"
)

// Some responses look whole wherever they are broken off. The header is all of the answer to HEAD, and
// in HTTP/1.0 a body of unknown length ends when the connection closes. No part of
// such a response is passed on until its handler has returned without being overtaken.

// maxHeld bounds the body of a held response.
const maxHeld = 8 << 20

// errTooLongToHold is the answer to a request whose response could be neither held nor safely begun.
var errTooLongToHold = errors.New("the request has run, but a response of over 8 MiB needs HTTP/1.1, or a declared length and no middleware that wraps the writer")

// mustHold reports whether the response to r, which begins with header, is to be held.
// Over HTTP/1.0 a declared length makes it safe to send to w only if no middleware can remove that, as one that compresses does.
func mustHold(w http.ResponseWriter, r *http.Request, header http.Header) bool {
	return r.Method == http.MethodHead || !r.ProtoAtLeast(1, 1) && (declaredLength(header) <= maxHeld || !isServersOwn(w))
}

// isServersOwn reports whether w is the writer that net/http made. Any method by which to ask could be a wrapper's too.
func isServersOwn(w http.ResponseWriter) bool {
	t := reflect.TypeOf(w)
	return t.Kind() == reflect.Pointer && t.Elem().PkgPath() == "net/http" && t.Elem().Name() == "response"
}

// A heldResponse is what a handler has written. Its header is already in the server's writer.
type heldResponse struct {
	isHead  bool
	status  int // zero if the handler gave none before its body
	body    []byte
	flushed bool
	err     error // errTooLongToHold, or nil
}

func (h *heldResponse) write(p []byte) (int, error) {
	room := maxHeld - len(h.body)
	if len(p) > room && !h.isHead {
		h.err = errTooLongToHold
	}
	if h.err != nil {
		return 0, h.err
	}
	h.body = append(h.body, p[:min(len(p), room)]...) // the server infers a type and a length even for HEAD
	return len(p), nil
}

// sendTo may wait for the peer.
func (h *heldResponse) sendTo(w http.ResponseWriter) {
	if h.status != 0 {
		w.WriteHeader(h.status)
	}
	if len(h.body) > 0 {
		_, _ = w.Write(h.body) // it fails only if the peer has gone, or the response may have no such body
	}
	if h.flushed {
		_ = http.NewResponseController(w).Flush() // so that the server infers no length from the start of a stream
	}
}
