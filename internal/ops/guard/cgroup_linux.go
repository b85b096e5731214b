package guard

// Signals reach one process at a time. A job can outrun them, anybody can undo a SIGSTOP, and we cannot send
// them to a process that we cannot find. A cgroup (version 2) has none of those faults, so the job gets one
// wherever we are permitted to make it. It is a child of our own, and so under all the same limits.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// newCgroup returns noCgroup if we may not make one, or if the kernel cannot kill it, which needs Linux 5.14.
func newCgroup() cgroup {
	own := ownCgroup()
	if own == noCgroup || unix.Access(own.path("cgroup.procs"), unix.W_OK) != nil { // or the job could not be moved out of it
		return noCgroup
	}
	dir, err := os.MkdirTemp(string(own), "bastion-lock-")
	if err != nil {
		return noCgroup
	}
	c := cgroup(dir)
	_, err = os.Stat(c.path("cgroup.kill"))
	if err != nil || os.Chmod(dir, 0o755) != nil { //nolint:gosec // the job may become another user, and read its own cgroup
		c.remove()
		return noCgroup
	}
	return c
}

func ownCgroup() cgroup {
	_, rest, found := strings.Cut("\n"+readProcess(os.Getpid()).file("cgroup"), "\n0::")
	if !found {
		return noCgroup
	}
	path, _, _ := strings.Cut(rest, "\n")
	for _, mount := range []string{"/sys/fs/cgroup", "/sys/fs/cgroup/unified"} {
		// What is mounted may be only a part of the hierarchy, and the path then leads to some other cgroup.
		if c := cgroup(filepath.Join(mount, path)); slices.Contains(c.members(), os.Getpid()) {
			return c
		}
	}
	return noCgroup
}

func (c cgroup) path(file string) string { return filepath.Join(string(c), file) }

func (c cgroup) read(file string) (string, error) {
	if c == noCgroup {
		return "", fs.ErrNotExist
	}
	text, err := os.ReadFile(c.path(file))
	return string(text), err
}

func (c cgroup) write(file, text string) error {
	if c == noCgroup {
		return fs.ErrNotExist
	}
	f, err := os.OpenFile(c.path(file), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteString(text)
	return errors.Join(err, f.Close())
}

func (c cgroup) add(pid int) error { return c.write("cgroup.procs", strconv.Itoa(pid)) }

// release moves a process to our own cgroup, which thaws it. If that fails it stays frozen, which is safe.
func (c cgroup) release(pid int) { _ = cgroup(filepath.Dir(string(c))).add(pid) }

// freeze takes effect at once, in that no frozen thread returns from the kernel to its program.
func (c cgroup) freeze(frozen bool) error {
	if frozen {
		return c.write("cgroup.freeze", "1")
	}
	return c.write("cgroup.freeze", "0")
}

// kill does not wait. A failure shows in populated.
func (c cgroup) kill() { _ = c.write("cgroup.kill", "1") }

// members leaves out the processes of the cgroups below c.
func (c cgroup) members() []int {
	text, _ := c.read("cgroup.procs")
	return numbers(strings.Fields(text))
}

// holds reports whether p is in c, or in a cgroup below it.
func (c cgroup) holds(p *process) bool {
	return strings.Contains(strings.ReplaceAll(p.file("cgroup"), "\n", "/"), "/"+filepath.Base(string(c))+"/")
}

// populated reports whether c, or a cgroup below it, may have a live process.
func (c cgroup) populated() bool {
	events, err := c.read("cgroup.events")
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENODEV) // either means that it was removed
	}
	return strings.Contains(events, "populated 1")
}

// remove removes c and any cgroups that the job made in it, unless they have processes.
func (c cgroup) remove() {
	if c == noCgroup {
		return
	}
	entries, _ := os.ReadDir(string(c))
	for _, entry := range entries {
		if entry.IsDir() {
			cgroup(c.path(entry.Name())).remove()
		}
	}
	_ = syscall.Rmdir(string(c))
}
