//go:build linux

package promises

import (
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion"
)

// reboot is kill for the processes' machines: what starts next finds no witness.
func reboot(ps ...*process) {
	kill(ps...)
	loseWitnesses(ps...)
}

// loseWitnesses does to stopped processes what a reboot of their machines would.
func loseWitnesses(ps ...*process) {
	for _, p := range ps {
		dir := got(os.MkdirTemp("/dev/shm", "bastion-test-")).ok(p.t)
		p.t.Cleanup(func() { must(p.t, os.RemoveAll(dir)) })
		p.args = append(p.args, "--witness-dir", dir) // the last one counts
	}
}

// awaitAdvice waits until the cell has no master, and the status of some replica has the given words.
func (c *cell) awaitAdvice(advice string) {
	c.t.Helper()
	eventually(c.t, "status says "+advice, func() bool {
		s := status(c.replicas...)
		return s.Master == "" && slices.ContainsFunc(s.Replicas, func(r bastion.ReplicaStatus) bool { return strings.Contains(r.Detail, advice) })
	})
}

// Two replicas are gone for good. The other three are killed at any moment, alone and together (P10).
func TestLoadThroughRestartsOfABareMajority(t *testing.T) {
	parallel(t)
	c := startCell(t, roomy)
	l := startLoad(c)
	rest := slices.Clone(c.replicas[:3])
	kill(c.replicas[3:]...)
	for range 3 {
		for range 4 {
			rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
			victims := rest[:1+rand.N(len(rest))]
			kill(victims...)
			start(victims...)
			time.Sleep(rand.N(700 * time.Millisecond))
		}
		l.advance()
	}
	l.finish()
}

func TestLoadThroughAPowerCutThatLeavesOneMachineDeadAndOneDiskEmpty(t *testing.T) {
	parallel(t)
	s := roomy
	s.badDisks = "1"
	c := startCell(t, s)
	l := startLoad(c)
	l.advance()
	c.showsInStatus("bad disks allowed for: 1; voters that may be missing after a power cut: 1")
	reboot(c.replicas...)
	must(t, os.RemoveAll(c.replicas[0].data))
	start(c.replicas[:3]...)
	c.awaitAdvice("too few replicas can vote")
	c.replicas[3].start()
	l.advance()
	l.finish()
}

func TestLoadThroughRebootOfEveryMachine(t *testing.T) {
	parallel(t)
	c := startCell(t, roomy)
	l := startLoad(c)
	reboot(c.replicas...)
	start(c.replicas[:4]...)
	c.awaitAdvice("bastion vouch r1 r2 r3 r4")
	c.replicas[4].start()
	c.settle()
	l.finish()
}

func TestPowerCutWithAnEmptiedOrADamagedDiskOfThree(t *testing.T) {
	ctx := parallel(t)
	s := roomy
	s.size = 3
	c := startCell(t, s)
	generation := got(c.dial().Write(ctx, "/file", nil)).ok(t)
	r := c.replicas[2]

	reboot(c.replicas...)
	must(t, os.RemoveAll(r.data))
	start(c.replicas...)
	c.awaitAdvice("bastion vouch --empty r3")
	c.command("vouch", "--empty", "r3").exits(t, 0)
	c.settle()

	// What it sets aside shows whose disk it is, at later starts too.
	reboot(c.replicas...)
	must(t, os.WriteFile(r.data+"/STORE", []byte("damage"), 0o600))
	r.start()
	eventually(t, "it has set its data aside", func() bool { return strings.Contains(string(got(os.ReadFile(r.log)).ok(t)), "is kept for salvage") })
	kill(r)
	start(c.replicas...)
	c.settle()
	equal(t, "the file's generation", read(ctx, c.dial().Fetch, "/file").ok(t).Generation, generation)
}

// The replica does without, and says so.
func TestReplicaServesWithoutAWitness(t *testing.T) {
	ctx := parallel(t)
	s := roomy
	s.size = 3
	c := planCell(t, s)
	r := c.replicas[0]
	r.args = append(r.args, "--witness-dir", "/dev/null/witness")
	c.found()
	got(c.dial().Write(ctx, "/file", nil)).ok(t)
	if log := got(os.ReadFile(r.log)).ok(t); !strings.Contains(string(log), "has no witness") {
		t.Error("its log does not say that it has no witness")
	}
	kill(c.replicas...)
	start(c.replicas[:2]...)
	c.awaitAdvice("bastion vouch r1")
}

// After a failed write the kernel may show what is not on the disk, so the next process must not trust what it reads.
func TestFailedWriteOfTheLogCostsTheProof(t *testing.T) {
	ctx := parallel(t)
	s := roomy
	s.size = 3
	c := startCell(t, s)
	client, r := c.dial(), c.except(c.master())[0]
	must(t, unix.Prlimit(r.cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	got(client.Write(ctx, "/file", nil)).ok(t)
	eventually(t, "it stops", func() bool { return !r.running() })
	kill(c.except(r)...)
	start(r, c.except(r)[0])
	c.awaitAdvice("bastion vouch")
}
