package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/recipe"
)

// longPathArg is pathArgs for one path, which may be a ZooKeeper node's.
func longPathArg(cmd *cobra.Command, args []string) error {
	if len(args) > 0 {
		if err := name.CheckLong(args[0]); err != nil {
			return err
		}
	}
	return argCount(1, 1)(cmd, args)
}

func (g *globals) history() *cobra.Command {
	var q bastion.HistoryQuery
	var since string
	cmd := &cobra.Command{
		Use:   "history PATH",
		Short: "Show who changed or locked a path, and when",
		Long: `Show who changed or locked a path, and when, oldest first. The path need not exist.
Administrators' acts, and the expiries of sessions, are in the history of /.

It shows what you could read then, and can now. Where events are missing it shows a gap.
For the contents that an event replaced, give the revision after "was" to 'bastion get --at'.`,
		Example: `  bastion history /config/limits
  bastion history -R --since 1h /services
  bastion history -R --follow --json --after "$cursor" / >> audit.jsonl`,
		Args: longPathArg,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if q.Since, err = parseSince(since); err != nil {
				return usageError(cmd, err.Error())
			}
			if cmd.Flags().Changed("last") && q.Last <= 0 {
				return usageError(cmd, "--last takes a number from 1 up")
			}
			q.Path = args[0]
			return g.printHistory(q)
		},
	}
	flags := cmd.Flags()
	flags.BoolVarP(&q.Recursive, "recursive", "R", false, "all that is below PATH too")
	flags.BoolVarP(&q.Follow, "follow", "f", false, "go on printing events as they happen, until interrupted")
	flags.IntVarP(&q.Last, "last", "n", 0, "begin with at most the last `N` events")
	flags.StringVar(&q.After, "after", "", "begin after this `revision`, or the cursor of a line of JSON")
	flags.StringVar(&since, "since", "", "begin at this `time`: 2027-01-10T06:00:00Z, or 90m for so long ago")
	cmd.AddCommand(g.purge())
	return cmd
}

func parseSince(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	var ago duration
	if ago.Set(text) == nil {
		return time.Now().Add(-time.Duration(ago)), nil
	}
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return t, errors.New("--since takes a time such as 2027-01-10T06:00:00Z, or a duration such as 90m")
	}
	return t, nil
}

func (g *globals) printHistory(q bastion.HistoryQuery) error {
	if q.Follow {
		return g.conn.whileRead(func(ctx context.Context, c *bastion.Client) error {
			return recipe.InEachSession(ctx, c, func(session *bastion.Client) error {
				h := session.History(q)
				defer func() { q = h.Rest() }()
				return g.out.printRecords(func() ([]bastion.Record, error) { return h.Next(ctx) })
			}, reportLostSession)
		})
	}
	signal.Ignore(syscall.SIGPIPE) // so that the session is closed
	c, err := g.conn.dial(context.Background())
	if err != nil {
		return err
	}
	defer closeSession(c)
	h := c.History(q)
	err = g.out.printRecords(func() ([]bastion.Record, error) {
		ctx, cancel := context.WithTimeout(context.Background(), g.conn.timeout)
		defer cancel()
		return h.Next(ctx)
	})
	if errors.Is(err, syscall.EPIPE) {
		return nil
	}
	return err
}

func (out *printer) printRecords(next func() ([]bastion.Record, error)) error {
	w := bufio.NewWriterSize(os.Stdout, 64<<10)
	for {
		records, err := next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, r := range records {
			if out.json {
				_ = writeJSON(w, historyLineOf(r)) // Flush repeats any error
			} else {
				_, _ = w.WriteString(describeRecord(r))
			}
		}
		if err := w.Flush(); err != nil {
			return exitError{exitUnreachable, fmt.Errorf("the history is cut short: %w", err)}
		}
	}
}

type historyLine struct {
	Revision  uint64             `json:"revision"`
	Time      string             `json:"time"`
	Principal string             `json:"principal"`
	Session   uint64             `json:"session"`
	Op        bastion.RecordKind `json:"op"`
	Path      string             `json:"path"`
	Size      *int               `json:"size,omitempty"`
	Replaced  uint64             `json:"replaced,omitempty"`
	Grant     uint64             `json:"grant,omitempty"`
	Mode      string             `json:"mode,omitempty"`
	Until     uint64             `json:"until,omitempty"`
	Detail    string             `json:"detail,omitempty"`
	Cursor    string             `json:"cursor"`
}

func historyLineOf(r bastion.Record) historyLine {
	line := historyLine{r.Revision, r.Time.String(), r.Principal, r.Session, r.Kind, r.Path, nil, r.Replaced, r.Grant, lockMode(r), r.Until, r.Detail, r.Cursor}
	if r.Kind == bastion.RecordPut {
		line.Size = &r.Size
	}
	return line
}

func lockMode(r bastion.Record) string {
	switch {
	case r.Grant == 0:
		return ""
	case r.Shared:
		return "shared"
	}
	return "exclusive"
}

func describeRecord(r bastion.Record) string {
	var facts []string
	add := func(is bool, format string, args ...any) {
		if is {
			facts = append(facts, fmt.Sprintf(format, args...))
		}
	}
	add(r.Session != 0, "session %d", r.Session)
	add(r.Kind == bastion.RecordPut, "%d bytes", r.Size)
	add(r.Replaced != 0, "was %d", r.Replaced)
	add(r.Grant != 0, "%s grant %d", lockMode(r), r.Grant)
	add(r.Until != 0, "until %d", r.Until)
	add(r.Detail != "", "%s", r.Detail)
	line := fmt.Sprintf("%v  %d  %s  %-7s  %s  %s", r.Time, r.Revision, cmp.Or(r.Principal, "-"), r.Kind, r.Path, strings.Join(facts, ", "))
	return strings.TrimSuffix(line, "  ") + "\n"
}

func (g *globals) purge() *cobra.Command {
	return &cobra.Command{
		Use:   "purge PATH",
		Short: "Erase the old contents of a path, and of all below it, at every replica",
		Long: `Erase the old contents of a path, and of all below it, from the history at every replica.
A replica that is down does so when it returns. The events stay, and the purge is one of them.

It erases only what has been replaced or deleted, so do that first. Only administrators may.
A mirror's cell has a history of its own, so purge the copy there too.`,
		Example: `  bastion put /config/db-password < new-password
  bastion history purge /config/db-password`,
		Args: longPathArg,
		RunE: func(_ *cobra.Command, args []string) error {
			path := args[0]
			revision, err := once(g.conn, func(ctx context.Context, c *bastion.Client) (uint64, error) { return c.Purge(ctx, path) })
			if err != nil {
				return err
			}
			text := fmt.Sprintf("purged %s of all that was replaced up to revision %d; what it holds now is not purged\n", path, revision)
			return g.out.print(map[string]any{"path": path, "revision": revision}, text)
		},
	}
}
