package cell

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// talk serves one-line requests, and dials as carelessly as etcd does, from no address in particular.
func talk(addr string) error {
	listener, err := net.Listen("tcp", addr)
	for err == nil {
		var conn net.Conn
		if conn, err = listener.Accept(); err == nil {
			go converse(conn)
		}
	}
	return err
}

func converse(conn net.Conn) {
	defer conn.Close()
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		var bytes int
		if to, ok := strings.CutPrefix(lines.Text(), "forward "); ok {
			if next, err := net.Dial("tcp", to); err == nil {
				go func() { _, _ = io.Copy(conn, next) }()
				fmt.Fprintln(next, "1")
				_, _ = io.Copy(next, conn)
			}
		} else if _, err := fmt.Sscan(lines.Text(), &bytes); err == nil {
			_, _ = conn.Write(make([]byte, bytes))
		}
	}
}

type talkers struct{ counters }

func (talkers) Serve(self Node, _ []Node) []string {
	return []string{os.Args[0], "talk", self.Addr.String()}
}
func (t talkers) Proxy(self Node, _ []Node) []string { return t.Serve(self, nil) }

// inOwnNetwork returns a cell of talkers if the test is in a network of its own.
// Otherwise it runs the test again in one, and returns nil.
func inOwnNetwork(t *testing.T) *Cell {
	t.Helper()
	if !InOwnNetwork() {
		t.Parallel()
		if !hasFirewall() {
			t.Skip(ErrNoNetwork)
		}
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		cmd.Env, cmd.SysProcAttr = append(os.Environ(), networkEnv+"="+toRun, "ONE_TEST=1"), Command(cmd.Args).SysProcAttr
		newNamespace(cmd.SysProcAttr)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		} else if strings.Contains(string(out), "--- SKIP") {
			t.Skipf("%s", out)
		}
		return nil
	}
	c, err := Start(Config{Commands: talkers{}, Dir: t.TempDir(), Replicas: 3, Proxies: 1, OwnAddresses: true, SlowLinks: true})
	if err != nil && (seccompRefused(err) && strings.Contains(err.Error(), "seccomp") || lacksNFQUEUE()) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Stop)
	for _, s := range c.Servers() {
		for deadline := time.Now().Add(patient); !newLine(t, s).works(patient); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal(s.Name, "did not start")
			}
		}
	}
	return c
}

// lacksNFQUEUE asks the kernel, after the code under test has had it load what it could.
func lacksNFQUEUE() bool {
	targets, _ := os.ReadFile("/proc/net/ip_tables_targets") // without the file, the kernel lacks more
	return !strings.Contains(string(targets), "NFQUEUE")
}

// patient is for what must work, and brief for what must not.
const patient, brief = time.Minute, 200 * time.Millisecond

// A line is a client's connection to the last of some servers, through the others.
type line struct {
	t    *testing.T
	path []*Server
	conn net.Conn // nil until it is used
}

func newLine(t *testing.T, path ...*Server) *line { return &line{t: t, path: path} }

// fetch has the last server send some bytes.
func (l *line) fetch(bytes int, timeout time.Duration) (err error) {
	ctx, cancel := context.WithTimeout(l.t.Context(), timeout)
	defer cancel()
	var requests []string
	if l.conn == nil {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 200, 0, 1)}}
		if l.conn, err = dialer.DialContext(ctx, "tcp", l.path[0].Addr.String()); err != nil {
			return err
		}
		l.t.Cleanup(func() { _ = l.conn.Close() })
		for _, s := range l.path[1:] {
			requests = append(requests, "forward "+s.Addr.String())
		}
	}
	ask := func(request string, bytes int) error {
		fmt.Fprintln(l.conn, request)
		_, err := io.ReadFull(l.conn, make([]byte, bytes))
		return err
	}
	deadline, _ := ctx.Deadline()
	err = l.conn.SetDeadline(deadline)
	for _, request := range requests {
		err = errors.Join(err, ask(request, 1))
	}
	return errors.Join(err, ask(fmt.Sprint(bytes), bytes))
}

func (l *line) works(timeout time.Duration) bool { return l.fetch(1, timeout) == nil }

// silent is false if anything comes back, even a close.
func (l *line) silent() bool {
	err := l.fetch(1, brief)
	netErr, ok := errors.AsType[net.Error](err)
	return ok && netErr.Timeout()
}

func (l *line) timeToFetch(bytes int) time.Duration {
	l.t.Helper()
	began := time.Now()
	if err := l.fetch(bytes, patient); err != nil {
		l.t.Fatal(err)
	}
	return time.Since(began)
}

func TestCutsAreSilentAndStrikeOnlyTheirLinks(t *testing.T) {
	c := inOwnNetwork(t)
	if c == nil {
		return
	}
	master, follower, other, proxy := c.Replicas[0], c.Replicas[1], c.Replicas[2], c.Proxies[0]
	for name, test := range map[string]struct {
		cut          func() (func() error, error)
		silent, open [][]*Server
	}{
		"the master from proxies": {
			func() (func() error, error) { return master.CutFromAllBut(c.Replicas) },
			[][]*Server{{master}, {proxy, master}, {follower, master, proxy}},
			[][]*Server{{proxy, follower, master}, {follower, master, other}},
		},
		"one link": {
			func() (func() error, error) { return follower.CutFrom([]*Server{master}) },
			[][]*Server{{master, follower}, {follower, master}},
			[][]*Server{{follower, other, master}, {proxy, master}, {proxy, follower}},
		},
		"a proxy": {
			func() (func() error, error) { return proxy.CutFrom(c.Replicas) },
			[][]*Server{{proxy, master}, {proxy, follower}},
			[][]*Server{{proxy}, {master, follower}},
		},
	} {
		var old []*line
		for _, path := range test.silent {
			old = append(old, newLine(t, path...))
			old[len(old)-1].timeToFetch(1)
		}
		heal, err := test.cut()
		if err != nil {
			t.Fatal(err)
		}
		for i, path := range test.silent {
			if !old[i].silent() || !newLine(t, path...).silent() {
				t.Errorf("cutting %s did not silence path %d", name, i)
			}
		}
		for i, path := range test.open {
			if !newLine(t, path...).works(patient) {
				t.Errorf("cutting %s closed path %d", name, i)
			}
		}
		if !reaches(observer, master.Addr.Addr(), true) {
			t.Errorf("cutting %s hid the master from the lab", name)
		}
		if err := heal(); err != nil {
			t.Fatal(err)
		}
		for i, l := range old {
			if !l.works(patient) {
				t.Errorf("cutting %s broke the connections of path %d", name, i)
			}
		}
	}
}

func impair(t *testing.T, s *Server, by Impairment) (heal func()) {
	t.Helper()
	undo, err := s.Impair(by)
	if err != nil {
		t.Fatal(err)
	}
	return func() {
		if err := undo(); err != nil {
			t.Error(err)
		}
	}
}

func TestDelayStrikesOldAndNewConnections(t *testing.T) {
	c := inOwnNetwork(t)
	if c == nil {
		return
	}
	const delay = 100 * time.Millisecond
	slow, other := c.Replicas[0], c.Replicas[1]
	accepted, dialled := newLine(t, slow), newLine(t, slow, other)
	accepted.timeToFetch(1)
	dialled.timeToFetch(1)
	heal := impair(t, slow, Impairment{Delay: delay})
	for name, test := range map[string]struct {
		line  *line
		sends time.Duration // one after another, by the slow server
	}{"accepted": {accepted, 1}, "dialled": {dialled, 2}, "new": {newLine(t, slow), 2}} {
		if took := test.line.timeToFetch(1); took < test.sends*delay {
			t.Errorf("an answer on a connection that was %s took only %v", name, took)
		}
	}
	heal()
	if c.LinkLag() <= 0 {
		t.Error("the lab's own lag was not measured")
	}
	// Were this delay to strike anybody else, or to outlast its healing, nothing would come.
	heal = impair(t, slow, Impairment{Delay: time.Hour})
	newLine(t, other, c.Replicas[2]).timeToFetch(1)
	if !reaches(observer, slow.Addr.Addr(), true) {
		t.Error("the delay hid the server from the lab")
	}
	heal()
	accepted.timeToFetch(1)
}

func TestANarrowLinkIsSharedByAllConnections(t *testing.T) {
	c := inOwnNetwork(t)
	if c == nil {
		return
	}
	const rate, lines = 1 << 20, 4
	defer impair(t, c.Replicas[0], Impairment{Rate: rate})()
	began, done := time.Now(), make(chan error)
	for range lines {
		go func() { done <- newLine(t, c.Replicas[0]).fetch(rate/2/lines, patient) }()
	}
	for range lines {
		if err := <-done; err != nil {
			t.Error(err)
		}
	}
	if took := time.Since(began); took < time.Second/2 {
		t.Errorf("half a second's bytes took %v", took)
	}
}

func TestLossMakesTCPSendAgain(t *testing.T) {
	c := inOwnNetwork(t)
	if c == nil {
		return
	}
	const packets, loss = 2000, 0.05
	l := newLine(t, c.Replicas[0])
	l.timeToFetch(1)
	defer impair(t, c.Replicas[0], Impairment{Loss: loss})()
	l.timeToFetch(packets * ethernetMTU)
	counters, err := os.ReadFile("/proc/net/snmp")
	if err != nil {
		t.Fatal(err)
	}
	const retransSegs = 11 // its place on the second line of Tcp:
	var resent int
	fields := strings.Fields(strings.Split(string(counters), "\nTcp: ")[2])
	if _, err := fmt.Sscan(fields[retransSegs], &resent); err != nil || resent < packets*loss/2 {
		t.Errorf("TCP sent %d of %d packets again, at a loss of %v; error %v", resent, packets, loss, err)
	}
}

func TestANarrowLinkQueuesAndThenDrops(t *testing.T) {
	link := linkModel{Impairment: Impairment{Rate: 2e6, Delay: time.Second}.and(Impairment{Rate: 1e6, Delay: time.Second})}
	now := time.Now()
	for i := 1; i <= 100; i++ {
		arrival, ok := link.admit(now, 1000)
		if want := 2*time.Second + time.Duration(i)*time.Millisecond; ok != (i <= 51) || ok && arrival.Sub(now) != want {
			t.Fatalf("packet %d: taken %v, and arrives after %v", i, ok, arrival.Sub(now))
		}
	}
	if arrival, ok := link.admit(now.Add(time.Hour), 1000); !ok || arrival.Sub(now) != time.Hour+2001*time.Millisecond {
		t.Errorf("after an idle hour: taken %v, and arrives at %v", ok, arrival.Sub(now))
	}
}

func TestSlowLinksRefuseTheMachinesOwnNetwork(t *testing.T) {
	if c, err := Start(Config{Commands: counters{}, Dir: t.TempDir(), Replicas: 1, SlowLinks: true}); err == nil {
		c.Stop()
		t.Error("it changed the machine's network")
	}
}

func TestAStarvedServerIsStoppedAgainAndAgain(t *testing.T) {
	s := start(t, Config{Replicas: 1}).Replicas[0]
	stat := fmt.Sprintf("/proc/%d/stat", s.process.Pid)
	end := s.Starve(0.75)
	for turns, deadline := 0, time.Now().Add(patient); turns < 10; time.Sleep(time.Millisecond) {
		state, err := os.ReadFile(stat)
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("it stopped or went on only %d times; error %v", turns, err)
		}
		if stopped := strings.Contains(string(state), ") T "); stopped == (turns%2 == 0) {
			turns++
		}
	}
	end()
	if _, err := await(s); err != nil || !s.Up() {
		t.Errorf("afterwards it is up: %v; error %v", s.Up(), err)
	}
}
