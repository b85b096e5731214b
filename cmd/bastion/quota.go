package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
)

func (g *globals) quota() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "quota",
		Short: "Show or set the limits on a principal",
		Long: `A quota limits one principal, over all its sessions. That of '*' is for all who have none of their own.
No quota binds an administrator, and none stops a deletion or a release.`,
		Example: `  bastion quota set indexer --bytes 100000000 --files 5000 --writes 200
  bastion quota show indexer`,
	}
	cmd.AddCommand(g.quotaShow(), g.quotaSet())
	return cmd
}

func (g *globals) quotaSet() *cobra.Command {
	var q bastion.Quota
	cmd := &cobra.Command{
		Use:   "set PRINCIPAL [--bytes N] [--files N] [--sessions N] [--interests N] [--writes N]",
		Short: "Replace a principal's quota; what is left out has no limit",
		Example: `  bastion quota set '*' --sessions 1000 --writes 100    # the default
  bastion quota set indexer                             # back to the default`,
		Args: argCount(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := refuseZeroLimits(cmd); err != nil {
				return err
			}
			_, err := once(g.conn, func(ctx context.Context, c *bastion.Client) (any, error) { return nil, c.SetQuota(ctx, args[0], q) })
			return err
		},
	}
	flags := cmd.Flags()
	// Every quota is off by default: see bastion.Client.SetQuota for what one gains and costs, and journal/acls.md.
	flags.Uint64Var(&q.Bytes, "bytes", 0, "at most `N` bytes in the files that it was the last to write")
	flags.Uint64Var(&q.Files, "files", 0, "at most `N` such files and directories")
	flags.Uint64Var(&q.Sessions, "sessions", 0, "at most `N` open sessions")
	flags.Uint64Var(&q.Interests, "interests", 0, "at most `N` names cached or watched")
	flags.Uint64Var(&q.Writes, "writes", 0, "at most `N` changes and lock requests a second")
	return cmd
}

// refuseZeroLimits is needed because the cell takes zero for no limit, which is the opposite of what was typed.
func refuseZeroLimits(cmd *cobra.Command) error {
	for _, name := range []string{"bytes", "files", "sessions", "interests", "writes"} {
		if f := cmd.Flags().Lookup(name); f.Changed && f.Value.String() == "0" {
			return fmt.Errorf("--%s must be at least 1, so the quota has not been changed; give 1 for the lowest limit, or leave the flag out to lift it", name)
		}
	}
	return nil
}

// A quotaUse is how much of a limit is used. A limit of zero is none.
type quotaUse struct {
	Used  uint64 `json:"used"`
	Limit uint64 `json:"limit"`
}

func (s quotaUse) String() string { return fmt.Sprint(s.Used, "/", limitText(s.Limit)) }

func limitText(limit uint64) string {
	if limit == 0 {
		return "-"
	}
	return fmt.Sprint(limit)
}

type usageResult struct {
	Principal string   `json:"principal"`
	Bytes     quotaUse `json:"bytes"`
	Files     quotaUse `json:"files"`
	Sessions  quotaUse `json:"sessions"`
	Interests quotaUse `json:"interests"`
	Writes    uint64   `json:"writes_limit"`
}

func (g *globals) quotaShow() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show [PRINCIPAL | --all]",
		Short: "Show what a principal uses and may use; with no name, all with a quota, or else yourself",
		Example: `  bastion quota show --json indexer | jq '.principals[0].bytes'
  bastion quota show --all | head`,
		Args: argCount(0, 1),
	}
	wantsAll := cmd.Flags().Bool("all", false, "every principal that has a file, a session or a quota, the most bytes first; for administrators")
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		var all []bastion.Usage
		switch {
		case *wantsAll && len(args) > 0:
			err = errors.New("give a principal or --all, not both")
		case *wantsAll:
			all, err = g.conn.allUsage()
		default:
			all, err = once(g.conn, func(ctx context.Context, c *bastion.Client) ([]bastion.Usage, error) {
				return c.Usage(ctx, append(args, "")[0])
			})
		}
		if err != nil {
			return err
		}
		return g.out.printUsage(all)
	}
	return cmd
}

func (conn *connector) allUsage() ([]bastion.Usage, error) {
	diagClient, err := conn.diagClient()
	if err != nil {
		return nil, err
	}
	defer diagClient.Close()
	return diagClient.Accounts(context.Background(), conn.timeout)
}

func (out *printer) printUsage(all []bastion.Usage) error {
	results, rows := []usageResult{}, []string{"PRINCIPAL\tBYTES\tFILES\tSESSIONS\tINTERESTS\tWRITES/S"}
	for _, u := range all {
		q := u.Quota
		r := usageResult{u.Principal, quotaUse{u.Bytes, q.Bytes}, quotaUse{u.Files, q.Files}, quotaUse{u.Sessions, q.Sessions}, quotaUse{u.Interests, q.Interests}, q.Writes}
		results = append(results, r)
		rows = append(rows, fmt.Sprintf("%s\t%v\t%v\t%v\t%v\t%s", principalText(r.Principal), r.Bytes, r.Files, r.Sessions, r.Interests, limitText(r.Writes)))
	}
	return out.print(map[string]any{"principals": results}, table(rows...))
}

// principalText names the owner of the root, and of whatever is older than principals.
func principalText(name string) string { return cmp.Or(name, "(the cell)") }
