package cell

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/nftables"
)

// The test binary plays several parts: the tests, two kinds of server, one test or a program
// that isolates a server, each in a network of its own, and a probe of whether that is possible here.
func TestMain(m *testing.M) {
	EnterNetwork()
	var err error
	switch {
	case len(os.Args) == 3 && os.Args[1] == "talk":
		err = talk(os.Args[2])
	case os.Getenv("ONE_TEST") != "":
		os.Exit(m.Run())
	case InOwnNetwork():
		err = errors.Join(isolateAndRejoin(), cutAndHeal())
	case len(os.Args) == 4 && os.Args[1] == "serve":
		err = serve(os.Args[2], os.Args[3])
	case len(os.Args) == 2 && os.Args[1] == "firewall":
		err = addEmptyChain()
	default:
		os.Exit(m.Run())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// serve appends a byte to a file for each connection, syncs it, and answers
// with the file's length.
func serve(addr, dir string) error {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	err = os.MkdirAll(dir, 0o700)
	for err == nil {
		var conn net.Conn
		if conn, err = listener.Accept(); err == nil {
			file, _ := os.OpenFile(filepath.Join(dir, "count"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
			_, err = file.WriteString("x")
			info, _ := file.Stat()
			err = errors.Join(err, file.Sync(), file.Close())
			fmt.Fprintln(conn, info.Size())
			conn.Close()
		}
	}
	return err
}

type counters struct{}

func (counters) Found(Node, []Node) []string { return []string{"true"} }
func (counters) Proxy(Node, []Node) []string {
	return []string{"sh", "-c", "echo no proxy here; exit 3"}
}
func (counters) Serve(self Node, _ []Node) []string {
	return []string{os.Args[0], "serve", self.Addr.String(), self.Data}
}

func count(s *Server, timeout time.Duration) (n int, err error) {
	conn, err := net.DialTimeout("tcp", s.Addr.String(), timeout)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(timeout))
	_, err = fmt.Fscan(conn, &n)
	return n, err
}

// await returns a server's first answer.
func await(s *Server) (n int, err error) {
	for range 3000 {
		if n, err = count(s, 30*time.Second); err == nil {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	return n, err
}

func isSilent(s *Server) bool {
	_, err := count(s, 200*time.Millisecond)
	netErr, ok := errors.AsType[net.Error](err)
	return ok && netErr.Timeout()
}

// seccompRefused reports whether the machine, and not our own filter, is why disks
// cannot be slowed. An old kernel and a malformed filter both give EINVAL.
func seccompRefused(err error) bool {
	actions, _ := os.ReadFile("/proc/sys/kernel/seccomp/actions_avail") // an old kernel has no such file
	ourFault := strings.Contains(string(actions), "user_notif") && strings.Contains(err.Error(), syscall.EINVAL.Error())
	return strings.Contains(err.Error(), "does not permit") && !ourFault
}

// hasFirewall finds out whether a network namespace of our own can have a firewall.
// It uses none of the code under test, which reports its own mistakes as ErrNoNetwork too.
func hasFirewall() bool {
	probe := exec.Command(os.Args[0], "firewall")
	probe.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWNET | syscall.CLONE_NEWUSER,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
	}
	return probe.Run() == nil
}

func addEmptyChain() error {
	var firewall nftables.Conn
	table := firewall.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "probe"})
	firewall.AddChain(&nftables.Chain{
		Table: table, Name: "input", Type: nftables.ChainTypeFilter,
		Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPriorityFilter,
	})
	return firewall.Flush()
}

func start(t *testing.T, cfg Config) *Cell {
	t.Helper()
	cfg.Commands, cfg.Dir = counters{}, t.TempDir()
	c, err := Start(cfg)
	if err != nil && cfg.SlowDisks && seccompRefused(err) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Stop)
	return c
}

func TestKillKeepsTheDiskAndWipeDoesNot(t *testing.T) {
	s := start(t, Config{Replicas: 1}).Replicas[0]
	expect := func(err error, want int) {
		t.Helper()
		if n, awaitErr := await(s); n != want || errors.Join(err, awaitErr) != nil {
			t.Fatalf("count %d, want %d; errors %v, %v", n, want, err, awaitErr)
		}
	}
	expect(nil, 1)
	s.Kill()
	s.Kill()
	if err := s.Restart(); err != nil || s.Up() {
		t.Fatalf("killed twice and restarted once: up %v, error %v", s.Up(), err)
	}
	expect(s.Restart(), 2)
	expect(errors.Join(s.Wipe(), s.Restart()), 1)
}

// Among so many subnets that are drawn at random, two are all but sure to be the same.
func TestSubnetIsNotGivenTwice(t *testing.T) {
	taken := map[netip.Addr]bool{}
	for range 800 {
		subnet, claim, err := claimSubnet()
		if err != nil || taken[subnet] {
			t.Fatalf("got %v, which is taken: %v; error %v", subnet, taken[subnet], err)
		}
		defer claim.Close()
		taken[subnet] = true
	}
}

func TestPause(t *testing.T) {
	s := start(t, Config{Replicas: 1}).Replicas[0]
	if _, err := await(s); err != nil {
		t.Fatal(err)
	}
	s.Pause()
	// The signal takes a moment to arrive.
	for tries := 0; !isSilent(s); tries++ {
		if tries == 1000 {
			t.Fatal("a paused server goes on answering")
		}
	}
	s.Resume()
	if _, err := await(s); err != nil {
		t.Error(err)
	}
}

func TestSlowDisk(t *testing.T) {
	s := start(t, Config{Replicas: 1, SlowDisks: true}).Replicas[0]
	if _, err := await(s); err != nil {
		t.Fatal(err)
	}
	const delay = 300 * time.Millisecond
	s.SlowDisk(delay)
	began := time.Now()
	if _, err := await(s); err != nil || time.Since(began) < delay {
		t.Errorf("a sync delayed by %v took %v; error %v", delay, time.Since(began), err)
	}
}

func TestAServerThatExitsIsReported(t *testing.T) {
	if err := <-start(t, Config{Proxies: 1}).Failed(); !strings.Contains(err.Error(), "no proxy here") {
		t.Errorf("the report lacks the log: %v", err)
	}
}

// racers are servers that race, and would then go on.
type racers struct {
	counters
	program string
}

func (r racers) Serve(Node, []Node) []string { return []string{r.program} }

func TestAServerThatRacesIsReported(t *testing.T) {
	const source = "package main\nimport \"time\"\nvar n int\nfunc main() { go func() { n++ }(); for { n++; time.Sleep(time.Millisecond) } }"
	dir := t.TempDir()
	file, program := filepath.Join(dir, "racer.go"), filepath.Join(dir, "racer")
	if err := os.WriteFile(file, []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command("go", "build", "-race", "-o", program, file).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	c, err := Start(Config{Commands: racers{program: program}, Dir: dir, Replicas: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Stop()
	select {
	case err := <-c.Failed():
		if !strings.Contains(err.Error(), "DATA RACE") {
			t.Errorf("the report lacks the race: %v", err)
		}
	case <-time.After(time.Minute):
		t.Error("the race was not reported")
	}
}

func TestIsolationRefusesTheMachinesOwnNetwork(t *testing.T) {
	if err := start(t, Config{Replicas: 1}).Replicas[0].Isolate(); err == nil {
		t.Error("it changed the machine's firewall")
	}
}

func TestIsolation(t *testing.T) {
	status, err := RerunInOwnNetwork(context.Background())
	if errors.Is(err, ErrNoNetwork) && !hasFirewall() {
		t.Skip(err)
	}
	if status != 0 || err != nil {
		t.Errorf("exit status %d, error %v", status, err)
	}
}

func isolateAndRejoin() error {
	dir, err := os.MkdirTemp("", "cell-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	c, err := Start(Config{Commands: counters{}, Dir: dir, Replicas: 2})
	if err != nil {
		return err
	}
	defer c.Stop()
	victim, bystander := c.Replicas[0], c.Replicas[1]
	if _, err := await(victim); errors.Join(err, victim.Isolate()) != nil || !isSilent(victim) {
		return errors.New("the server was not silently cut off")
	}
	if _, err := await(bystander); errors.Join(err, victim.Rejoin()) != nil {
		return errors.New("another server was cut off too, or the first could not rejoin")
	}
	_, err = await(victim)
	return err
}
