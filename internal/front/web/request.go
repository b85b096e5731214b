package web

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
)

var errEncoded = errors.New("a file is stored exactly as it is sent; leave out Content-Encoding")

// A request is an HTTP request for a file, read in full and found well formed.
type request struct {
	preconditions
	principal string
	path      string
	body      []byte
	sequencer *pb.Sequencer // nil if none was given
}

func readRequest(r *http.Request) (req request, err error) {
	req = request{preconditions: preconditionsOf(r), path: strings.TrimPrefix(r.URL.Path, filesPrefix)}
	reads := r.Method == http.MethodGet || r.Method == http.MethodHead
	if reads && len(req.path) > len("//") {
		req.path = strings.TrimSuffix(req.path, "/") // the web's way to name a directory
	}
	if err := pb.CheckPath(req.path); err != nil {
		return req, err
	}
	if !reads {
		if err := checkChange(r, req.preconditions); err != nil {
			return req, err
		}
	}
	if req.sequencer, err = sequencerOf(r); err != nil {
		return req, err
	}
	if req.body, err = io.ReadAll(io.LimitReader(r.Body, bastion.MaxFileSize+1)); err != nil {
		return req, fmt.Errorf("%w: reading the body: %w", bastion.ErrInvalid, err)
	}
	if len(req.body) > bastion.MaxFileSize {
		return req, fmt.Errorf("%w: a file holds at most %d bytes", bastion.ErrTooLarge, bastion.MaxFileSize)
	}
	if !reads {
		if err := cmp.Or(checkLength(r, len(req.body)), checkDigests(r, req.body)); err != nil {
			return req, err
		}
	}
	return req, checkTrailers(r)
}

// checkLength refuses a body that is not as long as its sender said. Package http lets
// that pass over HTTP/2 if the stream ends with its headers, or if there are two lengths.
func checkLength(r *http.Request, length int) error {
	for _, text := range members(r.Header, "Content-Length") {
		if declared, err := strconv.Atoi(text); err != nil || declared != length {
			return fmt.Errorf("%w: Content-Length is %q, but the body has %d bytes", bastion.ErrInvalid, text, length)
		}
	}
	return nil
}

// headersOnly are the fields, other than those that begin with If-, that bear on what a request does.
var headersOnly = []string{sequencerHeader, cellHeader, "Range", "Content-Range", "Content-Encoding", "Content-Length", "Transfer-Encoding"}

// checkTrailers refuses a request that has a condition, or says how to read its body, after that body.
func checkTrailers(r *http.Request) error {
	for name := range r.Trailer {
		name = http.CanonicalHeaderKey(strings.TrimSpace(name)) // in a trailer, package http allows a space before the colon
		if strings.HasPrefix(name, "If-") || slices.Contains(headersOnly, name) {
			return fmt.Errorf("%w: give %s as a header, and not as a trailer", bastion.ErrInvalid, name)
		}
	}
	return nil
}

// checkChange refuses a PUT or DELETE that asks for something that we would not
// do, and that would destroy data if it were ignored. A read needs no such check:
// the whole, current file is a correct answer to Range, If-Range and If-Modified-Since.
func checkChange(r *http.Request, p preconditions) error {
	has := func(header string) bool { return r.Header.Values(header) != nil }
	encodes := func(coding string) bool { return coding != "" && !strings.EqualFold(coding, "identity") }
	switch {
	case has("Content-Range"), has("Range"):
		return fmt.Errorf("%w: a file is changed only as a whole; leave out Content-Range and Range", bastion.ErrInvalid)
	case r.Method == http.MethodPut && slices.ContainsFunc(members(r.Header, "Content-Encoding"), encodes):
		return errEncoded
	case has("If-Unmodified-Since") && p.match == nil: // If-Match takes its place (RFC 9110, section 13.1.4)
		return fmt.Errorf("%w: files have no dates; use If-Match in place of If-Unmodified-Since", bastion.ErrInvalid)
	case slices.ContainsFunc(p.noneMatch, malformed): // it would match nothing, and so guard nothing
		return fmt.Errorf("%w: If-None-Match must be * or a list of ETags with their double quotes", bastion.ErrInvalid)
	case r.Method == http.MethodPut && !r.ProtoAtLeast(1, 1) && !has("Content-Length"): // package http would take its body for empty
		return fmt.Errorf("%w: a PUT over HTTP/1.0 must have a Content-Length", bastion.ErrInvalid)
	case r.URL.RawQuery != "", r.URL.ForceQuery:
		return fmt.Errorf("%w: a change takes no query; give conditions as headers, and write a ? in a path as %%3F", bastion.ErrInvalid)
	}
	return nil
}

func sequencerOf(r *http.Request) (*pb.Sequencer, error) {
	texts := r.Header.Values(sequencerHeader)
	switch {
	case len(texts) == 0:
		return nil, nil
	case len(texts) > 1:
		return nil, fmt.Errorf("%w: give only one %s", bastion.ErrInvalid, sequencerHeader)
	}
	return pb.ParseSequencer(texts[0])
}

// members returns the comma-separated values of a header, or nil if it is not there.
func members(h http.Header, name string) (all []string) {
	for _, line := range h.Values(name) {
		for member := range strings.SplitSeq(line, ",") {
			all = append(all, strings.TrimSpace(member))
		}
	}
	return all
}
