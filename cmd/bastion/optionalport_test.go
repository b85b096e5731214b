package main

import (
	"fmt"
	"net"
	"net/http"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestOptionalPortsThatAreTakenOpenOnceTheyAreFree(t *testing.T) {
	c := startPythonCell(t, "--replicas=1")
	listen, web, zooKeeper := loopback(c.port+20), loopback(c.port+30), loopback(c.port+40)
	squatters := []net.Listener{must(net.Listen("tcp", web)), must(net.Listen("tcp", zooKeeper))}
	proxy := c.bastion("proxy", "--listen", listen, "--http", web, "--zookeeper", zooKeeper)
	proxy.stderr.await(t, "started")
	proxy.stderr.await(t, "flag=--http")
	proxy.stderr.await(t, "flag=--zookeeper")
	c.bastion("put", "/a", "b", "--cell", listen, "--pin").wantExit(0)

	for _, squatter := range squatters {
		expect.Is(t, squatter.Close(), nil)
	}
	eventually(t, "HTTP is served", func() bool {
		reply, err := http.Head(fmt.Sprintf("http://%s/readyz", web))
		return err == nil && reply.Body.Close() == nil
	})
	eventually(t, "ZooKeeper's port listens", func() bool {
		nc, err := net.Dial("tcp", zooKeeper)
		return err == nil && nc.Close() == nil
	})
	expect.Equal(t, askIfOK("127.0.0.1", zooKeeper), "imok")
	proxy.signal(syscall.SIGTERM)
	proxy.wantExit(0)
}
