package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallowmere/bastion/internal/core/stats"
)

// A scrape takes one request's metrics. Labels come as names and values in turn.
type scrape chan<- prometheus.Metric

func describe(name, help string, labels []string) *prometheus.Desc {
	set := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		set[labels[i]] = labels[i+1]
	}
	return prometheus.NewDesc("bastion_"+name, help, nil, set)
}

func gauge[N int | int64 | uint64 | float64](out scrape, name, help string, value N, labels ...string) {
	out <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.GaugeValue, float64(value))
}

func (out scrape) counter(name, help string, value uint64, labels ...string) {
	out <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.CounterValue, float64(value))
}

func (out scrape) seconds(name, help string, total time.Duration, labels ...string) {
	out <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.CounterValue, total.Seconds())
}

func (out scrape) histogram(name, help string, h *stats.Histogram) {
	buckets, below := map[float64]uint64{}, uint64(0)
	for i, count := range h.Counts[:stats.Buckets-1] {
		below += count
		buckets[stats.Bound(i).Seconds()] = below
	}
	out <- prometheus.MustNewConstHistogram(describe(name, help, nil), h.Count(), h.Seconds, buckets)
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
