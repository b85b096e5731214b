package bastion

// A revert is planned whole (revertplan.go), and made by one or more transactions. Each is guarded by the generations
// that the plan saw, or that the revert itself has given since. At the end the subtree must be at just those generations.

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Revert is a plan to make a path, and all below it, as it was at a revision.
type Revert struct {
	Path string
	To   uint64
	// Steps are in the order in which they are made. They include what it leaves alone, though that differs.
	Steps []RevertStep
	// ID is the same for two plans only if no file that they could change has changed in between.
	ID string

	root         string // Path, or the highest directory above it that is to be made
	transactions [][]Op // with no guards, but for that of the directory above root
	refusal      error  // set if the caller lacks a right that one of several transactions needs

	seenAt   uint64            // the revision at which the subtree was read
	seen     generations       // of the nodes that are not left alone
	existed  map[string]bool   // the paths of all the nodes
	imported map[string]uint64 // the instances of the sequential files that another cell has named

	widenedLists map[string]bool // the paths of the lists that are to gain members
	widenings    map[int]bool    // the places of the transactions in which they do
}

// A RevertStep is what a Revert does to one path.
type RevertStep struct {
	Kind   RecordKind // RecordPut, RecordMkdir, RecordDelete or RecordSetACL; empty if it leaves the path alone
	Path   string
	Detail string // for people
}

// Transactions returns how many it takes. It is atomic if that is one.
func (r *Revert) Transactions() int { return len(r.transactions) }

// PlanRevert works out how to make a path, and all below it, as it was just after a revision: contents, ACLs and
// deletions. It changes nothing. The caller must have had the right to read all of it then, and have it now.
//
// Ephemeral files and sequential ones, such as a queue's items, are neither brought back nor removed, and a list that guards
// a newer one gains no members. Directories above the path that have gone are made as they were. It fails with
// ErrInvalid if ZooKeeper's nodes have changed, and with ErrMissed if the history has a gap or a purge since. It takes WithProgress.
func (c *Client) PlanRevert(ctx context.Context, path string, to uint64, opts ...TreeOption) (*Revert, error) {
	past, err := newPast(path, to, true)
	if err != nil {
		return nil, err
	}
	tree, err := c.readForRevert(ctx, path, opts)
	if err == nil {
		err = past.catchUp(ctx, c, treeOptionsOf(opts).progress)
	}
	switch {
	case err != nil:
		return nil, err
	case tree.Revision < to:
		return nil, pb.Errorf(pb.Code_MISSED, "this cell has yet to reach revision %d", to)
	}
	goal, err := newRevertGoal(ctx, c, past, tree, treeOptionsOf(opts).progress)
	if err != nil {
		return nil, err
	}
	plan, err := planRevert(ctx, c, goal)
	if err != nil {
		return nil, err
	}
	plan.Path, plan.To, plan.seenAt = path, to, tree.Revision
	plan.imported, plan.widenedLists = goal.imported, goal.widenedLists
	plan.seen, plan.existed = plan.generationsIn(tree), map[string]bool{}
	for path := range tree.All() {
		plan.existed[path] = true
	}
	plan.ID = fmt.Sprintf("%016x", to+plan.seen.sum())
	return plan, nil
}

func (c *Client) readForRevert(ctx context.Context, path string, opts []TreeOption) (Tree, error) {
	tree, err := c.ReadTree(ctx, path, append(slices.Clone(opts), WithoutContents())...)
	if err == nil && tree.Unreadable > 0 {
		err = pb.Errorf(pb.Code_PERMISSION, "to revert %s takes the right to read all of it, and %d of its nodes may not be read", path, tree.Unreadable)
	}
	return tree, err
}

// Revert carries out a plan as new writes, and returns the last one's revision, or 0 if there was nothing to do. It fails with
// ErrConflict if the files have changed since the plan was made, and with ErrPermission, before any change, if the caller lacks a right
// that it needs. If it fails after the first of several transactions, those that were made stay made, the error is ErrIncomplete too, and a new plan has the rest.
// Once the first is made, it waits out an overload until the context ends. It takes WithProgress.
func (c *Client) Revert(ctx context.Context, plan *Revert, opts ...TreeOption) (revision uint64, err error) {
	if plan.refusal != nil { // mutant:H3-rights
		return 0, plan.refusal
	}
	if err := c.checkUnchanged(ctx, plan, opts); err != nil || len(plan.transactions) == 0 {
		return 0, err
	}
	expected := maps.Clone(plan.seen)
	for i, unguarded := range plan.transactions {
		if i > 0 && plan.widenings[i] { // mutant:H3-look-again
			if err := c.checkOpensNothing(ctx, plan, expected, opts); err != nil {
				return 0, explainRevert(err, i, len(plan.transactions))
			}
		}
		ops := expected.guard(plan.root, unguarded)
		revision, err = c.commitWithinQuota(ctx, ops)
		for i > 0 && waitOutOverload(ctx, err) {
			revision, err = c.commitWithinQuota(ctx, ops)
		}
		if err != nil {
			return 0, explainRevert(err, i, len(plan.transactions))
		}
		expected.note(ops, revision)
		if progress := treeOptionsOf(opts).progress; progress != nil {
			progress(len(plan.seen))
		}
	}
	maps.DeleteFunc(expected, func(path string, _ nodeGenerations) bool { return !name.IsWithin(path, plan.Path) })
	// A lone transaction stands unless it is known to have missed something. It may have taken away the caller's right to look.
	err = c.checkResult(ctx, plan, expected, revision, opts)
	if errors.Is(err, ErrConflict) || err != nil && len(plan.transactions) > 1 { // mutant:H3-result
		return 0, incomplete(fmt.Errorf("the revert's writes were all made, the last at revision %d, but it may have left something out, so repeat it: %w", revision, err))
	}
	return revision, nil
}

// checkUnchanged fails if the subtree is no longer as a plan saw it.
func (c *Client) checkUnchanged(ctx context.Context, plan *Revert, opts []TreeOption) error {
	changed := pb.Errorf(pb.Code_CONFLICT, "%s has changed since the revert was planned, and nothing was done; look at it again", plan.Path)
	tree, err := c.readForRevert(ctx, plan.Path, opts)
	if err != nil {
		return err
	}
	if !maps.Equal(plan.generationsIn(tree), plan.seen) { // mutant:H3-meanwhile
		return changed
	}
	if plan.wouldOpenNewFile(tree, plan.seen) {
		return changed
	}
	for e, err := range c.eventsAfter(ctx, plan.Path, true, plan.seenAt) { // a ZooKeeper ACL has no generation
		if err != nil {
			return err
		}
		if changesZooKeeperNode(e) && !e.Old.Ephemeral {
			return changed
		}
	}
	return nil
}

// checkResult fails unless the subtree was as expected at the revision of a revert's last transaction. What others did later is no matter.
func (c *Client) checkResult(ctx context.Context, plan *Revert, expected generations, revision uint64, opts []TreeOption) error {
	tree, err := c.readForRevert(ctx, plan.Path, opts)
	if err != nil || maps.Equal(plan.generationsIn(tree), expected) {
		return err
	}
	past, err := newPast(plan.Path, revision, true)
	if err == nil {
		err = past.catchUp(ctx, c, treeOptionsOf(opts).progress)
	}
	if err != nil {
		return err
	}
	nodes, err := past.subtree(tree)
	if err != nil {
		return err
	}
	found := generations{}
	for path, f := range nodes {
		plan.addGenerations(found, path, f)
	}
	if !maps.Equal(found, expected) {
		return pb.Errorf(pb.Code_CONFLICT, "%s has been changed by another meanwhile", plan.Path)
	}
	return nil
}

// commitWithinQuota waits until the caller's quota of writes allows a transaction.
func (c *Client) commitWithinQuota(ctx context.Context, ops []Op) (revision uint64, err error) {
	const pause = 250 * time.Millisecond
	for {
		if revision, err = c.Commit(ctx, ops...); !pb.IsOverWriteQuota(err) {
			return revision, err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return 0, err
		}
	}
}

// waitOutOverload reports whether a change was refused for overload, and the time has come to make it again.
func waitOutOverload(ctx context.Context, err error) bool {
	const leastPause = 50 * time.Millisecond
	if !errors.Is(err, ErrOverloaded) {
		return false
	}
	select {
	case <-time.After(max(RetryAfter(err), leastPause)):
		return true
	case <-ctx.Done():
		return false
	}
}

func explainRevert(err error, made, all int) error {
	for _, sign := range []error{ErrExists, ErrNotFound, ErrNotEmpty, ErrNotDir} {
		if errors.Is(err, sign) {
			err = pb.Errorf(pb.Code_CONFLICT, "%v", err)
		}
	}
	if errors.Is(err, ErrConflict) {
		err = fmt.Errorf("the files have changed since the revert was planned: %w", err)
	}
	if made > 0 {
		return incomplete(fmt.Errorf("%w; %d of its %d transactions were made, so repeat it for the rest", err, made, all))
	}
	return err
}

// generations has those of some nodes, by path.
type generations map[string]nodeGenerations

type nodeGenerations struct{ contents, acl uint64 }

// generationsIn returns those of the nodes that the revert does not leave alone.
func (r *Revert) generationsIn(tree Tree) generations {
	all := generations{}
	for path := range tree.nodes {
		r.addGenerations(all, path, tree.find(path))
	}
	return all
}

func (r *Revert) addGenerations(to generations, path string, f *File) {
	if !f.Ephemeral && !isNamedByCell(path, f) && r.imported[path] != f.Instance {
		to[path] = nodeGenerations{f.Generation, f.ACLGeneration}
	}
}

func (g generations) sum() (sum uint64) {
	for path, n := range g {
		h := fnv.New64a()
		fmt.Fprintln(h, path, n.contents, n.acl)
		sum += h.Sum64()
	}
	return sum
}

// guard returns a transaction in which the first operation on each path within a root fails unless that is at these generations.
func (g generations) guard(root string, ops []Op) []Op {
	guarded := slices.Clone(ops)
	for i, op := range ops {
		path := op.op.Path
		if name.IsWithin(path, root) && !touches(ops[:i], path) {
			guarded[i].op = &pb.Op{
				Kind: op.op.Kind, Path: path, Contents: op.op.Contents, Parents: op.op.Parents, Acl: op.op.Acl, IfDirAclGeneration: op.op.IfDirAclGeneration,
				IfGeneration: new(g[path].contents), IfAclGeneration: pb.GuardUnlessZero(g[path].acl),
			}
		}
	}
	return guarded
}

// note takes a transaction that has been made at a revision.
func (g generations) note(ops []Op, revision uint64) {
	for _, op := range ops {
		switch path := op.op.Path; op.op.Kind {
		case pb.Op_DELETE:
			delete(g, path)
		case pb.Op_CREATE, pb.Op_MKDIR:
			g[path] = nodeGenerations{revision, revision}
		case pb.Op_WRITE:
			g[path] = nodeGenerations{revision, g[path].acl}
		case pb.Op_SET_ACL:
			g[path] = nodeGenerations{g[path].contents, revision}
		default:
		}
	}
}

func touches(ops []Op, path string) bool {
	return slices.ContainsFunc(ops, func(op Op) bool { return op.op.Path == path })
}
