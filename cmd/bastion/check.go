package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
)

type checkResult struct {
	Valid  bool   `json:"valid"`
	Path   string `json:"path"`
	Mode   string `json:"mode"`
	Number uint64 `json:"number"`
}

func (v checkResult) String() string {
	word := "stale"
	if v.Valid {
		word = "valid"
	}
	return fmt.Sprintf("%s: %s lock on %s, number %d\n", word, v.Mode, v.Path, v.Number)
}

func (g *globals) check() *cobra.Command {
	return &cobra.Command{
		Use:     "check SEQUENCER",
		Short:   "Say whether a sequencer's lock is still held; exit 1 if it is stale",
		Example: `  bastion check --json "$BASTION_SEQUENCER"`,
		Args:    argCount(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			seq, err := bastion.ParseSequencer(args[0])
			if err != nil {
				return err
			}
			v, err := once(g.conn, func(ctx context.Context, c *bastion.Client) (checkResult, error) {
				err := c.Check(ctx, seq)
				return checkResult{err == nil, seq.Path, seq.Mode.String(), seq.Number}, err
			})
			if err != nil && !errors.Is(err, bastion.ErrStale) {
				return err
			}
			if err := g.out.print(v, v.String()); err != nil || v.Valid {
				return err
			}
			return exitError{exitNo, errSilent}
		},
	}
}
