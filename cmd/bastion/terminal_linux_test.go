package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// A console is a shell script on a terminal of its own.
type console struct {
	t        *testing.T
	keyboard io.Writer
	screen   transcript
}

func startConsole(t *testing.T, script string) *console {
	sh := exec.Command("sh", "-c", script)
	sh.Env = append(os.Environ(), "BASTION_CELL="+startCell(t).Cell)
	tty, inside := openPseudoterminal(t)
	defer inside.Close()
	sh.Stdin, sh.Stdout, sh.Stderr = inside, inside, inside
	sh.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true}
	if err := sh.Start(); err != nil {
		t.Fatal(err)
	}
	c := &console{t: t, keyboard: tty}
	go io.Copy(&c.screen, tty)
	t.Cleanup(func() {
		sh.Process.Kill()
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
	t.Run("with nobody to continue it", func(t *testing.T) {
		t.Parallel()
		c := startConsole(t, ask)
		c.answer("name?", controlZ+"ann\n")
		c.screen.await(t, "hello ann")
	})
}
