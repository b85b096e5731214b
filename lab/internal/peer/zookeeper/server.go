// Package zookeeper runs Debian's ZooKeeper, and drives it as its recipes do:
// ephemeral sequential nodes for locks, and multi for conditions.
package zookeeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/check"
	"github.com/tallowmere/bastion/lab/internal/peer"
	"github.com/tallowmere/bastion/lab/internal/system"
)

const (
	jar = "/usr/share/java/zookeeper.jar"
	// A silent leader is given up after syncLimit ticks. Both are as shipped.
	defaultTick = 2 * time.Second
	syncLimit   = 5
	// defaultLease must outlast those ten seconds and a renewal, or a leader
	// that comes back in time expires the sessions that it could not hear.
	defaultLease = 30 * time.Second
	// Ports above the clients'.
	quorumPort, electionPort = 1, 2
)

// ErrNotInstalled means that there is no ZooKeeper to run.
var ErrNotInstalled = errors.New("ZooKeeper is not installed: run apt-get install zookeeper")

// Installed returns ErrNotInstalled unless the servers can be run.
func Installed() error {
	_, noJar := os.Stat(jar)
	if _, noJava := exec.LookPath("java"); noJar != nil || noJava != nil {
		return ErrNotInstalled
	}
	return nil
}

// System is ZooKeeper.
type System struct {
	peer.Base
	// Tuned shortens ZooKeeper's timeouts, which took its worst second's p99 from 13,796 ms to 1,931. It is off because
	// ZooKeeper does not ship so. Turn it on to compare designs and not defaults. See journal/peers.md,
	// and journal/runs/comparison for those figures.
	Tuned bool
}

// Timeouts implements system.System.
func (sys System) Timeouts(lease time.Duration) system.Timeouts {
	if sys.Tuned {
		return sys.Base.Timeouts(lease)
	}
	return sys.Base.Timeouts(cmp.Or(lease, defaultLease))
}

// Traits implements system.System.
func (System) Traits() system.Traits {
	return system.Traits{
		Peer: true, SessionBuffers: maxPacket,
		Allowances: check.Allowances{LaggingReads: true, LaggingChecks: true, QueuedLocks: true, ReusedVersions: true},
	}
}

// Found implements cell.Commands.
func (System) Found(self cell.Node, _ []cell.Node) []string { return []string{"mkdir", self.Data} }

// Serve implements cell.Commands. It writes the configuration at every start,
// as the disk may have been wiped.
func (sys System) Serve(self cell.Node, replicas []cell.Node) []string {
	const script = `mkdir -p "$0" && echo "$1" >"$0/myid" && echo "$2" >"$0/zoo.cfg" && shift 2 && exec "$@" "$0/zoo.cfg"`
	return slices.Concat([]string{
		"sh", "-c", script, self.Data, fmt.Sprint(slices.Index(replicas, self) + 1), sys.config(self, replicas),
		"java", "-Xms1g", "-Xmx8g", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=50", "-XX:-UsePerfData",
		"-Djava.net.preferIPv4Stack=true", "-cp", jar + ":/usr/share/java/slf4j-simple.jar",
	}, logging(), []string{"org.apache.zookeeper.server.quorum.QuorumPeerMain"})
}

// logging tells the story of each election, and nothing for each client.
func logging() []string {
	const logger = "-Dorg.slf4j.simpleLogger."
	flags := []string{logger + "defaultLogLevel=error", logger + "showDateTime=true", logger + "dateTimeFormat=HH:mm:ss.SSS"}
	for _, class := range []string{"quorum.QuorumPeer", "quorum.Leader", "quorum.LearnerHandler", "persistence.FileTxnSnapLog"} {
		flags = append(flags, logger+"log.org.apache.zookeeper.server."+class+"=info")
	}
	return flags
}

func (sys System) tick() time.Duration {
	if sys.Tuned {
		return peer.TunedTimeout / syncLimit
	}
	return defaultTick
}

func (sys System) config(self cell.Node, replicas []cell.Node) string {
	tick := sys.tick()
	lines := []string{
		"dataDir=" + self.Data,
		fmt.Sprint("clientPortAddress=", self.Addr.Addr()),
		fmt.Sprint("clientPort=", self.Addr.Port()),
		fmt.Sprint("tickTime=", tick.Milliseconds()),
		fmt.Sprint("syncLimit=", syncLimit),
		fmt.Sprint("initLimit=", int(time.Minute/tick)),
		fmt.Sprint("maxSessionTimeout=", sys.Timeouts(0).Lease.Milliseconds()),
		"maxClientCnxns=0",
		"clientPortListenBacklog=4096",
		"admin.enableServer=false",
	}
	if sys.Tuned {
		// Or a vote that is missed is sent again after 200 ms, doubling up to a minute.
		lines = append(lines,
			fmt.Sprint("fastleader.minNotificationInterval=", tick.Milliseconds()),
			fmt.Sprint("fastleader.maxNotificationInterval=", peer.TunedTimeout.Milliseconds()))
	}
	for i, r := range replicas {
		lines = append(lines, fmt.Sprintf("server.%d=%v:%d", i+1, peer.Port(r, quorumPort), peer.Port(r, electionPort).Port()))
	}
	return strings.Join(lines, "\n")
}

var leading = regexp.MustCompile(`Zxid: 0x([0-9a-f]+)\nMode: leader`)

// Master implements system.System.
func (System) Master(ctx context.Context, addr string) (string, uint64, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return "", 0, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if _, err := io.WriteString(conn, "srvr"); err != nil {
		return "", 0, err
	}
	status, err := io.ReadAll(conn)
	match := leading.FindSubmatch(status)
	if match == nil {
		return "", 0, err
	}
	zxid, err := strconv.ParseUint(string(match[1]), 16, 64)
	return addr, zxid >> 32, err
}
