package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/transfer"
	"github.com/tallowmere/bastion/internal/pb"
)

func (g *globals) acl() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "acl",
		Short: "Show or set who may read a node, write or lock it, and change that",
		Long: `Each node has three ACL names: read, write and change. Each is '*' for everyone, or empty for
administrators alone, or names a list: a file in /acl with one principal on each line.
A new node takes its directory's names. In a new cell only administrators may do anything.`,
		Example: `  printf 'alice\nbob\n' | bastion put /acl/storage
  bastion mkdir /storage
  bastion acl set /storage --read '*' --write storage
  bastion acl set / --read '*' --write '*' --recursive    # open all but /acl to every principal`,
	}
	cmd.AddCommand(g.aclShow(), g.aclSet())
	return cmd
}

func (g *globals) aclShow() *cobra.Command {
	return &cobra.Command{
		Use:     "show PATH",
		Short:   "Show a node's ACL names",
		Example: `  bastion acl show /storage`,
		Args:    pathArgs(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			stat, err := once(g.conn, func(ctx context.Context, c *bastion.Client) (bastion.Stat, error) { return c.Stat(ctx, args[0]) })
			if err != nil {
				return err
			}
			acl, none := stat.ACL, "(administrators only)"
			return g.out.print(struct {
				Path       string `json:"path"`
				Read       string `json:"read"`
				Write      string `json:"write"`
				Change     string `json:"change"`
				Generation uint64 `json:"acl_generation"`
			}{args[0], acl.Read, acl.Write, acl.Change, stat.ACLGeneration},
				table("read\t"+cmp.Or(acl.Read, none), "write\t"+cmp.Or(acl.Write, none), "change\t"+cmp.Or(acl.Change, none)))
		},
	}
}

// An aclEdit holds the names to be set. Those that are nil stay as they are.
type aclEdit struct{ read, write, change *string }

func (g *globals) aclSet() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set PATH [--read LIST] [--write LIST] [--change LIST]",
		Short: "Set some of a node's ACL names; it returns once those who lose access have lost it",
		Example: `  bastion acl set /storage --read '*' --write storage
  bastion acl set /storage/keys --read '' --recursive    # administrators only`,
		Args: pathArgs(1, 1),
	}
	flags := cmd.Flags()
	flags.String("read", "", "the `LIST` of those who may read, list and watch")
	flags.String("write", "", "the `LIST` of those who may write, delete and lock, and create in a directory")
	flags.String("change", "", "the `LIST` of those who may set these names")
	recursive := flags.BoolP("recursive", "R", false, "do the same to all below PATH, one node at a time, but do not enter /acl")
	// --allow-missing gains an ACL that is set before its list is made; there is nothing to measure. It is off because a mistyped
	// name would shut everybody out. Turn it on if the list comes later. See 'acl set' in journal/bugs.md.
	allowMissing := flags.Bool("allow-missing", false, "accept the name of a list that does not exist; it admits nobody until it does")
	given := func(flag string) *string {
		if !flags.Changed(flag) {
			return nil
		}
		return new(flags.Lookup(flag).Value.String())
	}
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		edit := aclEdit{given("read"), given("write"), given("change")}
		if edit == (aclEdit{}) {
			return usageError(cmd, "give --read, --write or --change")
		}
		c, err := g.conn.dial(context.Background())
		if err != nil {
			return err
		}
		defer closeSession(c)
		if !*allowMissing {
			if err := g.conn.checkLists(c, edit); err != nil {
				return err
			}
		}
		return g.editTree(c, args[0], edit, *recursive)
	}
	return cmd
}

// checkLists refuses the name of a list that does not exist. It is usually a
// typing mistake, and would shut out everybody who has access now.
func (conn *connector) checkLists(c *bastion.Client, edit aclEdit) error {
	ctx, cancel := context.WithTimeout(context.Background(), conn.timeout)
	defer cancel()
	for _, list := range []*string{edit.read, edit.write, edit.change} {
		if list == nil || *list == "" || *list == "*" {
			continue
		}
		switch err := checkIsFile(ctx, c, bastion.ListDir+"/"+*list); {
		case errors.Is(err, bastion.ErrNotFound), errors.Is(err, bastion.ErrIsDir):
			return fmt.Errorf("%w, so the name %q would admit nobody; write the list first, or give --allow-missing", err, *list)
		case errors.Is(err, bastion.ErrInvalid): // SetACL explains what a name must be
		case err != nil:
			return err
		}
	}
	return nil
}

// checkIsFile needs no right to the node.
func checkIsFile(ctx context.Context, c *bastion.Client, at string) error {
	if err := pb.CheckPath(at); err != nil {
		return err
	}
	reply, err := wire.Forward(ctx, c, &pb.Request{Read: &pb.Read{Name: at, StatOnly: true}})
	switch node := cmp.Or(reply.GetAnswer().GetStat(), reply.GetUnreadable()); {
	case node.GetDir():
		return pb.Errorf(pb.Code_IS_DIR, "%s is a directory", at)
	case errors.Is(err, bastion.ErrPermission): // only a node that exists can be forbidden
		return nil
	case err == nil && node == nil:
		return pb.Errorf(pb.Code_NOT_FOUND, "%s does not exist", at)
	}
	return err
}

// editTree does a directory before it lists it, so that what is created
// meanwhile either inherits the new names or is found.
func (g *globals) editTree(c *bastion.Client, at string, edit aclEdit, descend bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), g.conn.timeout)
	defer cancel()
	generation, err := edit.apply(ctx, c, at)
	if err != nil {
		return err
	}
	if err := g.printEdit(at, generation); err != nil || !descend {
		return err
	}
	var children []bastion.Entry
	for e, err := range c.Entries(ctx, at) {
		if errors.Is(err, bastion.ErrTooLarge) || err == nil && name.Check(path.Join(at, e.Name)) != nil {
			return g.editLongPaths(c, at, edit)
		}
		if err != nil && !errors.Is(err, bastion.ErrNotDir) {
			return err
		}
		if err == nil && path.Join(at, e.Name) != bastion.ListDir {
			children = append(children, e)
		}
	}
	for _, e := range children {
		if err := g.editTree(c, path.Join(at, e.Name), edit, e.Dir); err != nil && !errors.Is(err, bastion.ErrNotFound) {
			return err
		}
	}
	return nil
}

func (g *globals) printEdit(at string, generation uint64) error {
	return g.out.print(struct {
		Path       string `json:"path"`
		Generation uint64 `json:"acl_generation"`
	}{at, generation}, "")
}

// editLongPaths does all that is below a ZooKeeper node whose children are too long to list or to name.
// It too does each level before it reads the next. It fails at the end if it has had to pass over any.
func (g *globals) editLongPaths(c *bastion.Client, root string, edit aclEdit) error {
	for depth := strings.Count(root, "/") + 1; ; depth++ {
		tree, err := g.conn.readStats(c, root)
		if err != nil {
			return err
		}
		isPastLeaves := true
		for at := range tree.All() {
			if strings.Count(at, "/") != depth {
				continue
			}
			isPastLeaves = false
			if err := g.editTree(c, at, edit, false); err != nil && !errors.Is(err, bastion.ErrNotFound) {
				return err
			}
		}
		if isPastLeaves && tree.Unreadable > 0 {
			return pb.Errorf(pb.Code_PERMISSION, "you may not read %d nodes below %s, so they and what is below them may keep their ACLs", tree.Unreadable, root)
		}
		if isPastLeaves {
			return nil
		}
	}
}

// readStats gives the timeout to each page.
func (conn *connector) readStats(c *bastion.Client, root string) (bastion.Tree, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	timeout := time.AfterFunc(conn.timeout, cancel)
	defer timeout.Stop()
	return c.ReadTree(ctx, root, bastion.WithoutContents(), bastion.WithProgress(func(int) { timeout.Reset(conn.timeout) }))
}

// fetchStat is Client.Stat without the cache, so it takes a ZooKeeper node's long path too.
func fetchStat(ctx context.Context, c *bastion.Client, at string) (*pb.Stat, error) {
	reply, err := wire.Forward(ctx, c, &pb.Request{Read: &pb.Read{Name: at, StatOnly: true}})
	if err == nil && reply.GetAnswer().GetStat() == nil {
		err = pb.Errorf(pb.Code_NOT_FOUND, "%s does not exist", at)
	}
	return reply.GetAnswer().GetStat(), err
}

func (e aclEdit) of(old *pb.ACL) bastion.ACL {
	return bastion.ACL{Read: *cmp.Or(e.read, new(old.GetRead())), Write: *cmp.Or(e.write, new(old.GetWrite())), Change: *cmp.Or(e.change, new(old.GetChange()))}
}

// apply sets a node's names without undoing what another caller sets meanwhile.
func (e aclEdit) apply(ctx context.Context, c *bastion.Client, at string) (uint64, error) {
	for {
		var old *pb.Stat
		var guards []bastion.WriteOption
		if e.read == nil || e.write == nil || e.change == nil { // or there is no need of the right to read
			var err error
			if old, err = fetchStat(ctx, c, at); err != nil {
				return 0, err
			}
			guards = append(guards, bastion.IfACLGeneration(old.AclGeneration))
		}
		set := func() (uint64, error) { return c.SetACL(ctx, at, e.of(old.GetAcl()), guards...) }
		if generation, err := transfer.WithinQuota(ctx, set); !errors.Is(err, bastion.ErrConflict) {
			return generation, err
		}
	}
}
