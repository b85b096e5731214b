package web

// An HTTP or gRPC caller has no handshake in which to learn whose server it has reached.
// So each of its requests may say which cell it is for, and any other refuses it (P13).

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/front/gateway"
	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// cellHeader has a cell's name or id, as before the @ of an address.
	cellHeader = "Bastion-Cell"
	// cellIDHeader has the id of the cell that answers. An id in cellHeader also matches the cells
	// restored from that one, so only this lets a caller keep to the cell of its session.
	cellIDHeader = "Bastion-Cell-Id"
	// replacedHeader has the id of a cell that this proxy or agent has left, having found its restoration serving.
	replacedHeader = "Bastion-Replaced"
)

// A cellGuard passes on the requests that name this cell, or none.
type cellGuard struct {
	welcome func(context.Context) *pb.Welcome
	next    http.Handler
}

func (g cellGuard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	named := r.Header.Values(cellHeader)
	for _, identity := range named {
		if status, err := g.check(r.Context(), address.Identity(identity)); err != nil { // mutant:identity-cellGuard
			refuseCell(w, r, status, err)
			return
		}
	}
	if len(named) > 0 || r.URL.Path == api.BastionOpenProcedure {
		w = &stampingWriter{ResponseWriter: w, cell: func() uint64 { return g.welcome(r.Context()).GetCellId() }}
	}
	g.next.ServeHTTP(w, r)
}

// refuseOnceLeft turns away each request that names a cell, once this server has left its own.
func refuseOnceLeft(leftCell func() uint64, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id := leftCell()
		if id == 0 || r.Header.Get(cellHeader) == "" {
			next.ServeHTTP(w, r)
			return
		}
		w.Header().Set(replacedHeader, pb.CellID(id))
		err := fmt.Errorf("cell %s has been restored as another cell, so this server must be restarted", pb.CellID(id))
		refuseCell(w, r, http.StatusServiceUnavailable, connect.NewError(connect.CodeUnavailable, err))
	})
}

// A stampingWriter gives a response its cellIDHeader, and only as that begins. A request
// may wait at a server that has yet to join a cell, or that then joins another than it had presumed.
type stampingWriter struct {
	http.ResponseWriter
	cell func() uint64 // nil once it has been asked
}

func (w *stampingWriter) stamp() {
	if w.cell != nil {
		w.Header().Set(cellIDHeader, pb.CellID(w.cell()))
		w.cell = nil
	}
}

func (w *stampingWriter) WriteHeader(status int) {
	w.stamp()
	w.ResponseWriter.WriteHeader(status)
}

func (w *stampingWriter) Write(p []byte) (int, error) {
	w.stamp()
	return w.ResponseWriter.Write(p)
}

// Flush implements http.Flusher, as streams need.
func (w *stampingWriter) Flush() {
	w.stamp()
	w.ResponseWriter.(http.Flusher).Flush()
}

// Unwrap is for http.ResponseController.
func (w *stampingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (g cellGuard) check(ctx context.Context, identity address.Identity) (status int, _ *connect.Error) {
	switch own := g.welcome(ctx); {
	case identity == "": // as from an unset variable
		return http.StatusBadRequest, connect.NewError(connect.CodeInvalidArgument, errors.New(cellHeader+" is empty; give the cell's name or id"))
	case own.GetCellId() == 0:
		return http.StatusServiceUnavailable, connect.NewError(connect.CodeUnavailable, errors.New("this server has yet to join a cell"))
	case !identity.Matches(own):
		err := fmt.Errorf("this is cell %q (id %s), not %.80q; check the address", own.Cell, pb.CellID(own.CellId), identity)
		return http.StatusMisdirectedRequest, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return 0, nil
}

// An ownProxy is the address for clients of the process that we run in.
type ownProxy struct {
	cfg Config
	// settled is the first Welcome that had a master. A server keeps its cell for as long as it runs.
	settled atomic.Pointer[pb.Welcome]
}

// welcome returns what this process says of itself, or nil if it is stopping.
func (g *ownProxy) welcome(ctx context.Context) *pb.Welcome {
	if w := g.settled.Load(); w != nil {
		return w
	}
	nc, w, err := wire.Dial(ctx, g.cfg.Dial, g.cfg.Cell, &pb.Hello{})
	if err == nil {
		_ = nc.Close() // we have had all that we came for, and a refusal says as much
	}
	if w.GetCellId() != 0 && !w.NoMaster {
		g.settled.Store(w)
	}
	return w
}

// refuseCell answers in the caller's own protocol.
func refuseCell(w http.ResponseWriter, r *http.Request, status int, err *connect.Error) {
	rpc := connect.NewErrorWriter()
	if r.Method == http.MethodPost && !strings.HasPrefix(r.URL.Path, filesPrefix) && rpc.IsSupported(r) {
		gateway.WriteError(w, r, err)
		return
	}
	http.Error(w, err.Message(), status)
}
