//go:build linux

package promises

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// An operator makes the faults of TestLoadThroughCombinedFaults, all from the test's goroutine.
type operator struct {
	*cell
	rand    *rand.Rand
	next    string              // the program of the next release
	spare   *process            // a machine that is no member's
	standIn *process            // another, which has a member's vote until its name is free to be used again
	gate    *gate               // in front of one witness
	wanted  map[*process]bool   // the servers that should be running, but for transient faults
	copies  map[string][]string // earlier copies of each present member's directory, by its name
	undo    []func()            // ends each transient fault that is under way
	notes   []string            // what was done, and when
	probes  record[receipt]     // its own writes, which try each side of a partition
	probed  atomic.Int64

	// secondDamages are the ways in which a transient fault may still corrupt a disk in this episode.
	secondDamages []string
}

func newOperator(c *cell, next string) *operator {
	seed := cmp.Or(*combinedSeed, 1+rand.Uint64N(1e6))
	c.t.Logf("-combined.seed=%d", seed)
	o := &operator{
		cell: c, rand: rand.New(rand.NewPCG(seed, 0)), next: next, spare: c.newProcess("r"), standIn: c.newProcess("r"),
		gate: newGate(c.t), wanted: map[*process]bool{}, copies: map[string][]string{},
	}
	c.configure(o.spare)
	c.configure(o.standIn)
	for _, p := range slices.Concat(c.replicas, c.proxies) {
		o.wanted[p] = true
	}
	c.t.Cleanup(func() {
		if c.t.Failed() {
			c.t.Log("the faults:\n" + strings.Join(o.notes, "\n"))
		} else {
			c.t.Logf("%d faults and steps of the operator", len(o.notes))
		}
	})
	return o
}

func (p *process) String() string { return p.name + "@" + p.host[strings.LastIndex(p.host, ".")+1:] }

func (o *operator) note(words ...any) {
	o.notes = append(o.notes, time.Now().Format(time.StampMilli)+" "+strings.TrimSpace(fmt.Sprintln(words...)))
}

func (o *operator) servers() []*process {
	return slices.Concat(o.replicas, o.proxies, []*process{o.spare})
}

// episode plays a scenario with the replicas in a random order, and then mends the
// cell. Every disk is proven again before the next, so no more than two are ever bad.
func (o *operator) episode(name string, play func(*operator, []*process)) {
	o.note("EPISODE:", name)
	r := o.except()
	o.rand.Shuffle(len(r), func(i, j int) { r[i], r[j] = r[j], r[i] })
	play(o, r)
	o.secondDamages = nil
	o.endTransientFaults()
	o.net.heal()
	if o.wanted[o.spare] {
		o.disturb(1) // with the stray in touch with everybody
		o.endTransientFaults()
		o.halt(o.spare)
	}
	o.note("all is mended")
	o.settle()
	for _, p := range o.servers() {
		if o.wanted[p] && !p.running() {
			o.t.Fatalf("%s has stopped by itself", p)
		}
		if _, err := os.Stat(filepath.Join(p.data, "quarantine")); err == nil {
			o.t.Fatalf("P12: %s has set aside data that nobody damaged", p)
		}
	}
}

// halt kills servers, and keeps them down until they are launched.
func (o *operator) halt(ps ...*process) {
	for _, p := range ps {
		o.wanted[p] = false
		p.stop()
	}
}

// launch starts servers with the present list of members, as the runbook asks.
// A replica that is not a member lists itself in the place of its namesake.
func (o *operator) launch(ps ...*process) {
	for _, p := range ps {
		members := []string{p.name + "=" + p.addr}
		for _, r := range o.replicas {
			if r.name != p.name {
				members = append(members, r.name+"="+r.addr)
			}
		}
		slices.Sort(members)
		p.setFlag("--name", p.name)
		p.setFlag("--members", strings.Join(members, ","))
		p.setFlag("--cell", addrs(o.replicas...))
		o.wanted[p] = true
		p.start()
	}
}

// setFlag changes a flag's value, if the process has that flag.
func (p *process) setFlag(name, value string) {
	if i := slices.Index(p.args, name); i >= 0 {
		p.args[i+1] = value
	}
}

// install restarts a replica and a proxy with one release or the other.
func (o *operator) install(r *process, upgrade bool) {
	proxy, release := o.proxies[o.rand.IntN(len(o.proxies))], program
	if upgrade {
		release = o.next
	}
	o.note("installing on", r, proxy, "upgrade:", upgrade)
	r.terminate()
	o.halt(r, proxy)
	r.program, proxy.program = release, release
	o.launch(r, proxy)
	o.disturb(1)
	o.endTransientFaults()
	o.settle()
}

// keepCopy crashes a replica, copies its directory, and starts it again.
func (o *operator) keepCopy(r *process) string {
	dir := o.t.TempDir()
	o.halt(r)
	must(o.t, os.CopyFS(dir, os.DirFS(r.data)))
	o.launch(r)
	o.copies[r.name] = append(o.copies[r.name], dir)
	return dir
}

// retryUntilDone repeats a command until it is done: at first among transient faults, and then without.
// An attempt that timed out may have had its effect, which a later one tells by saying already.
func (o *operator) retryUntilDone(already string, args ...string) {
	o.note("bastion", args)
	line := slices.Concat([]string{"--cell", addrs(o.replicas...)}, args, []string{"--timeout", "3s"})
	attempt := func() (bool, error) {
		out := command(o.t, line...)
		return out.status == 0 || already != "" && strings.Contains(out.stderr, already), nil
	}
	first := later(attempt)
	o.disturb(1)
	o.endTransientFaults()
	if !(<-first).value {
		eventually(o.t, fmt.Sprint(args, " succeeds"), func() bool { return got(attempt()).value })
	}
}

// partition cuts every link between two sides, and mends those within each.
func (o *operator) partition(left, right []*process) {
	o.note("partition", left, right)
	o.net.separate(left, right)
	o.net.cut() // or what the last partition held up would arrive
	for _, side := range [][]*process{left, right} {
		for _, a := range side {
			for _, b := range side {
				o.net.unblock(link{a.host, b.host})
			}
		}
	}
}
