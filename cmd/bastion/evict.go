package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/pb"
)

func (g *globals) evict() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "evict NUMBER",
		Short: "End a session, as soon as that is safe",
		Long: `End a session, as soon as that is safe.

The cell stops renewing its lease, and expires it when that has run out: by then the client
knows that it holds nothing. That takes up to a session lease, and after a failover the grace
period too; --timeout does not cut it short. Then its locks pass on, after any lock-delay.
Its client can open another session, unless you also take away its rights.`,
		Example: "  bastion evict 1042",
		Args:    argCount(1, 1),
	}
	noWait := cmd.Flags().BoolP("no-wait", "n", false, "return once the end is certain, without waiting for it")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		detail, err := g.conn.askAbout(cmd, args[0])
		if err != nil {
			return err
		}
		s := detail.Session
		if err := g.conn.operate(func(ctx context.Context, cell admin.Cell) error { return cell.Evict(ctx, s.Id) }); err != nil {
			return err
		}
		text := fmt.Sprintf("%s is renewed no more, and ends in about %s\n", sessionLabel(s), formatSeconds(s.ExpiresInSeconds))
		if !*noWait {
			cmd.PrintErr(text)
			text, err = fmt.Sprintf("session %d has ended\n", s.Id), g.conn.awaitEnd(s.Id)
		}
		if err != nil {
			return err
		}
		return g.out.print(map[string]any{"evicted": args[0], "ended": !*noWait}, text)
	}
	return cmd
}

func (conn *connector) awaitEnd(session uint64) error {
	for ; ; time.Sleep(250 * time.Millisecond) {
		if _, err := conn.ask(&pb.Question{Session: session}); errors.Is(err, bastion.ErrNotFound) {
			return nil
		} else if err != nil {
			return fmt.Errorf("session %d will end, but was not seen to: %w", session, err)
		}
	}
}
