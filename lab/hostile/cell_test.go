package hostile

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/ops/authority"
	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

var (
	// -large gains an attack that fills the pools, and -clear one on a cell without TLS; what more they catch was not measured.
	// They are off because the first needs about 16 GiB, and P11 assumes TLS. Turn them on after changing a bound. See journal/shares.md.
	large   = flag.Bool("large", false, "attack at full size, with no pauses")
	inClear = flag.Bool("clear", false, "run the cell without TLS")
	program = flag.String("program", "", "the bastion program to attack, in place of this checkout's")
	siege   = flag.Duration("siege", 3*time.Second, "how long the floods are at their worst before the hostile sessions begin to end")
	// The servers share their cores with the attacker and with other tests, which they would not in production.
	electionTimeout = flag.Duration("election-timeout", 2*time.Second, "the replicas' election timeout")
)

// waitLimit bounds every wait but the bystander's. It is reached only by a test that fails.
const waitLimit = 5 * time.Minute

func TestMain(m *testing.M) {
	if orders := os.Getenv(ordersVariable); orders != "" {
		runAttacker(orders)
		return
	}
	os.Setenv("BASTION_ALLOW_NO_JOURNAL", "true") // the temporary directory may be on any file system
	m.Run()
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func errOf[T any](_ T, err error) error { return err }

// A cell has three replicas and a proxy. Members of the list "tenants" may write in /hostile and in /acl.
type cell struct {
	devcell.Manifest
	t      testing.TB
	ctx    context.Context
	dir    string
	memory int // that each server is told it has, in bytes
	root   *bastion.Client

	mostHeld map[string]int // of each budget, in MiB
}

func startCell(t testing.TB, memory int) *cell {
	return startCellWith(t, memory, "--election-timeout="+electionTimeout.String())
}

func startCellWith(t testing.TB, memory int, serveFlags ...string) *cell {
	ctx, stop := context.WithTimeout(context.Background(), 4*waitLimit)
	c := &cell{t: t, ctx: ctx, dir: t.TempDir(), memory: memory, mostHeld: map[string]int{}}
	if *program == "" {
		build := exec.Command("go", "build", "-o", c.dir, "./cmd/bastion")
		build.Dir, build.Stderr = "../..", os.Stderr
		check(build.Run())
	}
	t.Setenv("GOMEMLIMIT", strconv.Itoa(memory))
	cfg := devcell.Config{
		Program: cmp.Or(*program, filepath.Join(c.dir, "bastion")), Dir: c.dir, Port: testcell.PortsFor(t).First,
		Replicas: 3, Proxies: 1, TLS: !*inClear, ZooKeeper: true, ServeFlags: serveFlags,
		StartTimeout: waitLimit, Logger: slog.New(slog.DiscardHandler),
	}
	ready, ended := make(chan devcell.Manifest), make(chan struct{})
	go func() {
		defer close(ended)
		check(devcell.Run(ctx, cfg, func(m devcell.Manifest) error {
			ready <- m
			return nil
		}))
	}()
	c.Manifest = <-ready
	t.Cleanup(func() {
		stop()
		<-ended
		c.showLogsIfFailed()
	})
	c.root = must(c.caller("admin").client(ctx, c.Cell))
	t.Cleanup(func() { c.root.Close() })
	tenants := bastion.ACL{Read: "tenants", Write: "tenants"}
	must(c.root.Commit(ctx,
		bastion.OpWrite("/acl/tenants", []byte("mallory\n"), bastion.Parents()),
		bastion.OpWrite("/acl/bystanders", []byte("alice\n")),
		bastion.OpSetACL("/acl", tenants),
		bastion.OpMkdir("/hostile"), bastion.OpSetACL("/hostile", tenants),
		bastion.OpMkdir("/bystander"), bastion.OpSetACL("/bystander", bastion.ACL{Read: "bystanders", Write: "bystanders"})))
	c.mount(tenants)
	return c
}

func (c *cell) showLogsIfFailed() {
	for _, p := range c.Processes {
		if text := must(os.ReadFile(filepath.Join(c.dir, "logs", p.Name+".log"))); c.t.Failed() {
			text = regexp.MustCompile(`.*refused.* caller.*\n`).ReplaceAll(text, nil)
			c.t.Logf("the end of %s's log:\n%s", p.Name, text[max(0, len(text)-3000):])
		}
	}
}

// caller returns a principal, which is a client unless its name is "admin".
func (c *cell) caller(name string) caller {
	if *inClear {
		return caller{Name: name}
	}
	ca := must(authority.Open(filepath.Join(c.dir, "certs")))
	if _, err := os.Stat(ca.Dir(name)); err != nil {
		must(ca.Issue(authority.Request{Role: "client", Name: name, Lifetime: time.Hour}))
	}
	return caller{Name: name, Certs: ca.Dir(name)}
}

func (c *cell) operator() admin.Cell {
	return admin.Cell{Addrs: c.Cell, Credentials: c.caller("admin").trust()}
}

func (c *cell) status() (bastion.Status, error) {
	return bastion.FetchStatus(c.ctx, c.Cell, c.caller("admin").option())
}

func (c *cell) master() devcell.Process {
	name := must(c.status()).Master
	return c.Processes[slices.IndexFunc(c.Processes, func(p devcell.Process) bool { return p.Name == name })]
}

func (c *cell) proxy() devcell.Process { return c.Processes[len(c.Processes)-1] }

func (c *cell) eventually(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitLimit); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) || c.t.Failed() {
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// figure returns the number that follows a label at the start of a line, or zero.
func figure(text []byte, label string) int {
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(label) + `\s+([0-9.e+]+)`).FindSubmatch(text)
	if match == nil {
		return 0
	}
	return int(must(strconv.ParseFloat(string(match[1]), 64)))
}

func (c *cell) metrics(p devcell.Process) ([]byte, error) {
	web := c.caller("admin").web()
	defer web.CloseIdleConnections()
	response, err := web.Get(c.URL(p) + "/metrics")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// peakResident returns the most memory that a process has had, or zero if it has ended.
func peakResident(p devcell.Process) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID))
	return figure(status, "VmHWM:") << 10
}

// restartReplicas kills them all, and starts them again.
func (c *cell) restartReplicas() {
	replicas := c.Processes[:len(c.Processes)-1]
	for _, p := range replicas {
		check(syscall.Kill(p.PID, syscall.SIGKILL))
	}
	for i, p := range replicas {
		c.eventually(p.Name+" has ended", func() bool { return syscall.Kill(p.PID, 0) != nil })
		logFile := must(os.OpenFile(filepath.Join(c.dir, "logs", p.Name+".log"), os.O_APPEND|os.O_WRONLY, 0))
		cmd := exec.Command(p.Argv[0], p.Argv[1:]...)
		cmd.Stderr = logFile
		check(cmd.Start())
		check(logFile.Close())
		replicas[i].PID = cmd.Process.Pid
		c.t.Cleanup(func() {
			c.root.Close() // while there is still a cell to tell
			cmd.Process.Kill()
			cmd.Wait()
		})
	}
}
