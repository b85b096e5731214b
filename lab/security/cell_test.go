package security

import (
	"context"
	"errors"
	"log"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/authority"
	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// waitLimit bounds every wait. It is reached only by a test that fails.
const waitLimit = time.Minute

// The tests share one cell, of three replicas and a proxy.
var (
	cell     devcell.Manifest
	cellName string
	dir      string
	ca       *authority.Authority
	// servers are one of each kind. Each has a port for frames and one for HTTP.
	servers []devcell.Process
)

func TestMain(m *testing.M) {
	if name := os.Getenv(floodVariable); name != "" {
		beHostile(name, os.Args[1], os.Args[2], os.Args[3])
		return
	}
	os.Setenv("BASTION_ALLOW_NO_JOURNAL", "true") // the temporary directory may be on any file system
	dir = must(os.MkdirTemp("", "bastion-security-"))
	defer os.RemoveAll(dir)
	build := exec.Command("go", "build", "-o", dir, "./cmd/bastion")
	build.Dir, build.Stderr = "../..", os.Stderr
	check(build.Run())

	ports := must(testcell.ReservePorts())
	defer ports.Release()
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	cfg := devcell.Config{
		Program: filepath.Join(dir, "bastion"), Dir: dir, Port: ports.First, Replicas: 3, Proxies: 1, TLS: true,
		ServeFlags:   []string{"--session-lease=2m", "--cache-lease=8s"}, // the longest, so that no lapse does what an attack could not
		StartTimeout: waitLimit, Logger: slog.Default(),
	}
	check(devcell.Run(ctx, cfg, func(manifest devcell.Manifest) error {
		defer stop()
		cell, servers = manifest, manifest.Processes[2:]
		ca = must(authority.Open(filepath.Join(dir, "certs")))
		cellName = must(ca.List())[0].Cell
		m.Run()
		return nil
	}))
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

func within(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitLimit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// awaitMaster returns a status that names one. The cell has the shipped timeouts, so any stall may bring about an election.
func awaitMaster(t *testing.T) (status bastion.Status) {
	t.Helper()
	admin := bastion.WithCredentials(must(bastion.LoadCredentials(ca.Dir("admin"))))
	eventually(t, "there is a master", func() bool {
		status = must(bastion.FetchStatus(within(t), servers[1].Addr, admin))
		return status.Master != ""
	})
	return status
}

// underOneMaster runs an attempt that a change of master may spoil. Its error is excused only if there was one,
// and no server has crashed. Then it is run again.
func underOneMaster(t *testing.T, attempt func(bastion.Status) error) {
	t.Helper()
	eventually(t, "a master lasts through an attempt", func() bool {
		before := awaitMaster(t)
		err := attempt(before)
		if err == nil {
			return true
		}
		time.Sleep(time.Second) // a status may be so old
		if awaitMaster(t).Epoch == before.Epoch || logged("panic: ") || logged("fatal error: ") {
			t.Fatal(err)
		}
		t.Log("trying again under another master:", err)
		return false
	})
}

func wantForbidden(t *testing.T, what string, err error) {
	t.Helper()
	if !errors.Is(err, bastion.ErrPermission) {
		t.Errorf("%s: got %v, want not permitted", what, err)
	}
}

// logged reports whether a line in any server's log has all the words.
func logged(words ...string) bool {
	for _, p := range cell.Processes {
	lines:
		for line := range strings.Lines(string(must(os.ReadFile(filepath.Join(dir, "logs", p.Name+".log"))))) {
			for _, word := range words {
				if !strings.Contains(line, word) {
					continue lines
				}
			}
			return true
		}
	}
	return false
}

// atEveryServer runs an attack on a replica, and then on a proxy.
func atEveryServer(t *testing.T, attack func(*testing.T, devcell.Process)) {
	for _, server := range servers {
		t.Run(server.Role, func(t *testing.T) { attack(t, server) })
	}
}
