package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
)

// Input is checked before the cell is dialled, so a mistake is reported as one
// even when the cell is down.

func usageError(cmd *cobra.Command, problem string) error {
	return fmt.Errorf("%s\nusage: %s\nSee '%s --help'", problem, cmd.UseLine(), cmd.CommandPath())
}

// argCount accepts from least to most arguments.
func argCount(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		switch {
		case len(args) < least:
			return usageError(cmd, "too few arguments")
		case len(args) > most:
			return usageError(cmd, fmt.Sprintf("unexpected argument %q", args[most]))
		}
		return nil
	}
}

// pathArgs is argCount for commands whose first argument is a path.
func pathArgs(least, most int) cobra.PositionalArgs {
	return cobra.MatchAll(argCount(least, most), func(_ *cobra.Command, args []string) error {
		if len(args) == 0 {
			return nil
		}
		return name.Check(args[0])
	})
}

// readValue returns the argument if there is one, and otherwise all of stdin.
func readValue(args []string) ([]byte, error) {
	var source io.Reader = os.Stdin
	if len(args) > 0 {
		source = strings.NewReader(args[0])
	}
	value, err := io.ReadAll(io.LimitReader(source, bastion.MaxFileSize+1))
	if err != nil {
		return nil, fmt.Errorf("reading the value: %w", err)
	}
	if len(value) > bastion.MaxFileSize {
		return nil, fmt.Errorf("%w: a file holds at most %d bytes (256 KiB); keep the data elsewhere, and its location here", bastion.ErrTooLarge, bastion.MaxFileSize)
	}
	return value, nil
}

// guardFlags adds the flags that make a change conditional. The function that
// it returns reads them. An empty --sequencer, as from an unset variable, is an
// error and not an unguarded change.
func guardFlags(cmd *cobra.Command) func() ([]bastion.WriteOption, error) {
	flags := cmd.Flags()
	generation := flags.Uint64("if-generation", 0, "only if the file's generation is `N`; 0 means that it is absent")
	sequencer := flags.String("sequencer", "", "only while the lock of sequencer `S` is held")
	return func() (opts []bastion.WriteOption, err error) {
		if flags.Changed("if-generation") {
			opts = append(opts, bastion.IfGeneration(*generation))
		}
		if flags.Changed("sequencer") {
			seq, err := bastion.ParseSequencer(*sequencer)
			if err != nil {
				return nil, err
			}
			opts = append(opts, bastion.IfHeld(seq))
		}
		return opts, nil
	}
}

// A duration is a flag that also takes a bare number for seconds, as flock(1) does.
type duration time.Duration

func (d *duration) Set(text string) error {
	if strings.Trim(text, "0123456789.") == "" {
		text += "s"
	}
	v, err := time.ParseDuration(text)
	if err != nil || v < 0 {
		return errors.New("give a duration such as 500ms, 10s or 2m")
	}
	*d = duration(v)
	return nil
}

func (d *duration) String() string {
	if *d == 0 {
		return "0" // the only form in which help leaves a default out
	}
	return time.Duration(*d).String()
}

func (*duration) Type() string { return "duration" }
