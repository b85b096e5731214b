package main

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion/internal/ops/devcell"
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
	follower := c.Processes[slices.IndexFunc(c.Processes, func(p devcell.Process) bool { return p.Name != c.master.Name })]
	leader := start(t, c.python, "-B", "testdata/kazoo/lead.py", follower.ZooKeeper, c.Certs)
	count := func() int {
		file, _ := c.client.Fetch(c.ctx, "/zookeeper/value")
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
