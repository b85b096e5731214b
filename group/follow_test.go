package group_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/group"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func without(all, some []string) (rest []string) {
	for _, address := range all {
		if _, found := slices.BinarySearch(some, address); !found {
			rest = append(rest, address)
		}
	}
	return rest
}

func TestChangesAndFollowAgreeWithMembersOfALargeGroup(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, c, r := cell.Context(), cell.Dial(), rand.New(rand.NewPCG(1, 1))
	for batch := range 12 { // two pages
		var ops []bastion.Op
		for i := range 100 {
			ops = append(ops, bastion.OpCreate(fmt.Sprint(dir, "/", strings.Repeat("m", 240), batch*100+i, "@1"), nil, bastion.Ephemeral(), bastion.Parents()))
		}
		expect.That(cell.Dial().Commit(ctx, ops...)).OK(t)
	}
	changes, follow := expect.Pull(t, group.Changes(ctx, cell.Dial(), dir)), expect.Pull(t, group.Follow(ctx, cell.Dial(), dir))

	// An address may have two files, sort otherwise than its file, or hold the separator.
	files := []string{"a:1@1", "a:1@2", "a:10@1", "a:1@1@1", "z:1@1", "z:2@1"}
	exists := map[string]bool{}
	var last []string
	for range 40 {
		members := expect.That(group.Members(ctx, c, dir)).OK(t)
		if !slices.Equal(members, last) {
			expect.Equal(t, changes().OK(t), group.Change{Joined: without(members, last), Left: without(last, members)})
			expect.Equal(t, follow().OK(t), members)
		}
		last = members
		var ops []bastion.Op
		for _, i := range r.Perm(len(files))[:1+r.IntN(4)] {
			path := dir + "/" + files[i]
			if exists[path] {
				ops = append(ops, bastion.OpDelete(path))
			}
			exists[path] = !exists[path] || r.IntN(3) == 0
			if exists[path] && r.IntN(4) == 0 {
				ops = append(ops, bastion.OpCreate(path, nil))
			} else if exists[path] {
				ops = append(ops, bastion.OpCreate(path, nil, bastion.Ephemeral()))
			}
		}
		expect.That(c.Commit(ctx, ops...)).OK(t)
	}
}
