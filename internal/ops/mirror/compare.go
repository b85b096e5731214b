package mirror

// When the source's feed cannot say what has changed, a runner compares the two trees by their checksums, and reads only
// the files that differ. A file that has changed again by then is passed over, since the feed will bring it. So the copy
// is whole once the feed has passed the revision that the source had at the end.

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// fetchers is how many files are read from the source at once.
const fetchers = 32

// readSource returns the nodes of the source, without their contents. It fails if the runner may not read them all.
func readSource(ctx context.Context, source *bastion.Client, root string) (bastion.Tree, error) {
	tree, err := source.ReadTree(ctx, root, bastion.WithoutContents())
	if err == nil && tree.Unreadable > 0 {
		err = pb.Errorf(pb.Code_PERMISSION, "the runner may not read some of %s in the source, so a copy would lack that; let it, or mirror a smaller subtree", root)
	}
	return tree, err
}

// compare makes the copy like the source. It returns the revision of the source from which the copy will be whole.
func compare(ctx context.Context, source *bastion.Client, w *writer, have bastion.Tree) (wholeFrom uint64, err error) {
	want, err := readSource(ctx, source, w.root)
	if err != nil {
		return 0, err
	}
	if err := checkOutsideMount(ctx, source, "source", w.root); err != nil {
		return 0, err
	}
	w.record.State, w.record.Revision = Copying, want.Revision
	if err := w.flush(ctx); err != nil {
		return 0, err
	}
	if err := w.add(ctx, w.prune(have, want)); err != nil {
		return 0, err
	}
	passedOver := false
	for some := range slices.Chunk(differing(w.root, have, want), maxSteps) {
		files, err := fetch(ctx, source, some, want)
		if err != nil {
			return 0, err
		}
		for i, path := range some {
			if files[i] == nil {
				passedOver = true
			} else if err := w.add(ctx, w.become(path, nodeOf(files[i].Dir, false, files[i].Checksum, files[i].Size), files[i].Bytes())); err != nil {
				return 0, err
			}
		}
	}
	if err := w.flush(ctx); err != nil { // so that no work is lost if a feed has moved on meanwhile
		return 0, err
	}
	if !passedOver {
		return want.Revision, nil
	}
	now, err := nextPage(ctx, source, position{root: w.root, statOnly: true}, false)
	return now.through, err
}

// prune returns the edits that delete what the source lacks, and give the rest the copy's ACL.
func (w *writer) prune(have, want bastion.Tree) (edits []edit) {
	paths := slices.Sorted(maps.Keys(w.nodes))
	for _, path := range slices.Backward(paths) {
		if nodeIn(want, w.root, path).kind != w.nodes[path].kind {
			edits = append(edits, w.become(path, node{}, nil)...)
		}
	}
	for _, path := range paths {
		if f, _ := have.Get(path); w.nodes[path].kind != absent && f.ACL != w.acl {
			edits = append(edits, edit{op: bastion.OpSetACL(path, w.acl), path: path, bytes: len(path) + editFraming})
		}
	}
	return edits
}

// nodeIn returns what a copy of a tree has at a path.
func nodeIn(tree bastion.Tree, root, path string) node {
	f, exists := tree.Get(path)
	dir, _ := name.Split(path)
	if above, _ := tree.Get(dir); !exists || path != root && !above.Dir {
		return node{}
	}
	return nodeOf(f.Dir, f.Ephemeral, f.Checksum, f.Size)
}

// differing returns the paths that the copy lacks, or has other contents at, with each directory before what is in it.
// Files that shrink come first, since the others may need their room.
func differing(root string, have, want bastion.Tree) []string {
	var shrinking, others []string
	for path := range want.All() {
		switch old, n := nodeIn(have, root, path), nodeIn(want, root, path); {
		case n.kind == absent || n == old:
		case n.kind == file && n.size < old.size:
			shrinking = append(shrinking, path)
		default:
			others = append(others, path)
		}
	}
	return append(shrinking, others...)
}

// fetch returns nodes of a tree with their contents, or nil for each that has changed since.
func fetch(ctx context.Context, source *bastion.Client, paths []string, tree bastion.Tree) ([]*bastion.File, error) {
	files := make([]*bastion.File, len(paths))
	var all errgroup.Group
	all.SetLimit(fetchers)
	for i, path := range paths {
		listed, _ := tree.Get(path)
		if listed.Size == 0 {
			files[i] = &listed
			continue
		}
		all.Go(func() error {
			f, err := source.Fetch(ctx, path)
			if err == nil && f.Generation == listed.Generation {
				files[i] = &f
			}
			if errors.Is(err, bastion.ErrNotFound) || errors.Is(err, bastion.ErrIsDir) || errors.Is(err, bastion.ErrNotDir) {
				return nil
			}
			return err
		})
	}
	return files, all.Wait()
}
