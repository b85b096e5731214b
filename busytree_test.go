package bastion_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/pb"
)

// readDisturbedTree has a tenant read a subtree of a few pages, which an administrator changes after each page.
// It fails if that takes several times as many pages as there are files.
func readDisturbedTree(t *testing.T, disturb func(ctx context.Context, admin *bastion.Client, page int)) error {
	const files, enough = 3, 15
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Minute))
	ctx, admin := cell.Context(), cell.Dial()
	changed(t, nil)(admin.Mkdir(ctx, "/d"))
	changed(t, nil)(admin.SetACL(ctx, "/d", bastion.ACL{Read: bastion.Everyone}))
	for i := range files {
		changed(t, nil)(admin.Write(ctx, fmt.Sprint("/d/", i), mostOfAPage()))
	}
	reading, giveUp := context.WithCancel(ctx)
	defer giveUp()
	pages := 0
	_, err := cell.Dial(bastion.WithPrincipal("alice", false)).ReadTree(reading, "/d", bastion.WithProgress(func(int) {
		pages++
		disturb(ctx, admin, pages)
		if pages >= enough {
			giveUp()
		}
	}))
	if pages >= enough {
		return fmt.Errorf("%d files were not read in %d pages", files, pages)
	}
	is(t, err, nil)
	return nil
}

func mostOfAPage() []byte { return make([]byte, pb.FeedPageBytes*3/5) }

func TestTheReadingOfABusySubtreeEnds(t *testing.T) {
	t.Parallel()
	is(t, readDisturbedTree(t, func(ctx context.Context, admin *bastion.Client, _ int) {
		for range 2 {
			changed(t, nil)(admin.Write(ctx, "/d/0", mostOfAPage()))
		}
	}), nil)
}

func TestTheReadingOfASubtreeEndsThoughDirectoriesKeepBeingClosed(t *testing.T) {
	t.Parallel()
	is(t, readDisturbedTree(t, func(ctx context.Context, admin *bastion.Client, page int) {
		private := fmt.Sprint("/d/private-", page)
		changed(t, nil)(admin.Write(ctx, private+"/f", nil, bastion.Parents()))
		changed(t, nil)(admin.SetACL(ctx, private, bastion.ACL{}))
	}), nil)
}
