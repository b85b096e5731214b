package metrics_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/metrics"
	"github.com/tallowmere/bastion/internal/server/proxy"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

type object = map[string]any

var sampleLine = regexp.MustCompile(`(?m)^(bastion_\w+)(?:\{(.*)\})? (\S+)$`)

// seriesOf scrapes a server, and returns promtool's input for a quarter of an hour in which nothing changes.
func seriesOf(t *testing.T, instance, addr string, server metrics.Server) (series []object) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	status := func() (bastion.Status, error) {
		return bastion.FetchStatus(ctx, addr, bastion.WithPlacement(bastion.Pinned))
	}
	w := httptest.NewRecorder()
	metrics.Handler(metrics.Source{Server: server, Status: status}).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	for _, m := range sampleLine.FindAllStringSubmatch(w.Body.String(), -1) {
		series = append(series, object{"series": fmt.Sprintf(`%s{job="c",instance=%q,%s}`, m[1], instance, m[2]), "values": m[3] + "+0x15"})
	}
	return series
}

// awaitAlerts scrapes until, of the alerts that say which part of a cell is out, exactly those wanted would fire.
func awaitAlerts(t *testing.T, scrape func() []object, want ...string) {
	t.Helper()
	const query = `max by (alertname, instance, replica) (ALERTS{alertstate="firing", alertname=~"Bastion(NoMaster|NoSpareReplica|ReplicaOut|LinkDown|NotReady)"})`
	rules, err := filepath.Abs("../../../deploy/alerts.yml")
	must(t, err)
	samples, file := []object{}, filepath.Join(t.TempDir(), "test.json")
	for _, labels := range want {
		samples = append(samples, object{"labels": labels, "value": 1})
	}
	for deadline := time.Now().Add(testcell.Timeout); ; time.Sleep(200 * time.Millisecond) {
		test := object{"interval": "1m", "input_series": scrape(), "promql_expr_test": []object{{"expr": query, "eval_time": "14m", "exp_samples": samples}}}
		text, err := json.Marshal(object{"rule_files": []string{rules}, "tests": []object{test}})
		must(t, err)
		must(t, os.WriteFile(file, text, 0o600))
		out, err := exec.Command(testcell.Tool(t, "promtool"), "test", "rules", file).CombinedOutput()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%v\n%s", err, out)
		}
	}
}

func TestAlertsNameWhatHasReallyFailed(t *testing.T) {
	cell, err := testcell.Start(3, replica.Config{})
	must(t, err)
	defer cell.Close()
	_, err = cell.AwaitHealthy()
	must(t, err)
	p, err := proxy.Start(proxy.Config{Listen: "127.0.0.1:0", Advertise: proxy.Hidden, Cell: cell.Addrs(), Logger: slog.New(slog.DiscardHandler)})
	must(t, err)
	defer p.Close()

	var ofReplicas []object
	ofProxy := func() []object { return seriesOf(t, "p", p.Addr(), p) }
	ofAll := func() []object {
		ofReplicas = nil
		for i, r := range cell.Replicas {
			if m := cell.Configs[i].Members[i]; r != nil {
				ofReplicas = append(ofReplicas, seriesOf(t, m.Name, m.Addr, r)...)
			}
		}
		return append(ofProxy(), ofReplicas...)
	}
	stop := func(i int) {
		must(t, cell.Replicas[i].Abort())
		cell.Replicas[i] = nil
	}
	awaitAlerts(t, ofAll)
	ofSoundReplicas := ofReplicas

	stop(2)
	awaitAlerts(t, ofAll, `{alertname="BastionReplicaOut", replica="r2"}`, `{alertname="BastionNoSpareReplica"}`)

	// To the proxy this is the same as being cut off from replicas that are still as they were.
	stop(1)
	stop(0)
	awaitAlerts(t, func() []object { return append(ofProxy(), ofSoundReplicas...) }, `{alertname="BastionNotReady", instance="p"}`)
}
