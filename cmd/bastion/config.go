package main

import (
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion/internal/address"
)

func (g *globals) configCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "config",
		Short:   "Read or change a file of settings by the rules that servers use; needs no cell",
		Example: "  bastion config get /etc/bastion/replica.yaml data",
	}
	cmd.AddCommand(g.configGet(), configEdit())
	return cmd
}

func (g *globals) configGet() *cobra.Command {
	return &cobra.Command{
		Use:   "get FILE NAME",
		Short: "Print one setting of a file as its flag would spell it, or nothing if the file lacks it",
		Long: `Print one setting of a file as its flag would spell it, or nothing if the file lacks it.

A FILE of - is standard input. Flags and the environment, which can overrule a file, play no part.`,
		Example: "  bastion config get /etc/bastion/replica.yaml data",
		Args:    argCount(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := openSettings(cmd, args[0], args[1:])
			if err != nil {
				return err
			}
			value := file.settings[args[1]].text
			if value == "" {
				return g.out.print(map[string]string{}, "")
			}
			if args[1] == "cell" {
				cell, err := address.ParseCell(value)
				if err != nil {
					return fmt.Errorf("%s: %w", file.settings["cell"].source, err)
				}
				value = cell.String()
			}
			return g.out.print(map[string]string{args[1]: value}, value+"\n")
		},
	}
}

func configEdit() *cobra.Command {
	return &cobra.Command{
		Use:   "edit FILE NAME=VALUE...",
		Short: "Print a file of settings with some of them changed",
		Long: `Print a file of settings with some of them changed. An empty VALUE takes a setting out.

The file itself is left alone, and a FILE of - is standard input. If it has a line for each
setting, all of its other lines are printed as they are, with their comments.`,
		Example: "  bastion config edit replica.yaml cell-name=prod.1 zone= >replica.yaml.new",
		Args:    argCount(2, math.MaxInt),
		RunE: func(cmd *cobra.Command, args []string) error {
			var names, values []string
			for _, arg := range args[1:] {
				name, value, ok := strings.Cut(arg, "=")
				if !ok {
					return usageError(cmd, fmt.Sprintf("%q is not of the form NAME=VALUE", arg))
				}
				names = append(names, name)
				values = append(values, strings.TrimSpace(value))
			}
			file, err := openSettings(cmd, args[0], names)
			for i := 0; err == nil && i < len(names); i++ {
				file, err = file.with(names[i], values[i])
			}
			if err != nil {
				return err
			}
			_, err = os.Stdout.Write(file.text)
			return err
		},
	}
}

// openSettings also checks the names that the command was given.
func openSettings(cmd *cobra.Command, file string, names []string) (_ settingsFile, err error) {
	flags := settingFlags(cmd.Root())
	for _, name := range names {
		if flags[name] == nil {
			return settingsFile{}, fmt.Errorf("there is no setting %q; there are %s", name, strings.Join(slices.Sorted(maps.Keys(flags)), ", "))
		}
	}
	var text []byte
	if file == "-" {
		file = "standard input"
		text, err = io.ReadAll(os.Stdin)
	} else {
		text, err = os.ReadFile(file)
	}
	if err != nil {
		return settingsFile{}, err
	}
	return parseSettings(file, text, flags)
}
