package transfer

// An import is planned whole before its first write, so a refusal changes nothing. Each write is guarded by what
// the plan assumed of its node, and of the directory whose ACL it takes. So wherever an import stops, and whatever
// others do meanwhile, no contents are under an ACL but the one that was planned for them.

import (
	"fmt"
	"path"
	"slices"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// Options say how to import.
type Options struct {
	Overwrite        bool // contents and ACLs that differ
	IgnoreACLs       bool
	RenameSequential bool // files, so that they sort before all that any cell makes
}

// A planned node is one as the steps so far will leave it.
type planned struct {
	contents string
	writer   string // to whom it is charged, if that is known
	acl      *acl   // nil if the importer may not read it
	// Each is that of the node as it was read, or the revision of a Batch, which is known once that is committed.
	generation, aclGeneration *uint64
	rehearsal                 []*pb.Op // the steps that it and its directories take, with no contents or guards
}

type planner struct {
	*Destination
	Options
	nodes   map[string]*planned // the directories and lists that have been looked at, and the files that are put early or late
	batches []*Batch
	staged  map[string]bool // the roots
	number  uint64          // of the import, if it stages any
}

// Plan returns the transactions that put the export at a destination.
// They delete nothing, and leave out what is right already, so an import that stopped can be run again.
func (e *Export) Plan(to *Destination, o Options) ([]*Batch, error) {
	var nodes, lists []line
	for _, l := range e.nodes {
		below, err := e.keepOrder(l, to.Tree.Revision, o.RenameSequential)
		if err != nil {
			return nil, err
		}
		l.isItem = e.sequentialEnd(l) != ""
		l.Path = path.Join(to.Root, below)
		if o.IgnoreACLs {
			l.ACL = nil
		}
		if l.isList() {
			lists = append(lists, l)
		} else {
			nodes = append(nodes, l)
		}
	}
	p := &planner{Destination: to, Options: o}
	for _, l := range slices.Concat(nodes, lists) {
		if err := p.check(l); err != nil {
			return nil, err
		}
	}
	roots, err := to.rootsToStage(nodes)
	if err != nil {
		return nil, err
	}
	// One transaction is all or nothing as it is, and feeds can give it. But the
	// history shows it as plain writes, and a revert would take its sequential files for ordinary ones.
	if len(nodes) <= pb.MaxOps && !slices.ContainsFunc(nodes, func(l line) bool { return l.isItem }) {
		if batches, err := p.plan(nodes, lists, nil); err != nil || len(batches) <= 1 {
			return batches, err
		}
	}
	return p.plan(nodes, lists, roots)
}

// plan begins afresh, and stages the given directories.
func (p *planner) plan(nodes, lists []line, staged map[string]bool) ([]*Batch, error) {
	p.nodes = map[string]*planned{}
	p.hasLeft = map[string]bool{}
	p.batches = nil
	p.staged = staged
	p.number = NewNumber()
	// A list loses members before any other change and gains them after, so nobody is let in by half of each tree.
	if err := putEach(p.narrowed(lists), p.put); err != nil {
		return nil, err
	}
	if err := putEach(nodes, p.putIfItMakesRoom); err != nil {
		return nil, err
	}
	postponed := p.postponeOthersShrinking(nodes)
	if err := putEach(nodes, p.put); err != nil {
		return nil, err
	}
	if err := putEach(postponed, p.putPostponed); err != nil {
		return nil, err
	}
	if err := p.putLists(lists, false); err != nil {
		return nil, err
	}
	if len(staged) > 0 {
		p.batches = append(p.batches, publication(p.number, p.batches))
	}
	if err := p.putLists(lists, true); err != nil { // last, since the importer may need them until then
		return nil, err
	}
	return p.batches, p.checkQuota(p.batches)
}

func putEach(lines []line, put func(line) error) error {
	for _, l := range lines {
		if err := put(l); err != nil {
			return err
		}
	}
	return nil
}

// putIfItMakesRoom shrinks a file before any other needs that part of the cell's cap, or of the importer's quota.
func (p *planner) putIfItMakesRoom(l line) error {
	if !p.shrinks(l) || p.takesQuota(l) {
		return nil
	}
	if err := p.put(l); err != nil {
		return err
	}
	p.batches[len(p.batches)-1].goesAlone = true
	p.nodes[l.Path] = &planned{contents: l.contents(), acl: l.ACL} // so that it is not put again
	return nil
}

func (p *planner) shrinks(l line) bool {
	old := p.at(l.Path)
	return old != nil && len(l.contents()) < len(old.contents)
}

// takesQuota takes a file that exists, and reports whether it is another's, and the importer has a quota of files or bytes.
func (p *planner) takesQuota(l line) bool {
	return p.isAnothers(p.at(l.Path)) && p.tenant.Quota.Bytes|p.tenant.Quota.Files != 0
}

// postponeOthersShrinking returns the files of others that shrink, and makes put pass over them.
// Such a file needs no room, but takes any that there is: see charge.
func (p *planner) postponeOthersShrinking(nodes []line) (postponed []line) {
	for _, l := range nodes {
		if p.shrinks(l) && p.takesQuota(l) && p.tenant.Quota.Bytes != 0 {
			p.nodes[l.Path] = &planned{contents: l.contents(), acl: l.ACL}
			postponed = append(postponed, l)
		}
	}
	return postponed
}

func (p *planner) putPostponed(l line) error {
	delete(p.nodes, l.Path)
	return p.put(l)
}

func (l *line) isList() bool { return !l.Dir && name.IsWithin(l.Path, bastion.ListDir) }

// check refuses a node that would replace what it may not.
func (p *planner) check(l line) error {
	old, exists := p.Tree.Get(l.Path)
	switch {
	case p.Tree.IsUnreadable(l.Path):
		return fmt.Errorf("%w: %s exists, and you may not read it", bastion.ErrPermission, l.Path)
	case !exists:
	case old.Dir != l.Dir, old.Ephemeral, p.mounts[l.Path]:
		return fmt.Errorf("%s: %w as another kind of node, which no import replaces", l.Path, bastion.ErrExists)
	case p.Overwrite:
	case old.Data != l.contents():
		return fmt.Errorf("%s: %w with other contents; to replace all contents and ACLs that differ, give --overwrite", l.Path, bastion.ErrExists)
	case l.ACL != nil && acl(old.ACL) != *l.ACL:
		return fmt.Errorf("%s: %w with another ACL (%v) than the export's (%v); to replace all contents and ACLs that differ, give --overwrite",
			l.Path, bastion.ErrExists, acl(old.ACL), *l.ACL)
	}
	return name.Check(l.Path)
}

// at returns nil if there will be no node.
func (p *planner) at(path string) *planned {
	if n := p.nodes[path]; n != nil {
		return n
	}
	if f, ok := p.Tree.Get(path); ok {
		return asRead(f)
	}
	if path == p.base || path == name.Root {
		return &p.baseNode
	}
	return nil
}

func asRead(f bastion.File) *planned {
	return &planned{contents: f.Data, writer: f.Writer, acl: (*acl)(&f.ACL), generation: &f.Generation, aclGeneration: &f.ACLGeneration}
}

// directory makes one that neither the export nor the cell has.
func (p *planner) directory(path string) (*planned, error) {
	if n := p.nodes[path]; n != nil {
		return n, nil
	}
	l := line{Path: path, Dir: true, isImplied: true}
	err := p.check(l)
	if err == nil {
		err = p.put(l)
	}
	return p.at(path), err
}

// put adds the steps, if any, that make a node as the export has it. They are all in one Batch.
func (p *planner) put(l line) error {
	old := p.at(l.Path)
	switch {
	case old == nil:
		return p.create(l)
	case old.contents == l.contents() && l.suits(old.acl):
		return nil
	}
	var ops []*pb.Op
	if old.contents != l.contents() {
		ops = append(ops, &pb.Op{Kind: pb.Op_WRITE, Path: l.Path, Contents: []byte(l.contents())})
	}
	ops = l.withACL(ops, !l.suits(old.acl))
	b := p.batchFor(l)
	b.guard(ops[0], old.generation, old.aclGeneration)
	if ops[0].Kind == pb.Op_WRITE {
		p.charge(b, old, len(l.contents()))
	}
	return p.add(b, l, old, ops)
}

// charge counts a write as the cell will. Another's file moves whole to the importer's account, unless it shrinks and there is no room.
func (p *planner) charge(b *Batch, old *planned, size int) {
	if !p.isAnothers(old) {
		b.newBytes += size - len(old.contents)
		return
	}
	b.newNodes++
	b.newBytes += size
	if size < len(old.contents) && p.checkQuota(p.batches) != nil {
		b.newNodes--
		b.newBytes -= size
		b.goesAlone = true
	}
}

func (p *planner) create(l line) error {
	dirPath, _ := name.Split(l.Path)
	dir, err := p.directory(dirPath)
	if err != nil {
		return err
	}
	// To set an ACL takes a right that few have, so a node inherits its own if a guard can see to that.
	mayGuard, err := p.mayRead(dirPath, dir)
	if err != nil {
		return err
	}
	if l.Path == bastion.ListDir { // it begins as the administrators' own, whatever the root's ACL is
		dir = &planned{acl: &acl{}, aclGeneration: dir.aclGeneration, rehearsal: dir.rehearsal}
	}
	inherits := l.ACL == nil || mayGuard && l.suits(dir.acl)
	b := p.batchFor(l)
	if inherits && mayGuard && !p.isStaged(dirPath) { // nobody else can change a staged one
		b.guardDirectory(dirPath, dir.aclGeneration)
	}
	op := &pb.Op{Kind: pb.Op_MKDIR, Path: l.Path, IfGeneration: new(uint64), Stage: p.staged[l.Path]}
	if !l.Dir {
		op.Kind = pb.Op_WRITE
		op.Contents = []byte(l.contents())
	}
	b.newNodes++
	b.newBytes += len(op.Contents)
	return p.add(b, l, dir, l.withACL([]*pb.Op{op}, !inherits))
}

// suits reports whether a node may keep an ACL, which is nil if it is unknown.
func (l *line) suits(a *acl) bool { return l.ACL == nil || a != nil && *a == *l.ACL }

func (l *line) withACL(ops []*pb.Op, isNeeded bool) []*pb.Op {
	if !isNeeded {
		return ops
	}
	return append(ops, &pb.Op{Kind: pb.Op_SET_ACL, Path: l.Path, Acl: &pb.ACL{Read: l.ACL.Read, Write: l.ACL.Write, Change: l.ACL.Change}})
}

// add takes a node's steps, and the node whose ACL must allow them: itself or, if it is new, its directory.
func (p *planner) add(b *Batch, l line, judge *planned, ops []*pb.Op) error {
	if err := change(&pb.Txn{Ops: ops, ImportNumber: b.Number}).Validate(); err != nil {
		return fmt.Errorf("%s: %w", l.Path, err)
	}
	if err := p.permit(judge, ops); err != nil {
		return err
	}
	b.Ops = append(b.Ops, ops...)
	if !l.isImplied {
		b.Nodes++
	}
	b.bytes += l.weight()
	b.goesAlone = b.goesAlone || l.Dir || l.isList()
	if !l.Dir && !l.isList() {
		return nil
	}
	n := *judge
	n.contents = l.contents()
	n.writer = ""
	n.rehearsal = slices.Concat(judge.rehearsal, bare(ops))
	if ops[0].Kind != pb.Op_SET_ACL {
		n.generation = &b.revision
	}
	if p.at(l.Path) == nil {
		n.aclGeneration = &b.revision
	}
	if ops[len(ops)-1].Kind == pb.Op_SET_ACL {
		n.acl = l.ACL
		n.aclGeneration = &b.revision
	}
	p.nodes[l.Path] = &n
	return p.checkList(l)
}

// maxNodeOps is the most steps that a node takes, with the guard of its directory.
const maxNodeOps = 3

func (p *planner) batchFor(l line) *Batch {
	var number uint64
	if p.isStaged(l.Path) {
		number = p.number
	}
	if n := len(p.batches); n == 0 || p.batches[n-1].Number != number || !p.batches[n-1].hasRoom(maxNodeOps, l.weight()) {
		p.batches = append(p.batches, &Batch{Number: number})
	}
	return p.batches[len(p.batches)-1]
}

// weight returns the most that a node fills of a request. A list of principals has one to itself.
func (l *line) weight() int {
	if name.IsWithin(l.Path, bastion.ListDir) {
		return pb.MaxRequest
	}
	return len(l.contents()) + (maxNodeOps+1)*name.MaxPath
}

func (p *planner) isStaged(at string) bool {
	for ; len(p.staged) > 0 && at != name.Root; at, _ = name.Split(at) {
		if p.staged[at] {
			return true
		}
	}
	return false
}
