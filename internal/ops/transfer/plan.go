package transfer

import (
	"fmt"
	"path"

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

// A Batch is one transaction of an import. A node gets its ACL in the same one as its contents.
type Batch struct {
	Ops   []bastion.Op
	Nodes int
	bytes int

	affectsOthers bool // see NextRound
}

// Plan returns the transactions that put the export at a root, given the tree that is there.
// They delete nothing, and leave out what is right already, so an import that stopped can be run again.
func (e *Export) Plan(root string, there bastion.Tree, o Options) ([]Batch, error) {
	var batches []Batch
	for _, l := range e.nodes {
		below, err := e.keepOrder(l, there.Revision, o.RenameSequential)
		if err != nil {
			return nil, err
		}
		l.Path = path.Join(root, below)
		ops, err := l.steps(there, o)
		if err != nil {
			return nil, err
		}
		if len(ops) == 0 {
			continue
		}
		if len(batches) == 0 || !batches[len(batches)-1].hasRoom(len(ops), l.weight()) {
			batches = append(batches, Batch{})
		}
		last := &batches[len(batches)-1]
		last.Ops = append(last.Ops, ops...)
		last.Nodes++
		last.bytes += l.weight()
		last.affectsOthers = last.affectsOthers || l.Dir || name.IsWithin(l.Path, bastion.ListDir)
	}
	return batches, nil
}

func (b *Batch) hasRoom(ops, bytes int) bool {
	return len(b.Ops)+ops <= pb.MaxOps && b.bytes+bytes <= pb.MaxRequest
}

// weight returns the most that a node fills of a request. A list of principals has one to itself.
func (l *line) weight() int {
	if name.IsWithin(l.Path, bastion.ListDir) {
		return pb.MaxRequest
	}
	return len(l.contents()) + 4*name.MaxPath
}

func (l *line) steps(there bastion.Tree, o Options) (ops []bastion.Op, _ error) {
	old, exists := there.Get(l.Path)
	switch {
	case exists && old.Dir != l.Dir, old.Ephemeral:
		return nil, fmt.Errorf("%s: %w as another kind of node; delete it first", l.Path, bastion.ErrExists)
	case l.Dir && !exists:
		ops = append(ops, bastion.OpMkdir(l.Path, bastion.Parents(), bastion.IfGeneration(0)))
	case !l.Dir && (!exists || old.Data != l.contents()):
		ops = append(ops, bastion.OpWrite(l.Path, []byte(l.contents()), bastion.Parents(), bastion.IfGeneration(old.Generation)))
	}
	mayChange := !exists || o.Overwrite
	if len(ops) > 0 && !mayChange {
		return nil, fmt.Errorf("%s: %w with other contents; to replace them, give --overwrite", l.Path, bastion.ErrExists)
	}
	switch {
	case l.ACL == nil, o.IgnoreACLs, exists && old.ACL == bastion.ACL(*l.ACL):
	case !mayChange:
		return nil, fmt.Errorf("%s: %w with another ACL; give --ignore-acls to keep that, or --overwrite", l.Path, bastion.ErrExists)
	default:
		ops = append(ops, bastion.OpSetACL(l.Path, bastion.ACL(*l.ACL)))
	}
	return ops, name.Check(l.Path)
}
