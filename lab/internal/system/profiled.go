package system

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"github.com/tallowmere/bastion/lab/internal/cell"
)

// Profiled starts Bastion's servers so that they serve Go's profiles, in the clear.
type Profiled struct{ System }

// Serve implements cell.Commands.
func (p Profiled) Serve(self cell.Node, replicas []cell.Node) []string {
	return append(p.System.Serve(self, replicas), "--http", ProfileAddr(self).String(), "--pprof")
}

// Proxy implements cell.Commands.
func (p Profiled) Proxy(self cell.Node, replicas []cell.Node) []string {
	return append(p.System.Proxy(self, replicas), "--http", ProfileAddr(self).String(), "--pprof")
}

// ProfileAddr returns where a Profiled server listens for HTTP.
func ProfileAddr(n cell.Node) netip.AddrPort {
	return netip.AddrPortFrom(n.Addr.Addr(), n.Addr.Port()+1)
}

// FetchProfile asks a Profiled server for what is under /debug/pprof/.
func FetchProfile(ctx context.Context, n cell.Node, query string) ([]byte, error) {
	return fetch(ctx, n, "debug/pprof/"+query)
}

var busyMetric = regexp.MustCompile(`(?m)^bastion_busy_seconds_total\{part="(\w+)"\} (\S+)`)

// BusySeconds asks a Profiled replica for how long each of its main goroutines has worked.
func BusySeconds(ctx context.Context, n cell.Node) (map[string]float64, error) {
	text, err := fetch(ctx, n, "metrics")
	if err != nil {
		return nil, err
	}
	busy := map[string]float64{}
	for _, match := range busyMetric.FindAllStringSubmatch(string(text), -1) {
		if busy[match[1]], err = strconv.ParseFloat(match[2], 64); err != nil {
			return nil, err
		}
	}
	return busy, nil
}

// trafficKinds names the metrics that count what a master is sent, and what that has it do.
var trafficKinds = map[string]string{
	"change_seconds_count": "changes", "reads_total": "reads", "renewals_total": "keep_alives",
	"sessions_opened_total": "opens", "sessions_expired_total": "expiries",
	"rounds_total": "invalidation_rounds", "invalidations_total": "invalidations", "wide_invalidations_total": "wide_invalidations",
}

var masterMetric = regexp.MustCompile(`^bastion_master_(\w+) (\S+)`)

var slowestSyncMetric = regexp.MustCompile(`^bastion_replica_slowest_sync_(seconds|age_seconds)\{window="2s"\} (\S+)`)

// A Sample is what the lab reads from a replica's metrics.
type Sample struct {
	// Traffic is how much of each kind it has dealt with as master, since it started.
	Traffic map[string]float64
	// SlowestSync is that of its log in the last two seconds, and began SyncAge ago. Both are in seconds, and zero if it does not say.
	SlowestSync, SyncAge float64
}

// TakeSample asks a Profiled replica for one.
func TakeSample(ctx context.Context, n cell.Node) (Sample, error) {
	text, err := fetch(ctx, n, "metrics")
	if err != nil {
		return Sample{}, err
	}
	sample := Sample{Traffic: map[string]float64{}}
	for line := range strings.Lines(string(text)) {
		if match := masterMetric.FindStringSubmatch(line); match != nil && trafficKinds[match[1]] != "" {
			sample.Traffic[trafficKinds[match[1]]], err = strconv.ParseFloat(match[2], 64)
		} else if match := slowestSyncMetric.FindStringSubmatch(line); match != nil && match[1] == "seconds" {
			sample.SlowestSync, err = strconv.ParseFloat(match[2], 64)
		} else if match != nil {
			sample.SyncAge, err = strconv.ParseFloat(match[2], 64)
		}
		if err != nil {
			return Sample{}, err
		}
	}
	return sample, nil
}

func fetch(ctx context.Context, n cell.Node, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%v/%s", ProfileAddr(n), path), nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s did not give %s (%s)", n.Name, path, response.Status)
	}
	return io.ReadAll(response.Body)
}
