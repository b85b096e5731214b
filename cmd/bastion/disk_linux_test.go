package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// inMountNamespace reports true if the test may mount file systems. If not, it has run the test again where it may.
func inMountNamespace(t *testing.T) bool {
	const marker = "BASTION_TEST_MAY_MOUNT"
	if os.Getenv(marker) != "" {
		return true
	}
	self, err := os.Executable()
	succeed(t, err)
	cmd := exec.Command(self, "-test.v", "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), marker+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	out, err := cmd.CombinedOutput()
	switch {
	case cmd.Process == nil || strings.Contains(string(out), "--- SKIP"):
		t.Skipf("cannot mount a small file system here: %v\n%s", err, out)
	case err != nil || !strings.Contains(string(out), "--- PASS"):
		t.Fatalf("%v\n%s", err, out)
	}
	return false
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A smallCell has three replicas, each a process with a small file system of its own.
type smallCell struct {
	t         *testing.T
	ctx       context.Context
	addrs     string
	disks     []string
	witnesses string // a directory in another file system
	flags     [][]string
	replicas  []*process
	client    *bastion.Client
}

func mountSmall(t *testing.T, mebibytes int) string {
	dir := t.TempDir()
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprintf("size=%dm,mode=700", mebibytes)); err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { syscall.Unmount(dir, syscall.MNT_DETACH) })
	return dir
}

func startSmallCell(t *testing.T, mebibytes ...int) *smallCell {
	ports, err := testcell.ReservePorts()
	succeed(t, err)
	t.Cleanup(ports.Release)
	ctx, cancel := context.WithTimeout(context.Background(), 4*timeout)
	t.Cleanup(cancel)
	c := &smallCell{t: t, ctx: ctx, addrs: ports.Addr(0) + "," + ports.Addr(1) + "," + ports.Addr(2)}
	c.witnesses = mountSmall(t, 1)
	members := fmt.Sprintf("r0=%s,r1=%s,r2=%s", ports.Addr(0), ports.Addr(1), ports.Addr(2))
	for i, size := range mebibytes {
		disk := mountSmall(t, size)
		c.disks = append(c.disks, disk)
		c.flags = append(c.flags, []string{"--cell-name=small", fmt.Sprint("--name=r", i), "--members=" + members, "--data=" + disk + "/data"})
		start(t, append([]string{"bastion", "init"}, c.flags[i]...)...).wantExit(0)
		c.replicas = append(c.replicas, c.serve(i))
	}
	c.awaitStates("master|follower")
	c.client, err = bastion.Dial(ctx, c.addrs)
	succeed(t, err)
	t.Cleanup(func() { c.client.Close() })
	return c
}

func (c *smallCell) serve(i int) *process {
	return start(c.t, append([]string{"bastion", "serve", "--witness-dir=" + c.witnesses}, c.flags[i]...)...)
}

func (c *smallCell) run(args ...string) string {
	c.t.Helper()
	return start(c.t, append([]string{"bastion", "--cell=" + c.addrs, "--timeout=" + timeout.String()}, args...)...).wantExit(0)
}

// awaitStates waits until each of the replicas, or all if none is named, is in one of the states.
func (c *smallCell) awaitStates(states string, replicas ...int) (status bastion.Status) {
	c.t.Helper()
	if replicas == nil {
		replicas = []int{0, 1, 2}
	}
	eventually(c.t, fmt.Sprintf("replicas %v are %s", replicas, states), func() bool {
		status, _ = bastion.FetchStatus(c.ctx, c.addrs)
		for _, i := range replicas {
			if i >= len(status.Replicas) || !strings.Contains(states, status.Replicas[i].State) {
				return false
			}
		}
		return true
	})
	return status
}

// handOver waits until the replica, or any if the name is empty, has caught up and so can be made master.
// Any other refusal fails the test.
func (c *smallCell) handOver(to string) {
	c.t.Helper()
	eventually(c.t, "the master hands over", func() bool {
		_, err := admin.Cell{Addrs: c.addrs}.HandOver(c.ctx, to)
		if err != nil && !strings.Contains(err.Error(), "let it catch up") {
			c.t.Fatal(err)
		}
		return err == nil
	})
}

const largeFile = 64 << 10

func (c *smallCell) write(file int) error {
	_, err := c.client.Write(c.ctx, fmt.Sprint("/f", file), make([]byte, largeFile))
	return err
}

// overwrite writes so many bytes to the first files, as fast as the cell takes them.
func (c *smallCell) overwrite(files, bytes int) {
	c.t.Helper()
	const writers = 8
	errs := make([]error, writers)
	var all sync.WaitGroup
	for w := range writers {
		all.Go(func() {
			for left := bytes / writers; left > 0 && errs[w] == nil; left -= largeFile {
				errs[w] = c.write(rand.N(files))
			}
		})
	}
	all.Wait()
	succeed(c.t, errors.Join(errs...))
}

// fill has something else take all the room on a replica's disk, and returns the file.
func (c *smallCell) fill(i int) string {
	file, err := os.OpenFile(filepath.Join(c.disks[i], "filler"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	succeed(c.t, err)
	defer file.Close()
	for err == nil {
		_, err = file.Write(make([]byte, 1<<20))
	}
	return file.Name()
}

// fillUntilWritesWait fills every disk, until a majority of the replicas are waiting for room.
func (c *smallCell) fillUntilWritesWait() {
	eventually(c.t, "the disks are full", func() bool {
		status, _ := bastion.FetchStatus(c.ctx, c.addrs)
		full := 0
		for i, r := range status.Replicas {
			c.fill(i)
			if r.State == "full" && strings.Contains(r.Detail, "its disk is full") {
				full++
			}
		}
		ctx, cancel := context.WithTimeout(c.ctx, 100*time.Millisecond)
		defer cancel()
		c.client.Write(ctx, "/needs-room", make([]byte, largeFile))
		return full >= 2
	})
}

func (c *smallCell) wantNoDeathsOrDamage() {
	c.t.Helper()
	for i, p := range c.replicas {
		if _, err := os.Stat(c.disks[i] + "/data/quarantine"); p.exited() || err == nil {
			c.t.Errorf("r%d has exited, or set its data aside", i)
		}
	}
}

func TestFullCellRefusesGrowthAndDoesAllElse(t *testing.T) {
	t.Parallel()
	if !inMountNamespace(t) {
		return
	}
	const disk = 48
	c := startSmallCell(t, disk, disk, disk)
	files, err := 0, c.write(0)
	for ; err == nil; err = c.write(files) {
		files++
	}
	if !errors.Is(err, bastion.ErrLimit) || !strings.Contains(err.Error(), "disk cap of 12.0 MiB") || files < 180 {
		t.Fatalf("after %d files: %v", files, err)
	}
	for i := 0; !errors.Is(err, bastion.ErrLimit) || i == 0; i++ { // the last few bytes
		_, err = c.client.Write(c.ctx, fmt.Sprint("/tiny", i), []byte("x"))
	}
	if status := c.run("status"); !strings.Contains(status, "% of the cell's disk cap of 12.0 MiB") {
		t.Errorf("status says:\n%s", status)
	}

	c.overwrite(files, 2*disk<<20)
	term, err := election.Campaign(c.ctx, c.client, "/service/leader")
	succeed(t, err)
	succeed(t, term.Publish(c.ctx, "10.0.0.1:80"))
	c.run("lock", "/job", "--", "true")
	c.run("quota", "set", "alice", "--files=1")
	c.run("backup", filepath.Join(t.TempDir(), "backup"))
	c.handOver("")
	if err := c.write(files); !errors.Is(err, bastion.ErrLimit) {
		t.Errorf("under the next master: %v", err)
	}
	c.run("rm", "/f0")
	c.run("rm", "/f1")
	succeed(t, c.write(files))

	c.wantNoDeathsOrDamage()
	for i, p := range c.replicas {
		if strings.Contains(p.stderr.String(), "short of room") {
			t.Errorf("r%d ran out of room", i)
		}
	}
}

func TestCellWhoseDisksWereFilledRecoversByItself(t *testing.T) {
	t.Parallel()
	if !inMountNamespace(t) {
		return
	}
	c := startSmallCell(t, 16, 16, 16)
	c.run("put", "/kept", "value")
	c.fillUntilWritesWait()
	c.wantNoDeathsOrDamage()

	c.replicas[0].signal(syscall.SIGKILL)
	c.replicas[0].wantExit(-1)
	c.fill(0)
	c.replicas[0] = c.serve(0)
	c.awaitStates("full", 0)

	for i := range c.replicas {
		succeed(t, os.Remove(c.fill(i)))
	}
	c.awaitStates("master|follower")
	eventually(t, "a write is accepted", func() bool { return c.write(0) == nil })
	if got := c.run("get", "/kept"); strings.TrimSpace(got) != "value" {
		t.Errorf("the file holds %q", got)
	}
	c.wantNoDeathsOrDamage()
}

func TestOneSmallDiskDoesNotStopTheCell(t *testing.T) {
	t.Parallel()
	if !inMountNamespace(t) {
		return
	}
	c := startSmallCell(t, 8, 96, 96)
	c.handOver("r0")
	const files = 200 // more than r0 has room for
	for i := range files {
		succeed(t, c.write(i))
	}
	c.overwrite(files, 16<<20)
	c.awaitStates("full", 0)

	succeed(t, syscall.Mount("", c.disks[0], "", syscall.MS_REMOUNT, "size=96m"))
	c.handOver("r0")
	if got := c.run("get", fmt.Sprint("/f", files-1)); len(got) < largeFile {
		t.Errorf("the last file has %d bytes", len(got))
	}
	c.wantNoDeathsOrDamage()
}

func TestMajorityThatStartedOnFullDisksServesOnceItHasRoom(t *testing.T) {
	t.Parallel()
	if !inMountNamespace(t) {
		return
	}
	c := startSmallCell(t, 16, 16, 16)
	c.run("put", "/kept", "value")
	succeed(t, c.client.Close()) // or it would wait for replicas that the test has stopped
	for _, p := range c.replicas {
		p.signal(syscall.SIGTERM)
		p.wantExit(0)
	}
	for i := range c.replicas {
		c.fill(i)
		c.replicas[i] = c.serve(i)
	}
	c.awaitStates("full")
	succeed(t, errors.Join(os.Remove(c.fill(0)), os.Remove(c.fill(1))))
	c.run("put", "/new", "value")
	c.run("get", "/kept")
	c.wantNoDeathsOrDamage()
}

// To stop a replica that is waiting for room must cost no more than to kill it.
func TestMajorityThatWasStoppedOnFullDisksServesOnceItHasRoom(t *testing.T) {
	t.Parallel()
	if !inMountNamespace(t) {
		return
	}
	c := startSmallCell(t, 16, 16, 16)
	c.run("put", "/kept", "value")
	c.fillUntilWritesWait()
	for i, p := range c.replicas {
		p.signal(syscall.SIGTERM)
		eventually(t, "it has stopped", p.exited)
		succeed(t, os.Remove(c.fill(i)))
	}
	c.replicas[0], c.replicas[1] = c.serve(0), c.serve(1)
	c.run("put", "/new", "value")
	c.run("get", "/kept")
}
