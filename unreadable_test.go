package bastion_test

import (
	"math/rand/v2"
	"path"
	"testing"

	"github.com/tallowmere/bastion"
)

func TestTreesAndMirrorsCountWhatIsUnreadableAtTheirRevision(t *testing.T) {
	ctx, admin, dir := dial(t)
	changed(t, nil)(admin.SetACL(ctx, dir, bastion.ACL{Read: "*"}))
	alice := dialAs(ctx, t, "alice")
	mirror, err := alice.Mirror(ctx, dir)
	is(t, err, nil)
	defer mirror.Close()
	r := rand.New(rand.NewPCG(1, 1))
	pick := func(from ...string) string { return from[r.IntN(len(from))] }
	for range 300 {
		at := dir + pick("/a", "/d", "/d/a", "/d/b", "/d/e", "/d/e/a")
		closing := bastion.OpSetACL(at, bastion.ACL{Read: pick("*", "*", "", "nobody")})
		making := bastion.OpWrite(at, nil, bastion.Parents())
		_, _ = admin.Commit(ctx, [][]bastion.Op{{making}, {making, closing}, {closing}, {bastion.OpDelete(at)}}[r.IntN(4)]...) // many cannot be done
		whole, err := admin.ReadTree(ctx, dir)
		is(t, err, nil)
		check := func(tree bastion.Tree) {
			want := 0
			for at := range whole.All() {
				_, isShown := tree.Get(at)
				_, isListed := tree.Get(path.Dir(at))
				equal(t, tree.IsUnreadable(at), isListed && !isShown)
				if isListed && !isShown {
					want++
				}
			}
			equal(t, tree.Unreadable, want)
		}
		tree, err := alice.ReadTree(ctx, dir)
		is(t, err, nil)
		check(tree)
		is(t, mirror.View(ctx, check), nil)
	}
}
