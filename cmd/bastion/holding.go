package main

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/guard"
	"github.com/tallowmere/bastion/internal/ops/guard/early"
	"github.com/tallowmere/bastion/internal/pb"
)

// A grant is a lock, or a term as leader.
type grant interface{ Sequencer() bastion.Sequencer }

// A guardedSession is a client as the guard sees it.
type guardedSession struct{ *bastion.Client }

func (s guardedSession) Lease() (guard.State, time.Duration, <-chan struct{}) {
	state, left, changed := s.Client.Lease()
	switch state {
	case bastion.Safe:
		return guard.Safe, left, changed
	case bastion.Jeopardy:
		return guard.Jeopardy, left, changed
	default:
		return guard.Ended, left, changed
	}
}

// A guardedCommand is what lock or elect runs.
type guardedCommand struct {
	argv        []string
	allowSetuid bool
	delay       lockDelay
}

// A lockDelay is the flag of that name.
type lockDelay struct {
	duration
	given bool
}

func (d *lockDelay) Set(text string) error {
	d.given = true
	err := d.duration.Set(text)
	if err == nil && time.Duration(d.duration) > pb.MaxLockDelay {
		return fmt.Errorf("--lock-delay may be at most %v", pb.MaxLockDelay)
	}
	return err
}

// BASTION_CGROUP=off gains a job that stays in our cgroup, where it finds its limits, and saves one process; that gain was
// not measured. It is not the default because such a job cannot be frozen, and can escape from signals. Set it only for a
// program that looks for its limits in its own cgroup alone. See journal/lock-without-a-cgroup.md.
func cgroupIsOff() bool { return os.Getenv("BASTION_CGROUP") == "off" }

// lockDelay returns the one to ask for. By default a job that cannot be frozen
// gets the grace period, so that it rides out about the same outages as one that can.
func (job *guardedCommand) lockDelay(c *bastion.Client) time.Duration {
	if job.delay.given || (!cgroupIsOff() && guard.CanFreeze()) {
		return time.Duration(job.delay.duration)
	}
	return min(c.SessionGrace(), pb.MaxLockDelay)
}

// resolveForJob is resolve, unless a fresh process must hold the lock. That one reads the settings, which may come from a pipe.
func (g *globals) resolveForJob(cmd *cobra.Command, args []string) error {
	if hasJob := cmd.ArgsLenAtDash() >= 0; hasJob && findsDescendants {
		switch delegated, status, err := guard.Delegate(); {
		case err != nil:
			return err
		case delegated:
			return exitError{status, errSilent}
		}
	}
	return g.resolve(cmd, args)
}

func (job *guardedCommand) addFlags(cmd *cobra.Command) {
	// With a cgroup the lock-delay is off by default: see bastion.LockDelay for what it gains and costs, and journal/locks.md.
	cmd.Flags().Var(&job.delay, "lock-delay", "if this holder vanishes, keep others out for this much longer (at most 1m; for a command without a cgroup the default is the grace period)")
	// --allow-setuid gains sudo and other set-uid programs inside the job; there is no gain in speed to measure. It is off
	// because a process that has become another user cannot be signalled, and may run on without the lock. Turn it on only if
	// the job needs such a program and 'sudo bastion lock' will not do. See journal/lock-descendants.md.
	cmd.Flags().BoolVar(&job.allowSetuid, "allow-setuid", false, "let the command use sudo and the like, although another user's process cannot be stopped")
}

// findsDescendants is a variable so that a test on Linux can see what other systems do.
var findsDescendants = guard.FindsDescendants

// An acquirer gets a grant with the given lock-delay.
type acquirer func(ctx context.Context, c *bastion.Client, delay time.Duration) (grant, error)

// runHolding runs a command for as long as what acquire gets protects it.
func (conn *connector) runHolding(path string, job guardedCommand, acquire acquirer) error {
	if !findsDescendants {
		return &guard.StartError{Status: exitCannotRun, Reason: "the command was not run: only on Linux can all that it starts be stopped when the lock is in doubt"}
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	guard.Prepare()
	signals := guard.CatchSignals()
	var delay time.Duration
	c, lock, err := conn.awaitGrant(signals, func(ctx context.Context, c *bastion.Client) (grant, error) {
		delay = job.lockDelay(c)
		return acquire(ctx, c, delay) // mutant:L3-recordDelay
	})
	if exitStatus(err) == guard.SignalStatus(syscall.SIGINT) {
		guard.DieOfInterrupt()
	}
	if err != nil {
		return err
	}

	cell, _ := conn.addresses() // dial has checked them
	result, err := guard.Run(guardedSession{c}, guard.Command{
		Argv:        job.argv,
		Env:         append(os.Environ(), "BASTION_SEQUENCER="+lock.Sequencer().String(), "BASTION_CELL="+cell, "BASTION_CERTS="+conn.certsDir, "BASTION_AS="+conn.as),
		Guardian:    []string{self, early.GuardianCommand},
		Signals:     signals,
		AllowSetuid: job.allowSetuid,
		NoCgroup:    cgroupIsOff(),
		LockDelay:   delay, // mutant:L3-followDelay
		Notify:      func(message string) { fmt.Fprintln(os.Stderr, "bastion:", message) },
	})
	if len(result.Survivors) > 0 {
		return err // the session is left to expire, so that the lock-delay applies
	}
	conn.release(c, path)
	result.PassOnInterrupt()
	if err == nil && result.Status != exitDone {
		return exitError{result.Status, errSilent}
	}
	return err
}

// awaitGrant opens a session and calls acquire, unless a signal comes first.
func (conn *connector) awaitGrant(signals <-chan os.Signal, acquire func(context.Context, *bastion.Client) (grant, error)) (*bastion.Client, grant, error) {
	ctx, stopWaiting := cancelOnSignal(signals)
	c, err := conn.dial(ctx)
	if err != nil {
		return nil, nil, stopWaiting(err)
	}
	lock, err := acquire(ctx, c)
	if err := stopWaiting(err); err != nil {
		closeSession(c)
		return nil, nil, err
	}
	return c, lock, nil
}

// cancelOnSignal returns a context that the next signal cancels. After stop
// the channel is the caller's again; stop returns err, unless a signal came.
func cancelOnSignal(signals <-chan os.Signal) (ctx context.Context, stop func(err error) error) {
	ctx, cancel := context.WithCancel(context.Background())
	caught := make(chan os.Signal, 1)
	go func() {
		defer close(caught)
		select {
		case sig := <-signals:
			caught <- sig
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, func(err error) error {
		cancel()
		if sig, ok := <-caught; ok {
			return exitError{guard.SignalStatus(sig.(syscall.Signal)), errSilent}
		}
		return err
	}
}

// release frees the lock by ending the session. A failure must not hide the command's status.
func (conn *connector) release(c *bastion.Client, path string) {
	timeout := conn.timeout
	if c.State() != bastion.Safe {
		timeout = closeTimeout
	}
	lost := c.Err() != nil
	if err := shutDown(c, timeout); err != nil && !lost {
		fmt.Fprintf(os.Stderr, "bastion: %s may stay locked until the session expires: %v\n", path, err)
	}
}
