package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallowmere/bastion/internal/ops/devcell"
	"github.com/tallowmere/bastion/internal/server/replica"
)

func (g *globals) dev() *cobra.Command {
	// Loading a full cell from disk can take longer than the usual --timeout.
	cfg := devcell.Config{StartTimeout: 2 * time.Minute}
	timing := timingFlags(&replica.Config{})
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cell on this machine",
		Long: `Run a whole cell on this machine, as separate processes on loopback, until stopped.

Once the cell answers, DIR/cell.json lists its processes. Kill some and see what happens:
dev restarts none, but each one's argv does. Logs are in DIR/logs. A second start on
the same directory finds the data again.`,
		Example: `  bastion dev
  bastion dev --dir /tmp/cell --port 9000 --proxies 2`,
		Args: argCount(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cfg.Program, err = os.Executable(); err != nil {
				return err
			}
			if cmd.Flags().Changed("timeout") {
				cfg.StartTimeout = g.conn.timeout
			}
			timing.VisitAll(func(f *pflag.Flag) {
				if f.Changed {
					cfg.ServeFlags = append(cfg.ServeFlags, "--"+f.Name, f.Value.String())
				}
			})
			if fromEnvironment(allowNoJournalFlag).text == "" { // its data is only for trials
				cfg.ServeFlags = append(cfg.ServeFlags, "--"+allowNoJournalFlag)
			}
			cfg.Logger = g.out.logger()
			return devcell.Run(untilStopped(), cfg, g.out.printManifest)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.Dir, "dir", "bastion-dev", "`directory` for the data, the logs and cell.json")
	flags.IntVar(&cfg.Port, "port", 0, "use ports from `P` to P+99 (default: those the directory began with, or 7400)")
	flags.IntVar(&cfg.Proxies, "proxies", 0, "run `N` proxies, besides the one in each replica")
	flags.IntVar(&cfg.Replicas, "replicas", 0, "1, 3 or 5 (default: as many as the directory has, or 5)")
	// --tls gains a cell that checks certificates as one in production does; there is no gain in speed to measure. It is off so
	// that a first command needs no credentials. Turn it on to try out certificates and revocation. See journal/tls.md.
	flags.BoolVar(&cfg.TLS, "tls", false, "use mutual TLS, with an authority in DIR/certs")
	// --zookeeper gains a cell that ZooKeeper's clients can use. It is off because it takes a port for each
	// process. Turn it on to try a program that was written for ZooKeeper. See journal/zookeeper-front.md.
	flags.BoolVar(&cfg.ZooKeeper, "zookeeper", false, "also speak ZooKeeper's protocol, on a port of each process")
	badDisksFlag(cmd, &cfg.BadDisks)
	flags.AddFlagSet(timing)
	return cmd
}

func (out *printer) printManifest(m devcell.Manifest) error {
	rows := []string{"NAME\tROLE\tPID\tADDRESS\tSTATUS PAGE"}
	for _, p := range m.Processes {
		rows = append(rows, fmt.Sprintf("%s\t%s\t%d\t%s\t%s/", p.Name, p.Role, p.PID, p.Addr, m.URL(p)))
	}
	exports := "\nexport BASTION_CELL=" + m.Cell
	if m.Certs != "" {
		exports += " BASTION_CERTS=" + m.Certs
	}
	if m.ZooKeeper != "" {
		exports = "\nZooKeeper's clients connect to " + m.ZooKeeper + "\n" + exports
	}
	return out.print(m, table(rows...)+exports+"\n")
}
