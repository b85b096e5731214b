package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/fence"
	"github.com/tallowmere/bastion/group"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
	"github.com/tallowmere/bastion/internal/version"
)

// A classPath has the Java library's jar, its tests and its example.
type classPath string

// buildJava builds the jar as 'make dist' does, which lints it too. Without a JDK the test is skipped, but in CI it fails.
func buildJava(t *testing.T) classPath {
	if exec.Command("javac", "--release", "17", "-version").Run() != nil {
		const missing = "this needs a JDK of Java 17 or later; on Debian, install default-jdk-headless"
		if os.Getenv("CI") == "true" {
			t.Fatal(missing)
		}
		t.Skip(missing)
	}
	const root = "../../clients/java/"
	dir := t.TempDir()
	jar := filepath.Join(dir, "bastion-client-"+version.Number+".jar") // so the POM has the program's version
	tests := must(filepath.Glob(root + "src/test/java/io/github/tallowmere/bastion/*.java"))
	compile := []string{"javac", "-J-XX:TieredStopAtLevel=1", "-encoding", "UTF-8", "-Xlint:all", "-Werror", "-cp", jar, "-d", dir, root + "examples/Leader.java", root + "examples/Tour.java"}
	for _, argv := range [][]string{{root + "build.sh", dir}, append(compile, tests...)} {
		if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", argv[0], err, out)
		}
	}
	return classPath(jar + ":" + dir)
}

func (p classPath) start(t *testing.T, env []string, class string, args ...string) *process {
	java := []string{"java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", string(p), class}
	return start(t, slices.Concat([]string{"env", "BASTION_CERTS=", "BASTION_AGENT="}, env, java, args)...)
}

func TestJava(t *testing.T) {
	t.Parallel()
	java := buildJava(t)
	for name, test := range map[string]func(*testing.T, classPath){
		"rules":         testJavaRules,
		"fence":         testJavaFenceAndGoGuardShareNoDirectory,
		"network":       testJavaThroughFaultsOfTheNetwork,
		"refusals":      testJavaAtAServerThatRefuses,
		"tour":          testJavaTour,
		"calls":         testJavaCalls,
		"frozen leader": testFrozenJavaLeader,
		"agent":         testJavaLeaderOutlastsItsAgent,
		"lost servers":  testJavaLeaderOutlastsServers,
		"several cells": testJavaAmongSeveralCells,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, java)
		})
	}
}

func testJavaRules(t *testing.T, java classPath) {
	args := []string{t.TempDir()}
	for _, s := range []*pb.Sequencer{
		{Path: "/z", Number: 9, Tag: 1},
		{Path: "/a:b c+%", Number: 10, Tag: math.MaxUint64},
		{Path: "/é *~+:😀", Number: 1 << 63},
		{Path: "/a", Number: math.MaxUint64},
	} {
		args = append(args, s.Text())
	}
	java.start(t, nil, "io.github.tallowmere.bastion.RuleChecks", args...).wantExit(0)
}

func testJavaFenceAndGoGuardShareNoDirectory(t *testing.T, java classPath) {
	const program = "io.github.tallowmere.bastion.OpenFence"
	javas, gos := t.TempDir(), t.TempDir()
	java.start(t, nil, program, javas).stdout.await(t, "opened")
	guard := must(fence.Durable("/l", gos, nil))
	defer guard.Close()
	// Each is tried again with no marks, as it is for a moment while it opens.
	for range 2 {
		if _, err := fence.Durable("/l", javas, nil); err == nil {
			t.Fatal("Go's guard took the directory of Java's fence")
		}
		java.start(t, nil, program, gos).wantExit(1)
		expect.Is(t, errors.Join(os.RemoveAll(filepath.Join(javas, "marks")), os.RemoveAll(filepath.Join(gos, "marks"))), nil)
	}
}

func testJavaThroughFaultsOfTheNetwork(t *testing.T, java classPath) {
	c := startCell(t, "--replicas=1", "--session-lease=20s")
	java.start(t, nil, "io.github.tallowmere.bastion.NetworkChecks", c.httpAddresses(), filepath.Join(t.TempDir(), "hosts")).wantExit(0)
}

func testJavaAtAServerThatRefuses(t *testing.T, java classPath) {
	java.start(t, nil, "io.github.tallowmere.bastion.RefusalChecks").wantExit(0)
}

func testJavaTour(t *testing.T, java classPath) {
	tour := java.start(t, nil, "Tour", startCell(t, "--session-lease=30s").httpAddresses())
	expect.Equal(t, tour.wantExit(0), "safe\novertaken: false\n[10.0.0.7:9000] Optional.empty\n")
}

// httpAddresses returns those of every server.
func (c *cell) httpAddresses() string {
	var addrs []string
	for _, p := range c.Processes {
		addrs = append(addrs, p.HTTP)
	}
	return strings.Join(addrs, ",")
}

// dialAsAdmin opens a session whose lease outlasts any stall of a busy machine.
func (c *cell) dialAsAdmin() (context.Context, *bastion.Client) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*timeout)
	c.t.Cleanup(cancel)
	opts := []bastion.Option{bastion.WithLease(timeout)}
	if c.Certs != "" {
		opts = append(opts, bastion.WithCredentials(must(bastion.LoadCredentials(c.Certs))))
	}
	client := must(bastion.Dial(ctx, c.Cell, opts...))
	c.t.Cleanup(func() { closeSession(client) })
	return ctx, client
}

func testJavaCalls(t *testing.T, java classPath) {
	c, foreign := startCell(t, "--tls", "--proxies=1"), t.TempDir()
	certs := filepath.Dir(c.Certs)
	c.bastion("certs", "issue", "alice", "--dir", certs).wantExit(0)
	c.bastion("certs", "init", "--dir", foreign, "--cell-name", "dev", "--members", "r1=127.0.0.1:1").wantExit(0)
	expect.Is(t, os.Rename(filepath.Join(foreign, "admin"), filepath.Join(certs, "foreign")), nil)
	var serials []byte
	for _, p := range c.Processes {
		shown := must(trust.ParseCertificates(string(must(os.ReadFile(filepath.Join(certs, p.Name, trust.CertificateFile))))))
		serials = fmt.Appendf(serials, "%x stolen\n", shown[0].SerialNumber)
	}
	expect.Is(t, os.WriteFile(filepath.Join(certs, "every-server"), serials, 0o600), nil)
	ctx, client := c.dialAsAdmin()
	must(group.Join(ctx, client, "/mixed", "go:1"))
	java.start(t, nil, "io.github.tallowmere.bastion.CellChecks", c.httpAddresses(), certs).wantExit(0)
}

// The old cell comes back at another address, where its restoration cannot halt it.
func testJavaAmongSeveralCells(t *testing.T, java classPath) {
	old, stranger := startCell(t), startCell(t)
	backup, data := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "data")
	old.bastion("put", "/which", "restored").wantExit(0)
	old.bastion("backup", backup).wantExit(0)
	old.bastion("put", "/which", "old").wantExit(0)
	status := query[struct{ Cell, Address string }](old, "status")
	id, _, _ := strings.Cut(status.Address, "@")
	old.dev.signal(syscall.SIGTERM)
	old.dev.wantExit(0)

	restored := site{t, loopback(old.port + 91)}
	replica := []string{"--cell-name", "restored", "--name", "r1", "--members", "r1=" + loopback(old.port+90), "--data", data}
	start(t, append([]string{"bastion", "restore", backup, "--replace", "--incarnation", "1"}, replica...)...).wantExit(0)
	proxy, restoredAt, proxyAt := site{t, loopback(old.port + 93)}, loopback(old.port+90), loopback(old.port+92)
	old.port = testcell.PortsFor(t).First
	old.start("--replicas=1")
	old.bastion("put", "/behind-proxy", "x").wantExit(0)
	start(t, "bastion", "proxy", "--cell", id+"@"+old.Processes[0].Addr+","+restoredAt, "--listen", proxyAt, "--http", proxy.addr)
	eventually(t, "the proxy is ready", func() bool { return proxy.do("GET", "/readyz", "").status == 200 })
	behindProxy := java.start(t, nil, "io.github.tallowmere.bastion.LeftProxyChecks", id, proxy.addr, old.httpAddresses())
	eventually(t, "its client holds a lock", func() bool { return strings.Contains(behindProxy.stdout.String(), "holding") })

	start(t, append([]string{"bastion", "serve", "--http", restored.addr}, replica...)...)
	eventually(t, "the restoration is ready", func() bool { return restored.do("GET", "/readyz", "").status == 200 })
	behindProxy.wantExit(0)
	java.start(t, nil, "io.github.tallowmere.bastion.CensusChecks", id, status.Cell, old.httpAddresses(), restored.addr, stranger.httpAddresses()).wantExit(0)
}

// awaitLeading returns the sequencer of the example's n'th run as leader.
func awaitLeading(p *process, n int) bastion.Sequencer {
	runs := func() []string { return strings.Split(p.stdout.String(), "leading with ") }
	eventually(p.t, "Java leads", func() bool { return len(runs()) > n && strings.Contains(runs()[n], "\n") })
	text, _, _ := strings.Cut(runs()[n], "\n")
	return must(bastion.ParseSequencer(text))
}

// awaitLeadersWrite waits until the example has written as leader.
func awaitLeadersWrite(ctx context.Context, t *testing.T, client *bastion.Client) {
	before := must(client.Write(ctx, "/schedule", nil))
	eventually(t, "Java writes", func() bool { return must(client.Fetch(ctx, "/schedule")).Generation > before })
}

func testFrozenJavaLeader(t *testing.T, java classPath) {
	c := startCell(t, "--grace=30s")
	ctx, client := c.dialAsAdmin()
	leader := java.start(t, nil, "Leader", c.httpAddresses(), "java:1")
	first := awaitLeading(leader, 1)
	leader.signal(syscall.SIGSTOP)
	term := must(election.Campaign(ctx, client, "/scheduler"))
	must(client.Write(ctx, "/schedule", []byte("go:1")))
	runs := strings.Count(leader.stdout.String(), "leading")

	leader.signal(syscall.SIGCONT)
	eventually(t, "Java has stopped, and campaigns again", func() bool {
		return strings.Count(leader.stdout.String(), "stopped") == runs && len(must(client.LockInfo(ctx, "/scheduler")).Waiters) == 1
	})
	expect.Equal(t, must(client.Read(ctx, "/schedule")).Data, "go:1")
	expect.Is(t, term.Resign(ctx), nil)
	second := awaitLeading(leader, runs+1)
	if first.Number >= term.Sequencer().Number || term.Sequencer().Number >= second.Number {
		t.Errorf("the sequencers were %v, %v and %v", first, term.Sequencer(), second)
	}
	expect.Equal(t, must(election.Current(ctx, client, "/scheduler")).Address, "java:1")
}

// Each replica hangs in turn, so both the master and the server that Java calls do. Then all hang, and Java must stop by its own clock.
func testJavaLeaderOutlastsServers(t *testing.T, java classPath) {
	c := startCell(t, "--tls", "--replicas=3", "--session-lease=8s", "--grace=45s")
	ctx, client := c.dialAsAdmin()
	leader := java.start(t, []string{"BASTION_CERTS=" + c.Certs}, "Leader", c.httpAddresses(), "java:1")
	sequencer := awaitLeading(leader, 1)
	signal := func(sig syscall.Signal, servers ...devcell.Process) {
		for _, p := range servers {
			kill(t, p.PID, sig)
		}
	}
	defer signal(syscall.SIGCONT, c.Processes...)
	for _, server := range c.Processes {
		signal(syscall.SIGSTOP, server)
		awaitLeadersWrite(ctx, t, client)
		signal(syscall.SIGCONT, server)
	}
	runs := strings.Count(leader.stdout.String(), "leading")
	signal(syscall.SIGSTOP, c.Processes...)
	eventually(t, "Java stops", func() bool { return strings.Count(leader.stdout.String(), "stopped") == runs })
	signal(syscall.SIGCONT, c.Processes...)
	expect.Equal(t, awaitLeading(leader, runs+1), sequencer)
	awaitLeadersWrite(ctx, t, client)
}

// Java leads through an agent, and by the cell's own address while that is dead. Its lock goes only when it dies itself.
func testJavaLeaderOutlastsItsAgent(t *testing.T, java classPath) {
	c := startCell(t, "--tls", "--session-lease=8s")
	ctx, client := c.dialAsAdmin()
	addr := loopback(c.port + 90)
	startAgent := func() *process {
		agent := c.bastion("agent", "--listen", addr, "--certs", c.Certs)
		agent.stdout.await(t, "serving at "+addr)
		return agent
	}
	agent := startAgent()
	leader := java.start(t, []string{"BASTION_CERTS=" + c.Certs, "BASTION_AGENT=" + addr}, "Leader", c.httpAddresses(), "java:1")
	sequencer := awaitLeading(leader, 1)
	agent.signal(syscall.SIGKILL)
	agent.wantExit(-1)
	eventually(t, "the agent's session has expired", func() bool {
		return query[struct{ Sessions int }](c, "status", "--certs", c.Certs).Sessions == 2
	})
	awaitLeadersWrite(ctx, t, client)
	expect.Is(t, client.Check(ctx, sequencer), nil)

	startAgent()
	awaitLeadersWrite(ctx, t, client)
	leader.signal(syscall.SIGKILL)
	must(election.Campaign(ctx, client, "/scheduler"))
}
