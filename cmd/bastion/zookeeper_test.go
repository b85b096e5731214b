package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

const kazooTests = "/usr/lib/python3/dist-packages/kazoo/tests/"

func needKazoo(t *testing.T) {
	if _, err := os.Stat(kazooTests); err != nil && os.Getenv("CI") != "true" {
		t.Skip("install python3-kazoo, python3-mock and python3-pytest")
	}
}

// These are the ones that use a server, and give it no deadline but the session's.
func TestKazoosOwnTests(t *testing.T) {
	needKazoo(t)
	c := startPythonCell(t, "--zookeeper", "--replicas=1")
	argv := []string{
		"env", "ZOOKEEPER=" + c.ZooKeeper, "PYTHONPATH=testdata/kazoo", c.python, "-B", "-m", "pytest", "-q", "-p", "on_bastion", "-p", "no:cacheprovider",
		"-k", "(Transactions or Counter or Party or KazooQueue or test_create or test_get or test_set or Authentication) and not (watch or reconnect or async or invalid_auth)",
	}
	for _, file := range []string{"test_client.py", "test_counter.py", "test_party.py", "test_queue.py"} {
		argv = append(argv, kazooTests+file)
	}
	t.Log(start(t, argv...).wantExit(0))
}

func TestAZooKeeperLeaderInTLSNoticesNoFailover(t *testing.T) {
	needKazoo(t)
	c := startPythonCell(t, "--zookeeper", "--tls")
	certs := filepath.Dir(c.Certs)
	for _, command := range [][]string{
		{"certs", "issue", "alice", "--dir", certs},
		{"certs", "issue", "p1", "--role", "proxy", "--dir", certs},
		{"put", "/acl/team", "alice"},
		{"mkdir", "/team"},
		{"acl", "set", "/team", "--read", "team", "--write", "team"},
	} {
		c.bastion(append(command, "--certs", c.Certs)...).wantExit(0)
	}
	port := loopback(c.port + 40)
	c.bastion("proxy", "--listen", loopback(c.port+20), "--zookeeper", port, "--zookeeper-mount", "/team/zookeeper", "--certs", certs+"/p1").stderr.await(t, "started")
	leader := start(t, c.python, "-B", "testdata/kazoo/lead.py", port, certs+"/alice")
	count := func() int {
		file, _ := c.client.Fetch(c.ctx, "/team/zookeeper/value")
		n, _ := strconv.Atoi(file.Data)
		return n
	}
	eventually(t, "the leader counts", func() bool { return count() > 0 })
	kill(t, c.master.PID, syscall.SIGKILL)
	before := count()
	eventually(t, "it counts on", func() bool { return count() > before })
	if said := strings.TrimSpace(leader.stdout.String()); said != "leading" {
		t.Errorf("the leader said %q", said)
	}
}
