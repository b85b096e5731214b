package main

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// The replica listens at one address, as in a container, and nothing here can reach the one that it publishes.
func TestAPublishedAddressThatLeadsNowhereIsNotNeeded(t *testing.T) {
	t.Parallel()
	ports := testcell.PortsFor(t)
	published, forwarded, proxy := ports.Addr(0), ports.Addr(1), ports.Addr(2)
	run := func(args ...string) *process { return start(t, append([]string{"bastion"}, args...)...) }
	replica := []string{"--cell-name=prod", "--name=r1", "--members=r1=" + published, "--data=" + t.TempDir()}
	run(append(replica, "init")...).wantExit(0)
	run(append(replica, "serve", "--listen", forwarded)...)
	run("proxy", "--cell", forwarded, "--listen", proxy)

	backup := filepath.Join(t.TempDir(), "b")
	run("put", "/f", "x", "--cell", forwarded).wantExit(0)
	run("backup", backup, "--cell", forwarded).wantExit(0)
	run("backup", backup, "--cell", forwarded, "--pin").wantExit(0)
	run("get", "/f", "--cell", proxy, "--pin", "--timeout=30s").wantExit(0)
	run("backup", backup, "--cell", proxy, "--pin", "--timeout=2s").wantFailure(exitUnreachable, "--pin forbids")
}

func TestAnOperatorPinnedToAFollowerReachesTheMaster(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--replicas=3", "--tls")
	follower := c.Processes[0].Addr
	pinned := func(args ...string) *process {
		return c.bastion(append(args, "--certs", c.Certs, "--cell", follower, "--pin", "--timeout=20s")...)
	}
	pinned("handover", "r2").wantExit(0)
	pinned("backup", filepath.Join(t.TempDir(), "b")).wantExit(0)
	pinned("handover", "r3").wantExit(0)

	_, port, _ := strings.Cut(follower, ":")
	follower = "localhost:" + port // which is not how it is published
	pinned("handover", "r2").wantExit(0)
}

func TestCommonMistakesAreToldTheirCure(t *testing.T) {
	t.Parallel()
	plain, secure := startCell(t), startCell(t, "--tls")
	web, secureWeb := " --cell "+plain.Processes[0].HTTP, " --cell "+secure.Processes[0].HTTP
	for line, cure := range map[string]string{
		"ls" + web:                                               "HTTP port",
		"ls" + secureWeb:                                         "not one for HTTP",
		"ls --certs " + secure.Certs + secureWeb:                 "HTTP port",
		"handover --certs " + secure.Certs + secureWeb:           "HTTP port",
		"ls --certs " + filepath.Dir(secure.Certs):               "one holder's directory",
		"ls --certs " + secure.Certs + "/tls.crt":                "the directory that holds this file",
		"put /n -----BEGIN":                                      "put -- before",
		"put /n -5":                                              "put -- before",
		"quota set a --bytes 10MB":                               "no sign or unit",
		"proxy --listen 7400":                                    "one host and its port",
		"proxy --listen " + plain.Cell + " --http " + plain.Cell: "a port of its own",
		"certs issue p1 --role proxy --host a.test:7410 --dir " + filepath.Dir(secure.Certs): "no scheme or port",
	} {
		defer plain.bastion(append(strings.Fields(line), "--timeout=3s")...).stderr.await(t, cure)
	}
	response := expect.That(http.Get("http://" + plain.Cell + "/livez")).OK(t)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); !strings.Contains(string(body), "--http") {
		t.Errorf("a request at the port for clients got %s: %q", response.Status, body)
	}
}

func TestAJobFindsRelativeCredentialsFromAnotherDirectory(t *testing.T) {
	t.Parallel()
	c, link := startCell(t, "--tls"), filepath.Join(t.TempDir(), "link")
	expect.Is(t, os.Symlink(filepath.Join(c.dir, "logs"), link), nil)
	const script = `cd "$0" && bastion --cell "$1" --certs ../certs/admin lock /job -- sh -c 'cd / && bastion check "$BASTION_SEQUENCER"'`
	start(t, "sh", "-c", script, link, c.Cell).wantExit(0)
}
