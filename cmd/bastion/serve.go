package main

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/history"
	"github.com/tallowmere/bastion/internal/server/proxy"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/tuning"
)

const exampleIdentity = "--cell-name prod --name r1 --members r1=10.0.0.1:7400,r2=10.0.0.2:7400,r3=10.0.0.3:7400 --data /var/lib/bastion"

// members is a flag of the form NAME=HOST:PORT,...
type members []replica.Member

func (m *members) Set(text string) error {
	parsed, err := address.ParseMembers(text)
	for _, member := range parsed {
		*m = append(*m, replica.Member{Name: member.Name, Addr: member.Addr})
	}
	return err
}

func (*members) String() string { return "" }
func (*members) Type() string   { return "NAME=HOST:PORT,..." }

// identityFlags adds the flags that say which replica of which cell this is.
func identityFlags(cmd *cobra.Command, cfg *replica.Config) {
	flags := cmd.Flags()
	flags.StringVar(&cfg.Cell, "cell-name", "", "the cell's name, the same on every replica")
	flags.StringVar(&cfg.Name, "name", "", "this replica's name among the members")
	flags.Var((*members)(&cfg.Members), "members", "every replica of the cell")
	flags.StringVar(&cfg.Dir, "data", "", "this replica's data `directory`")
	require(cmd, "cell-name", "name", "members", "data")
	requireJournal(cmd, &cfg.Dir)
}

// foundingFlags are for init and restore. consensus.FoundOptions says what each gains, why it is off, and when to turn it on.
func foundingFlags(cmd *cobra.Command, cfg *replica.Config) {
	badDisksFlag(cmd, &cfg.BadDisks)
	cmd.Flags().BoolVar(&cfg.RequireProof, "require-proof", false, "need 'bastion vouch' at the first start and after every power cut; in return, trust no wall clock")
}

func badDisksFlag(cmd *cobra.Command, badDisks **int) {
	const usage = "allow for only `N` old or empty disks at once; in return, a power cut needs no operator while N and the missing voters are a minority (default: the largest minority)"
	cmd.Flags().Func("bad-disks", usage, func(text string) error {
		n, err := strconv.ParseUint(text, 10, 8)
		if err != nil {
			return errors.New("give a number of disks, such as 1")
		}
		*badDisks = new(int(n))
		return nil
	})
}

func require(cmd *cobra.Command, flags ...string) {
	for _, name := range flags {
		if err := cmd.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

// timingFlags are those of serve that dev passes on. The replica fills in the defaults.
func timingFlags(cfg *replica.Config) *pflag.FlagSet {
	flags := pflag.NewFlagSet("timing", pflag.ContinueOnError)
	add := func(value *time.Duration, name, usage string, standard any) {
		flags.Var((*duration)(value), name, fmt.Sprintf("%s (default %v)", usage, standard))
	}
	add(&cfg.SessionLease, "session-lease", "how long a silent client keeps its locks, at most "+pb.MaxSessionLease.String(), bastion.DefaultSessionLease)
	add(&cfg.LeaseBounds.Min, "min-session-lease", "the shortest lease that a session may choose",
		pb.DefaultMinSessionLease.String()+", or a shorter session lease")
	add(&cfg.LeaseBounds.Max, "max-session-lease", "the longest lease that a session may choose, at most "+pb.MaxSessionLease.String(),
		pb.DefaultMaxSessionLease.String()+", or a longer session lease")
	add(&cfg.CacheLease, "cache-lease", "how long a silent client can hold up a write, at most "+pb.MaxCacheLease.String(),
		bastion.DefaultCacheLease.String()+", or a third of a shorter session lease")
	add(&cfg.Grace, "grace", "how long a client in jeopardy looks for the cell, unless it has asked for less", bastion.DefaultGrace)
	add(&cfg.ElectionTimeout, "election-timeout", "the longest that the master may be silent before it is replaced; a quarter of it is used while heartbeats are regular", consensus.DefaultElectionTimeout)
	add(&cfg.HistoryAge, "history-age", "how long the history keeps an event", history.DefaultAge)
	flags.Uint32Var(&cfg.HistoryMiB, "history-size", 0, fmt.Sprintf("the most `MiB` that the history takes, which is also held to a 16th of the disk (default %d)", history.DefaultBytes>>20))
	raiseAfterFlag(flags, &cfg.RaiseAfter)
	return flags
}

func (g *globals) init() *cobra.Command {
	var cfg replica.Config
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Format the data directory of a new cell's replica",
		Long: `Format the data directory of a new cell's replica.

Run it once on each replica when the cell is founded, and again only if it was cut short:
keep it out of start-up scripts. A replica that has lost its disk needs only 'bastion serve', and
catches up from the others before it votes.`,
		Example: "  bastion init " + exampleIdentity,
		Args:    argCount(0, 0),
		RunE: func(*cobra.Command, []string) (err error) {
			cfg.Logger = g.out.logger()
			if cfg.Credentials, err = g.conn.credentials(); err != nil { // to hear now if they are another's
				return err
			}
			if err := replica.Found(cfg); err != nil {
				return err
			}
			return g.out.print(map[string]string{"cell": cfg.Cell, "name": cfg.Name, "data": cfg.Dir},
				fmt.Sprintf("%s is ready for replica %s of cell %s; run 'bastion serve' with the same flags\n", cfg.Dir, cfg.Name, cfg.Cell))
		},
	}
	identityFlags(cmd, &cfg)
	foundingFlags(cmd, &cfg)
	return cmd
}

func (g *globals) serve() *cobra.Command {
	var cfg replica.Config
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run one replica",
		Long: `Run one replica, until SIGTERM or SIGINT.

With an empty data directory it joins the cell and catches up. Only 'bastion init' founds a cell.`,
		Example: "  bastion serve " + exampleIdentity + " --http :7410 --certs certs/r1\n  bastion serve --config /etc/bastion/replica.yaml",
		Args:    argCount(0, 0),
	}
	identityFlags(cmd, &cfg)
	cmd.Flags().Var((*listenAddress)(&cfg.Listen), "listen", "`HOST:PORT` for clients, proxies and peers (default: its address in --members)")
	cmd.Flags().StringVar(&cfg.WitnessDir, "witness-dir", "", "a `directory` in a tmpfs, for the record that lets a restarted process count at once (default /dev/shm/bastion-UID)")
	cmd.Flags().AddFlagSet(timingFlags(&cfg))
	contentsMiB := cmd.Flags().Uint32("contents-cache", 0, "`MiB` of files' contents to keep in memory; the rest is read from disk (default: a 128th of its memory, from 32 to 64)")
	host := g.newHost(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		cfg.Logger = g.out.logger()
		if cmd.Flags().Changed("contents-cache") {
			cfg.ContentsBytes = max(int(*contentsMiB)<<20, 1) // 0 would be the default
		}
		cfg.Zone = g.conn.zone
		return host.run("replica "+cfg.Name, cfg.ListenAddr(), tuning.Replica, func(fail func(error)) (server, error) {
			cfg.Credentials = host.creds
			r, err := replica.Start(cfg)
			if err != nil {
				return nil, err
			}
			go func() {
				<-r.Done()
				fail(r.Err())
			}()
			return r, nil
		})
	}
	return cmd
}

func (g *globals) proxy() *cobra.Command {
	var listen, advertise string
	cmd := &cobra.Command{
		Use:     "proxy",
		Short:   "Run one proxy, which holds clients' connections for the cell",
		Example: "  bastion proxy --cell 10.0.0.1:7400,10.0.0.2:7400 --listen :7400 --http :7410 --certs certs/p1",
		Args:    argCount(0, 0),
	}
	cmd.Flags().Var((*listenAddress)(&listen), "listen", "`HOST:PORT` for clients")
	// With 'none', no client is sent to this proxy or away from it, so a load balancer's choice stands. The gain was
	// not measured. It is off because the proxies then cannot even out their clients: a restarted one came back to
	// within 4.6% of the mean that way. Use it if clients reach proxies only through a balancer.
	// journal/proxies.md has the balancing and that figure; no entry is about this setting itself.
	cmd.Flags().StringVar(&advertise, "advertise", "", "the `HOST:PORT` at which clients are told to find it, or 'none' behind a load balancer (default: where it listens)")
	require(cmd, "listen")
	host := g.newHost(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		cell, err := g.conn.addresses()
		if err != nil {
			return err
		}
		return host.run("proxy "+listen, listen, tuning.Proxy, func(func(error)) (server, error) {
			return proxy.Start(proxy.Config{Listen: listen, Advertise: advertise, Cell: cell, Zone: g.conn.zone, Credentials: host.creds, Logger: g.out.logger()})
		})
	}
	return cmd
}
