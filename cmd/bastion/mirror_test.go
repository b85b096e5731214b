package main

import (
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/go-zookeeper/zk"

	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestMirrorOfACellInTLS(t *testing.T) {
	t.Parallel()
	source, destination := startCell(t, "--tls"), startCell(t)
	source.launcher = []string{"env", "BASTION_CERTS=" + source.Certs}
	metrics := loopback(destination.port + 90)
	run := func(flags ...string) *process {
		return destination.bastion(append([]string{"mirror", "run", "/global", "--from", source.Cell, "--from-certs", source.Certs, "--lease", "3s"}, flags...)...)
	}
	destination.bastion("mirror", "status", "/global").wantFailure(1, "not a mirror")
	destination.bastion("mirror", "run", "/global", "--from", destination.Cell).wantFailure(2, "same cell")
	destination.bastion("mirror", "run", "/", "--from", destination.Cell).wantFailure(2, "cannot be mirrored")

	source.bastion("put", "/global/f", "one").wantExit(0)
	frozen := run()
	destination.awaitCopy("one")
	frozen.signal(syscall.SIGSTOP)
	second := run("--metrics", metrics)
	source.bastion("rm", "-r", "/global").wantExit(0)
	source.bastion("put", "/global/f", "two").wantExit(0)
	destination.awaitCopy("two")
	expect.Equal(t, query[struct{ State string }](destination, "mirror", "status", "/global").State, "following")
	response := must(http.Get("http://" + metrics + "/metrics"))
	defer response.Body.Close()
	if text := string(must(io.ReadAll(response.Body))); !strings.Contains(text, `bastion_mirror_whole{path="/global"} 1`) {
		t.Errorf("the metrics are %s", text)
	}

	destination.bastion("mirror", "promote", "/global").wantExit(0)
	destination.bastion("put", "/global/f", "ours").wantExit(0)
	frozen.signal(syscall.SIGCONT)
	second.wantFailure(1, "promoted")
	frozen.wantFailure(1, "promoted")
	expect.Equal(t, destination.bastion("get", "/global/f").wantExit(0), "ours")
}

func TestMirrorGoesBackWithARestoredSource(t *testing.T) {
	t.Parallel()
	source, destination := startCell(t), startCell(t)
	backup, data := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "data")
	source.bastion("put", "/global/f", "saved").wantExit(0)
	source.bastion("backup", backup).wantExit(0)
	source.bastion("put", "/global/f", "lost").wantExit(0)
	destination.bastion("mirror", "run", "/global", "--from", source.Cell, "--lease", "3s")
	destination.awaitCopy("lost")

	source.dev.signal(syscall.SIGTERM)
	source.dev.wantExit(0)
	for _, incarnation := range []string{"1", "2"} { // the second knows nothing of the first
		replica := []string{"--cell-name", "restored" + incarnation, "--name", "r1", "--members", "r1=" + source.Cell, "--data", data + incarnation}
		start(t, append([]string{"bastion", "restore", backup, "--replace", "--incarnation", incarnation}, replica...)...).wantExit(0)
		restored := start(t, append([]string{"bastion", "serve"}, replica...)...)
		destination.awaitCopy("saved")
		if incarnation == "1" {
			source.bastion("put", "/global/f", "lost again").wantExit(0)
			destination.awaitCopy("lost again")
		}
		restored.signal(syscall.SIGTERM)
		restored.wantExit(0)
	}
}

func TestMirrorOfOrIntoZooKeepersNodesIsRefused(t *testing.T) {
	t.Parallel()
	withPort, other := startCell(t, "--zookeeper"), startCell(t)
	early := other.bastion("mirror", "run", "/zookeeper", "--from", withPort.Cell)
	early.stderr.await(t, "keeping the mirror")
	conn := connectAsAlice(t, withPort.ZooKeeper)
	must(conn.Create("/a", nil, 0, zk.WorldACL(zk.PermAll)))
	early.wantFailure(2, "ZooKeeper's nodes in the source")
	other.bastion("rm", "/zookeeper~mirror").wantExit(0)
	for _, path := range []string{"/zookeeper", "/zookeeper/a", "/zookeeper/a/absent"} {
		other.bastion("mirror", "run", path, "--from", withPort.Cell).wantFailure(2, "ZooKeeper's nodes in the source")
		withPort.bastion("mirror", "run", path, "--from", other.Cell).wantFailure(2, "ZooKeeper's nodes in the destination")
	}

	other.bastion("mirror", "run", "/global/f", "--from", withPort.Cell).stderr.await(t, "keeping the mirror") // a plain file is no node
	withPort.bastion("put", "/global/f", "plain").wantExit(0)
	other.awaitCopy("plain")
}

func (c *cell) awaitCopy(want string) {
	eventually(c.t, "the copy has "+want, func() bool {
		get := c.bastion("get", "/global/f")
		eventually(c.t, "get exits", get.exited)
		return get.stdout.String() == want
	})
}
