package web

import (
	"bytes"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/pb"
)

// probes are all that a caller with no certificate may ask.
var probes = []string{"/livez", "/readyz", "/grpc.health.v1.Health/Check"}

// secure puts the address in TLS, unless the process runs in the clear.
func secure(ln net.Listener, cfg Config) net.Listener {
	const advice = "this address speaks only TLS; use https://\n"
	refusal := fmt.Appendf(nil, "HTTP/1.0 400 Bad Request\r\nContent-Length: %d\r\n\r\n%s", len(advice), advice)
	return cfg.Credentials.Listener(ln, trust.Port{Web: true, InClear: refusal, Log: cfg.Logger})
}

// errorLog takes what package http has to say of callers, which a stranger can provoke at will.
type errorLog struct{ refusals *trust.RefusalLog }

func (c errorLog) Write(line []byte) (int, error) {
	c.refusals.Log("error", fmt.Sprintf("%.4096s", bytes.TrimSpace(line)))
	return len(line), nil
}

// guard stands before every handler. A stranger may only probe, and profiles,
// which show the process's memory and can slow it, are for administrators.
func guard(next http.Handler, log *slog.Logger) http.Handler {
	refusals := trust.NewRefusalLog(log)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch principal, path := caller.PrincipalOf(r), r.URL.Path; {
		case slices.Contains(probes, path):
			next.ServeHTTP(w, r)
		case mayBeRebound(r):
			http.Error(w, "in the clear, call this server by its IP address or as localhost, since a web page could have its own name resolve to it", http.StatusForbidden)
		case principal == nil:
			http.Error(w, caller.ErrUnknown.Error(), http.StatusUnauthorized)
		case !strings.HasPrefix(path, "/debug/"):
			next.ServeHTTP(w, r)
		case principal.Role != pb.Principal_ADMIN:
			refusals.Log("who", principal.Name, "from", r.RemoteAddr, "error", "profiles are for administrators")
			http.Error(w, "profiles are for administrators", http.StatusForbidden)
		case caller.CrossSite(r):
			http.Error(w, "a page of another site may not ask for a profile", http.StatusForbidden)
		default:
			log.Info("done for an operator", "who", principal.Name, "request", path, "from", r.RemoteAddr)
			next.ServeHTTP(w, r)
		}
	})
}
