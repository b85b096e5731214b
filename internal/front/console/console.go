// Package console is the status page: a few static files, and the JSON that they show.
//
// It has no rights of its own. It asks the cell everything as the viewer, so an
// ACL or a role is enforced where it always is, and cannot be forgotten here.
//
// Names and contents come from clients, and may be hostile. The scripts put them
// only in text nodes, and the policy below has the browser refuse any other way.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"html/template"
	"net/http"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/diag"
)

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

var (
	//go:embed assets
	assets embed.FS
	//go:embed index.html
	indexText string
	index     = template.Must(template.New("index").Parse(indexText))
)

// A Console is the page of one replica or proxy.
type Console struct {
	Title    string      // such as "replica r1"
	Cell     string      // the process's own address for clients
	Dial     wire.Dialer // reaches that address, as anybody
	Sessions *caller.SessionPool
	// Timeout bounds each request. Keep it short, so that the page goes on changing while the cell cannot answer.
	Timeout time.Duration
}

// Register adds the page to a mux, at / and under /console/.
func (c Console) Register(mux *http.ServeMux) {
	mux.Handle("GET /{$}", guarded(http.HandlerFunc(c.index)))
	mux.Handle("GET /console/assets/{file}", guarded(http.StripPrefix("/console", http.FileServerFS(assets))))
	mux.Handle("GET /console/overview", guarded(c.data(c.overview)))
	mux.Handle("GET /console/node", guarded(c.data(c.node)))
	mux.Handle("GET /console/history", guarded(c.data(c.history)))
	mux.Handle("GET /console/sessions", guarded(c.data(c.sessions)))
	mux.Handle("GET /console/session", guarded(c.data(session)))
}

func guarded(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}

// index has the replicas in it, for a viewer that runs no scripts.
func (c Console) index(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), c.Timeout)
	defer cancel()
	status, err := c.status(ctx)
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_ = index.Execute(w, map[string]any{"Title": c.Title, "Status": status, "Err": err}) // fails only if the viewer has gone
}

// status asks as one who is no administrator, since any viewer is shown it.
func (c Console) status(ctx context.Context) (bastion.Status, error) {
	return bastion.FetchStatus(ctx, c.Cell, bastion.WithDialer(c.Dial), bastion.WithPrincipal("status-page", false))
}

// A view gathers what one part of the page shows, with a diagnostic client that asks as the viewer.
type view func(ctx context.Context, viewer *diag.Client, r *http.Request) (any, error)

func (c Console) data(gather view) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var result any
		principal, err := caller.Admit(r)
		if err == nil {
			ctx, cancel := context.WithTimeout(r.Context(), c.Timeout)
			defer cancel()
			viewer := &diag.Client{Addrs: []string{c.Cell}, Dial: c.Dial, Principal: principal, InProcess: true}
			defer viewer.Close()
			result, err = gather(ctx, viewer, r)
		}
		w.Header().Set("Content-Type", "application/json")
		if err != nil {
			w.WriteHeader(statusOf(err))
			result = map[string]string{"error": err.Error()}
		}
		_ = json.NewEncoder(w).Encode(result) // fails only if the viewer has gone
	})
}

func statusOf(err error) int {
	switch {
	case errors.Is(err, bastion.ErrPermission), errors.Is(err, caller.ErrUnknown):
		return http.StatusForbidden
	case errors.Is(err, bastion.ErrNotFound):
		return http.StatusNotFound
	case errors.Is(err, bastion.ErrInvalid):
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}
