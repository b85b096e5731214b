package bastion

// A revert also bears on nodes that it does not restore: the directories above its path, and the files that it skips. It opens neither.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// addMissingParents has the directories above the root made as they were at a revision, if they have gone. The highest becomes the root.
func (g *revertGoal) addMissingParents(ctx context.Context, c *Client, revision uint64) error {
	for g.then[g.root] != nil && g.now.Len() == 0 {
		dir, _ := name.Split(g.root)
		if now, err := c.fetchNode(ctx, dir); err != nil || now != nil {
			return err
		}
		then, err := c.deletedNodeAt(ctx, dir, revision)
		if err != nil {
			return fmt.Errorf("%s has gone too, and must be made as it was: %w", dir, err)
		}
		g.root = dir
		g.then[dir] = then
		g.paths = slices.Insert(g.paths, 0, dir)
	}
	return nil
}

// deletedNodeAt returns the node that was at a path, which is known to have had one.
func (c *Client) deletedNodeAt(ctx context.Context, path string, revision uint64) (*File, error) {
	p, err := newPast(path, revision, false)
	if err == nil {
		err = p.catchUp(ctx, c, nil)
	}
	if err != nil {
		return nil, err
	}
	then, err := p.resolve(path, nil)
	if err == nil && then == nil {
		err = p.dropped(path)
	}
	return then, err
}

// keepSkippedClosed gives back no member to a list that is the readers of a node which stays, and is not as it was.
func (g *revertGoal) keepSkippedClosed(ctx context.Context, c *Client) error {
	guarded := map[string]string{} // one such node, by the path of its list
	for _, path := range slices.Sorted(maps.Keys(g.stays)) {
		if now := g.now.find(path); now != nil && g.then[path] == nil && !g.unchanged[path] {
			guarded[listPath(now.ACL.Read)] = path
		}
	}
	for _, path := range g.paths {
		then, now := g.then[path], g.now.find(path)
		if !name.IsWithin(path, ListDir) || then == nil || then.Dir || now != nil && hasSameContents(then, now) {
			continue
		}
		var present File
		if now != nil && !now.Dir {
			var err error
			if present, err = c.Fetch(ctx, path); err != nil { // if it has changed again, the revert's guards will say so
				return err
			}
		}
		narrowed := *then
		narrowed.Data = withoutGains(then.Data, present.Data)
		switch {
		case narrowed.Data == then.Data:
		case guarded[path] == "": // mutant:H3-skipped
			g.widenedLists[path] = true
		default:
			narrowed.Size = len(narrowed.Data)
			narrowed.Checksum = present.Checksum // it is only ever compared with that
			if narrowed.Data != present.Data {
				narrowed.Checksum++
			}
			g.then[path] = &narrowed
			why := fmt.Sprintf("the members that it has lost since, who could read %s; to let them, revert this list by itself", guarded[path])
			g.skips = append(g.skips, RevertStep{Path: path, Detail: why})
		}
	}
	return nil
}

func listPath(list string) string { return ListDir + "/" + list }

// withoutGains returns an old list without those whom the present one does not admit.
func withoutGains(then, now string) string {
	present := pb.LinesOf(now)
	if pb.LinesOf(then)[Everyone] && !present[Everyone] {
		return now
	}
	var kept strings.Builder
	for line := range strings.Lines(then) {
		if member := strings.TrimSpace(line); member == "" || member[0] == '#' || present.Admits(member) {
			kept.WriteString(line)
		}
	}
	return kept.String()
}

// wouldOpenNewFile reports whether a tree has a file that another has changed since the plan, and that is read by a list which is to gain members.
func (r *Revert) wouldOpenNewFile(tree Tree, expected generations) bool {
	for path, f := range tree.All() {
		isAnothers := max(f.Generation, f.ACLGeneration) > r.seenAt && expected[path] != nodeGenerations{f.Generation, f.ACLGeneration}
		if isAnothers && r.widenedLists[listPath(f.ACL.Read)] {
			return true
		}
	}
	return false
}

// isHiddenByAnother reports whether a tree lacks a node that the revert's own writes cannot have hidden. The plan could read them all.
func (r *Revert) isHiddenByAnother(tree Tree, expected generations) bool {
	hasWrittenList := false
	for path, seen := range r.seen {
		hasWrittenList = hasWrittenList || name.IsWithin(path, ListDir) && expected[path] != seen
	}
	for path := range tree.unreadable {
		if expected[path] == r.seen[path] && (!r.existed[path] || !hasWrittenList) {
			return true
		}
	}
	return false
}

// checkOpensNothing looks again, just before lists gain members, for files that others have put under them.
func (c *Client) checkOpensNothing(ctx context.Context, plan *Revert, expected generations, opts []TreeOption) error {
	tree, err := c.ReadTree(ctx, plan.Path, append(slices.Clone(opts), WithoutContents())...)
	switch {
	case errors.Is(err, ErrPermission): // the caller is among those members
		return nil
	case err == nil && plan.isHiddenByAnother(tree, expected):
		return pb.Errorf(pb.Code_CONFLICT, "a list that is to gain members may guard a newer file, which the caller may not read")
	case err == nil && plan.wouldOpenNewFile(tree, expected):
		return pb.Errorf(pb.Code_CONFLICT, "a list that is to gain members guards a newer file")
	}
	return err
}
