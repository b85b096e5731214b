package main

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestEveryCommandHasAnExampleThatParses(t *testing.T) {
	eachCommand(newRoot(&printer{}), func(cmd *cobra.Command) {
		if cmd.Hidden {
			return
		}
		if cmd.Short == "" || !strings.Contains(cmd.Example, cmd.CommandPath()) {
			t.Errorf("%s needs a Short, and an Example of itself", cmd.CommandPath())
		}
		for _, args := range invocations(cmd.Example) {
			if err := parse(args); err != nil {
				t.Errorf("%s: in the example %q: %v", cmd.CommandPath(), args, err)
			}
		}
	})
}

var (
	invocation = regexp.MustCompile(`(?:^|[\s(])bastion((?: +(?:'[^']*'|"[^"]*"|[^\s|&<>#;)]+))*)`)
	word       = regexp.MustCompile(`'[^']*'|"[^"]*"|\S+`)
)

// invocations returns the arguments of each use of bastion in some simple shell.
func invocations(script string) (all [][]string) {
	for _, match := range invocation.FindAllStringSubmatch(strings.ReplaceAll(script, "\\\n", ""), -1) {
		args := word.FindAllString(match[1], -1)
		for i, arg := range args {
			args[i] = strings.Trim(arg, `'"`)
		}
		all = append(all, args)
	}
	return all
}

// parse does all that comes before running a command, but for required flags, which a file may give.
func parse(args []string) error {
	cmd, rest, err := newRoot(&printer{}).Find(args)
	if err != nil {
		return err
	}
	if err := cmd.ParseFlags(rest); err != nil {
		return err
	}
	return cmd.ValidateArgs(cmd.Flags().Args())
}

func TestBadExamplesDoNotParse(t *testing.T) {
	found := invocations("  bastion gett /a\n  x=$(bastion get --raw /a) | bastion get a # bastion\n  bastion put /a 'b c' \\\n d")
	if len(found) != 5 || slices.ContainsFunc(found, func(args []string) bool { return len(args) > 0 && parse(args) == nil }) {
		t.Errorf("one of these passed: %q", found)
	}
}

func TestAMistypedSubcommandIsAnError(t *testing.T) {
	eachCommand(newRoot(&printer{}), func(cmd *cobra.Command) {
		if cmd.HasSubCommands() {
			start(t, append(strings.Fields(cmd.CommandPath()), "sett", "alice")...).wantFailure(exitUsage, `"sett"`)
		}
	})
}
