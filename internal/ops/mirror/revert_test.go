package mirror_test

import (
	"fmt"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/mirror"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestARevertOfAPromotedCopyBringsBackNoFinishedItem(t *testing.T) {
	p := startPair(t)
	put := func() string {
		return expect.That(p.from.CreateSequential(p.ctx, root+"/q/item-", []byte("job"), bastion.Parents())).OK(t)
	}
	early := put()
	p.source.FailOver() // which takes its revisions above the destination's
	items := []string{early, put()}
	const timestamped = "/snap-01799609704123456789"
	p.commit(p.from, write(timestamped, "good"))
	p.start(p.runner())
	p.awaitEqual()
	expect.That(mirror.Promote(p.ctx, p.to, root, mirror.PromoteOptions{KeepSequential: true})).OK(t)
	then := expect.That(p.to.ReadTree(p.ctx, root)).OK(t).Revision
	p.commit(p.to, bastion.OpDelete(items[0]), bastion.OpDelete(items[1]))

	record := mirror.RecordPath(root)
	for _, change := range []bastion.Op{bastion.OpCheck(record), bastion.OpDelete(record), bastion.OpWrite(record, nil)} {
		p.commit(p.to, change, write(timestamped, "bad"))
		expect.That(p.to.Revert(p.ctx, expect.That(p.to.PlanRevert(p.ctx, root, then)).OK(t))).OK(t)
		for _, item := range items {
			expect.That(p.to.Fetch(p.ctx, item)).Fails(t, bastion.ErrNotFound)
		}
		expect.Equal(t, expect.That(p.to.Fetch(p.ctx, root+timestamped)).OK(t).Data, "good")
	}
}

func TestARevertBringsBackNoFinishedItemForACallerWhoCannotSeeTheRecord(t *testing.T) {
	p := startPair(t)
	put := func() string {
		return expect.That(p.from.CreateSequential(p.ctx, root+"/q/item-", []byte("job"), bastion.Parents())).OK(t)
	}
	early := put()
	p.source.FailOver()
	items := []string{early, put()}
	p.commit(p.to, bastion.OpSetACL("/", bastion.ACL{Write: bastion.Everyone}))
	p.start(p.runner())
	p.awaitEqual()
	expect.That(mirror.Promote(p.ctx, p.to, root, mirror.PromoteOptions{KeepSequential: true})).OK(t)
	own := fmt.Sprintf("/snap-%020d", p.commit(p.to, bastion.OpDelete(mirror.RecordPath(root))))
	then := p.commit(p.to, write(own, "good"))
	p.commit(p.to, bastion.OpDelete(items[0]), bastion.OpDelete(items[1]), write(own, "bad"))

	alice := p.destination.Dial(bastion.WithPrincipal("alice", false))
	expect.That(alice.Revert(p.ctx, expect.That(alice.PlanRevert(p.ctx, root, then)).OK(t))).OK(t)
	for _, item := range items {
		expect.That(p.to.Fetch(p.ctx, item)).Fails(t, bastion.ErrNotFound)
	}
	expect.Equal(t, expect.That(p.to.Fetch(p.ctx, root+own)).OK(t).Data, "good")
}
