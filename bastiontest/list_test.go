package bastiontest_test

import (
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestListWithAByteOrderMarkReadsLikeACleanOne(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, admin := cell.Context(), cell.Dial()
	expect.That(admin.Write(ctx, "/acl/team", []byte("\ufeffann\n\ufeffbob\n"), bastion.Parents())).OK(t) // two such files, joined
	expect.That(admin.Write(ctx, "/file", []byte("\ufeffnot a list"))).OK(t)
	expect.That(admin.SetACL(ctx, "/file", bastion.ACL{Read: "team"})).OK(t)
	expect.That(cell.Dial(bastion.WithPrincipal("bob", false)).Read(ctx, "/file")).OK(t)
	expect.That(cell.Dial(bastion.WithPrincipal("ann", false)).Read(ctx, "/file")).OK(t)
}
