package load

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
)

//go:embed Bridge.java
var javaBridgeSource []byte

// CompileBridge compiles Bridge.java into a new directory, and returns the class path that runs it.
func CompileBridge(ctx context.Context, jar, dir string) (string, error) {
	source := filepath.Join(dir, "Bridge.java")
	if err := errors.Join(os.Mkdir(dir, 0o700), os.WriteFile(source, javaBridgeSource, 0o600)); err != nil {
		return "", err
	}
	if out, err := exec.CommandContext(ctx, "javac", "-Xlint:all", "-Werror", "-cp", jar, "-d", dir, source).CombinedOutput(); err != nil {
		return "", fmt.Errorf("--java needs a JDK, and the jar that clients/java/build.sh makes: %w\n%s", err, out)
	}
	return jar + string(filepath.ListSeparator) + dir, nil
}

// HTTPAddr returns where a server has its --http, given its address for clients.
func HTTPAddr(server netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(server.Addr(), server.Port()+3)
}

// A javaLibrary opens the sessions of one Java process, directly or through agents of its own.
type javaLibrary struct {
	Language
	bridge *bridge
	plan   agentPlan

	life    context.Context // of its tunnels and agents
	end     context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	tunnels map[tunnelKey]string
	agents  map[dialRequest]*localAgent // by requests without their leases
}

type tunnelKey struct {
	from netip.Addr
	to   string
}

// javaSettings are those of Java's Client.Builder.
type javaSettings struct {
	Cell, Agent string
	Lease       time.Duration
}

func startJava(l Language, plan agentPlan) (library, error) {
	b, err := startBridge(exec.Command("java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx1g", "-cp", l.Java, "io.github.tallowmere.bastion.Bridge"))
	j := &javaLibrary{Language: l, bridge: b, plan: plan, tunnels: map[tunnelKey]string{}, agents: map[dialRequest]*localAgent{}}
	j.life, j.end = context.WithCancel(context.Background())
	return j, err
}

func (j *javaLibrary) dial(ctx context.Context, r dialRequest) (_ client, err error) {
	settings := javaSettings{Lease: r.Lease}
	if !j.Agents || j.plan.crashes {
		if settings.Cell, err = j.tunnelsFor(r); err != nil {
			return nil, err
		}
	}
	if !j.Agents {
		return j.bridge.connect(ctx, settings)
	}
	agent, err := j.agentFor(ctx, r)
	if err != nil {
		return nil, err
	}
	settings.Agent = agent.addr
	c, err := j.bridge.connect(ctx, settings)
	if err != nil {
		return nil, err
	}
	return agentsClient{c, agent}, nil
}

func (j *javaLibrary) close() error {
	defer j.running.Wait()
	defer j.end()
	return j.bridge.close()
}

// tunnelsFor returns the addresses for a session: its request's, and unless it is pinned those that another client would learn.
func (j *javaLibrary) tunnelsFor(r dialRequest) (string, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	servers := strings.Split(r.Cell, ",")
	if r.Placement != bastion.Pinned && j.Servers != "" {
		servers = append(servers, strings.Split(j.Servers, ",")...)
	}
	slices.Sort(servers)
	var addrs []string
	for _, server := range slices.Compact(servers) {
		key := tunnelKey{r.From, HTTPAddr(netip.MustParseAddrPort(server)).String()}
		if j.tunnels[key] == "" {
			l, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return "", err
			}
			j.tunnels[key] = l.Addr().String()
			j.running.Go(func() { j.tunnel(l, r, key.to) })
		}
		addrs = append(addrs, j.tunnels[key])
	}
	return strings.Join(addrs, ","), nil
}

// tunnel makes each connection come from the client's own address, by which partitions know it. Java 17 cannot choose one.
func (j *javaLibrary) tunnel(l net.Listener, r dialRequest, server string) {
	context.AfterFunc(j.life, func() { _ = l.Close() })
	for {
		near, err := l.Accept()
		if err != nil {
			return
		}
		j.running.Go(func() {
			defer near.Close()
			far, err := r.connect(j.life, server)
			if err != nil {
				return
			}
			j.running.Go(func() {
				defer far.Close()
				_, _ = io.Copy(far, near) // however it ends, the server sees a broken connection
			})
			_, _ = io.Copy(near, far) // and so does the client
		})
	}
}
