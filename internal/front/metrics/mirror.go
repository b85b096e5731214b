package metrics

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/mirror"
)

// recordTimeout is well within the timeout of a scraper.
const recordTimeout = 3 * time.Second

// MirrorHandler serves what a mirror's record says, so every runner tells of a stall, whichever has the lock.
func MirrorHandler(c *bastion.Client, root string) http.Handler {
	return handlerOf(mirrorSource{c, root})
}

type mirrorSource struct {
	client *bastion.Client
	root   string
}

func (mirrorSource) Describe(chan<- *prometheus.Desc) {}

func (s mirrorSource) Collect(ch chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), recordTimeout)
	defer cancel()
	r, err := mirror.Status(ctx, s.client.Current(ctx), s.root)
	out := scrape(ch)
	gauge(out, "mirror_whole", "Whether the copy is known to be one state of its source.", oneIf(err == nil && r.State == mirror.Following), "path", s.root)
	if err == nil && !r.Confirmed.IsZero() {
		gauge(out, "mirror_confirmed_timestamp_seconds", "When the copy last had all of its source's changes.", r.Confirmed.Unix(), "path", s.root)
	}
}
