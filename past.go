package bastion

// The history has what each event replaced. So a node of an earlier revision is in the first
// event that followed, or else is still in the tree. Its numbers show from when it was current.

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// ReadAt returns a file as it was just after a revision. The caller must have had the right to read it then, and have it now.
// It fails with ErrMissed if the history has a gap or a purge since, or has dropped that version.
func (c *Client) ReadAt(ctx context.Context, path string, revision uint64) (File, error) {
	p, err := newPast(path, revision, false)
	if err == nil {
		err = p.catchUp(ctx, c, nil)
	}
	var now *File
	if n := p.nodeAt(path); err == nil && (n == nil || !n.hasContents) {
		if now, err = c.fetchNode(ctx, path); err == nil {
			err = p.catchUp(ctx, c, nil) // it may have changed before that read
		}
	}
	if err != nil {
		return File{}, err
	}
	then, err := p.resolve(path, now)
	switch {
	case err != nil:
		return File{}, err
	case then == nil:
		return File{}, pb.Errorf(pb.Code_NOT_FOUND, "%s did not exist at revision %d", path, revision)
	case then.Dir:
		return File{}, pb.Errorf(pb.Code_IS_DIR, "%s was a directory at revision %d", path, revision)
	}
	return *then, nil
}

// fetchNode returns nil if there is none.
func (c *Client) fetchNode(ctx context.Context, path string) (*File, error) {
	a, err := c.fetch(ctx, &pb.Read{Name: path})
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return new(node(a)), nil
}

// A past is what the history says of a path, or a subtree, as of a revision.
type past struct {
	query     *pb.HistoryQuery
	nodes     map[string]*pastNode // those that have since been replaced
	imports   []string             // the roots of subtrees that have since appeared
	zookeeper map[string]bool      // the paths at which ZooKeeper's nodes have since changed
	isTrimmed bool                 // there may be more of any of those
}

type pastNode struct {
	File
	hasContents bool
	// isChangedZooKeeperNode is set even if the node looks the same again, since no reader is given its ZooKeeper ACL.
	isChangedZooKeeperNode bool
}

func newPast(path string, revision uint64, isRecursive bool) (*past, error) {
	if revision == 0 {
		return nil, pb.Errorf(pb.Code_INVALID, "0 is not a revision; take one from the history of %s", path)
	}
	query := &pb.HistoryQuery{Path: path, Recursive: isRecursive, AsOf: revision}
	return &past{query: query, nodes: map[string]*pastNode{}, zookeeper: map[string]bool{}}, nil
}

func (p *past) nodeAt(path string) *pastNode {
	if p == nil {
		return nil
	}
	return p.nodes[path]
}

// catchUp takes the events so far. Progress, unless it is nil, is told how many nodes there are after each page.
func (p *past) catchUp(ctx context.Context, c *Client, progress func(nodes int)) error {
	for {
		page, err := c.askHistory(ctx, p.query)
		if err != nil {
			return err
		}
		for _, e := range page.Events {
			p.take(e)
		}
		q := p.query
		p.query = &pb.HistoryQuery{Path: q.Path, Recursive: q.Recursive, AsOf: q.AsOf, After: page.Through}
		if n := p.nodes[q.Path]; !page.More || !q.Recursive && n != nil && n.hasContents {
			return nil
		}
		if progress != nil {
			progress(len(p.nodes))
		}
	}
}

func (p *past) take(e *pb.HistoryEvent) {
	old := e.Old
	if old.GetZookeeper() || e.Detail == pb.ZooKeeperDetail {
		p.zookeeper[e.Path] = true
	}
	switch {
	case e.Op == pb.HistoryEvent_TRIMMED:
		p.isTrimmed = true
	case e.Op == pb.HistoryEvent_IMPORT:
		p.imports = append(p.imports, e.Path)
	case old == nil, p.isImported(e.Path):
	default:
		n := p.nodes[e.Path]
		if n == nil {
			n = &pastNode{File: File{Stat: pastStat(old)}}
			p.nodes[e.Path] = n
		}
		n.isChangedZooKeeperNode = n.isChangedZooKeeperNode || changesZooKeeperNode(e)
		if old.HasContents || old.Dir {
			n.Data = string(old.Contents)
			n.hasContents = true
		}
	}
}

// changesZooKeeperNode reports whether an event changes what only ZooKeeper's clients can, in a node that was there.
func changesZooKeeperNode(e *pb.HistoryEvent) bool {
	return e.Old.GetZookeeper() && (e.Op != pb.HistoryEvent_SET_ACL || e.Detail == pb.ZooKeeperACLDetail)
}

// isImported reports whether the node at a path was out of sight at the revision, though it may be older.
func (p *past) isImported(path string) bool {
	return slices.ContainsFunc(p.imports, func(root string) bool { return name.IsWithin(path, root) })
}

func pastStat(n *pb.PastNode) Stat {
	return Stat{
		Dir: n.Dir, Ephemeral: n.Ephemeral, Instance: n.Instance, Generation: n.Generation, ACLGeneration: n.AclGeneration,
		Checksum: n.Checksum, Size: int(n.Size), ACL: ACL{n.Read, n.Write, n.Change},
		Created: Timestamp(n.Created), Modified: Timestamp(n.Modified), Writer: n.Writer,
	}
}

// resolve returns the node that was at a path, or nil. It takes the one that was there, if any, at a moment
// between the revision and the last catchUp. If their generations are equal, the contents are that one's.
func (p *past) resolve(path string, now *File) (*File, error) {
	revision := p.query.AsOf
	n := p.nodes[path]
	if n == nil && now != nil && now.Instance <= revision && !p.isImported(path) {
		n = &pastNode{File: *now}
	}
	switch {
	case n == nil && !p.isTrimmed: // mutant:H1-trimmed
		return nil, nil
	case n == nil, max(n.Generation, n.ACLGeneration) > revision: // mutant:H1-version
	case n.hasContents:
		return &n.File, nil
	case now != nil && now.Generation == n.Generation:
		return &File{n.Stat, now.Data}, nil
	}
	return nil, p.dropped(path)
}

// subtree returns all the nodes that there were. It takes those of a moment between the revision and the last catchUp.
func (p *past) subtree(now Tree) (map[string]*File, error) {
	root := p.query.Path
	if p.isTrimmed { // mutant:H1-revert-trimmed
		// Only below a file can nothing have been lost.
		if then, _ := p.resolve(root, now.find(root)); then == nil || then.Dir || now.Len() > 1 {
			return nil, p.dropped(root)
		}
	}
	nodes := map[string]*File{}
	for _, path := range slices.AppendSeq(slices.Collect(maps.Keys(now.nodes)), maps.Keys(p.nodes)) {
		then, err := p.resolve(path, now.find(path))
		if err != nil {
			return nil, err
		}
		if then != nil {
			nodes[path] = then
		}
	}
	return nodes, nil
}

// find returns nil if there is no node at a path.
func (t Tree) find(path string) *File {
	if f, ok := t.Get(path); ok {
		return &f
	}
	return nil
}

func (p *past) dropped(path string) error {
	return pb.Errorf(pb.Code_MISSED, "%s cannot be given as it was at revision %d: the history has dropped some of it to make room", path, p.query.AsOf)
}
