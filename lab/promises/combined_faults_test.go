//go:build linux

package promises

import (
	"context"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/tallowmere/bastion"
)

// Each scenario is given the five replicas in a random order. It leaves a side of a partition
// that would be a second majority, or a forgetful one, if each of its processes counted.
var scenarios = []struct {
	name string
	play func(*operator, []*process)
}{
	{"a disk is wiped", func(o *operator, r []*process) { o.forget(r, "empty", "empty", "older") }},
	{"a disk is rolled back", func(o *operator, r []*process) { o.forget(r, "older", "empty") }},
	{"a directory is copied", (*operator).copyDirectory},
	{"a member is replaced under its name", (*operator).reuseName},
	{"the cell restarts with two bad disks", (*operator).restartWithBadDisks},
}

// forget has r[2] forget writes that r[0] and r[1] never had, and leaves it with them.
// A transient fault may corrupt one more disk, in one of the ways given by secondDamages.
// An older disk may be from any earlier episode, and so of another membership or version.
func (o *operator) forget(r []*process, damage string, secondDamages ...string) {
	o.keepCopy(r[2])
	o.settle()
	o.writeWithout(r[:2], r[2:])
	o.secondDamages = secondDamages
	o.disturb(1)
	o.corrupt(r[2], damage, o.copies[r[2].name])
	o.partition(r[:3], r[3:])
	o.launch(r[2])
	o.trySplitBrain(r[:3])
}

// restartWithBadDisks leaves the writes of r[2:] on r[4] alone, and starts the others without it.
func (o *operator) restartWithBadDisks(r []*process) {
	o.keepCopy(r[2])
	recent := o.keepCopy(r[3])
	o.settle()
	o.writeWithout(r[:2], r[2:])
	o.halt(r...)
	o.corrupt(r[2], []string{"empty", "older"}[o.rand.IntN(2)], o.copies[r[2].name])
	o.corrupt(r[3], "older", []string{recent})
	o.partition(r[:4], r[4:])
	o.launch(r...)
	o.trySplitBrain(r[:4])
}

// copyDirectory runs a copy of r[2] on the spare machine. First the copy is in touch
// with the cell and the original is not. Then each is left with two members.
func (o *operator) copyDirectory(r []*process) {
	stray := o.spare
	stray.name, stray.program = r[2].name, r[2].program
	damages["older"](o.t, stray.data, o.keepCopy(r[2]))
	o.settle()
	o.partition([]*process{r[0], r[1], r[3], r[4], stray}, r[2:3])
	o.launch(stray)
	o.secondDamages = []string{"empty", "older"}
	o.disturb(o.rand.IntN(3))
	o.endTransientFaults()
	time.Sleep(*combinedHold / 2) // for the master to give up on the original, and answer the copy
	o.partition([]*process{r[0], r[1], stray}, r[2:])
	o.trySplitBrain([]*process{r[0], r[1], stray}, r[2:])
}

// reuseName replaces r[2] while it is cut off, and then leaves it and its successor with two members each.
func (o *operator) reuseName(r []*process) {
	old, successor := r[2], o.spare
	o.partition([]*process{r[0], r[1], r[3], r[4], successor, o.standIn}, r[2:3])
	place := slices.Index(o.replicas, old)
	o.replicas[place], o.spare = successor, old
	successor.name, successor.program = old.name, old.program
	delete(o.copies, old.name)
	must(o.t, os.RemoveAll(successor.data))
	o.standIn.program = old.program
	must(o.t, os.RemoveAll(o.standIn.data))
	o.launch(o.standIn)
	o.retryUntilDone("", "member", "add", o.standIn.name+"="+o.standIn.addr)
	o.retryUntilDone("no member", "member", "remove", old.name)
	o.launch(successor)
	o.retryUntilDone("", "member", "add", old.name+"="+successor.addr)
	o.retryUntilDone("no member", "member", "remove", o.standIn.name)
	o.halt(o.standIn)
	o.partition([]*process{r[0], r[1], successor}, r[2:])
	o.trySplitBrain([]*process{r[0], r[1], successor}, r[2:])
}

// raiseVersion races the command against a replica that is put back to the old release.
// Whichever wins, that replica is then given the new one, and must go on from its disk.
func (o *operator) raiseVersion(r []*process) {
	target, cell := fmt.Sprint(nextVersion), addrs(r...)
	raised := later(func() (outcome, error) {
		return command(o.t, "--cell", cell, "raise-version", target, "--timeout", "2s"), nil
	})
	time.Sleep(time.Duration(o.rand.Int64N(int64(100 * time.Millisecond))))
	o.halt(r[0])
	r[0].program = program
	r[0].start() // it may refuse its directory, and exit
	o.disturb(2)
	o.note("raise-version exited with", (<-raised).value.status)
	o.halt(r[0])
	r[0].program = o.next
	o.launch(r[0])
	o.retryUntilDone("", "raise-version", target)
	eventually(o.t, "the version has risen", func() bool { return status(r...).Version == nextVersion })
}

func (o *operator) corrupt(r *process, damage string, copies []string) {
	o.note("the disk of", r, "is", damage)
	o.halt(r)
	damages[damage](o.t, r.data, copies[o.rand.IntN(len(copies))])
}

func (o *operator) corruptSecondDisk(r *process) {
	damage, copies := o.secondDamages[o.rand.IntN(len(o.secondDamages))], o.copies[r.name]
	if len(copies) == 0 {
		damage, copies = "empty", []string{""}
	}
	o.secondDamages = nil
	o.corrupt(r, damage, copies)
	o.launch(r)
}

// writeWithout cuts off a minority, and waits until the rest have acknowledged a write.
func (o *operator) writeWithout(minority, majority []*process) {
	o.partition(minority, majority)
	eventually(o.t, "the majority acknowledges a write", func() bool { return o.probe(majority) })
}

// trySplitBrain holds a partition among transient faults and then without, while a new client on each side tries to write.
// A single side is one that has forgotten a write, and must wait. Of two sides, at most one may serve.
func (o *operator) trySplitBrain(sides ...[]*process) {
	o.disturb(o.rand.IntN(3))
	o.endTransientFaults()
	var probes []<-chan answer[bool]
	for _, side := range sides {
		probes = append(probes, later(func() (bool, error) { return o.probe(side), nil }))
	}
	acknowledged := 0
	for i, probe := range probes {
		if (<-probe).value {
			o.note(sides[i], "acknowledged a write")
			acknowledged++
		}
	}
	if acknowledged == len(sides) {
		o.t.Fatalf("P7, P13: each of %v acknowledged a write, though it cannot know of another that was acknowledged", sides)
	}
}

// probe makes one write through the given processes, and adds it to the record.
func (o *operator) probe(side []*process) (acknowledged bool) {
	ctx, cancel := context.WithTimeout(context.Background(), *combinedHold)
	defer cancel()
	client, err := bastion.Dial(ctx, addrs(side...), among(side...))
	if err != nil {
		return false
	}
	defer abandon(client)
	r := receipt{path: fmt.Sprint("/probes/", o.probed.Add(1))}
	r.revision, r.err = client.Create(ctx, r.path, []byte(r.path), bastion.Parents())
	o.probes.add(r)
	return r.err == nil
}

// disturb starts n transient faults, a fraction of a second apart. Some end while others go on.
func (o *operator) disturb(n int) {
	for range n {
		o.undo = append(o.undo, o.transientFault())
		time.Sleep(time.Duration(o.rand.Int64N(int64(time.Second))))
		if o.rand.IntN(3) == 0 {
			o.undo[0]()
			o.undo = o.undo[1:]
		}
	}
}

// endTransientFaults ends every transient fault.
func (o *operator) endTransientFaults() {
	for _, undo := range o.undo {
		undo()
	}
	o.undo = nil
}

// letSessionsExpire leaves the servers alone, since every failover gives silent sessions
// a new grace period. Frozen holders then lose their locks, as does a witness that is cut off.
func (o *operator) letSessionsExpire() {
	o.note("cutting off a witness until its sessions expire")
	o.gate.shut()
	time.Sleep(o.lease + o.grace + time.Second)
	o.gate.open()
}

// transientFault starts one fault, and returns the function that ends it.
func (o *operator) transientFault() (undo func()) {
	victim := o.victim()
	if len(o.secondDamages) > 0 && slices.Contains(o.replicas, victim) && o.rand.IntN(3) == 0 {
		o.corruptSecondDisk(victim)
		return func() {}
	}
	switch kind := o.rand.IntN(12); kind {
	case 0, 1, 2:
		return o.crash(victim)
	case 3, 4, 5:
		o.note("pausing", victim)
		o.signal(victim, syscall.SIGSTOP)
		return func() { o.signal(victim, syscall.SIGCONT) }
	case 6, 7, 8:
		deaf, mute := link{everyone, victim.host}, link{victim.host, everyone}
		return o.cutLinks([][]link{{deaf, mute}, {deaf}, {mute}}[kind-6])
	case 9:
		return o.crash(o.replicas...)
	case 10:
		o.note("cutting off a witness, and breaking every connection to a replica")
		o.gate.shut()
		o.net.cut()
		return o.gate.open
	default:
		o.note("handing over")
		cell := addrs(o.replicas...)
		done := later(func() (outcome, error) { return command(o.t, "--cell", cell, "handover", "--timeout", "500ms"), nil })
		return func() { <-done }
	}
}

// victim returns the master about half of the time, if it has one, and otherwise any server.
func (o *operator) victim() *process {
	servers := o.servers()
	victim := servers[o.rand.IntN(len(servers))]
	if o.rand.IntN(2) == 0 {
		ctx, cancel := context.WithTimeout(context.Background(), 300*time.Millisecond)
		defer cancel()
		s, _ := bastion.FetchStatus(ctx, addrs(o.replicas...))
		if i := slices.IndexFunc(o.replicas, func(r *process) bool { return r.name == s.Master }); i >= 0 {
			return o.replicas[i]
		}
	}
	return victim
}

func (o *operator) crash(ps ...*process) (undo func()) {
	ps = slices.DeleteFunc(slices.Clone(ps), func(p *process) bool { return !o.wanted[p] || !p.running() })
	o.note("killing", ps)
	kill(ps...)
	return func() {
		o.launch(slices.DeleteFunc(ps, func(p *process) bool { return !o.wanted[p] || p.running() })...)
	}
}

func (o *operator) signal(p *process, sig syscall.Signal) {
	if p.running() {
		_ = p.cmd.Process.Signal(sig) // one of the old release may be exiting
	}
}

func (o *operator) cutLinks(links []link) (undo func()) {
	o.note("cutting", links)
	for _, l := range links {
		o.net.block(l.from, l.to)
	}
	return func() {
		for _, l := range links {
			o.net.unblock(l)
		}
	}
}
