package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/go-zookeeper/zk"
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

func TestLongZooKeeperNamesStopNoCommandOnASubtree(t *testing.T) {
	c := startPythonCell(t, "--zookeeper", "--replicas=1")
	conn := connectAsAlice(t, c.ZooKeeper)
	part, long := "/"+strings.Repeat("p", 250), "/a/"+strings.Repeat("n", 3000)
	paths := []string{"/a", long, long + "/child", "/z"}
	for depth := 1; depth <= 6; depth++ {
		paths = append(paths, strings.Repeat(part, depth))
	}
	for _, path := range paths {
		must(conn.Create(path, nil, 0, zk.WorldACL(zk.PermAll)))
	}
	c.bastion("acl", "set", "/zookeeper", "--read", "readers", "--allow-missing", "--recursive").wantExit(0)
	c.bastion("acl", "set", "/", "--write", "writers", "--allow-missing", "--recursive").wantExit(0)
	listed := c.bastion("ls", "-R", "/zookeeper", "--json").wantExit(0)
	tree := must(c.client.ReadTree(c.ctx, "/zookeeper"))
	for _, path := range paths {
		f, _ := tree.Get("/zookeeper" + path)
		if f.ACL.Read != "readers" || f.ACL.Write != "writers" || !strings.Contains(listed, `"/zookeeper`+path+`"`) {
			t.Errorf("%.30s, of %d bytes, is not listed, or has the ACL %v", path, len(path), f.ACL)
		}
	}
}
