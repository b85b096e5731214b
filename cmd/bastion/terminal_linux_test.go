package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion/internal/test/testcell"
)

// A console is a shell script on a terminal of its own.
type console struct {
	t        *testing.T
	cell     *cell
	keyboard io.Writer
	screen   transcript
}

func startConsole(t *testing.T, script string, cellFlags ...string) *console {
	cell := startCell(t, cellFlags...)
	sh := exec.Command("sh", "-c", script)
	sh.Env = append(os.Environ(), "BASTION_CELL="+cell.Cell)
	tty, inside := openPseudoterminal(t)
	defer inside.Close()
	sh.Stdin, sh.Stdout, sh.Stderr = inside, inside, inside
	sh.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true}
	if err := sh.Start(); err != nil {
		t.Fatal(err)
	}
	c := &console{t: t, cell: cell, keyboard: tty}
	go io.Copy(&c.screen, tty)
	t.Cleanup(func() {
		_ = syscall.Kill(-sh.Process.Pid, syscall.SIGKILL) // a holder that outlived its cell would dial the next test's ports
		sh.Wait()
		tty.Close()
		if t.Failed() {
			t.Logf("the screen:\n%s", &c.screen)
		}
	})
	return c
}

func openPseudoterminal(t *testing.T) (outside, inside *os.File) {
	outside, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	if err != nil {
		t.Skipf("no terminals here: %v", err)
	}
	n, err := unix.IoctlGetUint32(int(outside.Fd()), unix.TIOCGPTN)
	if err == nil {
		err = unix.IoctlSetPointerInt(int(outside.Fd()), unix.TIOCSPTLCK, 0)
	}
	if err == nil {
		inside, err = os.OpenFile(fmt.Sprintf("/dev/pts/%d", n), os.O_RDWR|syscall.O_NOCTTY, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	return outside, inside
}

// answer types keys once the prompt has appeared.
func (c *console) answer(prompt, keys string) {
	c.t.Helper()
	c.screen.await(c.t, prompt)
	io.WriteString(c.keyboard, keys)
}

const (
	controlC = "\x03"
	controlZ = "\x1a"
	// ask is a command that reads the terminal.
	ask = `bastion lock /l -- sh -c 'echo name?; read x; echo hello $x'`
)

func TestLockLendsTheTerminalAndTakesItBack(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{"alone": ask, "in a pipeline": ask + " | cat"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startConsole(t, command+"; echo again?; read y; echo goodbye $y")
			c.answer("name?", "ann\n")
			c.screen.await(t, "hello ann")
			c.answer("again?", "bob\n")
			c.screen.await(t, "goodbye bob")
		})
	}
}

func TestLockLeavesTheTerminalToAPager(t *testing.T) {
	t.Parallel()
	c := startConsole(t, `bastion lock /l -- yes | (read first; echo more?; read key </dev/tty; echo pressed $key)`)
	c.answer("more?", "q\n")
	c.screen.await(t, "pressed q")
}

func TestLockControlC(t *testing.T) {
	t.Parallel()
	for name, redirect := range map[string]string{"to the command": "", "through the holder": " </dev/null"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startConsole(t, `trap : INT; bastion lock /l -- sh -c 'echo held; exec sleep 300'`+redirect+`; echo status $?; bastion lock -n /l -- echo free`)
			c.answer("held", controlC)
			c.screen.await(t, "status 130")
			c.screen.await(t, "free")
		})
	}
}

func TestLockControlZ(t *testing.T) {
	t.Parallel()
	t.Run("with job control", func(t *testing.T) {
		t.Parallel()
		c := startConsole(t, "set -m; "+ask+"; echo suspended; fg >/dev/null; echo status $?")
		c.answer("name?", controlZ)
		c.answer("suspended", "ann\n")
		c.screen.await(t, "hello ann")
		c.screen.await(t, "status 0")
	})
	t.Run("redirected, with nobody to continue it", func(t *testing.T) {
		t.Parallel()
		c := startConsole(t, "cd '"+t.TempDir()+`'; mkfifo go
			(read x </dev/tty; sleep 0.5; echo >go) &
			bastion lock /l -- sh -c 'trap "sleep 0.2; kill -STOP $$" TSTP; echo held >&2; read x <go; exit 7' >/dev/null
			echo status $?`, "--session-lease=1m")
		c.answer("held", controlZ+"\n")
		c.screen.await(t, "status 7")
	})
	t.Run("with nobody to continue it", func(t *testing.T) {
		t.Parallel()
		c := startConsole(t, ask)
		c.answer("name?", controlZ+"ann\n")
		c.screen.await(t, "hello ann")
	})
}

// The outer shell outlives the ^C, to report how the script ended.
func TestControlCStopsTheScriptAroundALock(t *testing.T) {
	t.Parallel()
	const sleeper = `sh -c "echo held; exec sleep 300"`
	for name, tc := range map[string]struct{ shell, line string }{
		"sh":                        {"sh", "bastion lock /l -- " + sleeper},
		"bash":                      {"bash", "bastion lock /l -- " + sleeper},
		"through the holder":        {"bash", "bastion lock /l -- " + sleeper + " </dev/null"},
		"nested":                    {"bash", "bastion lock /l -- bastion lock /inner -- " + sleeper},
		"a command that cleans up":  {"sh", `bastion lock /l -- sh -c "trap \"exit 1\" INT; echo held; while :; do sleep 0.05; done"`},
		"a job that ignores SIGINT": {"sh", `bastion lock /l -- sh -c "sleep 300 & echo held; wait"`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcell.Tool(t, tc.shell)
			c := startConsole(t, fmt.Sprintf(`trap : INT; %s -c '%s; echo next step'; echo status $?; bastion lock /l -- echo free`, tc.shell, tc.line), "--session-lease=1m")
			c.answer("held", controlC)
			c.screen.await(t, "free")
			if screen := c.screen.String(); strings.Contains(screen, "next step") || !strings.Contains(screen, "status 130") {
				t.Error("the script was not interrupted")
			}
		})
	}
}

func TestLockDoesNotInterruptTheScriptUnlessTheUserDid(t *testing.T) {
	t.Parallel()
	c := startConsole(t, `bastion lock /l -- sh -c 'kill -INT $$'; echo status $?`)
	c.screen.await(t, "status 130")
}

func TestInteractiveShellSurvivesJeopardy(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]string{
		"at its prompt":         "echo ready$((1+1))\n",
		"with a foreground job": "sh -c 'echo ready$((1+1)); read x; echo got $x'\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcell.Tool(t, "bash")
			c := startConsole(t, `HISTFILE= bastion lock /l -- bash --norc; echo status $?; read y; echo goodbye $y`, "--grace=45s")
			c.answer("bash", first)
			c.screen.await(t, "ready2")
			kill(t, c.cell.Processes[0].PID, syscall.SIGSTOP)
			c.screen.await(t, "jeopardy")
			kill(t, c.cell.Processes[0].PID, syscall.SIGCONT)
			c.answer("safe again", "true\necho under $BASTION_SEQUENCER\n")
			if strings.Contains(first, "read x") {
				c.screen.await(t, "got true")
			}
			c.answer("under /l:exclusive", "exit 7\n")
			c.answer("status 7", "bob\n")
			c.screen.await(t, "goodbye bob")
		})
	}
}

func TestControlZStopsARedirectedJob(t *testing.T) {
	t.Parallel()
	const job = `bastion lock /l -- sh job >/dev/null`
	for what, command := range map[string]string{
		"by itself":   job,
		"in a script": `sh -c '` + job + `; exit $?'`,
		"nested":      `bastion lock /outer -- ` + job,
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			c := startConsole(t, "cd '"+t.TempDir()+`'; set -m; mkfifo go
				echo 'echo $$ >pid; echo held >&2; read x <go; exit 7' >job
				`+command+`
				until grep -q '^State:.T' /proc/$(cat pid)/status; do sleep 0.1; done
				echo >go &
				fg %1 >/dev/null; echo status $?`, "--session-lease=1m")
			c.answer("held", controlZ)
			c.screen.await(t, "status 7")
		})
	}
}

// A job that handles SIGTSTP may stop itself after the shell has continued bastion lock, or may end and leave a child stopped.
func TestControlZLeavesNothingStoppedUnderTheLock(t *testing.T) {
	t.Parallel()
	for what, job := range map[string]string{
		"it stops late": `trap "touch told; read x <go; sleep 0.5; kill -STOP $$; exit 7" TSTP; mkfifo never; exec 3<>never; echo held >&2; read x <&3`,
		"it ends":       `trap "touch told; exit 7" TSTP; sh -c "echo held >&2; read x <go" & wait`,
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			c := startConsole(t, "cd '"+t.TempDir()+`'; set -m; mkfifo go
				bastion lock /l -- sh -c '`+job+`' >/dev/null
				until test -e told; do sleep 0.1; done; sleep 0.3
				echo >go &
				fg %1 >/dev/null; echo status $?`, "--session-lease=1m")
			c.answer("held", controlZ)
			c.screen.await(t, "status 7")
		})
	}
}

// The command is continued before the child is let go on, and so before it stops.
func TestChildThatStopsAfterFgIsContinued(t *testing.T) {
	t.Parallel()
	for what, target := range map[string]string{"it stops itself": "$$", "it stops its group": "0"} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			c := startConsole(t, "cd '"+t.TempDir()+`'; set -m; mkfifo go continued
				echo 'trap ": >told; read x <continued; kill -STOP `+target+`; kill \$!; exit 7" TSTP; sleep 300 & echo held >&2; wait' >child
				bastion lock /l -- sh -c 'sh child & read x <go; echo >continued; wait $!' >/dev/null
				until test -e told; do sleep 0.1; done
				echo >go &
				fg %1 >/dev/null; echo status $?`, "--session-lease=1m")
			c.answer("held", controlZ)
			c.screen.await(t, "status 7")
		})
	}
}
