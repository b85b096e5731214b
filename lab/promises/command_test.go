//go:build linux

package promises

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

// A command under bastion lock appends to a file for as long as it runs. It must
// run on through a failover, and stand still before anyone else has the lock,
// even though bastion lock is frozen.
func TestLockCommandNeverRunsUnprotected(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, brief)
	trail, holder := filepath.Join(t.TempDir(), "trail"), c.newProcess("lock")
	must(t, os.WriteFile(trail, nil, 0o600))
	length := func() int64 { return got(os.Stat(trail)).ok(t).Size() }
	holder.args = []string{
		"--cell", addrs(c.replicas...), "--timeout", waitLimit.String(), "lock", "/job", "--",
		"sh", "-c", `while echo >>"$0"; do sleep 0.02; done`, trail,
	}
	holder.start()
	eventually(t, "the command runs", func() bool { return length() > 0 })
	kill(c.master())
	c.command("lock", "-n", "/job", "--", "true").exits(t, 1)
	before := length()
	eventually(t, "the command runs on", func() bool { return length() > before })

	holder.pause()
	got(c.dial().Acquire(ctx, "/job", bastion.Shared())).ok(t)
	before = length()
	time.Sleep(time.Second)
	holder.resume()
	eventually(t, "bastion lock exits", func() bool { return !holder.running() })
	equal(t, "its exit status", holder.cmd.ProcessState.ExitCode(), 5)
	equal(t, "the trail's length", length(), before)
}
