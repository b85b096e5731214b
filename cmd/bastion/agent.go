package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/internal/front/agent"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

func (g *globals) agent() *cobra.Command {
	var cfg agent.Config
	var cacheMiB uint32
	cmd := &cobra.Command{
		Use:   "agent",
		Short: "Serve this machine's programs, with reads from one cache",
		Long: `Serve /v1/files and the gRPC and JSON calls to this machine's programs, until stopped.

Reads come from this process's cache, and are never stale. Every caller acts as the agent's own
principal, so it listens only on loopback, and admits only its own user and those in --allow.
A session that is opened here is its caller's: it ends when that stops renewing it, and outlives the agent.`,
		Example: `  bastion agent --listen 127.0.0.1:7420 --certs certs/webshop --allow www-data &
  curl localhost:7420/v1/files/config/mode`,
		Args: argCount(0, 0),
		RunE: func(*cobra.Command, []string) error {
			cfg.CacheBytes = int(cacheMiB) << 20
			cfg.Logger = g.out.logger()
			if err := g.conn.configureAgent(&cfg); err != nil {
				return err
			}
			ctx := untilStopped()
			a, err := agent.Start(ctx, cfg)
			if err != nil {
				return err
			}
			err = g.out.print(map[string]string{"addr": a.Addr()}, fmt.Sprintf("serving at %s\n", a.Addr()))
			return errors.Join(err, a.Serve(ctx))
		},
	}
	flags := cmd.Flags()
	flags.Var((*listenAddress)(&cfg.Listen), "listen", "`HOST:PORT` on loopback")
	flags.StringSliceVar(&cfg.Allow, "allow", nil, "the `users` who may call beside the agent's own, by name or number, or * for all of this machine's")
	flags.Uint32Var(&cacheMiB, "cache-size", agent.DefaultCacheBytes>>20, "the most `MiB` that the cache takes, beside what is being watched")
	require(cmd, "listen")
	return cmd
}

// configureAgent says how an agent reaches the cell, and as whom.
func (conn *connector) configureAgent(cfg *agent.Config) (err error) {
	if cfg.Cell, cfg.Options, err = conn.dialOptions(); err != nil {
		return err
	}
	credentials, err := conn.credentials()
	if err != nil {
		return err
	}
	if credentials.IsAdmin() && len(cfg.Allow) > 0 {
		return errors.New("with an administrator's certificate every user in --allow would be an administrator; give the agent a client's ('bastion certs issue NAME')")
	}
	cfg.Dial = credentials.ClientDialer(wire.DialerFrom(nil))
	if conn.as != "" {
		cfg.Principal = &pb.Principal{Name: conn.as}
	}
	cfg.Timeout = conn.timeout
	return nil
}
