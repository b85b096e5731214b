// Command bastion-witness checks a running cell's promises from several machines.
// lab/promises/README.md says how.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/promises/witness"
)

func main() {
	root := &cobra.Command{Use: "bastion-witness", Short: "Check a cell's promises from several machines", SilenceUsage: true}
	root.AddCommand(timeCommand(), recordCommand(), auditCommand(), judgeCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func timeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "time HOST:PORT", Short: "Keep the time for one run, on a machine that is spared all faults", Args: cobra.ExactArgs(1)}
	limit := cmd.Flags().Duration("for", time.Hour, "when to stop")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		conn, err := net.ListenPacket("udp", args[0])
		if err != nil {
			return err
		}
		time.AfterFunc(*limit, func() { conn.Close() })
		if err := witness.KeepTime(conn); !errors.Is(err, net.ErrClosed) {
			return err
		}
		return nil
	}
	return cmd
}

func recordCommand() *cobra.Command {
	var config witness.Config
	var until time.Duration
	cmd := recording("record", "Work against the cell, and record every call", &config, func(ctx context.Context, out io.Writer) error {
		if config.Index < 0 || config.Index >= config.Of || config.Rest <= 0 {
			return errors.New("give an --index from 0 to one less than --of, and a --rest above 0")
		}
		ctx, cancel := context.WithTimeout(ctx, config.Clock.Until(until))
		defer cancel()
		return witness.Record(ctx, config, out)
	})
	flags := cmd.Flags()
	flags.IntVar(&config.Index, "index", 0, "this witness's number, from 0")
	flags.IntVar(&config.Of, "of", 1, "how many witnesses there are")
	flags.DurationVar(&until, "until", time.Minute, "when to stop, counted from the timekeeper's start")
	flags.DurationVar(&config.Settle, "settle", 10*time.Second, "how much longer watchers go on")
	flags.DurationVar(&config.Rest, "rest", 5*time.Millisecond, "between a reader's calls; all work is paced by it")
	flags.IntVar(&config.Ballast, "ballast", 1024, "`bytes` written with each entry of the ledger")
	flags.DurationVar(&config.SessionLease, "session-lease", bastion.DefaultSessionLease, "the cell's")
	flags.DurationVar(&config.CacheLease, "cache-lease", bastion.DefaultCacheLease, "the cell's")
	return cmd
}

func auditCommand() *cobra.Command {
	var config witness.Config
	return recording("audit", "Record all that the witnesses have left, under the present master", &config, func(ctx context.Context, out io.Writer) error {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
		defer cancel()
		return witness.Audit(ctx, config, out)
	})
}

// recording makes a command that fills in how to reach the cell, and has record write a file.
func recording(name, short string, config *witness.Config, record func(context.Context, io.Writer) error) *cobra.Command {
	cmd := &cobra.Command{Use: name + " CELL TIMEKEEPER FILE", Short: short, Args: cobra.ExactArgs(3)}
	certs := cmd.Flags().String("certs", "", "an administrator's credentials, if the cell runs in TLS")
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		config.Cell = args[0]
		if *certs != "" {
			credentials, err := bastion.LoadCredentials(*certs)
			if err != nil {
				return err
			}
			config.Options = []bastion.Option{bastion.WithCredentials(credentials)}
		}
		giveUp := time.AfterFunc(time.Minute, cancel)
		if config.Clock, err = witness.DialClock(ctx, args[1]); err != nil {
			return err
		}
		giveUp.Stop()
		out, err := os.Create(args[2])
		if err != nil {
			return err
		}
		return errors.Join(record(ctx, out), out.Close())
	}
	return cmd
}

func judgeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "judge FILE...", Short: "Hold the records of all witnesses and audits to each promise", Args: cobra.MinimumNArgs(1)}
	undisturbed := cmd.Flags().IntSlice("undisturbed", []int{0}, "the witnesses that were never frozen or cut off")
	cmd.RunE = func(cmd *cobra.Command, files []string) error {
		var all []witness.Event
		for _, file := range files {
			events, err := load(file)
			if err != nil {
				return fmt.Errorf("%s: %w", file, err)
			}
			all = append(all, events...)
		}
		if !witness.Report(cmd.OutOrStdout(), all, witness.Judge(all, *undisturbed)) {
			return errors.New("a rule was broken, or the run never put it to the test")
		}
		return nil
	}
	return cmd
}

func load(file string) ([]witness.Event, error) {
	f, err := os.Open(file)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return witness.Load(f)
}
