package history_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/replica"
)

// A modelNode is all that a revert restores of a node.
type modelNode struct {
	dir  bool
	data string
	acl  bastion.ACL
}

// A model has every node of a cell, by path.
type model map[string]modelNode

var principals = []string{"alice", "bob", "carol"}

func (c *cell) model() model {
	c.t.Helper()
	tree, err := c.root.ReadTree(c.ctx, "/")
	is(c.t, err, nil)
	m := model{}
	for at, f := range tree.All() {
		m[at] = modelNode{f.Dir, f.Data, f.ACL}
	}
	return m
}

// shows reports whether a principal can read a node, and finds some contents there.
func (m model) shows(principal, at string, n modelNode) bool {
	found, exists := m[at]
	members := strings.Fields(m["/acl/"+found.acl.Read].data)
	return exists && found.dir == n.dir && found.data == n.data && (found.acl.Read == bastion.Everyone || slices.Contains(members, principal))
}

// randomModel returns a cell with a few hundred nodes in /t. Unless it is for an administrator, alice may read them all, and the lists are fixed.
func randomModel(dice *rand.Rand, isForAdministrator bool) model {
	pick := func(from ...string) string { return from[dice.IntN(len(from))] }
	m := model{"/": {dir: true}, "/acl": {dir: true}, "/acl/a": {data: "alice"}, "/acl/ab": {data: "alice\nbob"}, "/acl/b": {data: "bob"}}
	readers, others := []string{"a", "ab", "*"}, []string{"a", "a", "a", "a", "a", "ab", "ab", "ab", "*", "b", ""}
	if isForAdministrator {
		readers = others
		for _, list := range []string{"/acl/a", "/acl/ab", "/acl/b"} {
			m[list] = modelNode{data: pick(principals...) + "\n" + pick(principals...)}
		}
		delete(m, pick("/acl/b", "", ""))
	}
	var grow func(at string, acl bastion.ACL, depth int)
	grow = func(at string, acl bastion.ACL, depth int) {
		isDir := depth == 0 || depth < 3 && strings.Contains(path.Base(at), "d") && dice.IntN(8) > 0
		if depth == 0 || isDir && dice.IntN(3) == 0 || dice.IntN(300) == 0 {
			acl = bastion.ACL{Read: pick(readers...), Write: pick(others...), Change: pick(others...)}
		}
		if !isDir {
			m[at] = modelNode{data: pick("", "x", fmt.Sprint(dice.Int())), acl: acl}
			return
		}
		m[at] = modelNode{dir: true, acl: acl}
		for _, child := range []string{"/d", "/d-d", "/x-14280218043025212470"} {
			if dice.IntN(4) > 0 {
				grow(at+child, acl, depth+1)
			}
		}
		for i := range dice.IntN(90) {
			grow(fmt.Sprint(at, "/f", i), acl, depth+1)
		}
	}
	grow("/t", bastion.ACL{}, 0)
	return m
}

// become makes the cell like a model, and returns a revision at which it is.
func (c *cell) become(want model) uint64 {
	c.t.Helper()
	have := c.model()
	var ops []bastion.Op
	for _, at := range slices.Backward(slices.Sorted(maps.Keys(have))) {
		if n, ok := want[at]; !ok || n.dir != have[at].dir {
			ops = append(ops, bastion.OpDelete(at))
		}
	}
	for _, at := range slices.Sorted(maps.Keys(want)) {
		n := want[at]
		switch old, ok := have[at]; {
		case ok && old == n:
		case n.dir:
			ops = append(ops, bastion.OpMkdir(at, bastion.Parents()), bastion.OpSetACL(at, n.acl))
		default:
			ops = append(ops, write(at, n.data), bastion.OpSetACL(at, n.acl))
		}
	}
	for some := range slices.Chunk(ops, 128) {
		c.do(some...)
	}
	return c.do(bastion.OpSetACL("/", bastion.ACL{}))
}

func TestARevertLeavesThePastStateOrChangesNothingAndOpensNothingOnTheWay(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	alice := c.as("alice")
	outcomes := map[string]int{}
	for seed := range uint64(60) {
		dice := rand.New(rand.NewPCG(seed, 0))
		caller, root := alice, "/t"
		if seed%3 == 0 {
			caller, root = c.root, "/"
		}
		then, now := randomModel(dice, caller == c.root), randomModel(dice, caller == c.root)
		to := c.become(then)
		c.become(now)
		plan, err := caller.PlanRevert(c.ctx, root, to)
		if is(t, err, nil); !maps.Equal(c.model(), now) {
			t.Fatalf("seed %d: the plan has changed something", seed)
		}
		_, err = caller.Revert(c.ctx, plan, bastion.WithProgress(func(int) {
			m := c.model()
			for at, n := range m {
				for _, principal := range principals {
					if m.shows(principal, at, n) && !then.shows(principal, at, n) && !now.shows(principal, at, n) {
						t.Fatalf("seed %d: on the way %s may read %s", seed, principal, at)
					}
				}
			}
		}))
		switch got := c.model(); {
		case err == nil && maps.Equal(got, then):
			outcomes[fmt.Sprint("reverted ", root, " ", plan.Transactions() > 1)]++
		case errors.Is(err, bastion.ErrPermission) && caller == alice && maps.Equal(got, now):
			outcomes["refused"]++
		default:
			t.Fatalf("seed %d: it gave %v, and left neither the past nor the present", seed, err)
		}
	}
	if t.Log(outcomes); min(outcomes["reverted / true"], outcomes["reverted /t true"], outcomes["refused"]) < 5 {
		t.Errorf("too few cases of some kind: %v", outcomes)
	}
}
