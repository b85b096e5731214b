package bastion

// The order of a revert's steps sees to three things, wherever it stops and whatever others do meanwhile.
//
//   - Nobody may read anything that was closed to them both then and now. A file gets its contents and its ACL in one transaction. A new
//     node inherits an ACL only under a guard of its directory. Lists of principals lose members first, and gain them last,
//     once every node, and every other list, has its old readers.
//   - The caller keeps the rights that the rest needs. A directory whose old ACL would shut it out gets that after its files.
//   - What makes room in a quota comes before what takes room.

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A revertPlanner makes a Revert's steps and transactions.
type revertPlanner struct {
	*revertGoal
	rights      *revertRights
	outerChecks []Op            // they fail once a new root would inherit another ACL than rights.outerACL
	setsACLs    map[string]bool // has each directory in which nodes are made; true if any of those needs an ACL set

	// guardsInPlace has each new node test its own directory. That takes no step, but needs cell version 9, and a lone transaction.
	guardsInPlace bool
	isAtomic      bool // the plan is of use only if it is one transaction

	plan  *Revert
	acls  map[string]ACL // of those directories, while their nodes are made, and of lists that wait for members
	needs []neededRight
	load  load // of the last transaction
}

// A load is what some operations take of a transaction's limits.
type load struct{ ops, bytes, lists, lines int }

// A neededRight is one that a step takes.
type neededRight struct{ list, verb, path string }

func planRevert(ctx context.Context, c *Client, goal *revertGoal) (*Revert, error) {
	p := &revertPlanner{revertGoal: goal, rights: newRevertRights(ctx, c, goal), isAtomic: true}
	if goal.then[goal.root] != nil && p.isNew(goal.root) {
		p.rights.outerACL, p.outerChecks = c.aclAbove(ctx, goal.root)
	}
	p.findNewNodes()
	if err := p.planSteps(nil); err != nil {
		return nil, err
	}
	if err := p.makeAtomicIfItFits(ctx, c); err != nil {
		return nil, err
	}
	if len(p.plan.transactions) <= 1 {
		p.guardTheRest()
		return p.plan, p.rights.err
	}
	lists, err := p.readChangedLists(ctx, c)
	if p.isAtomic = false; err == nil && len(lists)+len(p.widenedLists) > 0 {
		err = p.planSteps(lists)
	}
	if err != nil {
		return nil, err
	}
	p.plan.refusal = p.rights.refusal(p.needs, lists)
	return p.plan, p.rights.err
}

// makeAtomicIfItFits plans again if it is only the checks of directories that do not fit one transaction.
func (p *revertPlanner) makeAtomicIfItFits(ctx context.Context, c *Client) error {
	if n := len(p.plan.transactions); n < 2 || n > 3 { // there are no more checks than steps
		return nil
	}
	inPlace := *p
	inPlace.guardsInPlace = true
	if err := inPlace.planSteps(nil); err != nil || len(inPlace.plan.transactions) > 1 {
		return err
	}
	absent := "/" + rand.Text()
	guarded := OpMkdir(absent)
	guarded.op.IfDirAclGeneration = 1
	switch _, err := c.commitWithinQuota(ctx, []Op{OpCheck(absent, ifInstance(1)), guarded}); {
	case errors.Is(err, ErrGone):
		*p = inPlace
	case !errors.Is(err, ErrInvalid): // as from a cell or a proxy that has no such guards
		return err
	}
	return nil
}

// aclAbove returns the ACL that a new node at a path would have, or unknownACL. The checks fail once that is no longer so.
func (c *Client) aclAbove(ctx context.Context, path string) (_ ACL, checks []Op) {
	dir, _ := name.Split(path)
	above, err := c.fetchNode(ctx, dir)
	if err != nil || above == nil {
		return unknownACL, nil
	}
	return above.ACL, []Op{OpCheck(dir, IfACLGeneration(above.ACLGeneration))}
}

// isNew takes a path at which a node is to be, and reports whether that must be made.
func (g *revertGoal) isNew(path string) bool {
	now := g.now.find(path)
	return now == nil || now.Dir != g.then[path].Dir
}

func (p *revertPlanner) findNewNodes() {
	p.setsACLs = map[string]bool{}
	for _, path := range slices.Backward(p.paths) {
		if dir, _ := name.Split(path); path != p.root && p.then[path] != nil && p.then[dir] != nil && p.isNew(path) {
			p.setsACLs[dir] = p.setsACLs[dir] || p.setsACLs[path] || p.then[path].ACL != p.then[dir].ACL
		}
	}
}

// A changedList is a list of principals that a revert writes or deletes.
type changedList struct{ path, now, then string }

func (p *revertPlanner) readChangedLists(ctx context.Context, c *Client) (lists []changedList, _ error) {
	for _, path := range p.paths {
		if !name.IsWithin(path, ListDir) {
			continue
		}
		now, then := p.now.find(path), p.then[path]
		if now == nil || now.Dir || p.stays[path] || then != nil && !p.isNew(path) && hasSameContents(then, now) {
			continue
		}
		f, err := c.Fetch(ctx, path) // if it has changed again, the revert's guards will say so
		if err != nil {
			return nil, err
		}
		list := changedList{path: path, now: f.Data}
		if then != nil {
			list.then = then.Data
		}
		lists = append(lists, list)
	}
	return lists, nil
}

func hasSameContents(a, b *File) bool { return a.Checksum == b.Checksum && a.Size == b.Size }

// planSteps begins afresh. It narrows the given lists first.
func (p *revertPlanner) planSteps(lists []changedList) error {
	p.plan = &Revert{root: p.root, Steps: slices.Clone(p.skips), widenings: map[int]bool{}}
	p.acls, p.needs = map[string]ACL{}, nil
	for _, l := range lists {
		if kept, dropsAny := pb.NarrowList(l.now, l.then); dropsAny { // mutant:H3-lists
			p.need(p.now.find(l.path).ACL.Write, "write", l.path)
			p.add([]RevertStep{{RecordPut, l.path, "only the members that it had both then and now, until the end"}}, OpWrite(l.path, []byte(kept.String())))
		}
	}
	if err := p.planDeletions(); err != nil {
		return err
	}
	var shrinking, others, inListDir, widened []string
	for _, path := range p.paths {
		switch then := p.then[path]; {
		case then == nil:
		case p.widenedLists[path]:
			widened = append(widened, path)
		case name.IsWithin(path, ListDir):
			inListDir = append(inListDir, path)
		case !p.isNew(path) && then.Size < p.now.find(path).Size: // mutant:H3-room
			shrinking = append(shrinking, path)
		default:
			others = append(others, path)
		}
	}
	for _, paths := range [][]string{shrinking, others} {
		p.restoreAll(paths)
		p.finishDirectories(paths)
	}
	p.restoreAll(inListDir)
	p.widenAll(widened)
	p.finishDirectories(inListDir)
	return nil
}

// widenAll restores the lists that gain members. One whose present readers are among them first gets its old readers alone.
func (p *revertPlanner) widenAll(lists []string) {
	for _, path := range lists {
		if p.isAtomic || p.isNew(path) {
			continue
		}
		present := p.now.find(path).ACL
		if old := p.then[path].ACL.Read; old != present.Read && p.widenedLists[listPath(present.Read)] { // mutant:H3-guarded-list
			p.acls[path] = ACL{Read: old, Write: present.Write, Change: present.Change}
			step, op := p.setACL(path, present, p.acls[path])
			p.add([]RevertStep{step}, op)
		}
	}
	for _, path := range lists {
		p.restoreAll([]string{path})
		p.plan.widenings[len(p.plan.transactions)-1] = true
	}
}

func (p *revertPlanner) planDeletions() error {
	for _, path := range slices.Backward(p.paths) {
		now, then := p.now.find(path), p.then[path]
		switch {
		case now == nil, then != nil && then.Dir == now.Dir:
		case !p.stays[path]:
			p.need(now.ACL.Write, "delete", path)
			p.add([]RevertStep{{Kind: RecordDelete, Path: path}}, OpDelete(path))
		case then != nil:
			return pb.Errorf(pb.Code_CONFLICT, "%s was a file, and is now a directory with ephemeral or sequential files", path)
		case now.Dir:
			p.plan.Steps = append(p.plan.Steps, RevertStep{Path: path, Detail: "a directory with files that stay"})
		}
	}
	return nil
}

// restoreAll takes paths in order.
func (p *revertPlanner) restoreAll(paths []string) {
	for _, path := range paths {
		if p.isNew(path) {
			p.create(path)
		} else {
			p.update(path)
		}
		if dir, _ := name.Split(path); path != p.root && name.IsWithin(p.path, path) { // a repeat would not look above its path
			p.finishDirectories([]string{dir})
		}
	}
}

// finishDirectories gives their old ACLs to those among some paths that have had to wait for them.
func (p *revertPlanner) finishDirectories(paths []string) {
	for _, path := range slices.Backward(paths) {
		if acl, ok := p.acls[path]; ok && acl != p.then[path].ACL {
			step, op := p.setACL(path, acl, p.then[path].ACL)
			p.add([]RevertStep{step}, op)
			delete(p.acls, path)
		}
	}
}

// firstACL returns the ACL that a node is given first, in place of the one that it has or inherits. That
// is its old one, unless the caller needs a right in it that only the present one gives.
func (p *revertPlanner) firstACL(path string, present ACL) ACL {
	acl := p.then[path].ACL
	setsACLs, hasNewNodes := p.setsACLs[path]
	if !hasNewNodes {
		return acl
	}
	keep := func(old *string, present string) {
		if *old != present && !isUnknownList(present) && !p.rights.admits(*old, path) { // mutant:H3-lock-out
			*old = present
		}
	}
	keep(&acl.Write, present.Write)
	if setsACLs || acl != p.then[path].ACL || !p.rights.admits(acl.Read, path) {
		keep(&acl.Change, present.Change)
	}
	p.acls[path] = acl
	return acl
}

func (p *revertPlanner) update(path string) {
	now, then := p.now.find(path), p.then[path]
	var steps []RevertStep
	var ops []Op
	if first, ok := p.acls[path]; ok {
		now.ACL = first
	}
	acl := p.firstACL(path, now.ACL)
	if acl != now.ACL {
		step, op := p.setACL(path, now.ACL, acl)
		steps, ops = append(steps, step), append(ops, op)
	}
	if !hasSameContents(then, now) {
		at, writers := 0, now.ACL.Write
		if acl.Write != writers && !p.rights.admits(writers, path) {
			at, writers = 1, acl.Write
		}
		p.need(writers, "write", path)
		steps, ops = slices.Insert(steps, at, putStep(path, then)), slices.Insert(ops, at, OpWrite(path, then.Bytes()))
	}
	if len(ops) > 0 {
		p.add(steps, ops...)
	}
}

func putStep(path string, then *File) RevertStep {
	return RevertStep{RecordPut, path, fmt.Sprintf("%d bytes, from generation %d", then.Size, then.Generation)}
}

func (p *revertPlanner) create(path string) {
	var ops []Op
	dir, _ := name.Split(path)
	inherited, isGuarded := p.acls[dir], false
	switch {
	case path == ListDir: // it inherits none
		inherited, isGuarded = ACL{}, true
	case path == p.root:
		inherited, isGuarded = p.rights.outerACL, p.rights.outerACL != unknownACL
		ops = append(ops, p.outerChecks...) // mutant:H3-inherited
	case p.rights.admits(inherited.Read, dir): // or else the caller could not test it
		isGuarded = true
	}
	p.need(inherited.Write, "make", path)
	then := p.then[path]
	steps := []RevertStep{putStep(path, then)}
	if then.Dir {
		steps[0] = RevertStep{Kind: RecordMkdir, Path: path}
		ops = append(ops, OpMkdir(path))
	} else {
		ops = append(ops, OpCreate(path, then.Bytes()))
	}
	if acl := p.firstACL(path, inherited); !isGuarded || acl != inherited { // mutant:H3-acl
		step, op := p.setACL(path, inherited, acl)
		steps, ops = append(steps, step), append(ops, op)
	} else if path != p.root && path != ListDir {
		ops = p.guardDirectory(dir, ops[0]) // mutant:H3-directory
	}
	p.add(steps, ops...)
}

// guardDirectory returns the operations that make a node only if its directory has the planned ACL.
func (p *revertPlanner) guardDirectory(dir string, create Op) []Op {
	if !p.guardsInPlace {
		return []Op{OpCheck(dir), create}
	}
	if now := p.now.find(dir); now != nil && !touches(p.last(), dir) {
		create.op.IfDirAclGeneration = now.ACLGeneration
	}
	return []Op{create}
}

func (p *revertPlanner) setACL(path string, from, to ACL) (RevertStep, Op) {
	p.need(from.Change, "change the ACL of", path)
	detail := fmt.Sprintf("read '%s', write '%s', change '%s'", to.Read, to.Write, to.Change)
	if to != p.then[path].ACL && p.then[path].Dir {
		detail += ", until its files are back"
	}
	return RevertStep{RecordSetACL, path, detail}, OpSetACL(path, to)
}

func (p *revertPlanner) need(list, verb, path string) {
	if !slices.ContainsFunc(p.needs, func(n neededRight) bool { return n.list == list }) {
		p.needs = append(p.needs, neededRight{list, verb, path})
	}
}

// add puts the operations on one path in the last transaction, or in another if they do not fit.
func (p *revertPlanner) add(steps []RevertStep, ops ...Op) {
	p.plan.Steps = append(p.plan.Steps, steps...)
	added := ops
	if first := ops[0].op; first.Kind == pb.Op_CHECK && name.IsWithin(first.Path, p.root) && touches(p.last(), first.Path) {
		added = ops[1:] // the directory is guarded already
	}
	if !p.fits(added) {
		p.plan.transactions = append(p.plan.transactions, nil)
		p.load = load{}
		added = ops
	}
	p.plan.transactions[len(p.plan.transactions)-1] = append(p.last(), added...)
	p.load = p.load.with(added)
}

// last returns nil if there is no transaction yet.
func (p *revertPlanner) last() []Op {
	if all := p.plan.transactions; len(all) > 0 {
		return all[len(all)-1]
	}
	return nil
}

func (p *revertPlanner) fits(ops []Op) bool {
	const requestOverhead = 64
	l := p.load.with(ops)
	return len(p.plan.transactions) > 0 && l.ops <= pb.MaxOps && l.bytes <= pb.MaxRequest-requestOverhead &&
		l.lists <= pb.MaxListWrites && l.lines <= pb.MaxListLines
}

func (l load) with(ops []Op) load {
	const opOverhead, guardBytes = 4, 2 * 10
	for _, op := range ops {
		l.ops++
		l.bytes += op.op.SizeVT() + opOverhead + guardBytes
		if name.IsWithin(op.op.Path, ListDir) && slices.Contains([]pb.Op_Kind{pb.Op_WRITE, pb.Op_CREATE, pb.Op_DELETE}, op.op.Kind) {
			l.lists++
			for range bytes.Lines(op.op.Contents) {
				l.lines++
			}
		}
	}
	return l
}

// guardTheRest has a lone transaction check the nodes that it leaves as they are, if there is room for that.
func (p *revertPlanner) guardTheRest() {
	if len(p.then) > pb.MaxOps {
		return
	}
	var checks []Op
	for path := range p.then {
		if !touches(p.last(), path) && pb.CheckPath(path) == nil {
			checks = append(checks, OpCheck(path))
		}
	}
	if p.fits(checks) {
		p.plan.transactions[0] = append(checks, p.last()...)
	}
}
