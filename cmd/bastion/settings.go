package main

// A setting is a flag that may also come from the environment, as BASTION_CELL_NAME
// for --cell-name, or from the --config file, as cell-name. The flag wins, then the
// environment. Only the global flags and a server's are settings: 'bastion lock'
// exports BASTION_SEQUENCER, which must not become every put's --sequencer.

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// settingNames is sorted. One file serves init, serve and the rest, each taking what it knows.
func settingNames(root *cobra.Command) (names []string) {
	add := func(f *pflag.Flag) { names = append(names, f.Name) }
	root.PersistentFlags().VisitAll(add)
	for _, cmd := range root.Commands() {
		if cmd.Name() == "serve" || cmd.Name() == "proxy" {
			cmd.LocalFlags().VisitAll(add)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "help" || name == "config" })
}

// unset returns the flag that a setting would fill, if the command has it and it was not given.
func unset(cmd *cobra.Command, name string) *pflag.Flag {
	runsServer := slices.Contains([]string{"init", "restore", "serve", "proxy"}, cmd.Name()) && cmd.Parent() == cmd.Root()
	if f := cmd.Flags().Lookup(name); f != nil && !f.Changed && (runsServer || cmd.Root().PersistentFlags().Lookup(name) == f) {
		return f
	}
	return nil
}

func setFlag(cmd *cobra.Command, name, value string) error {
	f := unset(cmd, name)
	if f == nil {
		return nil
	}
	f.Changed = true
	return f.Value.Set(value)
}

// resolve fills the flags that were not given, and checks the global ones.
func (g *globals) resolve(cmd *cobra.Command, _ []string) error {
	names := settingNames(cmd.Root())
	for _, name := range append([]string{"config"}, names...) {
		variable := "BASTION_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
		if value := os.Getenv(variable); value != "" {
			if err := setFlag(cmd, name, value); err != nil {
				return fmt.Errorf("%s=%s: %w", variable, value, err)
			}
		}
	}
	if g.config != "" {
		if err := fillFromFile(cmd, g.config, names); err != nil {
			return err
		}
	}
	if g.conn.timeout == 0 {
		return errors.New("--timeout must be above zero")
	}
	return nil
}

func fillFromFile(cmd *cobra.Command, file string, names []string) error {
	text, err := os.ReadFile(file)
	if err != nil {
		return fmt.Errorf("--config: %w", err)
	}
	var settings map[string]yaml.Node
	if err := yaml.Unmarshal(text, &settings); err != nil {
		return fmt.Errorf("%s must be lines of the form 'flag-name: value': %w", file, err)
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		node := settings[name]
		if !slices.Contains(names, name) {
			return fmt.Errorf("%s:%d: there is no setting %q; there are %s", file, node.Line, name, strings.Join(names, ", "))
		}
		value, err := flagText(&node)
		if err == nil {
			err = setFlag(cmd, name, value)
		}
		if err != nil {
			return fmt.Errorf("%s:%d: %s: %w", file, node.Line, name, err)
		}
	}
	return nil
}

// flagText spells a value as its flag would: a list as A,B and a table as K=V,K=V.
func flagText(node *yaml.Node) (string, error) {
	if node.Kind == yaml.ScalarNode && node.Value != "" {
		return node.Value, nil
	}
	var items []string
	for i, item := range node.Content {
		switch {
		case item.Kind != yaml.ScalarNode:
			return "", errors.New("give a value, or a list or table of plain values")
		case node.Kind == yaml.MappingNode && i%2 == 1:
			items[len(items)-1] += "=" + item.Value
		default:
			items = append(items, item.Value)
		}
	}
	if len(items) == 0 {
		return "", errors.New("give a value, or take the line out")
	}
	return strings.Join(items, ","), nil
}
