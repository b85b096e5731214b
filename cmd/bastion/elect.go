package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/ops/guard"
	"github.com/tallowmere/bastion/internal/recipe"
)

// A candidacy is what the user asks of an election.
type candidacy struct {
	path, address string
	delay         time.Duration
}

func (want candidacy) win(ctx context.Context, c *bastion.Client) (*election.Term, error) {
	ctx = recipe.WithQuotaNotices(ctx, func(why error) { fmt.Fprintln(os.Stderr, "bastion:", why) })
	term, err := election.Campaign(recipe.WithQuotaRetries(ctx), c, want.path, bastion.LockDelay(want.delay))
	if err != nil {
		return nil, err
	}
	return term, recipe.RetryOverQuota(ctx, func() error { return term.Publish(ctx, want.address) })
}

func (g *globals) elect() *cobra.Command {
	var want candidacy
	var job guardedCommand
	cmd := &cobra.Command{
		Use:   "elect [flags] PATH ADDRESS [-- COMMAND [ARG...]]",
		Short: "Wait to be leader, publish an address, and lead",
		Long: `Wait to be the leader of the election at PATH, and publish ADDRESS for 'bastion leader' and DNS.

With a COMMAND it leads for as long as that runs, which it guards as 'bastion lock' does.
Without one it leads until it is interrupted or its output is closed, and prints a line for each
state: "leading" and the sequencer, "jeopardy" (pause; it may pass), or "lost". It prints "lost"
before it resigns, too. The exit status is 5 if the lock was taken from it.`,
		Example: `  bastion elect /storage/primary 10.0.0.7:9000 -- ./storage-master
  bastion elect --json /storage/primary 10.0.0.7:9000`,
		Args: func(cmd *cobra.Command, args []string) error {
			if dash := cmd.ArgsLenAtDash(); (dash != -1 || len(args) != 2) && (dash != 2 || len(args) == 2) {
				return usageError(cmd, "give a PATH and an ADDRESS, and then perhaps -- and a command")
			}
			if args[1] == "" {
				return usageError(cmd, "the ADDRESS is empty; give the one at which others are to reach the leader")
			}
			return name.Check(args[0])
		},
		PersistentPreRunE: g.resolveForJob,
		RunE: func(_ *cobra.Command, args []string) error {
			if want.path, want.address = args[0], args[1]; len(args) == 2 {
				want.delay = time.Duration(job.delay.duration)
				return g.conn.whileRead(func(ctx context.Context, c *bastion.Client) error { return g.lead(ctx, c, want) })
			}
			job.argv = args[2:]
			return g.conn.runHolding(want.path, job, func(ctx context.Context, c *bastion.Client, delay time.Duration) (grant, error) {
				want.delay = delay
				return want.win(ctx, c)
			})
		},
	}
	job.addFlags(cmd)
	return cmd
}

func (g *globals) lead(ctx context.Context, c *bastion.Client, want candidacy) error {
	defer withdraw(c, want.path, want.address)
	term, err := want.win(ctx, c)
	if err != nil {
		return err
	}
	for state := range term.States(ctx) {
		if err := g.printState(state, term); err != nil {
			return err
		}
		if state == election.Lost {
			return fmt.Errorf("%w: %w", guard.ErrLost, c.Err())
		}
	}
	return g.printState(election.Lost, term) // before another can lead (L4)
}

func (g *globals) printState(state election.State, term *election.Term) error {
	result, line := map[string]string{"state": state.String()}, state.String()
	if state == election.Leading {
		result["sequencer"] = term.Sequencer().String()
		line += " " + result["sequencer"]
	}
	return g.out.print(result, line+"\n")
}

func (g *globals) leader() *cobra.Command {
	type result struct {
		Address string `json:"address"`
		Since   uint64 `json:"since"`
	}
	return discovery[election.Leader]{
		once: election.Current, watch: election.Follow,
		show: func(l election.Leader, _ bool) (any, string) { return result(l), asOneItem(l.Address, "\n") + "\n" },
	}.command(g, &cobra.Command{
		Use:   "leader PATH",
		Short: "Print the address of an election's leader; exit 1 if there is none",
		Example: `  bastion leader /storage/primary
  bastion leader --watch --json /storage/primary`,
	})
}
