//go:build linux

package promises

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

func (c *cell) restore(backup string, incarnation int) {
	c.t.Helper()
	for _, r := range c.replicas {
		command(c.t, append([]string{"restore", backup, "--replace", "--incarnation", fmt.Sprint(incarnation)}, c.identity(r)...)...).exits(c.t, 0)
	}
	start(c.replicas...)
	c.settle()
}

// The backup is taken under load, just after a failover. It must hold every
// commit acknowledged before it, and no half of any.
func TestLoadThroughBackup(t *testing.T) {
	ctx := parallel(t)
	c, backup := startCell(t, roomy), filepath.Join(t.TempDir(), "backup")
	l := startLoad(c)
	c.failOver(paused)
	mark := got(c.dial().Write(ctx, "/mark", nil)).ok(t)
	c.command("backup", backup).exits(t, 0)
	l.finish()
	kill(c.replicas...)
	command(t, "verify", backup).exits(t, 0)

	restored := planCell(t, roomy)
	restored.restore(backup, 1)
	client := restored.dial()
	equal(t, "the mark", read(ctx, client.Fetch, "/mark").ok(t).Generation, mark)
	judgeDurable(ctx, t, client, slices.DeleteFunc(slices.Clone(l.receipts.entries), func(r receipt) bool { return r.revision > mark }))
	judgeOnce(ctx, t, client, l.receipts.entries)

	whole, spare := got(os.ReadFile(backup)).ok(t), planCell(t, roomy)
	corrupted := [][]byte{nil, whole[:len(whole)/2], whole[:len(whole)-1], append(slices.Clone(whole), 0)}
	for range 20 {
		corrupted = append(corrupted, flipBit(slices.Clone(whole)))
	}
	restore := append([]string{"restore", backup, "--replace", "--incarnation", "2"}, spare.identity(spare.replicas[0])...)
	for _, data := range corrupted {
		must(t, os.WriteFile(backup, data, 0o600))
		command(t, "verify", backup).refuses(t)
		command(t, restore...).refuses(t)
	}
	must(t, os.WriteFile(backup, whole, 0o600))
	command(t, restore...).exits(t, 0) // the failures left nothing in the way
}

// The old cell goes on after the backup, and the new one takes its addresses
// while its clients still run.
func TestRestoredCellOwesNothingToTheOld(t *testing.T) {
	t.Parallel() // without waiting for room: it is the longest test, and nearly all sleep
	ctx := within(t, 3*waitLimit)
	c, backup := startCell(t, brief), filepath.Join(t.TempDir(), "backup")
	holder := c.dial()
	early := takeHoldings(ctx, t, holder, "/early")
	c.command("backup", backup).exits(t, 0)
	for range 200 {
		got(holder.Write(ctx, "/lost", nil)).ok(t)
	}
	late := takeHoldings(ctx, t, holder, "/late", bastion.LockDelay(time.Minute))
	highest := got(holder.Write(ctx, "/lost", nil)).ok(t)
	promised := safeUntil(t, holder)
	kill(c.replicas...)
	orphan := later(func() (uint64, error) { return holder.Write(ctx, "/orphan", nil) })

	c.name += "-again"
	for _, r := range c.replicas {
		must(t, os.RemoveAll(r.data))
		c.configure(r)
	}
	command(t, append([]string{"restore", backup, "--replace", "--incarnation", "0"}, c.identity(c.replicas[0])...)...).refuses(t)
	c.restore(backup, 1)
	client := c.dial()
	equal(t, "/", names(ctx, t, client, "/"), "early")
	equal(t, "whether generations rose", got(client.Write(ctx, "/lost", nil)).ok(t) > highest, true)
	for _, e := range []holdings{early, late} {
		must(t, useSequencer(ctx, client, e.lock.Sequencer(), bastion.ErrStale))
	}
	c.failOver(killed)
	awaitState(t, holder, bastion.Expired)
	equal(t, "whether the old session's write failed", (<-orphan).err != nil, true)
	read(ctx, client.Fetch, "/orphan").fails(t, bastion.ErrNotFound)

	for _, path := range []string{"/late", "/early"} {
		lock := got(client.Acquire(ctx, path, bastion.CreateIfAbsent())).ok(t)
		notBefore(t, "the lock was granted", time.Now(), promised.Add(time.Minute))
		equal(t, "whether sequencers rose", lock.Sequencer().Number > highest, true)
	}
}
