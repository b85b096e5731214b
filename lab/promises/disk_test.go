//go:build linux

package promises

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion"
)

// A damage corrupts the directory of a stopped replica. older is a copy of it
// from before the latest changes.
type damage func(t *testing.T, dir, older string)

var damages = map[string]damage{
	"empty": func(t *testing.T, dir, _ string) { must(t, os.RemoveAll(dir)) },
	"older": func(t *testing.T, dir, older string) {
		must(t, os.RemoveAll(dir))
		must(t, os.CopyFS(dir, os.DirFS(older)))
	},
	"flipped": inEachLargeFile(flipBit),
	"torn":    inEachLargeFile(func(data []byte) []byte { return data[:len(data)/2] }),
}

func flipBit(data []byte) []byte {
	data[rand.N(len(data))] ^= 1 << rand.N(8)
	return data
}

// inEachLargeFile spares the labels, so that the damage is not noticed for their sake alone.
func inEachLargeFile(corrupt func([]byte) []byte) damage {
	return func(t *testing.T, dir, _ string) {
		for _, path := range filesOver(t, dir, 256) {
			rewrite(t, path, corrupt)
		}
	}
}

func rewrite(t *testing.T, path string, corrupt func([]byte) []byte) {
	must(t, os.WriteFile(path, corrupt(got(os.ReadFile(path)).ok(t)), 0o600))
}

func filesOver(t *testing.T, dir string, size int64) (paths []string) {
	must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Name() == "quarantine" { // what is left of earlier damage
			return fs.SkipDir
		}
		if err == nil && info.Mode().IsRegular() && info.Size() > size {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

// copyDisk restarts a replica, and returns a copy of its directory.
func copyDisk(t *testing.T, r *process) string {
	older := t.TempDir()
	kill(r)
	must(t, os.CopyFS(older, os.DirFS(r.data)))
	r.start()
	return older
}

// Every replica is damaged in turn, so at the end all of the data has been through a repair.
func TestLoadThroughRepairOfEveryDisk(t *testing.T) {
	t.Parallel()
	for name, corrupt := range damages {
		t.Run(name, func(t *testing.T) {
			parallel(t)
			c := startCell(t, roomy)
			older := map[*process]string{}
			for _, r := range c.replicas {
				older[r] = copyDisk(t, r)
				c.settle()
			}
			l := startLoad(c)
			for _, r := range c.replicas {
				kill(r)
				corrupt(t, r.data, older[r])
				r.start()
				c.settle()
			}
			l.finish()
		})
	}
}

func TestFlippedBitInAnyOneFileIsRepaired(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, roomy)
	client, r := c.dial(), c.except(c.master())[0]
	for i := range 30 {
		got(client.Write(ctx, fmt.Sprint("/file", i), make([]byte, 2000))).ok(t)
		c.settle()
		kill(r)
		files := filesOver(t, r.data, 0)
		file := files[i%len(files)]
		t.Log("flipping a bit in", file)
		rewrite(t, file, flipBit)
		r.start()
		c.settle()
	}
}

// Three replicas hold a write that two have missed. One of the three forgets it,
// and the other two go down. What is left is a majority that has never heard of
// the write, and it must wait rather than say so.
func TestForgetfulReplicaMakesNoStaleMajority(t *testing.T) {
	t.Parallel()
	for name, corrupt := range damages {
		for _, how := range []loss{killed, isolated} {
			t.Run(name+", stale ones "+how.name, func(t *testing.T) {
				ctx := parallel(t)
				testStaleMajority(ctx, t, startCell(t, cuttable), corrupt, how)
			})
		}
	}
}

func testStaleMajority(ctx context.Context, t *testing.T, c *cell, corrupt damage, how loss) {
	forgetful, stale, witnesses := c.replicas[0], c.replicas[1:3], c.replicas[3:]
	got(c.dial().Write(ctx, "/file", []byte("old"))).ok(t)
	c.settle()
	older := copyDisk(t, forgetful)
	c.settle()
	for _, r := range stale {
		how.begin(c, r)
	}
	c.master(stale...)
	writer := c.dialAt(addrs(witnesses...))
	for range 20 { // so that damage to the log is likely to land before the last write
		got(writer.Write(ctx, "/filler", make([]byte, 1000))).ok(t)
	}
	e := takeHoldings(ctx, t, writer, "/job")
	got(writer.Write(ctx, "/file", []byte("new"))).ok(t)

	kill(append(slices.Clone(witnesses), forgetful)...)
	c.net.cut() // or the stale ones would hear of the write from the dead
	corrupt(t, forgetful.data, older)
	forgetful.start()
	for _, r := range stale {
		how.end(c, r)
	}
	fetched := later(func() (bastion.File, error) {
		reader, err := bastion.Dial(ctx, addrs(c.replicas...))
		if err != nil {
			return bastion.File{}, err
		}
		defer abandon(reader)
		a := read(ctx, reader.Fetch, "/file")
		return a.value, a.err
	})
	time.Sleep(6 * time.Second) // a dozen election timeouts
	start(witnesses...)
	equal(t, "the file", (<-fetched).ok(t).Data, "new")
	c.settle()
	must(t, e.intact(ctx, c.dial()))
}

// A limit on the size of its files makes the master's every write fail, as on a full disk.
func TestLoadThroughFailureOfMastersDisk(t *testing.T) {
	parallel(t)
	c := startCell(t, roomy)
	l := startLoad(c)
	old := c.master()
	must(t, unix.Prlimit(old.cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	c.master(old)
	l.advance()
	eventually(t, "it says what is wrong", func() bool {
		return bytes.Contains(got(os.ReadFile(old.log)).ok(t), []byte(unix.EFBIG.Error()))
	})
	old.stop()
	old.start()
	c.settle()
	l.finish()
}
