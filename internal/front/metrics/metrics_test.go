package metrics_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/front/metrics"
	"github.com/tallowmere/bastion/internal/ops/mirror"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// scrapeAfterWork returns the metrics of a cell of one replica, once they show all of want.
func scrapeAfterWork(t *testing.T, want ...string) string {
	cell, err := testcell.Start(1, replica.Config{Zone: "east"})
	must(t, err)
	defer cell.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testcell.Timeout)
	defer cancel()
	c, err := bastion.Dial(ctx, cell.Addrs())
	must(t, err)
	defer c.Close()
	for _, value := range []string{"1", "22", "333"} {
		_, err = c.Write(ctx, "/f", []byte(value))
		must(t, err)
		_, err = c.Read(ctx, "/f")
		must(t, err)
	}
	c.Delete(ctx, "/absent")

	handler := metrics.Handler(metrics.Source{
		Server: cell.Replicas[0], Expires: time.Now,
		Status: func() (bastion.Status, error) { return bastion.FetchStatus(ctx, cell.Addrs()) },
	})
	for ; ; time.Sleep(10 * time.Millisecond) {
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		for len(want) > 0 && hasLine(w.Body.String(), "bastion_"+want[0]) {
			want = want[1:]
		}
		if len(want) == 0 {
			return w.Body.String()
		}
		if ctx.Err() != nil {
			t.Fatalf("no %s in:\n%s", want[0], w.Body)
		}
	}
}

// hasLine takes a line that ends at its opening brace to stand for any labels and value.
func hasLine(text, line string) bool {
	if !strings.HasSuffix(line, "{") {
		line += "\n"
	}
	return strings.Contains(text, "\n"+line)
}

// scrapeWithPeers returns the metrics of one replica of three, once it has heard from another.
func scrapeWithPeers(t *testing.T) string {
	cell, err := testcell.Start(3, replica.Config{})
	must(t, err)
	defer cell.Close()
	handler := metrics.Handler(metrics.Source{Server: cell.Replicas[0], Status: func() (bastion.Status, error) { return bastion.Status{}, nil }})
	for deadline := time.Now().Add(testcell.Timeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		if strings.Contains(w.Body.String(), `{peer="r1"}`) {
			return w.Body.String()
		}
	}
	t.Fatal("no metric names another replica")
	return ""
}

// scrapeMirror returns the metrics of a mirror's runner.
func scrapeMirror(t *testing.T) string {
	cell := bastiontest.Start(t)
	c := cell.Dial()
	_, err := c.Write(cell.Context(), mirror.RecordPath("/m"), []byte(`{"state": "following", "confirmed": "2026-01-01T00:00:00Z"}`))
	must(t, err)
	for ; ; must(t, cell.Context().Err()) {
		w := httptest.NewRecorder()
		metrics.MirrorHandler(c, "/m").ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		if hasLine(w.Body.String(), `bastion_mirror_whole{path="/m"} 1`) {
			return w.Body.String()
		}
	}
}

func TestMetricsCountWhatWasDone(t *testing.T) {
	scrapeAfterWork(t,
		"master_change_seconds_count 4", `master_change_cachers_seconds_bucket{le="+Inf"} 4`, "master_reads_total 3",
		"master_rounds_total 2", "master_lapsed_rounds_total 0", "master_invalidations_total 2", "master_sessions_opened_total 1",
		"stored_bytes 3", "stored_nodes 2", "stored_interests 1", "sessions 1", "spare_replicas 0", "replica_elections_won_total 1",
		"proxy_file_bytes_total 6", `proxy_errors_total{code="not_found"} 1`, `replica_state{replica="r0",state="master"} 1`,
	)
}

func TestAlertsAndDocumentsNameOnlyRealMetrics(t *testing.T) {
	exported := scrapeAfterWork(t, "has_master 1", "replica_elections_won_total 1", `zone_loss_survivable{zone_lost="east"} 0`, "tenant_share{") + scrapeWithPeers(t) + scrapeMirror(t)
	names := regexp.MustCompile(`bastion_\w+`)
	for _, file := range []string{"deploy/alerts.yml", "deploy/dashboard.json", "deploy/README.md", "docs/operations.md"} {
		text, err := os.ReadFile("../../../" + file)
		must(t, err)
		for _, name := range names.FindAllString(string(text), -1) {
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).MatchString(exported) {
				t.Errorf("%s names %s, which is not exported", file, name)
			}
		}
	}
}

func TestPromtoolAcceptsTheMetricsAndTheAlerts(t *testing.T) {
	promtool := testcell.Tool(t, "promtool")
	for _, command := range []string{"check metrics", "check rules alerts.yml", "test rules alerts_test.yml", "check config --syntax-only discovery.yaml"} {
		cmd := exec.Command(promtool, strings.Fields(command)...)
		if cmd.Dir = "../../../deploy"; command == "check metrics" {
			cmd.Stdin = strings.NewReader(scrapeAfterWork(t, "has_master 1"))
		}
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", command, err, out)
		}
	}
}
