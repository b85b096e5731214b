package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/server/tuning"
	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/driver"
	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/local"
	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// driverHeap is how much of a driver's heap gets huge pages, whichever system it drives.
const driverHeap = 8 << 30

// driverFlags are those that setup and shard share.
type driverFlags struct {
	driver.Config
	system    systemFlags
	cell, out string
	certs     string
	profile   string
	// packedProxies are those that a shard is to run inside itself, each as NAME,ADDR,ZONE.
	packedProxies []string
}

func (f *driverFlags) register(cmd *cobra.Command) {
	f.system.register(cmd)
	flags := cmd.Flags()
	flags.Float64Var(&f.Scale, "scale", 1, "multiply sessions, rates and counts by this")
	flags.StringVar(&f.cell, "cell", os.Getenv("BASTION_CELL"), "the `addresses` that clients connect to, with commas")
	flags.StringVar(&f.certs, "certs", "", "as --tls, with the credentials named lab-* in this `directory`, and for setup those named admin")
	flags.StringVar(&f.Root, "root", "/lab", "the `directory` in the cell for all that the workload makes")
	flags.StringVar(&f.out, "out", "", "write the history to this `file`, for merge")
}

func (f *driverFlags) complete(file string) (err error) {
	if f.cell == "" || f.out == "" {
		return errors.New("give --cell and --out")
	}
	f.Cell = strings.Split(f.cell, ",")
	if f.System, err = f.clientsSystem(); err != nil {
		return err
	}
	f.Workload, err = readWorkload(file, f.Scale)
	return err
}

func (f *driverFlags) clientsSystem() (system.System, error) {
	if f.system.tls && f.certs == "" {
		return nil, errors.New("a cell that is already up has its own authority: give --certs")
	}
	f.system.tls = f.certs != ""
	s, err := f.system.system("", "")
	if err != nil || !f.system.tls {
		return s, err
	}
	return system.Bastion{}.Secure(f.certs)
}

func setupCommand() *cobra.Command {
	var f driverFlags
	cmd := &cobra.Command{
		Use:   "setup FILE --cell ADDR,ADDR --out PART",
		Short: "Create a workload's files in a cell that is already up",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := f.complete(args[0]); err != nil {
				return err
			}
			part, err := driver.Setup(cmd.Context(), f.Config, report)
			if err != nil {
				return err
			}
			return part.Save(f.out)
		},
	}
	f.register(cmd)
	return cmd
}

func shardCommand() *cobra.Command {
	var f driverFlags
	var start string
	cmd := &cobra.Command{
		Use:   "shard FILE --cell ADDR,ADDR --shard I --shards N --start TIME --out PART",
		Short: "Play one share of a workload's clients against a cell that has been set up",
		Long:  "Play one share of a workload's clients against a cell that has been set up.\nEvents that befall servers are left to whoever runs them.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := f.complete(args[0]); err != nil {
				return err
			}
			return f.runShard(cmd.Context(), start)
		},
	}
	f.register(cmd)
	flags := cmd.Flags()
	flags.IntVar(&f.Shard, "shard", 0, "which shard this is, counting from 0")
	flags.IntVar(&f.Shards, "shards", 1, "how many there are")
	flags.StringVar(&f.Board, "board", "", "the `address` at which shard 0 listens for the others")
	flags.StringVar(&f.Zone, "zone", "", "the `name` of the zone that this machine is in, so that its sessions use that zone's proxies")
	flags.StringVar(&f.profile, "profile", "", "save a CPU profile of the 10 s after the warm-up in this `file`, and a heap profile in FILE.heap")
	flags.StringArrayVar(&f.packedProxies, "packed-proxy", nil, "run this proxy, given as `NAME,ADDR,ZONE`, and pack the sessions on such proxies")
	_ = flags.MarkHidden("packed-proxy") // it is there; only run can strike such proxies
	flags.StringVar(&start, "start", "", "the `time` at which the warm-up begins, in Unix seconds or RFC 3339; - reads it from stdin once the sessions are open")
	return cmd
}

func (f *driverFlags) runShard(ctx context.Context, startText string) error {
	tuning.ReserveHugePages(driverHeap)
	supervised := startText == "-"
	start, err := parseTime(startText)
	if err != nil && !supervised {
		return err
	}
	shard, signal, err := f.newShard(ctx)
	if err != nil {
		return err
	}
	defer shard.Close()
	go showProgress(shard, supervised)
	if err := shard.Open(ctx); err != nil {
		return err
	}
	shard.Settle(ctx)
	if supervised {
		orders := bufio.NewReader(os.Stdin)
		if start, err = askForStart(shard, orders); err != nil {
			return err
		}
		go passSignals(orders, signal)
	}
	var profiling errgroup.Group
	if f.profile != "" {
		profiling.Go(func() error { return f.saveProfile(ctx, start) })
	}
	part, err := shard.Run(ctx, start)
	if err != nil {
		return err
	}
	return errors.Join(part.Save(f.out), profiling.Wait())
}

func (f *driverFlags) saveProfile(ctx context.Context, start history.Time) error {
	w, err := workload.Parse(f.Workload, f.Scale)
	if err != nil {
		return err
	}
	clock.Sleep(ctx, start.Add(w.Warmup.Duration).Sub(history.Now()))
	var profile bytes.Buffer
	if err := pprof.StartCPUProfile(&profile); err != nil {
		return err
	}
	clock.Sleep(ctx, min(local.ProfileTime, w.Duration.Duration))
	pprof.StopCPUProfile()
	var heap bytes.Buffer
	if err := pprof.WriteHeapProfile(&heap); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(f.profile, profile.Bytes(), 0o666), os.WriteFile(f.profile+".heap", heap.Bytes(), 0o666))
}

// showProgress goes on until the program ends.
func showProgress(shard *driver.Shard, supervised bool) {
	if supervised {
		for range time.Tick(local.StatusInterval) {
			_ = sendStatus(shard, false) // a supervisor that has gone takes us with it
		}
	}
	for range time.Tick(local.ProgressInterval) {
		report("%s", shard.Progress().Over(local.ProgressInterval))
	}
}

func sendStatus(shard *driver.Shard, ready bool) error {
	return json.NewEncoder(os.Stdout).Encode(local.ShardStatus{Ready: ready, Progress: shard.Progress()})
}

func askForStart(shard *driver.Shard, orders *bufio.Reader) (history.Time, error) {
	if err := sendStatus(shard, true); err != nil {
		return 0, err
	}
	line, err := orders.ReadString('\n')
	if err != nil {
		return 0, fmt.Errorf("reading the start from stdin: %w", err)
	}
	return parseTime(strings.TrimSpace(line))
}

// A signaller strikes one of a packed shard's proxies.
type signaller func(proxy string, signal cell.Signal) error

// passSignals does to the proxies what the supervisor says, a line at a time. It ends the program if it cannot.
func passSignals(orders *bufio.Reader, signal signaller) {
	for signal != nil {
		var proxy string
		var what cell.Signal
		if _, err := fmt.Fscanln(orders, &proxy, &what); err != nil {
			return // the supervisor has gone, and takes us with it
		}
		if err := signal(proxy, what); err != nil {
			report("%v", err)
			os.Exit(trouble)
		}
	}
}

func parseTime(text string) (history.Time, error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		return history.Time(seconds * float64(time.Second)), nil
	}
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return 0, fmt.Errorf("the start is %q: give --start in Unix seconds, or like 2027-01-04T15:00:00Z", text)
	}
	return history.At(t), nil
}

func mergeCommand() *cobra.Command {
	var jsonFile string
	var clockError time.Duration
	var usageFiles []string
	cmd := &cobra.Command{
		Use:   "merge PART... --clock-error DURATION",
		Short: "Check and sum up the histories of a setup and all its shards",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, files []string) (err error) {
			if clockError < history.LocalClockError {
				return fmt.Errorf("give --clock-error: the most that any two of the machines' clocks differed by (%v on one machine)", history.LocalClockError)
			}
			parts := make([]*figures.Part, len(files))
			for i, file := range files {
				if parts[i], err = figures.Load(file); err != nil {
					return err
				}
			}
			sources, err := loadSamples(usageFiles)
			if err != nil {
				return err
			}
			result, err := figures.Merge(parts, nil, clockError)
			if err != nil {
				return err
			}
			result.AddUsage(sources)
			return conclude(result, jsonFile)
		},
	}
	cmd.Flags().StringVar(&jsonFile, "json", "", "write the result to this `file`")
	cmd.Flags().StringSliceVar(&usageFiles, "usage", nil, "the `files` that sample wrote, with commas")
	cmd.Flags().DurationVar(&clockError, "clock-error", 0, "the most that any two of the machines' clocks differed by")
	return cmd
}
