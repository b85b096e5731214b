//go:build linux

package promises

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// Only the replica that is down during the vouch has been upgraded. The disk that is vouched for is current, and only one
// of the three ever goes bad. The suspension takes 50 s, which no flag of that release shortens.
func TestKnownIssueVouchFromThePreviousReleaseLosesAWrite(t *testing.T) {
	if *previousProgram == "" || newestVersionOf(t, *previousProgram) != 6 {
		t.Skip("this needs the program of 10c139ec: run make upgrade-test")
	}
	parallel(t)
	old, s := *previousProgram, roomy
	s.size = 3
	c := planCell(t, s)
	candidate, upgraded, suspended := c.replicas[0], c.replicas[1], c.replicas[2]
	for _, r := range c.replicas {
		r.program = old
	}
	c.found()
	c.command("put", "/f", "old").exits(t, 0)
	candidate.terminate()
	image := t.TempDir()
	must(t, os.CopyFS(image, os.DirFS(candidate.data)))
	candidate.start()
	c.settle()
	upgraded.terminate()
	upgraded.program = program
	upgraded.start()
	c.settle()

	suspended.terminate()
	eventually(t, "the voter is suspended", func() bool {
		return slices.ContainsFunc(c.replicas, func(r *process) bool {
			return bytes.Contains(got(os.ReadFile(r.log)).ok(t), []byte("suspending "+suspended.name))
		})
	})
	c.command("put", "/committed", "after the suspension").exits(t, 0)
	// The bug needs the suspension in this replica's store, which trails its log.
	stopOnceStored(upgraded, c.appliedByMaster(candidate, upgraded))
	loseWitnesses(upgraded)
	suspended.start()
	c.awaitAdvice("bastion vouch")
	eventually(t, "it is vouched for", func() bool {
		return commandOf(t, old, "--cell", addrs(c.replicas...), "vouch", suspended.name).status == 0
	})
	c.command("put", "/f", "new").exits(t, 0)

	reboot(candidate, suspended)
	must(t, os.RemoveAll(candidate.data))
	must(t, os.CopyFS(candidate.data, os.DirFS(image)))
	start(candidate, upgraded)
	read := c.command("get", "/f")
	knownbug.Expect(t, func() error {
		if read.stdout == "old" {
			return errors.New("the cell serves without a write that it had acknowledged")
		}
		t.Logf("%+v\n%s", read, c.command("status").stdout)
		return nil
	})
}

// appliedByMaster asks the given replicas, among which is the master.
func (c *cell) appliedByMaster(ps ...*process) (index uint64) {
	c.t.Helper()
	eventually(c.t, "the master answers", func() bool {
		for _, r := range status(ps...).Replicas {
			if r.State == "master" {
				index = r.Applied
			}
		}
		return index > 0
	})
	return index
}

// stopOnceStored leaves a replica stopped, with a store that has reached an index. Only a stopped store can be read.
func stopOnceStored(p *process, index uint64) {
	p.t.Helper()
	eventually(p.t, p.name+" has stored the master's entries", func() bool {
		time.Sleep(2 * time.Second) // so that one stop is usually enough
		p.terminate()
		disk := got(storage.OpenSalvage(p.data, storage.Options{})).ok(p.t)
		stored := disk.Store.Index
		must(p.t, disk.Close())
		if stored < index {
			p.t.Logf("the store is at %d of %d", stored, index)
			p.start()
		}
		return stored >= index
	})
}
