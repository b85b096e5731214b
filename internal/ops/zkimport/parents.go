package zkimport

// A new node's own guard is only that it is absent, as it is again once another run has made it and a queue's consumer has
// finished it. No guard can ask about a node's children. So a transaction that adds to a parent also writes that, unchanged
// and guarded by its generation. Of two runs that have planned to add to one parent, the first to do so then stops the other.

import (
	"errors"
	"maps"
	"path"
	"slices"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	// maxOps and maxBytes leave room in a transaction for the guard that Commit adds.
	maxOps   = pb.MaxOps - 1
	maxBytes = pb.MaxZKRequest - 16<<10
)

// guardsACLs reports whether the cell refuses an import over a client's setACL, as it does from version 7.
// Otherwise to write a parent again could undo one.
func (d *Destination) guardsACLs() (bool, error) {
	if d.rehearse == nil {
		return false, nil
	}
	// The first leaves the ACL's version at 0, which fails the second.
	op := &pb.Op{Kind: pb.Op_IMPORT_ZK, Path: d.mount, Contents: pb.Encode(&pb.ZKImport{Mount: d.mount, Acl: state.ZKGrants(nil), IfAversion: new(int32(1))})}
	err := d.rehearse(op, op)
	if errors.Is(err, bastion.ErrConflict) {
		return true, nil
	}
	return false, err
}

// A draft is the nodes of one transaction.
type draft struct {
	*planner
	paths                  map[string]bool
	needGuards             map[string]bool // the parents to which it adds, and that are not among its nodes
	nodeBytes, parentBytes int
}

func (p *planner) newDraft() *draft {
	return &draft{planner: p, paths: map[string]bool{}, needGuards: map[string]bool{}}
}

func (d *draft) add(op *pb.Op) {
	d.paths[op.Path] = true
	d.nodeBytes += op.SizeVT()
	dir := path.Dir(op.Path)
	if d.isNewChild(op.Path) && !d.paths[dir] && !d.needGuards[dir] {
		d.needGuards[dir] = true
		d.parentBytes += len(dir) + d.parents[dir].SizeVT()
	}
}

func (d *draft) hasRoomForParents() bool { return d.nodeBytes+d.parentBytes <= maxBytes }

func (p *planner) isNewChild(at string) bool { return p.nodes[at] == nil && at != p.root }

// fitting returns how many of the first operations fit in a transaction. That is at least one.
func (p *planner) fitting(ops []*pb.Op) int {
	d := p.newDraft()
	for i, op := range ops {
		d.add(op)
		if len(d.paths)+len(d.needGuards) > maxOps || d.nodeBytes > pb.MaxFile || !d.hasRoomForParents() {
			return max(i, 1)
		}
	}
	return len(ops)
}

// guardParents takes each transaction's nodes in turn, and returns the operations that end it. A parent that cannot be written is only checked.
func (p *planner) guardParents(ops []*pb.Op) (guards []*pb.Op) {
	d := p.newDraft()
	for _, op := range ops {
		d.add(op)
		if p.isNewChild(op.Path) {
			p.parents[path.Dir(op.Path)].Awaited--
		}
	}
	for _, dir := range slices.Sorted(maps.Keys(d.needGuards)) {
		guard := &pb.Op{Kind: pb.Op_CHECK, Path: dir, IfGeneration: new(uint64)}
		if old := p.nodes[dir]; old != nil {
			guard.IfGeneration = &old.stat.Generation
		}
		if parent := p.parents[dir]; p.mayRewrite && d.hasRoomForParents() {
			parent.IfAversion = &parent.Stat.Aversion
			guard.Kind = pb.Op_IMPORT_ZK
			guard.Contents = pb.Encode(parent)
		}
		if guard.Kind != pb.Op_CHECK || name.Check(dir) == nil { // no check can have a long path
			guards = append(guards, guard)
		}
	}
	return guards
}
