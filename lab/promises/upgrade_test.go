//go:build linux

package promises

// The other tests of P12 make their two releases from today's source, so they cannot
// see what has changed since a real one. This one runs the previous release's own program.

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	shipped "github.com/tallowmere/bastion/internal/version"
)

// -upgrade.from gains an upgrade from the real previous release; there is no gain in speed to measure. It is off because that
// program must be built first. 'make upgrade-test' and CI turn it on. See journal/runs/review-upgrade-and-edges-fixes.md.
var previousProgram = flag.String("upgrade.from", "", "the previous release's program, for TestLoadThroughUpgradeFromThePreviousRelease")

var previousPython = flag.String("upgrade.python", "", "the directory that has the previous release's Python package, likewise")

const raiseAtOnce = "--raise-after=0"

// The leases outlast every step, and the faults are ones that the previous release survives.
// One proxy, and the old clients, stay at the previous release to the end.
// A release that has the newest cell version leaves nothing to raise, and so must be let back in, and not shut out.
func TestLoadThroughUpgradeFromThePreviousRelease(t *testing.T) {
	if *previousProgram == "" {
		t.Skip("this needs the previous release's program: run make upgrade-test")
	}
	parallel(t)
	old, s := *previousProgram, minuteLeases
	s.tls = true
	c := planCell(t, s)
	for _, r := range c.replicas {
		r.program = old
	}
	c.found()
	oldVersion := c.version()
	// The program's own word decides, so that a cell which wrongly shows the newest version is spared no check.
	isOlder := newestVersionOf(t, old) < int(shipped.Cell.Newest)
	c.addProxy()
	c.addProxy()
	tr := &trial{cell: c, load: startLoad(c, (*load).postOverHTTP, (*load).runOldClients, (*load).runOldPythonClient)}
	judgeWitnesses := tr.load.callWitnesses(addrs(tr.load.doors...), newGate(t))
	beginEnd, finishEnd := largeEnd.prepare(tr)
	beginGrant, finishGrant := largeGrant.prepare(tr)
	c.command("put", "/undone", oldValue).exits(t, 0)

	for i, r := range c.replicas {
		tr.changeRelease(r, program)
		if isOlder && i == len(c.replicas)-2 {
			c.command("raise-version", "--timeout", "2s").refuses(t)
		}
		tr.loseAsMaster(r, []loss{killed, paused, isolated}[i%3])
	}
	tr.goBackAndForth(old)
	tr.changeRelease(c.proxies[0], program)
	for _, r := range c.replicas { // as if an hour had passed for each in turn
		equal(t, "the version", c.version(), oldVersion)
		r.args = append(r.args, raiseAtOnce)
		tr.changeRelease(r, program)
	}
	eventually(t, "the version rises by itself", func() bool { return c.version() == int(shipped.Cell.Newest) })
	c.undoAWriteOverTheOldValue()
	beginEnd()
	beginGrant()
	c.failOver(killed)
	finishEnd()
	finishGrant()
	if isOlder {
		c.refusesOldProgram(c.replicas[0], old)
	} else {
		tr.settle()
		tr.changeRelease(c.replicas[0], old)
		tr.changeRelease(c.replicas[0], program)
	}
	c.restart()
	c.settle()
	tr.load.finish()
	judgeWitnesses()
	c.wantEqualStates()
}

var oldValue = strings.Repeat("from the previous release ", 100)

// undoAWriteOverTheOldValue shows that the history can bring back what was written before it began.
func (c *cell) undoAWriteOverTheOldValue() {
	c.command("put", "/undone-mark", "v").exits(c.t, 0)
	revision := strings.Fields(c.command("history", "/undone-mark", "--last", "1").exits(c.t, 0).stdout)[1]
	c.command("put", "/undone", "bad").exits(c.t, 0)
	c.command("revert", "/undone", "--to", revision).exits(c.t, 0)
	equal(c.t, "the reverted file", c.command("get", "/undone").exits(c.t, 0).stdout, oldValue)
}

func newestVersionOf(t *testing.T, program string) (newest int) {
	_, versions, _ := strings.Cut(commandOf(t, program, "--version").exits(t, 0).stdout, "cell versions ")
	got(fmt.Sscanf(versions, "%d-%d", new(int), &newest)).ok(t)
	return newest
}

func (c *cell) version() (version int) {
	eventually(c.t, "the cell shows its version", func() bool {
		s := status(c.replicas...)
		version = s.Version
		return s.Master != "" && version != 0
	})
	return version
}

// changeRelease restarts a server with another program, as the runbook does.
func (tr *trial) changeRelease(p *process, program string) {
	tr.t.Logf("%s: %s changes to %s", time.Now().Format(time.StampMilli), p.name, program)
	p.terminate()
	p.program = program
	p.start()
	tr.settle()
	tr.load.advance()
}

func (tr *trial) handOverTo(r *process) {
	eventually(tr.t, r.name+" is made master", func() bool { return tr.command("handover", r.name).status == 0 })
	tr.load.advance()
}

func (tr *trial) loseAsMaster(r *process, l loss) {
	tr.handOverTo(r)
	tr.failOver(l)
	tr.settle()
}

// goBackAndForth returns a majority to the old program, and upgrades it again. One
// goes back with an empty disk, so that each release is sent a snapshot by the other.
func (tr *trial) goBackAndForth(old string) {
	emptied, back := tr.replicas[0], tr.replicas[:3]
	replaceDisk := func(program string) {
		emptied.terminate()
		must(tr.t, os.RemoveAll(emptied.data))
		emptied.program = program
		emptied.start()
		tr.settle()
	}
	tr.handOverTo(tr.replicas[4])
	replaceDisk(old)
	for _, r := range back[1:] {
		tr.changeRelease(r, old)
	}
	tr.loseAsMaster(emptied, killed)
	tr.handOverTo(back[1])
	replaceDisk(program)
	for _, r := range back[1:] {
		tr.changeRelease(r, program)
	}
}

func (c *cell) refusesOldProgram(r *process, old string) {
	eventually(c.t, r.name+" has saved under the new version", func() bool {
		label, _ := os.ReadFile(filepath.Join(r.data, "BASTION")) // it may be being replaced
		return strings.Contains(string(label), fmt.Sprint(`"cell_version":`, shipped.Cell.Newest))
	})
	r.terminate()
	refusal := commandOf(c.t, old, slices.DeleteFunc(slices.Clone(r.args), func(arg string) bool { return arg == raiseAtOnce })...)
	refusal.refuses(c.t)
	if want := fmt.Sprint("cell version ", shipped.Cell.Newest); !strings.Contains(refusal.stderr, want) {
		c.t.Errorf("the old program did not mention %s: %s", want, refusal.stderr)
	}
	r.start()
}

// wantEqualStates fails if an audit has found a difference, or a release has taken the other's data for damage.
func (c *cell) wantEqualStates() {
	for _, r := range c.replicas {
		log := string(got(os.ReadFile(r.log)).ok(c.t))
		for _, trouble := range []string{"hashes are", "setting the data aside"} {
			if i := strings.Index(log, trouble); i >= 0 {
				c.t.Errorf("%s logged: %.500s", r.name, log[i:])
			}
		}
	}
}

// runOldClients has the previous release's command line lead an election, watch a directory, and write and read files in it.
func (l *load) runOldClients() {
	const election, dir = "/old/leader", "/old/files"
	t, c := l.t, l.dial()
	got(c.Mkdir(l.ctx, dir, bastion.Parents())).ok(t)
	led := l.startOldClient("leader", "elect", election, "127.0.0.1:1")
	eventually(t, "the old client leads", func() bool { return strings.Contains(led(), "\n") })
	sequencer := got(bastion.ParseSequencer(strings.Fields(led())[1])).ok(t) // after the word "leading"
	watched := l.startOldClient("watcher", "watch", "--children", "--json", dir)

	var names []string
	l.repeat("old client", 100*time.Millisecond, func(ctx context.Context) error {
		name := fmt.Sprint("file-", len(names))
		names = append(names, name)
		if _, err := l.oldCommand(ctx, "put", dir+"/"+name, name, "--sequencer", sequencer.String()); err != nil {
			return err
		}
		if data, err := l.oldCommand(ctx, "get", dir+"/"+name); err != nil || data != name {
			return fmt.Errorf("P4: it read %q from %s, with error %v", data, name, err)
		}
		return nil
	})
	l.judge("P12 old clients", func(ctx context.Context, t *testing.T, c *bastion.Client) {
		must(t, check(ctx, c, sequencer).err)
		eventually(t, "the old watcher shows every file", func() bool {
			lines := strings.Split(strings.TrimSpace(watched()), "\n")
			return !slices.ContainsFunc(names, func(name string) bool { return !strings.Contains(lines[len(lines)-1], `"`+name+`"`) })
		})
	})
}

func (l *load) oldClient(ctx context.Context, args ...string) *exec.Cmd {
	flags := append(l.cell.certsFlag("user"), "--cell", addrs(l.doors...), "--timeout", waitLimit.String())
	cmd := exec.CommandContext(ctx, *previousProgram, append(flags, args...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// oldCommand runs a command, and again for as long as it cannot reach the cell or learn the outcome.
func (l *load) oldCommand(ctx context.Context, args ...string) (string, error) {
	const unreachable = 3
	for {
		var stderr strings.Builder
		cmd := l.oldClient(ctx, args...)
		cmd.Stderr = &stderr
		out, err := cmd.Output()
		if err == nil {
			return string(out), nil
		}
		if cmd.ProcessState.ExitCode() != unreachable {
			return "", fmt.Errorf("%s: %w: %s", args[0], err, stderr.String())
		}
	}
}

// startOldClient starts a command that runs until the load is stopped. It returns a way to read what it has printed.
func (l *load) startOldClient(name string, args ...string) (output func() string) {
	out := got(os.Create(filepath.Join(l.cell.dir, name+".out"))).ok(l.t)
	defer out.Close()
	cmd := l.oldClient(l.ctx, args...)
	cmd.Stdout = out
	must(l.t, cmd.Start())
	l.t.Cleanup(func() {
		l.cancel()
		_ = cmd.Wait() // it has been killed
	})
	return func() string { return string(got(os.ReadFile(out.Name())).ok(l.t)) }
}

// runOldPythonClient has one session of the previous release's Python client hold a lock, and answer each write that it watches.
func (l *load) runOldPythonClient() {
	const dir = "/old/python"
	t, c := l.t, l.dial()
	got(c.Write(l.ctx, dir+"/question", []byte("0"), bastion.Parents())).ok(t)
	var stderr strings.Builder
	cmd := exec.CommandContext(l.ctx, "/usr/bin/python3", "testdata/old_client.py", addrs(l.doors...), l.cell.certs("user"), dir)
	cmd.Env = append(os.Environ(), "PYTHONPATH="+*previousPython, "PYTHONDONTWRITEBYTECODE=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Stderr = &stderr
	must(t, cmd.Start())
	l.t.Cleanup(func() {
		l.cancel()
		if _ = cmd.Wait(); stderr.Len() > 0 { // it has been killed, unless it says why not
			t.Errorf("the old Python client said: %s", &stderr)
		}
	})

	asked := 0
	l.repeat("old Python client", 100*time.Millisecond, func(ctx context.Context) error {
		asked++
		if _, err := c.Write(ctx, dir+"/question", fmt.Append(nil, asked)); err != nil {
			return err
		}
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if f, err := c.Fetch(ctx, dir+"/answer"); err == nil && f.Data == fmt.Sprint(asked) {
				return nil
			}
		}
		return fmt.Errorf("P5: it has not answered write %d", asked)
	})
}
