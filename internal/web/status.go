package web

import (
	"context"
	"html/template"
	"net/http"
	"time"

	"github.com/tallowmere/bastion"
)

// statusTimeout is well within the patience of a browser or a scraper.
const statusTimeout = 3 * time.Second

func fetchStatus(ctx context.Context, cfg Config) (bastion.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return bastion.FetchStatus(ctx, cfg.Cell, bastion.WithDialer(cfg.Dial))
}

var page = template.Must(template.New("status").Parse(`<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta http-equiv="refresh" content="5">
<title>Bastion {{.Title}}</title>
<style>
body { font: 16px system-ui; margin: 2em }
th, td { text-align: left; padding: .2em 1.5em .2em 0 }
</style>
<h1>Bastion {{.Title}}</h1>
<p>{{with .NotReady}}Not ready: {{.}}{{else}}Ready.{{end}}</p>
{{if .Err}}<p>The cell's status is unknown: {{.Err}}</p>{{else}}{{with .Status}}
<p>Cell {{.Cell}}: {{if .Master}}master {{.Master}}, epoch {{.Epoch}}, {{.Sessions}} sessions.{{else}}no master.{{end}}</p>
<table>
<tr><th>replica<th>address<th>state<th>applied<th>
{{range .Replicas}}<tr><td>{{.Name}}<td>{{.Addr}}<td>{{.State}}<td>{{.Applied}}<td>{{.Detail}}
{{end}}</table>{{end}}{{end}}
<p><a href="/v1/files/">files</a> · <a href="/metrics">metrics</a></p>
</html>
`))

func statusPage(cfg Config) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		status, err := fetchStatus(r.Context(), cfg)
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		// This fails only if the caller has gone.
		_ = page.Execute(w, map[string]any{"Title": cfg.Title, "NotReady": cfg.Ready(), "Status": status, "Err": err})
	}
}
