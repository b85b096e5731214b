package guard

import (
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
)

func needCgroup(t *testing.T) (c cgroup, dir *os.File) {
	if c = newCgroup(); c == noCgroup {
		t.Skip("needs permission to make a cgroup of version 2")
	}
	dir = c.open()
	t.Cleanup(func() {
		_ = dir.Close()
		c.remove()
	})
	return c, dir
}

func sleeper(t *testing.T) *exec.Cmd {
	cmd := exec.Command("sleep", "600")
	cmd.SysProcAttr = new(syscall.SysProcAttr)
	t.Cleanup(func() {
		if cmd.Process != nil {
			_ = cmd.Process.Kill()
			_ = cmd.Wait()
		}
	})
	return cmd
}

// The second cgroup has been killed before, so some kernels kill what is started in it.
func TestAProcessIsStartedInItsCgroupOrNotAtAll(t *testing.T) {
	for _, wasKilled := range []bool{false, true} {
		t.Run(strconv.FormatBool(wasKilled), func(t *testing.T) {
			c, dir := needCgroup(t)
			if wasKilled {
				c.kill()
			}
			cmd := sleeper(t)
			if !startInCgroup(cmd, int(dir.Fd())) {
				t.Log("it was refused")
				expect.Equal(t, len(c.members()), 0)
				cmd = sleeper(t)
				expect.Is(t, cmd.Start(), nil)
			} else if _, err := os.Readlink("/proc/" + strconv.Itoa(cmd.Process.Pid) + "/exe"); err != nil {
				t.Fatal("it is dead:", err)
			}
			expect.Is(t, c.join(cmd.Process.Pid), nil)
			if !slices.Equal(c.members(), []int{cmd.Process.Pid}) {
				t.Errorf("the cgroup has %v, and not %d", c.members(), cmd.Process.Pid)
			}
		})
	}
}

func TestALauncherStartsThoughItsCgroupIsRefused(t *testing.T) {
	notACgroup := expect.That(os.Open(t.TempDir())).OK(t)
	defer notACgroup.Close()
	cmd := expect.That(startLauncher([]string{os.Args[0], "-test.list=^$"}, int(notACgroup.Fd()))).OK(t)
	expect.Is(t, cmd.Wait(), nil)
}
