package main

import (
	"bytes"
	"io"
	"log"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/go-zookeeper/zk"

	"github.com/tallowmere/bastion/internal/test/realzk"
)

func connectAsAlice(t *testing.T, servers string) *zk.Conn {
	conn, _, err := zk.Connect(strings.Split(servers, ","), 40*time.Second, zk.WithLogger(log.New(io.Discard, "", 0)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Close)
	eventually(t, "it has a session", func() bool { return conn.AddAuth("digest", []byte("alice:secret")) == nil })
	return conn
}

func TestAZooKeeperIsImportedAndThenReadBothWays(t *testing.T) {
	t.Parallel()
	from := realzk.Start(t)
	old, open, large := connectAsAlice(t, from), zk.WorldACL(zk.PermAll), bytes.Repeat([]byte("x"), 1_040_000)
	must(old.Create("/q", nil, 0, open))
	for range 3 {
		must(old.Create("/q/n-", []byte{}, zk.FlagSequence, open))
	}
	must(old.Multi(&zk.DeleteRequest{Path: "/q/n-0000000002"}, &zk.SetDataRequest{Path: "/q/n-0000000001", Data: large}))
	must(old.Create("/secret", []byte("s"), 0, zk.AuthACL(zk.PermAll)))
	long := must(old.Create("/"+strings.Repeat("n", 2000), []byte("l"), 0, open))
	must(old.Create("/leader", nil, zk.FlagEphemeral, open))

	c := startCell(t, "--zookeeper", "--replicas=1")
	run := func(code int, want string, args ...string) {
		t.Helper()
		p := c.bastion(args...)
		if got := p.wantExit(code) + p.stderr.String(); !strings.Contains(got, want) {
			t.Fatalf("%v printed %.500q, without %.500q", args, got, want)
		}
	}
	digests := filepath.Join(t.TempDir(), "digests")
	must(0, os.WriteFile(digests, []byte("alice:secret\r\n"), 0o600))
	command := []string{"import", "/zookeeper", "--from-zookeeper", from, "--zookeeper-digests", digests}
	run(4, "does not let us read /secret", command[:4]...)
	run(0, "ephemeral nodes left out: 1", command...)
	run(1, "never merged", append(command, "--overwrite")...)

	moved := connectAsAlice(t, c.ZooKeeper)
	describe := func(conn *zk.Conn, path string) []any {
		data, stat, err := conn.Get(path)
		acl, _, _ := conn.GetACL(path)
		stat.Czxid, stat.Mzxid, stat.Pzxid = 0, 0, 0
		return []any{stat, acl, err, data}
	}
	for _, path := range []string{"/q", "/q/n-0000000000", "/q/n-0000000001", "/secret", long} {
		if got, want := describe(moved, path), describe(old, path); !reflect.DeepEqual(got, want) {
			t.Errorf("%s is %+v, and was %+v", path, got[0], want[0])
		}
	}
	must(0, moved.Delete(long, -1))
	for _, want := range []string{"/q/n-0000000003", "/q/n-0000000004"} {
		if got := must(moved.Create("/q/n-", nil, zk.FlagSequence, open)); got != want {
			t.Errorf("the next name is %s, not %s", got, want)
		}
	}

	run(0, string(large), "get", "/zookeeper/q/n-0000000001")
	run(0, "/zookeeper/q/n-0000000004\n/zookeeper/secret\n", "ls", "-R", "/zookeeper")
	run(4, "only ZooKeeper's clients", "rm", "/zookeeper/secret")
	run(2, "cannot be exported", "export", "/")
	run(2, "cannot be exported", "export", "/zookeeper/secret")
	run(0, "/zookeeper/q/n-0000000004", "--json", "acl", "set", "--recursive", "/zookeeper", "--read", "*")
	watch := c.bastion("watch", "--children", "/zookeeper/q")
	for _, child := range []string{"first", "second"} {
		must(moved.Create("/q/"+child, nil, 0, open))
		eventually(t, "the watcher is told", func() bool { return strings.Contains(watch.stdout.String(), child) })
	}
}
