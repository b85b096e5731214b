package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/internal/front/dns"
)

func (g *globals) dns() *cobra.Command {
	cfg := dns.Config{Dial: g.conn.dial}
	cmd := &cobra.Command{
		Use:   "dns",
		Short: "Answer DNS queries for leaders and groups",
		Long: `Answer A, AAAA and SRV queries for leaders and groups, over UDP and TCP, until stopped.

A name is a path backwards: primary.storage.bastion is /storage/primary. Only paths in lower
case can be found. Answers come from this process's cache and are never stale; when it cannot
confirm its lease it says SERVFAIL. Whoever can reach the port can ask about all of --root.

Here --zone is a domain. The zone that this machine is in comes from BASTION_ZONE or --config.`,
		Example: `  bastion dns --listen 127.0.0.1:8053 &
  dig @127.0.0.1 -p 8053 +short primary.storage.bastion SRV
  bastion dns --listen :53 --zone cell.example.net --root /services --ttl 5s`,
		Args: argCount(0, 0),
		RunE: func(*cobra.Command, []string) error {
			cfg.Logger = g.out.logger()
			server, err := dns.Listen(cfg)
			if err != nil {
				return err
			}
			if err := g.out.print(map[string]string{"addr": server.Addr()}, fmt.Sprintf("answering for %s at %s\n", cfg.Zone, server.Addr())); err != nil {
				return err
			}
			return server.Serve(untilStopped())
		},
	}
	flags := cmd.Flags()
	flags.Var((*listenAddress)(&cfg.Listen), "listen", "`HOST:PORT` for queries")
	flags.StringVar(&cfg.Zone, "zone", "bastion", "the `domain` to answer for")
	flags.StringVar(&cfg.Root, "root", "", "the `directory` that the zone stands for (required beyond loopback, where it is / by default)")
	// A TTL gains fewer queries, since resolvers keep the answers; that was not measured. It is off because they may then
	// give a former leader's address. Set it if callers can bear answers that stale, and the queries are too many.
	// The DNS server's design is in journal/recipes.md, which has no figures for a TTL.
	flags.Var((*duration)(&cfg.TTL), "ttl", "how long others may keep an answer, and so how stale it may get (default: not at all)")
	require(cmd, "listen")
	return cmd
}
