// Package web serves the HTTP address of a replica or proxy: probes, a status
// page, metrics, and files and the gateway for programs that have no client
// library. It knows the cell only as a client, so its answers are as fresh as any.
package web

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/front/console"
	"github.com/tallowmere/bastion/internal/front/gateway"
	"github.com/tallowmere/bastion/internal/front/metrics"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// Config describes the process that the address belongs to.
type Config struct {
	Title   string         // such as "replica r1"
	Cell    string         // the process's own address for clients
	Dial    wire.Dialer    // reaches that address, as anybody
	Server  metrics.Server // what answers there
	Timeout time.Duration  // for each request to the cell
	Pprof   bool           // serve /debug/pprof/ too
	Logger  *slog.Logger
	// LeftCell, unless it is nil, returns the id of a cell whose restoration the server has found serving, or zero.
	LeftCell func() uint64
	// MaxSilence is as in gateway.Config.
	MaxSilence time.Duration
	// Credentials put the address in TLS. Without them every caller is an administrator.
	Credentials *trust.Credentials
}

// pageRequests is how many ordinary requests a page counts as, since it gathers hundreds of figures.
const pageRequests = 32

// Serve answers on ln until ctx ends, and then returns nil. A cause of that end means that the server has failed.
func Serve(ctx context.Context, ln net.Listener, cfg Config) error {
	sessions := caller.NewSessionPool(cfg.Cell, cfg.Dial)
	defer sessions.Close()
	data := gateway.Config{
		Connect: gateway.ThroughProxy(cfg.Dial), Sessions: sessions, Ready: cfg.Server.Ready, Timeout: cfg.Timeout, MaxSilence: cfg.MaxSilence,
		CutOffFor: func() time.Duration { return cfg.Server.ProxyStats().CutOffFor }, Seen: &sessions.Seen,
	}
	own := &ownProxy{cfg: cfg}
	gate := cfg.Server.Gate()
	return Port{Data: data, Pages: pagesOf(cfg, sessions), Welcome: own.welcome, LeftCell: cfg.LeftCell, Logger: cfg.Logger}.Serve(ctx, func(srv *http.Server) error {
		return caller.ServeMetered(srv, secure(gate.Listener(ln), cfg), gate)
	})
}

// A Port is what the HTTP addresses of servers and agents have in common: files, the gateway and probes.
type Port struct {
	Data  gateway.Config
	Pages *http.ServeMux // its own routes, to which those are added
	// Welcome says which cell this is, or is nil if that is not known.
	Welcome  func(context.Context) *pb.Welcome
	LeftCell func() uint64 // as in Config
	Logger   *slog.Logger
}

// Serve is the package's Serve, with a function that runs the server on its listener.
func (p Port) Serve(ctx context.Context, run func(*http.Server) error) error {
	changes := &changeCounter{next: p.handler()}
	var handler http.Handler = cellGuard{p.Welcome, changes}
	if p.LeftCell != nil {
		handler = refuseOnceLeft(p.LeftCell, handler)
	}
	srv := &http.Server{
		Handler:           guard(handler, p.Logger),
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       time.Minute,
		IdleTimeout:       2 * time.Minute,
		Protocols:         protocols(),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: gateway.MaxStreams,
			// A Poll in gRPC has nothing else to send while it waits.
			SendPingTimeout: cmp.Or(p.Data.MaxSilence, gateway.DefaultMaxSilence),
			// These two end the streams of callers that have vanished.
			PingTimeout:      time.Minute,
			WriteByteTimeout: time.Minute,
		},
		ErrorLog: log.New(errorLog{trust.NewRefusalLog(p.Logger)}, "", 0),
	}
	failed := make(chan error, 1)
	go func() { failed <- run(srv) }()
	var err error
	select {
	case err = <-failed:
	case <-ctx.Done():
	}
	var timeForChanges time.Duration // none after a failure, since nobody is left to answer them
	if errors.Is(context.Cause(ctx), context.Canceled) {
		timeForChanges = p.Data.Timeout
	}
	return errors.Join(err, changes.drain(srv, timeForChanges))
}

// protocols includes HTTP/2 in the clear, as gRPC needs.
func protocols() *http.Protocols {
	p := new(http.Protocols)
	p.SetHTTP1(true)
	p.SetHTTP2(true)
	p.SetUnencryptedHTTP2(true)
	return p
}

func pagesOf(cfg Config, sessions *caller.SessionPool) *http.ServeMux {
	mux := http.NewServeMux()
	console.Console{Title: cfg.Title, Cell: cfg.Cell, Dial: cfg.Dial, Sessions: sessions, Timeout: statusTimeout}.Register(mux)
	mux.Handle("GET /metrics", metricsOf(cfg))
	if cfg.Pprof {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return mux
}

func (p Port) handler() http.Handler {
	mux := p.Pages
	mux.Handle("GET /livez", probe(func() error { return nil }))
	mux.Handle("GET /readyz", probe(p.Data.Ready))
	gateway.Register(mux, p.Data)
	files := &files{Config: p.Data, listings: fair.NewDutyCycle(0)}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The mux would redirect a malformed path to a tidy one, and so to another file.
		if strings.HasPrefix(r.URL.Path, filesPrefix+"/") {
			files.ServeHTTP(w, r)
			return
		}
		if strings.HasPrefix(r.URL.Path, discoveryPrefix+"/") {
			files.serveDiscovery(w, r)
			return
		}
		if !isPage(r.URL.Path) || caller.ChargeRequests(r.Context(), pageRequests) {
			mux.ServeHTTP(w, r)
		}
	})
}

// isPage reports whether a path is that of the metrics, or of a part of the status page.
func isPage(path string) bool {
	return path == "/" || path == "/metrics" || strings.HasPrefix(path, "/console/")
}

func probe(check func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}
}
