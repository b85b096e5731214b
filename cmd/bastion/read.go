package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/web"
)

// get and ls read past the cache: a session that is about to end gains
// nothing by it, and one that is killed would hold up writers (C2).

type metadata struct {
	Path          string `json:"path"`
	Dir           bool   `json:"dir"`
	Ephemeral     bool   `json:"ephemeral"`
	Instance      uint64 `json:"instance"`
	Generation    uint64 `json:"generation"`
	ACLGeneration uint64 `json:"acl_generation"`
	Checksum      string `json:"checksum"` // in hex: many JSON readers round a 64-bit number
	Size          int    `json:"size"`

	// Each is null if it was not recorded.
	Created  *string `json:"created"`
	Modified *string `json:"modified"`
	Writer   *string `json:"writer"`
}

func metadataOf(path string, s bastion.Stat) metadata {
	return metadata{
		path, s.Dir, s.Ephemeral, s.Instance, s.Generation, s.ACLGeneration, fmt.Sprintf("%016x", s.Checksum), s.Size,
		ifRecorded(s.Created, s.Created.String()), ifRecorded(s.Modified, s.Modified.String()), ifRecorded(s.Modified, s.Writer),
	}
}

func ifRecorded(t bastion.Timestamp, text string) *string {
	if t == 0 {
		return nil
	}
	return &text
}

func orNotRecorded(text *string) string {
	if text == nil {
		return "not recorded"
	}
	return *text
}

func kindOf(dir, ephemeral bool) string {
	switch {
	case dir:
		return "directory"
	case ephemeral:
		return "ephemeral"
	}
	return "file"
}

func (g *globals) get() *cobra.Command {
	var at uint64
	cmd := &cobra.Command{
		Use:   "get PATH",
		Short: "Print a file's bytes, exactly",
		Example: `  bastion get /config/limits > limits.yaml
  bastion get --json /config/limits    # the value and its generation, read together
  bastion get --at 100215283105792 /config/limits`,
		Args: pathArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			path := args[0]
			file, err := once(g.conn, func(ctx context.Context, c *bastion.Client) (bastion.File, error) {
				if cmd.Flags().Changed("at") {
					return c.ReadAt(ctx, path, at)
				}
				return c.Fetch(ctx, path)
			})
			if err != nil {
				return err
			}
			return g.out.print(struct {
				metadata
				contents
			}{metadataOf(path, file.Stat), contentsOf(file.Data)}, file.Data)
		},
	}
	cmd.Flags().Uint64Var(&at, "at", 0, "print the bytes that it had just after this `revision` (see 'bastion history')")
	return cmd
}

type statResult struct {
	metadata
	LockGeneration uint64 `json:"lock_generation"`
	LockHolders    int    `json:"lock_holders"`
	LockWaiters    int    `json:"lock_waiters"`
}

func (s statResult) String() string {
	return table(
		"path\t"+s.Path,
		"kind\t"+kindOf(s.Dir, s.Ephemeral),
		fmt.Sprint("size\t", s.Size),
		"checksum\t"+s.Checksum,
		"created\t"+orNotRecorded(s.Created),
		"modified\t"+orNotRecorded(s.Modified),
		"writer\t"+orNotRecorded(s.Writer),
		fmt.Sprint("instance\t", s.Instance),
		fmt.Sprint("content generation\t", s.Generation),
		fmt.Sprint("lock generation\t", s.LockGeneration),
		fmt.Sprint("ACL generation\t", s.ACLGeneration),
		fmt.Sprintf("lock\t%d holding, %d waiting", s.LockHolders, s.LockWaiters),
	)
}

func (g *globals) stat() *cobra.Command {
	return &cobra.Command{
		Use:     "stat PATH",
		Short:   "Show a node's generations, checksum, size and lock",
		Example: `  bastion stat --json /config/limits | jq .generation`,
		Args:    pathArgs(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			result, err := once(g.conn, func(ctx context.Context, c *bastion.Client) (statResult, error) {
				stat, err := c.Stat(ctx, args[0])
				if err != nil {
					return statResult{}, err
				}
				lock, err := c.LockInfo(ctx, args[0])
				return statResult{metadataOf(args[0], stat), lock.Generation, lock.HolderCount, lock.WaiterCount}, err
			})
			if err != nil {
				return err
			}
			return g.out.print(result, result.String())
		},
	}
}

func (g *globals) ls() *cobra.Command {
	var long, recursive bool
	cmd := &cobra.Command{
		Use:     "ls [PATH]",
		Short:   "List a directory, a name on each line",
		Example: `  bastion ls -l /services`,
		Args:    pathArgs(0, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			path := append(args, "/")[0]
			if recursive {
				return g.listTree(path, long)
			}
			dir, err := g.conn.list(path)
			if err != nil {
				return err
			}
			out := &strings.Builder{}
			for _, e := range dir.Entries {
				out.WriteString(listedLine(e.Name, kindOf(e.Dir, e.Ephemeral), long))
			}
			return g.out.print(dir, out.String())
		},
	}
	cmd.Flags().BoolVarP(&recursive, "recursive", "R", false, "list the paths of all that is below it, as of one moment")
	cmd.Flags().BoolVarP(&long, "long", "l", false, "show what kind of node each name is")
	return cmd
}

// list returns a whole directory, so that nothing is printed of one that cannot be read to its end.
func (conn *connector) list(path string) (*web.Directory, error) {
	return inPages(conn, func(ctx context.Context, c *bastion.Client, progress func()) (*web.Directory, error) {
		return web.ReadDirectory(ctx, c, path, progress)
	})
}

func listedLine(name, kind string, long bool) string {
	if long {
		return fmt.Sprintf("%-9s  %s\n", kind, name)
	}
	return name + "\n"
}

// inPages is once for long work. It gives the timeout to each page, so that a huge directory does not use it up.
func inPages[T any](conn *connector, work func(ctx context.Context, c *bastion.Client, progress func()) (T, error)) (none T, _ error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	c, err := conn.dial(ctx)
	if err != nil {
		return none, err
	}
	defer closeSession(c)
	timeout := time.AfterFunc(conn.timeout, cancel)
	defer timeout.Stop()
	return work(ctx, c, func() { timeout.Reset(conn.timeout) })
}
