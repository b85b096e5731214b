// Bastion-lab drives a cell with a workload, strikes it with faults, and checks
// every answer. lab/README.md describes it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/figures"
)

// Exit statuses.
const (
	broken  = 1 // a promise was broken, or a session or a leader lost
	trouble = 2 // there is no result
)

// An exitStatus ends the program, all having been said.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprint("exit status ", int(s)) }

func main() {
	cell.EnterNetwork()
	root := &cobra.Command{
		Use:           "bastion-lab",
		Short:         "Drive a cell with a workload, strike it with faults, and check every answer",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(runCommand(), demoCommand(), setupCommand(), shardCommand(), sampleCommand(), mergeCommand())
	root.AddCommand(compareCommand(), peakCommand(), etcdCommand())
	root.AddCommand(overloadCommand(), offerCommand(), neighboursCommand(), fleetCommand())
	root.AddCommand(ownCommands()...)

	// There are files to remove, even if whoever was reading our output has gone.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	signal.Ignore(syscall.SIGPIPE)
	err := root.ExecuteContext(ctx)
	stop()
	if status, ok := errors.AsType[exitStatus](err); ok {
		os.Exit(int(status))
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "bastion-lab:", err)
		os.Exit(trouble)
	}
}

// report shows progress.
func report(format string, args ...any) {
	fmt.Fprintln(os.Stderr, time.Now().UTC().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}

func writeJSON(file string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(file, append(text, '\n'), 0o666)
}

// conclude prints a result, and writes it as JSON if a file is named.
func conclude(result *figures.Result, jsonFile string) error {
	failure := result.Err()
	if failure != nil {
		report("the run failed: %v", failure)
	}
	if err := result.Print(os.Stdout); err != nil {
		return err
	}
	return finish(jsonFile, result, failure != nil)
}

// finish writes a result as JSON if a file is named, and gives the exit status.
func finish(jsonFile string, result any, failed bool) (err error) {
	if jsonFile != "" {
		err = writeJSON(jsonFile, result)
	}
	if err == nil && failed {
		return exitStatus(broken)
	}
	return err
}
