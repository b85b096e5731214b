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
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/net/trust"
)

var (
	// decisiveSettings say what is acted on, and by whom. A variable may be a forgotten export or a deliberate
	// override, and a wrong guess would write to the wrong cell. So for these it must agree with the file.
	decisiveSettings = []string{"cell", "certs", "as", "pin", "insecure", "cell-name", "name", "members", "data"}
	pathSettings     = []string{"config", "certs", "data", "witness-dir"}
)

// A setting is a value, as its flag would spell it, and where it came from.
type setting struct{ text, source string }

// settingFlags returns a flag for each setting, by name. One file serves init, serve and the rest, each taking what it knows.
func settingFlags(root *cobra.Command) map[string]*pflag.Flag {
	flags := map[string]*pflag.Flag{}
	add := func(f *pflag.Flag) { flags[f.Name] = f }
	root.PersistentFlags().VisitAll(add)
	for _, cmd := range root.Commands() {
		if cmd.Name() == "serve" || cmd.Name() == "proxy" {
			cmd.LocalFlags().VisitAll(add)
		}
	}
	delete(flags, "help")
	delete(flags, "config")
	return flags
}

// unset returns the flag that a setting would fill, if the command has it and it was not given.
func unset(cmd *cobra.Command, name string) *pflag.Flag {
	runsServer := slices.Contains([]string{"init", "restore", "serve", "proxy"}, cmd.Name()) && cmd.Parent() == cmd.Root()
	f := cmd.Root().PersistentFlags().Lookup(name) // even if the command has its own of that name, as 'dns --zone' does
	if runsServer {
		f = cmd.Flags().Lookup(name)
	}
	if f == nil || f.Changed {
		return nil
	}
	return f
}

func variableFor(name string) string {
	return "BASTION_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
}

func fromEnvironment(name string) setting {
	text := os.Getenv(variableFor(name))
	return setting{text, variableFor(name) + "=" + text}
}

// resolve fills the flags that were not given, and checks the global ones.
func (g *globals) resolve(cmd *cobra.Command, _ []string) error {
	flags := settingFlags(cmd.Root())
	inFile, err := g.fileSettings(cmd, flags)
	if err != nil {
		return err
	}
	if err := handOnSettings(cmd, inFile); err != nil {
		return err
	}
	isCaller := cmd.Flags().Lookup("cell-name") == nil
	cellIsAmbient := isCaller && unset(cmd, "cell") != nil && inFile["cell"].text == ""
	for _, name := range slices.Sorted(maps.Keys(flags)) {
		if f := unset(cmd, name); f != nil {
			if err := fillFlag(f, fromEnvironment(name), inFile[name]); err != nil {
				return err
			}
		}
	}
	// A server's file has no addresses for clients, but it does say which cell is meant.
	if name := inFile["cell-name"].text; name != "" && cellIsAmbient && g.conn.cell != "" && !strings.Contains(g.conn.cell, "@") {
		g.conn.cell = name + "@" + g.conn.cell
	}
	if g.conn.timeout == 0 {
		return errors.New("--timeout must be above zero")
	}
	return g.resolvePaths(cmd)
}

// fileSettings returns what the config file says, if there is one.
func (g *globals) fileSettings(cmd *cobra.Command, flags map[string]*pflag.Flag) (map[string]setting, error) {
	switch {
	case !cmd.Flags().Changed("config"):
		if g.config = fromEnvironment("config").text; g.config == "" {
			return nil, nil
		}
	case g.config == "":
		return nil, errors.New("--config is empty; name a file, or leave it out")
	}
	file, err := expandHome(g.config)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, fmt.Errorf("--config: %w", err)
	}
	parsed, err := parseSettings(g.config, text, flags)
	return parsed.settings, err
}

func fillFlag(f *pflag.Flag, variable, inFile setting) error {
	chosen := variable
	switch {
	case variable.text == "" && inFile.text == "":
		return nil
	case variable.text == "":
		chosen = inFile
	case inFile.text != "" && slices.Contains(decisiveSettings, f.Name):
		if meaning(f.Name, variable.text) != meaning(f.Name, inFile.text) { // mutant:identity-fillFlag
			return fmt.Errorf("%s is %s, but the environment has %s; unset %s, or choose with --%s",
				inFile.source, inFile.text, variable.source, variableFor(f.Name), f.Name)
		}
	}
	f.Changed = true
	if err := f.Value.Set(chosen.text); err != nil {
		return fmt.Errorf("%s: %w", chosen.source, explainValue(err))
	}
	return nil
}

// meaning returns the same text for the spellings of one value.
func meaning(name, text string) string {
	switch {
	case name == "cell" || name == "members":
		at := strings.LastIndex(text, "@") + 1
		return strings.Join(strings.Fields(text[:at]), "") + strings.Join(slices.Sorted(slices.Values(address.Split(text[at:]))), ",")
	case name == "pin" || name == "insecure":
		if on, err := strconv.ParseBool(text); err == nil {
			return strconv.FormatBool(on)
		}
	case slices.Contains(pathSettings, name):
		if path, err := absolutePath(text); err == nil {
			return filepath.Clean(path)
		}
	}
	return text
}

// handOnSettings makes the environment mean the same to a job that runs in another directory. Such a job is also given
// our cell and credentials. If it could then find its BASTION_CONFIG at odds with them, it gets that file's settings as variables.
func handOnSettings(cmd *cobra.Command, inFile map[string]setting) (err error) {
	mayConflict := func(name string) bool {
		text := inFile[name].text
		return text != "" && (cmd.Flags().Changed(name) || slices.Contains(pathSettings, name) && !filepath.IsAbs(text))
	}
	if cmd.ArgsLenAtDash() < 0 { // there is no job
		return nil
	}
	if !cmd.Flags().Changed("config") && slices.ContainsFunc(decisiveSettings, mayConflict) {
		err = os.Unsetenv(variableFor("config"))
		for name, s := range inFile {
			if fromEnvironment(name).text == "" {
				err = errors.Join(err, os.Setenv(variableFor(name), s.text))
			}
		}
	}
	for _, name := range pathSettings {
		if text := fromEnvironment(name).text; text != "" {
			path, pathErr := absolutePath(text)
			err = errors.Join(err, pathErr, os.Setenv(variableFor(name), path))
		}
	}
	return err
}

func (g *globals) resolvePaths(cmd *cobra.Command) (err error) {
	for _, name := range pathSettings {
		if f := cmd.Flags().Lookup(name); f != nil {
			path, pathErr := expandHome(f.Value.String())
			err = errors.Join(err, pathErr, f.Value.Set(path))
		}
	}
	if err == nil && g.conn.certsDir != "" {
		g.conn.certsDir, err = absolutePath(g.conn.certsDir)
	}
	return err
}

// expandHome does for a path what a shell would have done, had it not come from a file or followed an equals sign.
func expandHome(path string) (string, error) {
	if path == "~" || strings.HasPrefix(path, "~/") {
		home, err := os.UserHomeDir()
		return home + path[1:], err
	}
	if strings.HasPrefix(path, "~") || strings.HasPrefix(path, "$") {
		return "", fmt.Errorf("the path %q needs a shell to expand it; write it out, or put ./ before it if that is its name", path)
	}
	return path, nil
}

func absolutePath(path string) (string, error) {
	path, err := expandHome(path)
	if err != nil {
		return "", err
	}
	return trust.AbsolutePath(path)
}
