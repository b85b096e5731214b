package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/lab/internal/usage"
)

func sampleCommand() *cobra.Command {
	var pidFile, out string
	var every time.Duration
	cmd := &cobra.Command{
		Use:   "sample ROLE NAME --pid-file FILE --out FILE",
		Short: "Record where the time of one process and of this machine goes, until SIGTERM",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if pidFile == "" || out == "" || every <= 0 {
				return errors.New("give --pid-file, --out, and an --every of more than zero")
			}
			role, name := args[0], args[1]
			sources := []*usage.Source{
				usage.OfProcess(role, name, func() int { return readPid(pidFile) }),
				usage.OfMachine(role+"'s machine", name),
			}
			usage.Record(cmd.Context(), every, sources)
			return writeJSON(out, sources)
		},
	}
	cmd.Flags().StringVar(&pidFile, "pid-file", "", "the `file` that has the process's id, whenever it is running")
	cmd.Flags().StringVar(&out, "out", "", "write the samples to this `file`, for merge --usage")
	cmd.Flags().DurationVar(&every, "every", 100*time.Millisecond, "the time between samples")
	return cmd
}

// readPid returns 0 while the file names no process.
func readPid(file string) int {
	text, _ := os.ReadFile(file)
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return pid
}

func loadSamples(files []string) (all []*usage.Source, err error) {
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		var sources []*usage.Source
		if err := json.Unmarshal(text, &sources); err != nil {
			return nil, fmt.Errorf("%s is not the --out of a sample: %w", file, err)
		}
		all = append(all, sources...)
	}
	return all, nil
}
