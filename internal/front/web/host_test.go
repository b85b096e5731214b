package web

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAReboundPageIsRefusedInTheClear(t *testing.T) {
	handler := guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), slog.New(slog.DiscardHandler))
	served := func(host, path string, version int) bool {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil)
		r.Host, r.ProtoMajor = host, version
		handler.ServeHTTP(w, r)
		return w.Code == http.StatusOK
	}
	for _, host := range []string{"attacker.example:7410", "attacker.example", "attacker.example.", "localhost.attacker.example", "127.0.0.1.attacker.example"} {
		for _, path := range []string{"/v1/files/secret", "/bastion.v1.Bastion/Read", "/console/node", "/metrics", "/debug/pprof/", "/"} {
			if served(host, path, 1) {
				t.Errorf("http://%s%s was served", host, path)
			}
		}
		if !served(host, "/readyz", 1) || !served(host, "/bastion.v1.Bastion/Read", 2) {
			t.Errorf("a probe, or a call of gRPC, was refused at %s", host)
		}
	}
	for _, host := range []string{"127.0.0.1:7410", "[::1]:7410", "[::1]", "10.0.0.7", "localhost:7410", "r1:7410", "R1.corp.INTERNAL:7410", "r1.prod.svc.cluster.local", ""} {
		if !served(host, "/v1/files/secret", 1) {
			t.Errorf("a request for %q was refused", host)
		}
	}
}
