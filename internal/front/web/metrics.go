package web

import (
	"context"
	"net/http"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/front/metrics"
	"github.com/tallowmere/bastion/internal/pb"
)

// statusTimeout is well within the timeout of a browser or a scraper.
const statusTimeout = 3 * time.Second

// metricsOf names principals only to an administrator.
func metricsOf(cfg Config) http.Handler {
	named, unnamed := metricsFor(cfg, true), metricsFor(cfg, false)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if caller.PrincipalOf(r).GetRole() == pb.Principal_ADMIN {
			named.ServeHTTP(w, r)
		} else {
			unnamed.ServeHTTP(w, r)
		}
	})
}

func metricsFor(cfg Config, isAdmin bool) http.Handler {
	source := metrics.Source{Server: cfg.Server, Status: func() (bastion.Status, error) {
		ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
		defer cancel()
		return bastion.FetchStatus(ctx, cfg.Cell, bastion.WithDialer(cfg.Dial), bastion.WithPrincipal("metrics", isAdmin))
	}}
	if cfg.Credentials != nil {
		source.Expires = cfg.Credentials.Expires
	}
	return metrics.Handler(source)
}
