//go:build linux

package promises

import (
	"os"
	"strings"
	"testing"
	"time"
)

const wasRemoved = "runs as r3 on the data directory of a member that was removed"

// r3 drops off the network, and is replaced by a new r3. Then it returns, and
// a partition leaves it with two members, as it does its successor.
func TestRemovedReplicaDoesNotAnswerForItsName(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, cuttable)
	r := c.except()
	c.command("handover", "r1").exits(t, 0)
	c.net.isolate(r[2])
	c.replicas = c.except(r[2])
	standIn := c.addReplica()
	c.command("member", "remove", "r3").exits(t, 0)
	successor := c.withSameName(r[2])
	successor.start()
	c.command("member", "add", "r3="+successor.addr).exits(t, 0)
	c.command("member", "remove", standIn.name).exits(t, 0)
	c.replicas = c.except(standIn)
	standIn.stop()
	c.settle()
	c.net.cut()
	c.net.heal()

	c.survivesSplit(ctx, []*process{r[0], r[1], successor}, r[2:])
	c.refusesStray(r[2], wasRemoved)
	c.settle()
}

// A copy of r3 runs on another machine. The master loses touch with the original
// for a while, and so answers the copy. Then a partition leaves each with two members.
func TestCopiedDirectoryMakesNoSecondMaster(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, cuttable)
	r := c.except()
	c.command("handover", "r1").exits(t, 0)
	stray := c.withSameName(r[2])
	c.replicas = r
	must(t, os.CopyFS(stray.data, os.DirFS(copyDisk(t, r[2]))))
	c.settle()
	stray.start()
	c.net.separate(r[:2], r[2:3])
	time.Sleep(electionTime)

	c.survivesSplit(ctx, []*process{r[0], r[1], stray}, r[2:])
	c.command("handover", "r1").exits(t, 0)
	c.refusesStray(stray, "two processes run as r3, so its data directory has been copied: stop the one that is not at "+r[2].addr)
	stray.stop()
	c.settle()
}

// A cell grows from one replica to five. Then the first one's disk goes back to
// when it needed nobody's vote, and it is started, with its first --members, while the others cannot answer.
func TestDiskOfASoleVoterDoesNotTakeOver(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, setup{lease: roomy.lease, grace: roomy.grace, size: 1, requireProof: true})
	first := c.replicas[0]
	got(c.dial().Write(ctx, "/file", []byte("old"))).ok(t)
	older := copyDisk(t, first)
	for range 4 {
		c.addReplica()
	}
	got(c.dial().Write(ctx, "/file", []byte("new"))).ok(t)
	others := c.except(first)
	const reason = "may have grown"
	timesLogged := func() int { return strings.Count(string(got(os.ReadFile(first.log)).ok(t)), reason) }
	atFirstStart := timesLogged()
	kill(first)
	c.master(first)
	for _, r := range others {
		r.pause()
	}
	damages["older"](t, first.data, older)
	first.start()
	write := writeAmong(ctx, "/alone", first)
	time.Sleep(electionTime)
	if len(write) > 0 {
		t.Fatalf("P7: one replica of five answered a write (error: %v)", (<-write).err)
	}
	first.isUnready(reason)
	eventually(t, "status says why it waits", func() bool { // the old disk lists only one of the addresses, so the cell must be named
		return strings.Contains(c.command("--cell", c.name+"@"+addrs(c.replicas...), "status").stdout, reason)
	})
	eventually(t, "the new run logs why it waits", func() bool { return timesLogged() > atFirstStart })

	for _, r := range others {
		r.resume()
	}
	(<-write).ok(t)
	c.settle()
	equal(t, "the file", read(ctx, c.dialAt(first.addr, only(first)).Fetch, "/file").ok(t).Data, "new")
}

func TestCellOfOneGrowsOnlyOnTheOperatorsWord(t *testing.T) {
	parallel(t)
	c := startCell(t, setup{lease: roomy.lease, grace: roomy.grace, size: 1})
	c.addReplica() // one learner gets no vote
	if add := c.command("member", "add", "r3="+c.newProcess("x").addr).exits(t, 1); !strings.Contains(add.stderr, "--images-destroyed") {
		t.Fatalf("member add complained %q", add.stderr)
	}
	c.addReplica("--images-destroyed")
	kill(c.replicas[0])
	c.master(c.replicas[0])
}

// A start-up script runs init whenever it finds the disk empty.
func TestWipedMemberThatIsInitializedAgainIsRefused(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, roomy)
	r := c.replicas[2]
	generation := got(c.dial().Write(ctx, "/file", nil)).ok(t)
	kill(r)
	must(t, os.RemoveAll(r.data))
	command(t, append([]string{"init"}, c.identity(r)...)...).exits(t, 0)
	r.start()
	c.refusesStray(r, "r3 was prepared to found a new cell")
	c.command("vouch", "r3").refuses(t)

	kill(r)
	must(t, os.RemoveAll(r.data)) // as the reason advises
	r.start()
	c.settle()
	c.command("handover", "r3").exits(t, 0)
	equal(t, "the file's generation", read(ctx, c.dial().Fetch, "/file").ok(t).Generation, generation)
}

func TestRemovedReplicaIsAddedAgainOnlyWithAnEmptyDisk(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, roomy)
	r := c.replicas[2]
	standIn := c.addReplica()
	c.command("member", "remove", "r3").exits(t, 0)
	c.replicas = c.except(r)
	add := c.command("member", "add", "r3="+r.addr).exits(t, 3) // no definite no, since it stays as a learner
	if !strings.Contains(add.stderr, wasRemoved) || add.stdout != "" {
		t.Fatalf("member add printed %q, and complained %q", add.stdout, add.stderr)
	}
	c.refusesStray(r, wasRemoved)

	kill(r)
	must(t, os.RemoveAll(r.data))
	r.start()
	c.replicas = append(c.replicas, r)
	// The master remembers a refusal for a few seconds.
	eventually(t, "r3 is added", func() bool { return c.command("member", "add", "r3="+r.addr).status == 0 })
	c.votesInPlaceOf(ctx, r, standIn)
}

func TestCellOfFourReplacesADeadMember(t *testing.T) {
	s := roomy
	s.size = 4
	ctx, c := parallel(t), startCell(t, s)
	dead := c.replicas[3]
	kill(dead)
	c.replicas = c.except(dead)
	c.addReplica()
	c.command("member", "remove", dead.name).exits(t, 0)
	c.settle()
	got(c.dial().Write(ctx, "/f", nil)).ok(t)
}

func TestRemovalOfAMistypedNameFails(t *testing.T) {
	parallel(t)
	c := startCell(t, three)
	remove := c.command("member", "remove", "r33").exits(t, 1)
	if !strings.Contains(remove.stderr, `no member "r33"`) || strings.Contains(remove.stdout+remove.stderr, "has been removed") {
		t.Fatalf("member remove printed %q, and complained %q", remove.stdout, remove.stderr)
	}
	c.settle() // with all three
}
