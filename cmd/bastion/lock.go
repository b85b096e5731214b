package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
)

const forever = time.Duration(1<<63 - 1)

// A claim is what the user asks of the lock.
type claim struct {
	path   string
	shared bool
	wait   time.Duration
	delay  time.Duration
}

func (g *globals) lock() *cobra.Command {
	var want claim
	var job guardedCommand
	var nonblock bool
	cmd := &cobra.Command{
		Use:   "lock [flags] PATH -- COMMAND [ARG...]",
		Short: "Run a command while holding a lock",
		Long: `Run a command while holding a lock, as flock(1) does, and exit with its status.

PATH is created if need be. The command finds the lock's sequencer in BASTION_SEQUENCER.
The lock is held until the command and all its descendants have ended. They are killed if the
lock is lost (exit status 5) or if bastion dies.

With a cgroup, which takes root or a delegated one, they are frozen while the lock is in doubt.
Without one they run on under the lock-delay, and are killed before that can end.`,
		Example: `  bastion lock /jobs/backup -- ./backup.sh
  bastion lock -n /jobs/hourly -- ./hourly.sh         # exit 1 if another machine is at it
  bastion lock --lock-delay 10s /db/primary -- ./db    # for a resource that checks no sequencers`,
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.ArgsLenAtDash() != 1 || len(args) < 2 {
				return usageError(cmd, "give one PATH, then --, then the command")
			}
			return name.Check(args[0])
		},
		PersistentPreRunE: g.resolveForJob,
		RunE: func(cmd *cobra.Command, args []string) error {
			want.path, job.argv = args[0], args[1:]
			if nonblock {
				want.wait = 0
			} else if !cmd.Flags().Changed("wait") {
				want.wait = forever
			}
			return g.conn.runHolding(want.path, job, func(ctx context.Context, c *bastion.Client, delay time.Duration) (grant, error) {
				want.delay = delay
				return g.conn.acquire(ctx, c, want)
			})
		},
	}
	flags := cmd.Flags()
	flags.BoolVarP(&want.shared, "shared", "s", false, "share the lock with other -s holders")
	flags.BoolVarP(&nonblock, "nonblock", "n", false, "exit 1 at once if the lock is busy")
	flags.VarP((*duration)(&want.wait), "wait", "w", "exit 1 if the lock is still busy after this long")
	job.addFlags(cmd)
	return cmd
}

// acquire tries before it waits, and again afterwards, so that "busy" is only ever the
// cell's latest word, however short or long the wait, and a silent cell is reported as silent.
func (conn *connector) acquire(ctx context.Context, c *bastion.Client, want claim) (*bastion.Lock, error) {
	opts := []bastion.LockOption{bastion.CreateIfAbsent(), bastion.LockDelay(want.delay)}
	if want.shared {
		opts = append(opts, bastion.Shared())
	}
	wait, cancel := context.WithTimeout(ctx, want.wait)
	defer cancel()
	try := func() (*bastion.Lock, error) {
		ctx, cancel := context.WithTimeout(ctx, conn.timeout)
		defer cancel()
		return c.TryAcquire(ctx, want.path, opts...)
	}

	lock, err := try()
	if !errors.Is(err, bastion.ErrBusy) || wait.Err() != nil {
		return lock, err
	}
	if lock, err = c.Acquire(wait, want.path, opts...); err == nil || wait.Err() == nil {
		return lock, err
	}
	if lock, err = try(); errors.Is(err, bastion.ErrBusy) { // this follows the withdrawal of the claim that waited
		err = fmt.Errorf("%w (waited %v)", err, want.wait)
	}
	return lock, err
}
