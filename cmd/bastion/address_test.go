package main

import (
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestEveryCallerKeepsToTheCellThatItNames(t *testing.T) {
	t.Parallel()
	ours, stray := startCell(t), startCell(t)
	status := query[cellStatus](ours, "status")
	id := status.CellID
	both, proxy := stray.Cell+","+ours.Cell, loopback(ours.port+98)
	run := func(cell string, args ...string) *process {
		return start(t, append([]string{"bastion", "--cell", cell}, args...)...)
	}

	run(id+"@"+both, "proxy", "--listen", proxy)
	for _, args := range [][]string{{"put", "/f", "x"}, {"status"}, {"sessions"}, {"backup", filepath.Join(t.TempDir(), "b")}} {
		briefly := append([]string{"--timeout=2s"}, args...)
		tie, wrongID, wrongName := run(both, briefly...), run(id+"@"+stray.Cell, briefly...), run("prod@"+stray.Cell, briefly...)
		run(id+"@"+both, args...).wantExit(0)
		defer tie.wantFailure(exitUnreachable, id+"@"+both)
		defer wrongID.wantFailure(exitUnreachable, `no server of cell "`+id)
		defer wrongName.wantFailure(exitUnreachable, `cell "dev-`)
	}
	run(proxy, "--pin", "get", "/f").wantExit(0)

	call := func(c *cell, method, path, identity string) *http.Response {
		r := expect.That(http.NewRequest(method, "http://"+c.Processes[0].HTTP+path, strings.NewReader("x"))).OK(t)
		r.Header.Set("Bastion-Cell", identity)
		r.Header.Set("Content-Type", "application/grpc-web")
		response := expect.That(http.DefaultClient.Do(r)).OK(t)
		response.Body.Close()
		return response
	}
	for identity, want := range map[string]int{id: http.StatusMisdirectedRequest, "prod": http.StatusMisdirectedRequest, "": http.StatusBadRequest} {
		if got := call(stray, http.MethodPut, "/v1/files/f", identity).StatusCode; got != want {
			t.Errorf("a PUT for cell %q got %d, want %d", identity, got, want)
		}
	}
	for _, identity := range []string{id, status.Cell} {
		if got := call(ours, http.MethodGet, "/v1/files/f", identity).StatusCode; got != http.StatusOK {
			t.Errorf("a GET for cell %q got %d", identity, got)
		}
	}
	if got := call(stray, http.MethodPost, "/bastion.v1.Bastion/Commit", id).Header.Get("Grpc-Status"); got != "9" {
		t.Errorf("a gRPC call for another cell got status %q, want FailedPrecondition", got)
	}
	stray.bastion("get", "/f").wantExit(exitNo)
}

func TestAnIDOutlivesRestores(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	first, backup := query[cellStatus](c, "status"), filepath.Join(t.TempDir(), "b")
	addr, server := c.Cell, c.dev
	c.Cell = first.Address
	c.bastion("put", "/f", "x").wantExit(0)
	for _, number := range []string{"1", "2"} {
		c.bastion("backup", backup).wantExit(0)
		server.signal(syscall.SIGTERM)
		server.wantExit(0)
		replica := []string{"bastion", "--cell-name=dev." + number, "--name=r1", "--members=r1=" + addr, "--data=" + t.TempDir()}
		start(t, append(replica, "restore", backup, "--replace", "--incarnation", number)...).wantExit(0)
		server = start(t, append(replica, "serve")...)
		c.bastion("get", "/f").wantExit(0)
	}
	proxy := loopback(c.port + 98)
	c.bastion("proxy", "--listen", proxy)
	c.Cell = first.CellID + "@" + proxy
	c.bastion("get", "--pin", "/f").wantExit(0)
}

func TestBareListOutlivesMostOfItsServers(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--replicas=3", "--proxies=2")
	replicas, proxies := c.Processes[:3], c.Processes[3:]
	c.Cell = proxies[0].Addr + "," + proxies[1].Addr
	eventually(t, "the cell knows both proxies", func() bool { return len(query[cellStatus](c, "status").Proxies) == 2 })
	kill(t, proxies[0].PID, syscall.SIGKILL)
	eventually(t, "it has dropped one", func() bool { return len(query[cellStatus](c, "status").Proxies) == 1 })
	c.bastion("put", "/f", "x").wantExit(0)

	c.Cell = strings.ReplaceAll(replicas[0].Addr+","+replicas[1].Addr+","+replicas[2].Addr, "127.0.0.1", "localhost")
	kill(t, replicas[0].PID, syscall.SIGKILL)
	kill(t, replicas[1].PID, syscall.SIGKILL)
	eventually(t, "status shows no master", func() bool { return query[cellStatus](c, "status").Master == "" })
	c.bastion("vouch", replicas[2].Name).wantExit(0)
}
