package bastion

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"strconv"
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

	transactions [][]Op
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
// Ephemeral files and sequential ones, such as a queue's items, are neither brought back nor removed. It fails with
// ErrInvalid if ZooKeeper's nodes differ, and with ErrMissed if the history has a gap or a purge since. It takes WithProgress.
func (c *Client) PlanRevert(ctx context.Context, path string, to uint64, opts ...TreeOption) (*Revert, error) {
	p, err := newPast(path, to, true)
	if err != nil {
		return nil, err
	}
	tree, err := c.readForRevert(ctx, path, opts)
	if err == nil {
		err = p.catchUp(ctx, c, treeOptionsOf(opts).progress)
	}
	switch {
	case err != nil:
		return nil, err
	case tree.Revision < to:
		return nil, pb.Errorf(pb.Code_MISSED, "this cell has yet to reach revision %d", to)
	}
	planner := revertPlanner{Revert: &Revert{Path: path, To: to, ID: revertID(tree, to)}, past: p, tree: tree}
	if err := planner.compare(); err != nil {
		return nil, err
	}
	if planner.then[path] != nil && planner.now(path) == nil {
		planner.outerACL, planner.outerChecks = c.aclAbove(ctx, path)
	}
	if err := planner.plan(); err != nil {
		return nil, err
	}
	return planner.Revert, nil
}

func (c *Client) readForRevert(ctx context.Context, path string, opts []TreeOption) (Tree, error) {
	tree, err := c.ReadTree(ctx, path, append(slices.Clone(opts), WithoutContents())...)
	if err == nil && tree.Unreadable > 0 {
		err = pb.Errorf(pb.Code_PERMISSION, "to revert %s takes the right to read all of it, and %d of its nodes may not be read", path, tree.Unreadable)
	}
	return tree, err
}

// aclAbove returns the ACL that a new node at a path would have, or nil if the caller cannot tell. The checks fail once that is no longer so.
func (c *Client) aclAbove(ctx context.Context, path string) (_ *ACL, checks []Op) {
	for path != name.Root {
		path, _ = name.Split(path)
		above, err := c.fetchNode(ctx, path)
		if err != nil {
			break
		}
		if above != nil {
			return &above.ACL, append(checks, OpCheck(path, IfACLGeneration(above.ACLGeneration)))
		}
		checks = []Op{OpCheck(path, IfGeneration(0))}
	}
	return nil, nil
}

// Revert carries out a plan as new writes, and returns the last one's revision, or 0 if there was nothing to do. It fails with
// ErrConflict if the files have changed since the plan was made. If it fails after the first of several
// transactions, those that were made stay made, and a new plan has the rest. Once the first is made, it waits out
// an overload until the context ends. It takes WithProgress.
func (c *Client) Revert(ctx context.Context, plan *Revert, opts ...TreeOption) (revision uint64, err error) {
	tree, err := c.readForRevert(ctx, plan.Path, opts)
	if err != nil {
		return 0, err
	}
	if revertID(tree, plan.To) != plan.ID { // mutant:H3-meanwhile
		return 0, pb.Errorf(pb.Code_CONFLICT, "%s has changed since the revert was planned, and nothing was done; look at it again", plan.Path)
	}
	for i, ops := range plan.transactions {
		revision, err = c.Commit(ctx, ops...)
		for i > 0 && waitOutOverload(ctx, err) {
			revision, err = c.Commit(ctx, ops...)
		}
		if err != nil {
			return 0, explainRevert(err, i, len(plan.transactions))
		}
		if progress := treeOptionsOf(opts).progress; progress != nil {
			progress(tree.Len())
		}
	}
	return revision, nil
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
		return fmt.Errorf("%w; %d of its %d transactions were made, so repeat it for the rest", err, made, all)
	}
	return err
}

func revertID(tree Tree, to uint64) string {
	sum := to
	for path, n := range tree.nodes {
		if f, _ := tree.Get(path); whyLeftAlone(path, &f) == "" {
			h := fnv.New64a()
			fmt.Fprintln(h, path, n.Generation, f.ACLGeneration)
			sum += h.Sum64()
		}
	}
	return fmt.Sprintf("%016x", sum)
}

// whyLeftAlone takes a node that may be nil, and returns "" for an ordinary one.
func whyLeftAlone(path string, f *File) string {
	const revisionDigits = 20
	switch {
	case f == nil || f.Dir:
	case f.Ephemeral: // mutant:H3-ephemeral
		return "an ephemeral file"
	case len(path) > revisionDigits:
		end := name.SequentialEnd(path)
		made, _ := strconv.ParseUint(end[:min(len(end), revisionDigits)], 10, 64)
		if made == f.Instance || made >= name.FirstTimedRevision || len(end) > revisionDigits { // mutant:H3-sequential
			return "a sequential file, such as a queue's item"
		}
	}
	return ""
}

// A revertPlanner makes a Revert.
type revertPlanner struct {
	*Revert
	past *past
	tree Tree

	// These are as from aclAbove.
	outerACL    *ACL
	outerChecks []Op

	paths []string         // of then and of now, in order
	then  map[string]*File // the nodes that are to be there
	stays map[string]bool  // the nodes that are left alone, and the directories above them

	bytes, lists int // in the last transaction
}

func (p *revertPlanner) now(path string) *File {
	if f, ok := p.tree.Get(path); ok {
		return &f
	}
	return nil
}

// compare finds what is to be at each path.
func (p *revertPlanner) compare() error {
	if p.past.isTrimmed && !p.isOneFile() { // mutant:H1-revert-trimmed
		return p.past.dropped(p.Path)
	}
	p.paths = slices.AppendSeq(slices.Collect(maps.Keys(p.tree.nodes)), maps.Keys(p.past.nodes))
	slices.Sort(p.paths)
	p.paths = slices.Compact(p.paths)
	p.then, p.stays = map[string]*File{}, map[string]bool{}
	for _, path := range p.paths {
		now := p.now(path)
		then, err := p.past.resolve(path, now)
		if err != nil {
			return err
		}
		if why := whyLeftAlone(path, now); why != "" {
			if then != nil && whyLeftAlone(path, then) == "" {
				return pb.Errorf(pb.Code_CONFLICT, "%s cannot be brought back, since %s has taken its place", path, why)
			}
			if then == nil || then.Generation != now.Generation {
				p.Steps = append(p.Steps, RevertStep{Path: path, Detail: why})
			}
			for above := path; !p.stays[above] && above != name.Root; above, _ = name.Split(above) {
				p.stays[above] = true
			}
		} else if why := whyLeftAlone(path, then); why != "" {
			p.Steps = append(p.Steps, RevertStep{Path: path, Detail: why})
		} else if then != nil {
			p.then[path] = then
		}
	}
	return nil
}

// isOneFile reports whether the root is known to have been a file, so that nothing can have been below it.
func (p *revertPlanner) isOneFile() bool {
	then, _ := p.past.resolve(p.Path, p.now(p.Path))
	return then != nil && !then.Dir && p.tree.Len() <= 1
}

func (p *revertPlanner) plan() error {
	for _, path := range slices.Backward(p.paths) {
		now, then := p.now(path), p.then[path]
		switch {
		case now == nil, then != nil && then.Dir == now.Dir:
		case !p.stays[path]:
			p.add([]RevertStep{{Kind: RecordDelete, Path: path}}, OpDelete(path, unchanged(now)...))
		case then != nil:
			return pb.Errorf(pb.Code_CONFLICT, "%s was a file, and is now a directory with ephemeral or sequential files", path)
		case now.Dir:
			p.Steps = append(p.Steps, RevertStep{Path: path, Detail: "a directory with files that stay"})
		}
	}
	for _, path := range p.paths {
		if then := p.then[path]; then != nil {
			p.restore(path, then)
		}
	}
	for _, step := range p.Steps {
		if step.Kind != "" && p.isZooKeepers(step.Path) {
			return pb.Errorf(pb.Code_INVALID, "%s differs, and only ZooKeeper's clients may change it; revert a path that is not above it, or use 'bastion get --at'", step.Path)
		}
	}
	p.guardTheRest()
	return nil
}

func (p *revertPlanner) isZooKeepers(path string) bool {
	for ; path != name.Root; path, _ = name.Split(path) {
		if p.past.zookeeper[path] {
			return true
		}
	}
	return false
}

func unchanged(f *File) []WriteOption {
	return []WriteOption{IfGeneration(f.Generation), IfACLGeneration(f.ACLGeneration)}
}

// restore plans one node. One that is made again gets its ACL in the same transaction, so that it is never open to others.
func (p *revertPlanner) restore(path string, then *File) {
	var steps []RevertStep
	var ops []Op
	var aclGuards []WriteOption
	now, acl := p.now(path), p.outerACL
	put := RevertStep{RecordPut, path, fmt.Sprintf("%d bytes, from generation %d", then.Size, then.Generation)}
	if now != nil && now.Dir == then.Dir {
		acl, aclGuards = &now.ACL, unchanged(now)
		if now.Checksum != then.Checksum || now.Size != then.Size {
			steps, ops = append(steps, put), append(ops, OpWrite(path, then.Bytes(), unchanged(now)...))
			aclGuards = nil
		}
	} else {
		var opts []WriteOption
		if dir, _ := name.Split(path); path != p.Path && p.then[dir] != nil {
			acl = &p.then[dir].ACL
		} else if path == p.Path {
			opts = []WriteOption{Parents(), IfGeneration(0)}
			ops = append(ops, p.outerChecks...) // mutant:H3-inherited
		}
		if path == ListDir { // it inherits none
			acl = &ACL{}
		}
		if then.Dir {
			steps, ops = append(steps, RevertStep{Kind: RecordMkdir, Path: path}), append(ops, OpMkdir(path, opts...))
		} else {
			steps, ops = append(steps, put), append(ops, OpCreate(path, then.Bytes(), opts...))
		}
	}
	if acl == nil || *acl != then.ACL { // mutant:H3-acl
		detail := fmt.Sprintf("read '%s', write '%s', change '%s'", then.ACL.Read, then.ACL.Write, then.ACL.Change)
		steps, ops = append(steps, RevertStep{RecordSetACL, path, detail}), append(ops, OpSetACL(path, then.ACL, aclGuards...))
	}
	if len(ops) > 0 {
		p.add(steps, ops...)
	}
}

// add puts the operations on one path in the last transaction, or in another if they do not fit.
func (p *revertPlanner) add(steps []RevertStep, ops ...Op) {
	p.Steps = append(p.Steps, steps...)
	lists := 0
	if name.IsWithin(steps[0].Path, ListDir) {
		lists = 1
	}
	if !p.fits(ops) || p.lists+lists > pb.MaxListWrites {
		p.transactions = append(p.transactions, nil)
		p.bytes, p.lists = 0, 0
	}
	last := &p.transactions[len(p.transactions)-1]
	*last = append(*last, ops...)
	p.bytes += bytesOf(ops)
	p.lists += lists
}

func (p *revertPlanner) fits(ops []Op) bool {
	const requestOverhead = 64
	n := len(p.transactions)
	return n > 0 && len(p.transactions[n-1])+len(ops) <= pb.MaxOps && p.bytes+bytesOf(ops) <= pb.MaxRequest-requestOverhead
}

func bytesOf(ops []Op) (bytes int) {
	const opOverhead = 4
	for _, op := range ops {
		bytes += op.op.SizeVT() + opOverhead
	}
	return bytes
}

// guardTheRest has a lone transaction check the files that it leaves as they are, if there is room for that.
func (p *revertPlanner) guardTheRest() {
	if len(p.transactions) != 1 || len(p.then) > pb.MaxOps {
		return
	}
	var checks []Op
	for path := range p.then {
		isChanged := slices.ContainsFunc(p.transactions[0], func(op Op) bool { return op.op.Path == path })
		if now := p.now(path); now != nil && !isChanged && pb.CheckPath(path) == nil {
			checks = append(checks, OpCheck(path, unchanged(now)...))
		}
	}
	if p.fits(checks) {
		p.transactions[0] = append(checks, p.transactions[0]...)
	}
}
