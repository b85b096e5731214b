package web

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/front/gateway"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	filesPrefix = "/v1/files"
	// sequencerHeader guards a request with a lock (P3).
	sequencerHeader = "Bastion-Sequencer"
)

// files serves the tree, through the same sessions as the gateway.
type files struct {
	gateway.Config
	listings *fair.DutyCycle // by principal
}

type method func(context.Context, *bastion.Client, http.ResponseWriter, request) error

// method returns nil for one that files do not have.
func (f *files) method(name string) method {
	switch name {
	case http.MethodGet, http.MethodHead:
		return f.get
	case http.MethodPut:
		return put
	case http.MethodDelete:
		return remove
	}
	return nil
}

func (f *files) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// Whoever may write a file must not be able to run it as a page of this
	// site, with the certificate of whoever reads it.
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Content-Security-Policy", "sandbox; default-src 'none'")
	w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
	serve := f.method(r.Method)
	if serve == nil {
		w.Header().Set("Allow", "GET, HEAD, PUT, DELETE")
		writeError(w, http.StatusMethodNotAllowed, errors.New("use GET, PUT or DELETE"))
		return
	}
	w.Header().Set("Accept-Encoding", "identity") // of a request's body
	if err := f.run(serve, w, r); err != nil {
		caller.SetRetryAfter(w.Header(), err)
		writeError(w, statusOf(err), err)
	}
}

func (f *files) run(serve method, w http.ResponseWriter, r *http.Request) error {
	principal, err := caller.Admit(r)
	if err != nil {
		return err
	}
	req, err := readRequest(r)
	if err != nil {
		return err
	}
	req.principal = principal.Name
	ctx, cancel := context.WithTimeout(r.Context(), f.Timeout)
	defer cancel()
	return caller.UntilCutOff(ctx, f.CutOffFor, func(ctx context.Context) error {
		return f.Sessions.Use(ctx, principal, func(c *bastion.Client) error { return serve(ctx, c, w, req) })
	})
}

// get tests a sequencer after the read. A grant that stands then stood during the read too.
func (f *files) get(ctx context.Context, c *bastion.Client, w http.ResponseWriter, req request) error {
	w.Header().Set("Cache-Control", "private, no-cache") // a cache on the way would break P4, or an ACL
	found, err := f.represent(ctx, c, req)
	if err == nil && req.sequencer != nil {
		_, err = wire.Forward(ctx, c, &pb.Request{Check: req.sequencer})
	}
	if err != nil {
		return err
	}
	w.Header().Set("ETag", found.etag)
	if !req.matchHolds(found.etag) {
		return errPrecondition(req.path)
	}
	if !req.noneMatchHolds(found.etag) {
		w.WriteHeader(http.StatusNotModified)
		return nil
	}
	setDigest(w.Header(), found.body)
	w.Header().Set("Content-Type", found.contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(found.body)))
	writeInPieces(w, found.body)
	return nil
}

// writeInPieces spares a long listing from being copied whole.
func writeInPieces(w io.Writer, body string) {
	for body != "" {
		n, err := io.WriteString(w, body[:min(len(body), bastion.MaxFileSize)])
		if err != nil {
			return // the caller has gone
		}
		body = body[n:]
	}
}

func put(ctx context.Context, c *bastion.Client, w http.ResponseWriter, req request) error {
	generation, existed, err := change(ctx, c, req, &pb.Op{Kind: pb.Op_WRITE, Contents: req.body, Parents: true})
	if err != nil {
		return err
	}
	w.Header().Set("ETag", fileTag(generation))
	if existed {
		w.WriteHeader(http.StatusNoContent)
	} else {
		w.WriteHeader(http.StatusCreated)
	}
	return nil
}

func remove(ctx context.Context, c *bastion.Client, w http.ResponseWriter, req request) error {
	if _, _, err := change(ctx, c, req, &pb.Op{Kind: pb.Op_DELETE}); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// change looks at the request's node, and applies an operation to it as it was found. If another change slips between, it looks again.
func change(ctx context.Context, c *bastion.Client, req request, op *pb.Op) (revision uint64, existed bool, err error) {
	var tried *uint64 // the generation that guarded the last try, if one did
	for {
		guarded, existed, err := guardsFor(ctx, c, req, tried)
		if err != nil {
			return 0, false, err
		}
		tried = guarded.IfGeneration
		guarded.Kind, guarded.Contents, guarded.Parents = op.Kind, op.Contents, op.Parents
		reply, err := wire.Forward(ctx, c, &pb.Request{Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{guarded}}}})
		if !errors.Is(err, bastion.ErrConflict) && !errors.Is(err, bastion.ErrGone) {
			return reply.GetRevision(), existed, err
		}
	}
}

// guardsFor tests the preconditions on the node as it is, and returns an operation that is guarded by that very generation.
// If there are none, or no write can undo them, it guards only the node's presence or absence. So a request
// is told truly whether it created a file, and does not starve while others write.
func guardsFor(ctx context.Context, c *bastion.Client, req request, tried *uint64) (op *pb.Op, existed bool, err error) {
	op = &pb.Op{Path: req.path, IfHeld: req.sequencer}
	node, err := stat(ctx, c, req.path)
	existed = !errors.Is(err, bastion.ErrNotFound)
	tag := tagForChange(req.path, node)
	switch {
	case !req.conditional() && (err == nil || errors.Is(err, bastion.ErrPermission)):
		op.IfInstance = pb.GuardUnlessZero(node.GetInstance())
	case err != nil && existed:
		return nil, false, err
	case !req.matchHolds(tag) || !req.noneMatchHolds(tag):
		return nil, false, refusal(ctx, c, req.path, node)
	case existed && !node.Dir && req.holdAfter(node.Generation, tried != nil && node.Generation > *tried):
		op.IfInstance = &node.Instance
	default:
		op.IfGeneration = new(node.GetGeneration())
	}
	return op, existed, nil
}

// refusal says why a change whose preconditions failed is not made. A directory that has
// children can be neither written nor deleted, so no ETag would do (RFC 9110, section 13.2.1).
func refusal(ctx context.Context, c *bastion.Client, path string, node *pb.Stat) error {
	if node.GetDir() {
		for _, err := range Children(ctx, c, path) {
			if err == nil {
				return pb.Errorf(pb.Code_NOT_EMPTY, "%s is a directory that is not empty", path)
			}
		}
	}
	return errPrecondition(path)
}

func errPrecondition(path string) error {
	return fmt.Errorf("%w: %s is not as If-Match or If-None-Match requires; GET it again", bastion.ErrConflict, path)
}

func statusOf(err error) int {
	for _, kind := range []struct {
		err    error
		status int
	}{
		{bastion.ErrUnknownOutcome, http.StatusGatewayTimeout},
		{bastion.ErrTooLarge, http.StatusRequestEntityTooLarge},
		{errEncoded, http.StatusUnsupportedMediaType},
		{bastion.ErrInvalid, http.StatusBadRequest},
		{bastion.ErrNotFound, http.StatusNotFound},
		{bastion.ErrConflict, http.StatusPreconditionFailed},
		{bastion.ErrStale, http.StatusPreconditionFailed},
		{bastion.ErrNotDir, http.StatusConflict},
		{bastion.ErrIsDir, http.StatusConflict},
		{bastion.ErrNotEmpty, http.StatusConflict},
		{caller.ErrUnknown, http.StatusUnauthorized},
		{bastion.ErrPermission, http.StatusForbidden},
		{bastion.ErrLimit, http.StatusTooManyRequests},
		{bastion.ErrDamaged, http.StatusInternalServerError},
	} {
		if errors.Is(err, kind.err) {
			return kind.status
		}
	}
	return http.StatusServiceUnavailable
}

func writeError(w http.ResponseWriter, status int, err error) {
	writeJSON(w, status, map[string]string{"error": err.Error()})
}

func writeJSON(w http.ResponseWriter, status int, v any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(v) // fails only if the caller has gone
}
