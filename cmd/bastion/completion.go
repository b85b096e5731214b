package main

import (
	"context"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/web"
)

// Somebody is waiting at a prompt.
const (
	completionTimeout = 2 * time.Second
	maxCompletions    = 1000
)

// addCompletion adds 'bastion completion', and has every command whose first
// argument is a PATH complete it from the cell.
func (g *globals) addCompletion(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	loading := map[string]string{
		"completion": "source <(bastion completion bash)",
		"bash":       "source <(bastion completion bash)",
		"zsh":        "source <(bastion completion zsh)",
		"fish":       "bastion completion fish | source",
		"powershell": "bastion completion powershell | Out-String | Invoke-Expression",
	}
	eachCommand(root, func(cmd *cobra.Command) {
		if strings.HasPrefix(cmd.CommandPath(), "bastion completion") {
			cmd.Example = "  " + loading[cmd.Name()]
		}
		if usage := strings.Fields(strings.Replace(cmd.Use, "[flags]", "", 1)); len(usage) > 1 && strings.Trim(usage[1], "[]") == "PATH" {
			cmd.ValidArgsFunction = g.completePath
		}
	})
}

func eachCommand(cmd *cobra.Command, visit func(*cobra.Command)) {
	visit(cmd)
	for _, child := range cmd.Commands() {
		eachCommand(child, visit)
	}
}

func (g *globals) completePath(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
	if len(args) > 0 {
		return nil, cobra.ShellCompDirectiveDefault
	}
	var found completions
	if err := g.resolve(cmd, nil); err == nil {
		g.conn.timeout = min(g.conn.timeout, completionTimeout)
		// A prompt is no place for an error: a cell that is out of reach has nothing to offer.
		found, _ = once(g.conn, func(ctx context.Context, c *bastion.Client) (completions, error) { return pathsLike(ctx, c, typed) })
	}
	return found.paths, found.directive | cobra.ShellCompDirectiveNoFileComp
}

type completions struct {
	paths     []string
	directive cobra.ShellCompDirective
}

func pathsLike(ctx context.Context, c *bastion.Client, typed string) (found completions, err error) {
	dir, prefix := path.Split(typed)
	dir = path.Join("/", dir)
	for e, err := range web.Children(ctx, c, dir) {
		if err != nil {
			return completions{}, err
		}
		if !strings.HasPrefix(e.Name, prefix) {
			continue
		}
		if len(found.paths) == maxCompletions { // or the shell would fill in a prefix that only the first ones share
			found.paths = append(found.paths, typed)
			return found, nil
		}
		found.paths = append(found.paths, path.Join(dir, e.Name))
		if e.Dir { // no path may end with a slash, so it is for the user to type one, or a space
			found.directive = cobra.ShellCompDirectiveNoSpace
		}
	}
	return found, nil
}
