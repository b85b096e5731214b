package main

import (
	"context"
	"errors"
	"math"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/ops/admin"
)

func (g *globals) retire() *cobra.Command {
	return &cobra.Command{
		Use:   "retire ADDR...",
		Short: "Take proxies that are gone for good off the cell's list",
		Long: `Take proxies that are gone for good off the cell's list.

The cell lists each proxy that has joined it, so that 'bastion roll' leaves none out. One that is
stopped by SIGTERM leaves by itself. One that dies, or is cut off, stays in 'bastion status' as
unreachable until it returns or is retired. A retired proxy that returns is listed again.`,
		Example: "  bastion retire 10.0.1.7:7400",
		Args:    argCount(1, math.MaxInt),
		RunE: func(_ *cobra.Command, args []string) (err error) {
			for i := range args {
				if args[i], err = address.Parse(args[i]); err != nil {
					return err
				}
			}
			var notFound error
			for _, addr := range args {
				err := g.conn.operate(func(ctx context.Context, cell admin.Cell) error { return cell.RetireProxy(ctx, addr) })
				if errors.Is(err, bastion.ErrNotFound) { // so that a command that was cut short can be repeated
					notFound = errors.Join(notFound, err)
					continue
				} else if err != nil {
					return err
				}
				if err := g.out.print(map[string]string{"retired": addr}, "proxy "+addr+" is retired\n"); err != nil {
					return err
				}
			}
			return notFound
		},
	}
}
