package web

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

var (
	readyDesc    = prometheus.NewDesc("bastion_ready", "Whether this process can serve clients.", nil, nil)
	masterDesc   = prometheus.NewDesc("bastion_has_master", "Whether this process knows of a master.", nil, nil)
	epochDesc    = prometheus.NewDesc("bastion_epoch", "The master's epoch.", nil, nil)
	sessionsDesc = prometheus.NewDesc("bastion_sessions", "Open sessions in the cell.", nil, nil)
	appliedDesc  = prometheus.NewDesc("bastion_applied_index", "The last log entry that a replica has applied.", []string{"replica"}, nil)
)

func metrics(cfg Config) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		cellCollector{cfg},
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// cellCollector asks for the cell's status at each scrape. What it cannot
// learn it leaves out, since a zero would be taken for a measurement.
type cellCollector struct{ cfg Config }

func (cellCollector) Describe(ch chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{readyDesc, masterDesc, epochDesc, sessionsDesc, appliedDesc} {
		ch <- d
	}
}

func (c cellCollector) Collect(ch chan<- prometheus.Metric) {
	gauge := func(d *prometheus.Desc, v uint64, labels ...string) {
		ch <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, float64(v), labels...)
	}
	status, err := fetchStatus(context.Background(), c.cfg)
	hasMaster := err == nil && status.Master != ""
	gauge(readyDesc, oneIf(c.cfg.Ready() == nil))
	gauge(masterDesc, oneIf(hasMaster))
	if hasMaster {
		gauge(epochDesc, status.Epoch)
		gauge(sessionsDesc, status.Sessions)
	}
	for _, r := range status.Replicas {
		if r.State != "unreachable" {
			gauge(appliedDesc, r.Applied, r.Name)
		}
	}
}

func oneIf(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}
