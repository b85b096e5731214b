// Package realzk runs Debian's ZooKeeper for a test.
package realzk

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const jar = "/usr/share/java/zookeeper.jar"

// Start returns the address of a new server, which the end of the test stops. It reaps no containers, and syncs nothing.
func Start(t *testing.T) (addr string) {
	if _, err := os.Stat(jar); err != nil && os.Getenv("CI") != "true" {
		t.Skip("install zookeeper")
	}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	// No other test uses this loopback address, so none can take the port before the server does.
	l, err := net.Listen("tcp", "127.0.21.81:0")
	check(err)
	check(l.Close())
	at, dir := l.Addr().(*net.TCPAddr), t.TempDir()
	config := filepath.Join(dir, "zoo.cfg")
	check(os.WriteFile(config, fmt.Appendf(nil, "dataDir=%s\nclientPortAddress=%s\nclientPort=%d\nmaxClientCnxns=0\nminSessionTimeout=4000\nadmin.enableServer=false\nforceSync=no\nextendedTypesEnabled=true\n", dir, at.IP, at.Port), 0o600))
	cmd := exec.CommandContext(t.Context(), "java", "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData",
		"-Dznode.container.checkIntervalMs=86400000", "-cp", jar, "org.apache.zookeeper.server.ZooKeeperServerMain", config)
	cmd.Stderr = t.Output()
	check(cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	for began := time.Now(); !isServing(at.String()); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			t.Fatal("ZooKeeper did not start")
		}
	}
	return at.String()
}

func isServing(addr string) bool {
	nc, err := net.Dial("tcp", addr)
	if err != nil {
		return false
	}
	defer nc.Close()
	_ = nc.SetDeadline(time.Now().Add(time.Second))
	_, _ = io.WriteString(nc, "srvr")
	line, _ := bufio.NewReader(nc).ReadString('\n')
	return strings.HasPrefix(line, "Zookeeper version")
}
