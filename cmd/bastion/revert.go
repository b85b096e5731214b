package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
)

type revertStep struct {
	Op     bastion.RecordKind `json:"op"`
	Path   string             `json:"path"`
	Detail string             `json:"detail,omitempty"`
}

type revertResult struct {
	Path         string       `json:"path"`
	To           uint64       `json:"to"`
	Plan         string       `json:"plan"`
	Steps        []revertStep `json:"steps"`
	Transactions int          `json:"transactions"`
	Atomic       bool         `json:"atomic"`
	DryRun       bool         `json:"dry_run"`
	Revision     uint64       `json:"revision,omitempty"`
}

func (g *globals) revert() *cobra.Command {
	var to uint64
	var dryRun bool
	var ifPlan string
	cmd := &cobra.Command{
		Use:   "revert PATH --to REVISION",
		Short: "Make a file or subtree as it was at a revision, by new writes",
		Long: `Make a file or subtree as it was just after a revision: contents, ACLs and deletions.
These are new writes, so generations rise, and a revert can itself be reverted.

It is atomic if it fits one transaction, and fails if the files change meanwhile. It leaves
ephemeral files and queues' items alone. It refuses to cross a gap or a purge in the history.`,
		Example: `  bastion revert /config --to 100215283105792 --dry-run
  bastion revert /config --to 100215283105792 --if-plan 5be1c0de8a7f3d21`,
		Args: pathArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !cmd.Flags().Changed("to") {
				return usageError(cmd, "give --to REVISION; 'bastion history' shows them")
			}
			if cmd.Flags().Changed("if-plan") && ifPlan == "" {
				return usageError(cmd, "--if-plan is empty; give what --dry-run printed")
			}
			result, err := inLongWork(g.conn, func(ctx context.Context, c *bastion.Client, progress reportStep) (revertResult, error) {
				plan, err := c.PlanRevert(ctx, args[0], to, progress.ofReading())
				if err != nil {
					return revertResult{}, err
				}
				if ifPlan != "" && ifPlan != plan.ID {
					return revertResult{}, fmt.Errorf("%w: %s has changed since that plan was shown, and nothing was done", bastion.ErrConflict, args[0])
				}
				result := revertResultOf(plan, dryRun)
				if !dryRun {
					result.Revision, err = c.Revert(ctx, plan, bastion.WithProgress(func(int) { progress("reverting") }))
				}
				return result, err
			})
			if err != nil {
				return err
			}
			return g.out.print(result, result.String())
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&to, "to", 0, "the `revision` to go back to")
	flags.BoolVar(&dryRun, "dry-run", false, "only show what it would do")
	flags.StringVar(&ifPlan, "if-plan", "", "fail unless the files are as they were when --dry-run printed this `ID`")
	return cmd
}

func revertResultOf(plan *bastion.Revert, isDryRun bool) revertResult {
	r := revertResult{Path: plan.Path, To: plan.To, Plan: plan.ID, Steps: []revertStep{}, DryRun: isDryRun}
	r.Transactions = plan.Transactions()
	r.Atomic = r.Transactions <= 1
	for _, step := range plan.Steps {
		r.Steps = append(r.Steps, revertStep{cmp.Or(step.Kind, "skip"), step.Path, step.Detail})
	}
	return r
}

func (r revertResult) String() string {
	var b strings.Builder
	for _, step := range r.Steps {
		fmt.Fprintln(&b, strings.TrimSuffix(fmt.Sprintf("%-7s  %s  %s", step.Op, step.Path, step.Detail), "  "))
	}
	how := "in one transaction"
	if !r.Atomic {
		how = fmt.Sprintf("in %d transactions, and so not atomically", r.Transactions)
	}
	switch {
	case r.Transactions == 0:
		fmt.Fprintf(&b, "nothing to do for %s to be as it was at revision %d\n", r.Path, r.To)
	case r.DryRun:
		fmt.Fprintf(&b, "would revert %s %s; to do exactly this, give --if-plan %s\n", r.Path, how, r.Plan)
	default:
		fmt.Fprintf(&b, "reverted %s %s, at revision %d\n", r.Path, how, r.Revision)
	}
	return b.String()
}
