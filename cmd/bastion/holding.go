package main

import (
	"context"
	"fmt"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/guard"
)

const guardianName = "lock-guardian"

// A grant is a lock, or a term as leader.
type grant interface{ Sequencer() bastion.Sequencer }

// runHolding runs a command for as long as what acquire gets protects it.
func (g *globals) runHolding(path string, argv []string, acquire func(context.Context, *bastion.Client) (grant, error)) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	signals := guard.CatchSignals()
	ctx, stopWaiting := cancelOnSignal(signals)
	c, err := g.dial(ctx)
	if err != nil {
		return stopWaiting(err)
	}
	lock, err := acquire(ctx, c)
	if err := stopWaiting(err); err != nil {
		leave(c)
		return err
	}
	defer g.release(c, path)

	cell, _ := g.addresses() // dial has checked them
	status, err := guard.Run(c, guard.Command{
		Argv:     argv,
		Env:      append(os.Environ(), "BASTION_SEQUENCER="+lock.Sequencer().String(), "BASTION_CELL="+cell, "BASTION_CERTS="+g.certsDir, "BASTION_AS="+g.as),
		Guardian: []string{self, guardianName},
		Signals:  signals,
		OnState:  announce,
	})
	if err == nil && status != exitDone {
		return exitError{status, errSilent}
	}
	return err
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
func (g *globals) release(c *bastion.Client, path string) {
	patience := g.timeout
	if c.State() != bastion.Safe {
		patience = farewell
	}
	lost := c.Err() != nil
	if err := shutDown(c, patience); err != nil && !lost {
		fmt.Fprintf(os.Stderr, "bastion: %s may stay locked until the session expires: %v\n", path, err)
	}
}

func announce(state bastion.State) {
	if state == bastion.Safe {
		fmt.Fprintln(os.Stderr, "bastion: the lock is safe again; the command continues")
	} else {
		fmt.Fprintln(os.Stderr, "bastion: the lock is in jeopardy; the command is stopped until the cell answers")
	}
}

func guardianCommand() *cobra.Command {
	return &cobra.Command{
		Use:                guardianName,
		Hidden:             true,
		DisableFlagParsing: true,
		RunE:               func(_ *cobra.Command, args []string) error { return guard.Guardian(args) },
	}
}
