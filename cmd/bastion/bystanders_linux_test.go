package main

// In these tests bastion lock has children from before its exec, and so runs the holder in a fresh process.

import (
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// withChild is a launcher that leaves its command a child.
var withChild = []string{"sh", "-c", `sleep 10 >&- 2>&- & exec "$@"`, "sh"}

// The script's background subshell starts a daemon and exits, while the holder is frozen. The guardian dies next.
func TestBystanderIsSpared(t *testing.T) {
	t.Parallel()
	needDropMarks(t)
	c := startCell(t, "--session-lease=1m")
	script := `exec 3<&0; (read line <&3; ` + dropMarks + `sh -c 'echo $$; exec sleep 300 >&- 2>&-' &) & echo $! >&2; exec "$@"`
	c.launcher = []string{"sh", "-c", script, "sh"}
	command, guardian, pid := c.startWorker(worker)
	holder := parentOf(t, guardian)
	sentry := sentryOf(t, holder)
	kill(t, holder, syscall.SIGSTOP)
	awaitAll(t, stopped, holder)

	io.WriteString(command.stdin, "\n")
	eventually(t, "the daemon runs", func() bool { return strings.Count(command.stdout.String(), "\n") == 3 })
	var subshell, daemon int
	fmt.Sscan(command.stdout.String(), new(int), new(int), &daemon)
	fmt.Sscan(command.stderr.String(), &subshell)
	killAtTheEnd(t, daemon)
	awaitAll(t, dead, subshell)

	kill(t, guardian, syscall.SIGKILL)
	awaitAll(t, dead, guardian, sentry, pid)
	kill(t, holder, syscall.SIGCONT)
	command.wantFailure(exitLockLost, "guardian")
	expect.Equal(t, livenessOf(daemon), running)
}

func TestFreshHolderPassesOnSignalsAndTheStatus(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	c.launcher = withChild
	command := c.bastion("lock", "/l", "--", "bastion", "lock", "/inner", "--",
		"sh", "-c", `trap "echo reload" USR1; trap "exit 42" TERM; echo held; while :; do sleep 0.05; done`)
	command.stdout.await(t, "held")
	kill(t, -command.cmd.Process.Pid, syscall.SIGUSR1) // reaches the holder and its parent
	command.stdout.await(t, "reload")
	command.signal(syscall.SIGTERM)
	expect.Equal(t, command.wantExit(42), "held\nreload\n")
}

func TestFreshHolderDiesWithItsParent(t *testing.T) {
	t.Parallel()
	c := startCell(t, "--session-lease=1m")
	c.launcher = withChild
	command, guardian, pid := c.startWorker(worker)
	holder := parentOf(t, guardian)
	command.signal(syscall.SIGKILL)
	awaitAll(t, dead, holder, pid)
}

func TestFreshHolderReadsSettingsFromAPipe(t *testing.T) {
	t.Parallel()
	testcell.Tool(t, "bash")
	const script = `sleep 10 >&- 2>&- & exec bastion --config <(echo "cell: $0") lock /l -- echo ran`
	expect.Equal(t, start(t, "bash", "-c", script, startCell(t).Cell).wantExit(0), "ran\n")
}

func TestFreshHolderOnATerminal(t *testing.T) {
	t.Parallel()
	const prefix = `sh -c 'sleep 10 & exec "$@"' sh `
	t.Run("^Z", func(t *testing.T) {
		t.Parallel()
		c := startConsole(t, "set -m; "+prefix+ask+"; echo suspended; fg >/dev/null; echo status $?")
		c.answer("name?", controlZ)
		c.answer("suspended", "ann\n")
		c.screen.await(t, "hello ann")
		c.screen.await(t, "status 0")
	})
	t.Run("^C", func(t *testing.T) {
		t.Parallel()
		c := startConsole(t, "trap : INT; "+prefix+ask+"; echo status $?; bastion lock -n /l -- echo free")
		c.answer("name?", controlC)
		c.screen.await(t, "status 130")
		c.screen.await(t, "free")
	})
}
