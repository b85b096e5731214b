//go:build linux

package promises

// A process that is killed loses nothing that it has written, so no other test here shows that a write was synced.
// In this one each replica has an ext4 file system of its own, in an image file. To cut its power is to kill
// it, and then to shut the file system down without flushing anything. The next mount finds only what was synced.

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var powerRounds = flag.Int("power.rounds", 0, "how many rounds of five power cuts TestLoadThroughPowerCuts makes; it needs root and loop devices")

func TestLoadThroughPowerCuts(t *testing.T) {
	if *powerRounds == 0 {
		t.Skip("this mounts file systems: run make power-test")
	}
	t.Parallel() // it does not queue behind the cells of TestLoadAsShipped
	c := planCell(t, setup{lease: minuteLeases.lease, grace: minuteLeases.grace})
	supply := newPowerSupply(c)
	c.found()
	supply.cut(c.replicas...) // for what init wrote
	c.settle()

	l := startLoad(c)
	for range *powerRounds {
		for _, strike := range []func(){
			func() { supply.cut(c.master()) },
			func() { supply.cut(c.replicas...) },
			func() {
				master := c.master()
				supply.cut(master, c.except(master)[rand.N(4)])
			},
			func() { supply.cutAfterCrash(c.replicas...) },
			func() { supply.cut(c.replicas...) },
		} {
			time.Sleep(rand.N(500 * time.Millisecond))
			strike()
			c.settle()
			l.advance()
		}
	}
	l.finish()

	for _, r := range c.replicas {
		if _, err := os.Stat(filepath.Join(r.data, "quarantine")); err == nil {
			t.Errorf("%s has set its data aside, though its disk kept all that was synced", r.name)
		}
	}
	if supply.losses == 0 {
		t.Error("no cut lost a write that was not synced, so nothing has been shown")
	}
}

func TestPowerCutsAreNotRiskedOnAFileSystemWithoutAJournal(t *testing.T) {
	if *powerRounds == 0 {
		t.Skip("this mounts file systems: run make power-test")
	}
	c := planCell(t, setup{})
	r := c.replicas[0]
	bare, journalled := newDisk(t, filepath.Join(t.TempDir(), "bare"), "-O", "^has_journal"), newDisk(t, r.data)
	wantRefused := func(args ...string) {
		t.Helper()
		if out := command(t, slices.Concat(args, c.identity(r), []string{"--allow-no-journal=false"})...).exits(t, 2); !strings.Contains(out.stderr, "tune2fs") {
			t.Errorf("%s says %q", args[0], out.stderr)
		}
	}
	r.data = filepath.Join(bare.dir, "not", "yet")
	wantRefused("init")
	wantRefused("serve")
	wantRefused("restore", "../../internal/test/compat/testdata/released/13a468f2.backup", "--as-copy", "--incarnation", "1")
	if _, err := os.Stat(filepath.Dir(r.data)); err == nil {
		t.Error("a directory has been made")
	}

	r.data = filepath.Join(journalled.dir, "data")
	command(t, slices.Concat([]string{"init", "--allow-no-journal=false"}, c.identity(r))...).exits(t, 0)
	must(t, os.RemoveAll(filepath.Join(r.data, "raft-log")))
	must(t, os.Symlink(bare.dir, filepath.Join(r.data, "raft-log")))
	wantRefused("serve")
}

func TestPowerCutsAreNotRiskedInAnOverlayWithoutAJournal(t *testing.T) {
	if *powerRounds == 0 {
		t.Skip("this mounts file systems: run make power-test")
	}
	c := planCell(t, setup{})
	r := c.replicas[0]
	for _, layer := range []struct {
		journal, options string
		isHidden         bool // as it is from inside a container
		exitStatus       int
	}{{"^has_journal", "", false, 2}, {"^has_journal", "", true, 2}, {"has_journal", ",volatile", false, 2}, {"has_journal", "", false, 0}} {
		d, merged := newDisk(t, filepath.Join(t.TempDir(), "disk"), "-O", layer.journal), t.TempDir()
		layers := filepath.Join(d.dir, "layers")
		for _, name := range []string{"lower", "upper", "work"} {
			must(t, os.MkdirAll(filepath.Join(layers, name), 0o700))
		}
		if err := unix.Mount("overlay", merged, "overlay", 0, fmt.Sprintf("lowerdir=%[1]s/lower,upperdir=%[1]s/upper,workdir=%[1]s/work", layers)+layer.options); err != nil {
			t.Skip("this machine does not permit overlays:", err)
		}
		t.Cleanup(func() { must(t, unix.Unmount(merged, unix.MNT_DETACH)) })
		if layer.isHidden {
			must(t, os.Rename(layers, layers+".hidden"))
		}
		r.data = filepath.Join(merged, "data")
		out := command(t, slices.Concat([]string{"init", "--allow-no-journal=false"}, c.identity(r))...).exits(t, layer.exitStatus)
		if layer.exitStatus != 0 && !strings.Contains(out.stderr, "in an overlay") {
			t.Errorf("over %+v, init says %q", layer, out.stderr)
		}
	}
}

func TestPowerCutsLeaveAFileSystemWithoutAJournalUntouchedUntilItIsChecked(t *testing.T) {
	if *powerRounds == 0 {
		t.Skip("this mounts file systems: run make power-test")
	}
	c := planCell(t, setup{lease: minuteLeases.lease, grace: minuteLeases.grace})
	r := c.replicas[0]
	d := newDisk(t, r.data, "-O", "^has_journal")
	t.Cleanup(r.stop)
	r.data = filepath.Join(d.dir, "data")
	c.configure(r)
	c.found()
	l := startLoad(c)
	l.advance()

	// A shutdown would let the unmount write the map of blocks, so this goes on with a copy of what the device has.
	reboot(r)
	must(t, execute("cp", d.image, d.image+".cut"))
	unmount := func() { eventually(t, d.dir+" is unmounted", func() bool { return unix.Unmount(d.dir, 0) == nil }) }
	unmount()
	must(t, os.Rename(d.image+".cut", d.image))
	must(t, d.mount())
	if err := execute(append([]string{"timeout", "20", program}, r.args...)...); err == nil || !strings.Contains(err.Error(), "e2fsck") {
		t.Fatalf("a start on the unchecked file system gave %v", err)
	}

	unmount()
	_ = execute("e2fsck", "-fy", d.image) // its status says that it has mended something
	eventually(t, d.dir+" is mounted again", func() bool { return d.mount() == nil })
	start(r)
	c.settle()
	l.advance()
	l.finish()
	if _, err := os.Stat(filepath.Join(r.data, "quarantine")); err == nil {
		t.Error("it has set its data aside")
	}
}

// A powerSupply can cut the power of each replica of a cell.
type powerSupply struct {
	t      *testing.T
	disks  map[*process]*disk
	losses int // how many cuts are known to have lost a write that was not synced
}

// newPowerSupply moves each replica of a planned cell to a disk of its own.
func newPowerSupply(c *cell) *powerSupply {
	s := &powerSupply{t: c.t, disks: map[*process]*disk{}}
	for _, r := range c.replicas {
		d := newDisk(c.t, r.data)
		c.t.Cleanup(r.stop) // before the disk goes
		s.disks[r] = d
		r.data = filepath.Join(d.dir, "data")
		c.configure(r)
	}
	return s
}

// cut cuts the power of some replicas at one moment, and starts them again.
func (s *powerSupply) cut(replicas ...*process) {
	reboot(replicas...)
	for _, r := range replicas {
		s.disks[r].shutDown()
	}
	for _, r := range replicas {
		if s.disks[r].remount() {
			s.losses++
		}
	}
	start(replicas...)
}

// cutAfterCrash first lets new processes begin to build on what the old ones had not synced.
func (s *powerSupply) cutAfterCrash(replicas ...*process) {
	kill(replicas...)
	start(replicas...)
	time.Sleep(rand.N(time.Second))
	s.cut(replicas...)
}

// A disk is an ext4 file system in an image file.
type disk struct {
	t          *testing.T
	image, dir string
}

// newDisk skips the test if the machine will not mount it.
func newDisk(t *testing.T, dir string, mkfsFlags ...string) *disk {
	d := &disk{t: t, image: dir + ".img", dir: dir}
	if _, err := os.Stat("/sys/dev/block"); err != nil {
		t.Skip("this machine does not show which file a loop device is in:", err)
	}
	must(t, os.Mkdir(dir, 0o700))
	must(t, execute(slices.Concat([]string{"mkfs.ext4", "-q", "-b", "4096", "-m", "0"}, mkfsFlags, []string{d.image, "1G"})...))
	if err := d.mount(); err != nil {
		t.Skip("this machine does not permit power cuts:", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) }) // it fails only if the test has, between two mounts
	return d
}

func (d *disk) mount() error { return execute("mount", "-t", "ext4", "-o", "loop", d.image, d.dir) }

func (d *disk) canary() string { return filepath.Join(d.dir, "canary") }

// shutDown makes a last write that it does not sync, and then stops the file system dead.
func (d *disk) shutDown() {
	const ext4Shutdown, withoutFlushingTheJournal = 0x8004587d, 2
	must(d.t, os.WriteFile(d.canary(), []byte("not synced"), 0o600))
	root := got(os.Open(d.dir)).ok(d.t)
	defer root.Close()
	d.requireOwnImage(root)
	must(d.t, unix.IoctlSetPointerInt(int(root.Fd()), ext4Shutdown, withoutFlushingTheJournal))
}

// requireOwnImage makes sure that no file system of the machine's own is ever shut down.
func (d *disk) requireOwnImage(root *os.File) {
	var stat unix.Stat_t
	must(d.t, unix.Fstat(int(root.Fd()), &stat))
	backing := got(os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/loop/backing_file", unix.Major(stat.Dev), unix.Minor(stat.Dev)))).ok(d.t)
	mounted := got(os.Stat(strings.TrimSpace(string(backing)))).ok(d.t)
	equal(d.t, "whether "+d.dir+" is in its own image", os.SameFile(mounted, got(os.Stat(d.image)).ok(d.t)), true)
}

// remount reports whether the last write of shutDown was lost.
func (d *disk) remount() (lost bool) {
	// A child that has been forked and has yet to run its program may have a file open here.
	eventually(d.t, d.dir+" is unmounted", func() bool { return unix.Unmount(d.dir, 0) == nil })
	// The kernel frees a loop device some time after its file system has gone.
	eventually(d.t, d.dir+" is mounted again", func() bool { return d.mount() == nil })
	text, _ := os.ReadFile(d.canary()) // it is usually gone
	must(d.t, os.RemoveAll(d.canary()))
	return len(text) == 0
}

func execute(argv ...string) error {
	if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(argv, " "), err, out)
	}
	return nil
}
