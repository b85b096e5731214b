package bastion

// A revert must know which lists admit its caller, who may be unable to read them. So it has the
// cell judge a transaction that ends with a guard which cannot hold. Rights are tested before guards.

import (
	"context"
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// unknownACL stands for one that the caller may not read. No list can have these names.
var unknownACL = ACL{Read: "/read", Write: "/write", Change: "/change"}

func isUnknownList(list string) bool { return strings.HasPrefix(list, "/") }

// revertRights finds out what the caller of a revert may do. It asks the cell no more than it is asked.
type revertRights struct {
	ctx      context.Context
	client   *Client
	goal     *revertGoal
	outerACL ACL // that a new root would inherit

	admitted map[string]bool // by the names of lists
	hasAsked bool            // who the caller is
	tenant   string          // its principal, unless it is an administrator
	err      error           // once it is set, every answer is void
}

func newRevertRights(ctx context.Context, c *Client, goal *revertGoal) *revertRights {
	return &revertRights{ctx: ctx, client: c, goal: goal, admitted: map[string]bool{Everyone: true}}
}

func (r *revertRights) isAdministrator() bool {
	if r.hasAsked {
		return r.tenant == ""
	}
	r.hasAsked = true
	if _, r.err = r.client.Usage(r.ctx, Everyone); errors.Is(r.err, ErrPermission) {
		var own []Usage
		if own, r.err = r.client.Usage(r.ctx, ""); len(own) == 1 {
			r.tenant = own[0].Principal
		}
	}
	return r.tenant == ""
}

// admits reports whether a list has the caller. The list is one that the node at a path has, or is to
// have. If the caller may not give it to that node, the answer may be false for that reason.
func (r *revertRights) admits(list, path string) bool {
	if admits, isKnown := r.admitted[list]; isKnown {
		return admits
	}
	node, acl, ops := r.nodeToTry(path)
	if now := r.goal.now.find(path); now != nil && list == now.ACL.Write { // it may be about to make way for another kind of node
		node, acl, ops = path, now.ACL, nil
	}
	if list == acl.Read && ops == nil || r.isAdministrator() || r.err != nil { // the caller has read all the nodes
		return true
	}
	never := ifInstance(math.MaxUint64)
	switch {
	case list == "":
		return false
	case list == acl.Write:
		ops = append(ops, OpWrite(node, nil, never))
	case list == acl.Change:
		ops = append(ops, OpSetACL(node, ACL{}, never))
	case list == acl.Read:
		ops = append(ops, OpCheck(node, never))
	case r.admits(acl.Change, path):
		ops = append(ops, OpSetACL(node, ACL{Read: list}), OpCheck(node, never))
	default:
		return false
	}
	_, err := r.client.commitWithinQuota(r.ctx, ops)
	if !errors.Is(err, ErrGone) && !errors.Is(err, ErrPermission) {
		r.err = explainRevert(err, 0, 0)
	}
	r.goal.reportProgress()
	r.admitted[list] = errors.Is(err, ErrGone)
	return r.admitted[list]
}

// nodeToTry returns the node whose present ACL rules the first change at a path. If the root must be made, so must the steps that it returns.
func (r *revertRights) nodeToTry(path string) (node string, _ ACL, first []Op) {
	g := r.goal
	for ; g.then[path] != nil && g.isNew(path); path, _ = name.Split(path) {
		if path != g.root {
			continue
		}
		if g.now.Len() == 0 {
			return path, r.outerACL, []Op{OpMkdir(path)}
		}
		dir, _ := name.Split(path) // a sibling inherits as the root will, and nothing need be deleted for it
		sibling := strings.TrimSuffix(dir, "/") + "/" + rand.Text()[:8]
		return sibling, r.outerACL, []Op{OpMkdir(sibling)}
	}
	return path, g.now.find(path).ACL, nil
}

// refusal returns nil if the caller has some rights, and keeps them while some lists change.
func (r *revertRights) refusal(needs []neededRight, lists []changedList) error {
	for _, n := range needs {
		if !r.admits(n.list, n.path) {
			return pb.Errorf(pb.Code_PERMISSION, "the revert must %s %s, which %s may not, so nothing was done; see 'bastion acl --help'", n.verb, n.path, r.tenant)
		}
	}
	for _, l := range lists {
		dropsCaller := !r.isAdministrator() && pb.LinesOf(l.now).Admits(r.tenant) && !pb.LinesOf(l.then).Admits(r.tenant)
		if dropsCaller && r.goal.usesList(strings.TrimPrefix(l.path, ListDir+"/")) {
			return pb.Errorf(pb.Code_PERMISSION, "the revert would drop %s from %s before it had finished, so nothing was done; revert the other paths first", r.tenant, l.path)
		}
	}
	return nil
}

// usesList reports whether any node names a list, then or now.
func (g *revertGoal) usesList(list string) bool {
	names := func(f *File) bool {
		return f != nil && (f.ACL.Read == list || f.ACL.Write == list || f.ACL.Change == list)
	}
	return slices.ContainsFunc(g.paths, func(path string) bool { return names(g.then[path]) || names(g.now.find(path)) })
}
