package upgrade

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/test/testcell"
	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// A site is five replicas and a proxy, as an operator has them.
type site struct {
	*cell.Cell
	t     *testing.T
	addrs string // of the replicas
}

// installed gives each server a program of its own: a link beside its data, which an upgrade points elsewhere.
type installed struct{}

func programOf(n cell.Node) system.Bastion { return system.Bastion{Program: n.Data + ".program"} }

func (installed) Found(n cell.Node, all []cell.Node) []string { return programOf(n).Found(n, all) }
func (installed) Serve(n cell.Node, all []cell.Node) []string { return programOf(n).Serve(n, all) }
func (installed) Proxy(n cell.Node, all []cell.Node) []string { return programOf(n).Proxy(n, all) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newSite(t *testing.T, program string) *site {
	dir := t.TempDir()
	for _, name := range []string{"r1", "r2", "r3", "r4", "r5", "p1"} {
		check(t, os.Symlink(program, programOf(cell.Node{Data: filepath.Join(dir, name)}).Program))
	}
	c, err := cell.Start(cell.Config{Commands: installed{}, Dir: dir, Replicas: 5, Proxies: 1})
	check(t, err)
	t.Cleanup(func() {
		c.Stop()
		for _, server := range c.Servers() {
			if t.Failed() {
				t.Logf("%s's log:\n%s", server.Name, server.Log())
			}
		}
	})
	var addrs []string
	for _, r := range c.Replicas {
		addrs = append(addrs, r.Addr.String())
	}
	s := &site{Cell: c, t: t, addrs: strings.Join(addrs, ",")}
	s.awaitWhole()
	return s
}

func (s *site) stop(server *cell.Server) { check(s.t, server.Terminate(testcell.Timeout)) }

// start installs a program on a server that is stopped, and starts it.
func (s *site) start(server *cell.Server, program string) {
	link := programOf(server.Node).Program
	check(s.t, errors.Join(os.Remove(link), os.Symlink(program, link), server.Restart()))
}

// replace is one step of the runbook's upgrade.
func (s *site) replace(server *cell.Server, program string) {
	s.t.Helper()
	s.stop(server)
	s.start(server, program)
	s.awaitWhole()
}

func (s *site) await(what string, ok func(bastion.Status) bool) bastion.Status {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), testcell.Timeout)
	defer cancel()
	var last bastion.Status
	for ; ; time.Sleep(20 * time.Millisecond) {
		status, err := bastion.FetchStatus(ctx, s.addrs)
		if err != nil {
			s.t.Fatalf("waiting for %s: %v; the last status was %+v", what, err, last)
		}
		if last = status; ok(status) {
			return status
		}
	}
}

func (s *site) awaitWhole() bastion.Status {
	s.t.Helper()
	return s.await("every replica", func(status bastion.Status) bool {
		return status.Spare == 2 && !slices.ContainsFunc(status.Replicas, func(r bastion.ReplicaStatus) bool {
			return r.State != "follower" && r.Name != status.Master
		})
	})
}

func (s *site) awaitHalted(server *cell.Server, why string) {
	s.t.Helper()
	s.await(server.Name+" to halt", func(status bastion.Status) bool {
		return slices.ContainsFunc(status.Replicas, func(r bastion.ReplicaStatus) bool {
			return r.Name == server.Name && r.State == "halted" && strings.Contains(r.Detail, why)
		})
	})
}

// run runs an operator's command, which must exit with the status and say the words given.
func (s *site) run(status int, words, program string, args ...string) {
	s.t.Helper()
	cmd := exec.Command(program, append(args, "--cell", s.addrs, "--timeout", testcell.Timeout.String())...)
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != status || !strings.Contains(string(out), words) {
		s.t.Fatalf("bastion %s: want exit status %d and %q, got %v:\n%s", strings.Join(args, " "), status, words, err, out)
	}
}

// awaitInStatus waits until a program's status has the words. It asks again only if a replica has not answered,
// as when it stalls for 0.4 s, since what that one supports is then unknown.
func (s *site) awaitInStatus(words, program string) {
	s.t.Helper()
	s.await("status to say "+words, func(bastion.Status) bool {
		out, err := exec.Command(program, "status", "--cell", s.addrs, "--timeout", testcell.Timeout.String()).CombinedOutput()
		said := strings.Contains(string(out), words)
		if (err != nil || !said) && !strings.Contains(string(out), "unreachable") {
			s.t.Fatalf("bastion status: want %q, got %v:\n%s", words, err, out)
		}
		return err == nil && said
	})
}

// wantNothingSetAside also checks that no server has exited by itself.
func (s *site) wantNothingSetAside() {
	s.t.Helper()
	for _, r := range s.Replicas {
		if _, err := os.Stat(filepath.Join(r.Data, "quarantine")); !errors.Is(err, os.ErrNotExist) {
			s.t.Errorf("%s has set its data aside", r.Name)
		}
	}
	select {
	case err := <-s.Failed():
		s.t.Error(err)
	default:
	}
}

// fingerprint changes if any file in a directory does.
func fingerprint(t *testing.T, dir string) string {
	h, root := sha256.New(), os.DirFS(dir)
	check(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := fs.ReadFile(root, name)
		fmt.Fprintln(h, name, sha256.Sum256(data))
		return err
	}))
	return fmt.Sprintf("%x", h.Sum(nil))
}
