package web

import (
	"context"
	"net/http"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/metrics"
)

// statusTimeout is well within the timeout of a browser or a scraper.
const statusTimeout = 3 * time.Second

func metricsOf(cfg Config) http.Handler {
	source := metrics.Source{Server: cfg.Server, Status: func() (bastion.Status, error) {
		ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
		defer cancel()
		return bastion.FetchStatus(ctx, cfg.Cell, bastion.WithDialer(cfg.Dial))
	}}
	if cfg.Credentials != nil {
		source.Expires = cfg.Credentials.Expires
	}
	return metrics.Handler(source)
}
