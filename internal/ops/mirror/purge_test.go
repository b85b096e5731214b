package mirror_test

import (
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestASecretCanBePurgedInBothCellsWhileTheMirrorRuns(t *testing.T) {
	p := startPair(t)
	p.start(p.runner())
	p.commit(p.from, write("/key", "hunter2"))
	p.awaitEqual()
	leaked := map[*bastion.Client]uint64{}
	for _, c := range []*bastion.Client{p.from, p.to} {
		leaked[c] = expect.That(c.ReadTree(p.ctx, root+"/key")).OK(t).Revision
	}
	p.commit(p.from, write("/key", "rotated"))
	p.awaitEqual()
	for c, revision := range leaked {
		secret := expect.That(c.ReadAt(p.ctx, root+"/key", revision)).OK(t)
		expect.That(c.Purge(p.ctx, root+"/key")).OK(t)
		_, err := c.ReadAt(p.ctx, root+"/key", revision)
		expect.Is(t, err, bastion.ErrMissed)
		_, err = c.Follow(root, secret.Generation-1).Next(p.ctx)
		expect.Is(t, err, bastion.ErrMissed)
	}
	p.commit(p.from, write("/key", "again"))
	p.awaitEqual()
}
