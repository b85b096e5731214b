//go:build unix

package election_test

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// leaderCellVariable makes the test binary a leader in the cell that it names.
const leaderCellVariable = "ELECTION_TEST_LEADER_OF"

func init() {
	cell := os.Getenv(leaderCellVariable)
	if cell == "" {
		return
	}
	c, err := bastion.Dial(context.Background(), cell)
	if err == nil {
		err = election.Lead(context.Background(), c, dir, "a:1", answerRequests)
	}
	fmt.Println("returned", err)
	os.Exit(0)
}

// answerRequests blocks, as most servers do. It serves each byte of its input if it still leads.
func answerRequests(ctx context.Context, s bastion.Sequencer) error {
	fmt.Println(s)
	for {
		if _, err := os.Stdin.Read(make([]byte, 1)); err != nil {
			return nil
		}
		if ctx.Err() != nil {
			fmt.Println("refused")
			return ctx.Err()
		}
		fmt.Println("served")
	}
}

func TestFrozenLeaderDoesNotServeBesideItsSuccessor(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, rival := cell.Context(), cell.Dial()
	process := exec.CommandContext(ctx, expect.That(os.Executable()).OK(t))
	process.Env, process.Stderr = append(os.Environ(), leaderCellVariable+"="+cell.Addrs()), os.Stderr
	requests := expect.That(process.StdinPipe()).OK(t)
	output := bufio.NewScanner(expect.That(process.StdoutPipe()).OK(t))
	expect.Is(t, process.Start(), nil)
	t.Cleanup(func() { process.Wait() }) // the end of ctx has killed it
	said := func() string {
		output.Scan()
		return output.Text()
	}
	expect.That(bastion.ParseSequencer(said())).OK(t)
	fmt.Fprint(requests, "?")
	expect.Equal(t, said(), "served")

	expect.Is(t, process.Process.Signal(syscall.SIGSTOP), nil)
	term := win(ctx, t, rival, "b:1")
	fmt.Fprint(requests, "?") // the first thing that it sees when it wakes
	expect.Is(t, process.Process.Signal(syscall.SIGCONT), nil)
	expect.Equal(t, said(), "refused")

	awaitWaiters(ctx, t, rival, 1)
	expect.Is(t, term.Resign(ctx), nil)
	expect.Is(t, rival.Check(ctx, expect.That(bastion.ParseSequencer(said())).OK(t)), nil)
	expect.Is(t, requests.Close(), nil)
	expect.Equal(t, said(), "returned <nil>")
}
