package history_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/replica"
)

func randomStep(dice *rand.Rand) bastion.Op {
	path := "/t"
	for range dice.IntN(4) {
		path += fmt.Sprint("/", dice.IntN(3))
	}
	switch dice.IntN(7) {
	case 0:
		return bastion.OpMkdir(path, bastion.Parents())
	case 1:
		return readers(path, fmt.Sprint("list", dice.IntN(3)))
	case 2, 3, 4:
		return bastion.OpDelete(path)
	}
	return write(path+fmt.Sprint("/", dice.IntN(3)), strings.Repeat(fmt.Sprint(dice.IntN(3)), dice.IntN(3)*400))
}

func TestEveryRevisionCanBeReadAndRevertedTo(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	dice := rand.New(rand.NewPCG(1, 0))
	type moment struct {
		tree      bastion.Tree
		described string
	}
	var moments []moment
	paths := map[string]bool{}
	for len(moments) < 150 {
		ops := make([]bastion.Op, 1+dice.IntN(3))
		for i := range ops {
			ops[i] = randomStep(dice)
		}
		if _, err := c.root.Commit(c.ctx, ops...); err != nil {
			continue
		}
		tree, err := c.root.ReadTree(c.ctx, "/t")
		is(t, err, nil)
		moments = append(moments, moment{tree, c.describe("/t")})
		for path := range tree.All() {
			paths[path] = true
		}
	}
	for range 12 {
		then := moments[dice.IntN(len(moments))]
		for path := range paths {
			want, existed := then.tree.Get(path)
			got, err := c.root.ReadAt(c.ctx, path, then.tree.Revision)
			if !existed && !errors.Is(err, bastion.ErrNotFound) || want.Dir && !errors.Is(err, bastion.ErrIsDir) || existed && !want.Dir && (err != nil || got != want) {
				t.Fatalf("%s at %d is %+v, %v; want %+v", path, then.tree.Revision, got, err, want)
			}
		}
		c.revert("/t", then.tree.Revision)
		if got := c.describe("/t"); got != then.described {
			t.Fatalf("reverted to\n%s\nwant\n%s", got, then.described)
		}
	}
}

func TestARevertIsOneNewWriteThatIsPreviewedAndFailsIfTheFilesChange(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	good := c.do(write("/c/a", "a"), write("/c/b", "b"), write("/c/same", "same"))
	bad := c.do(write("/c/a", "bad"), bastion.OpDelete("/c/b"), write("/c/new", "bad"))
	pushed := c.describe("/c")
	plan := c.plan("/c", good)
	var steps []string
	for _, step := range plan.Steps {
		steps = append(steps, fmt.Sprint(step.Kind, " ", step.Path))
	}
	if got := strings.Join(steps, ", "); got != "delete /c/new, put /c/a, put /c/b" || plan.Transactions() != 1 || c.describe("/c") != pushed {
		t.Fatalf("the plan is %q, in %d transactions", got, plan.Transactions())
	}
	for _, meanwhile := range []bastion.Op{write("/c/a", "x"), write("/c/same", "x"), write("/c/another", "x"), write("/c/b", "x"), readers("/c", "x")} {
		c.do(meanwhile)
		changed := c.describe("/c")
		_, err := c.root.Revert(c.ctx, plan)
		if is(t, err, bastion.ErrConflict); c.describe("/c") != changed {
			t.Fatal("a revert that failed has changed something")
		}
		plan = c.plan("/c", good)
	}
	reverted := c.revert("/c", good)
	for _, path := range []string{"/c/a", "/c/b", "/c/same"} {
		if f, err := c.root.Fetch(c.ctx, path); err != nil || f.Generation != reverted || reverted <= bad || f.Data != path[3:] {
			t.Errorf("%s is %+v, %v after revision %d", path, f, err, reverted)
		}
	}
	if again := c.revert("/c", good); again != 0 {
		t.Errorf("a second revert wrote at %d", again)
	}
	if c.revert("/c", bad); c.describe("/c") != pushed {
		t.Error("the revert could not be reverted")
	}
	for _, neverIssued := range []uint64{good / 10, good * 2} {
		_, err := c.root.PlanRevert(c.ctx, "/c", neverIssued)
		is(t, err, bastion.ErrMissed)
	}
}

func TestALargeRevertTakesSeveralTransactionsAndGoesOnAfterAQuotaStopsIt(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	c.do(bastion.OpMkdir("/big"), readers("/big", bastion.Everyone))
	var good uint64
	var deletions []bastion.Op
	for i := range 300 {
		path := fmt.Sprintf("/big/%d/f%d", i%7, i)
		good = c.do(write(path, strings.Repeat(path, 1+i%50*i%20000)))
		deletions = append(deletions, bastion.OpDelete(path))
	}
	want := c.describe("/big")
	for i := 0; i < len(deletions); i += 100 {
		c.do(deletions[i : i+100]...)
	}
	alice := c.as("alice")
	for _, step := range []struct {
		files uint64
		err   error
	}{{100, bastion.ErrLimit}, {300, nil}} {
		is(t, c.root.SetQuota(c.ctx, "alice", bastion.Quota{Files: step.files}), nil)
		plan, err := alice.PlanRevert(c.ctx, "/big", good)
		if is(t, err, nil); plan.Transactions() < 3 {
			t.Errorf("%d transactions", plan.Transactions())
		}
		_, err = alice.Revert(c.ctx, plan)
		is(t, err, step.err)
	}
	if c.describe("/big") != want {
		t.Error("it is not as it was")
	}
}

func TestARevertBringsBackNoEphemeralFileOrQueueItemAndRemovesNone(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	done, err := c.root.CreateSequential(c.ctx, "/s/queue/item-", []byte("done"), bastion.Parents())
	is(t, err, nil)
	good := c.do(write("/s/config", "good"), write("/s/leader", "old", bastion.Ephemeral()))
	c.do(bastion.OpDelete(done), bastion.OpDelete("/s/leader"), write("/s/config", "bad"), write("/s/members/new", "", bastion.Ephemeral()))
	waiting, err := c.root.CreateSequential(c.ctx, "/s/queue/item-", []byte("waiting"))
	is(t, err, nil)
	plan := c.plan("/s", good)
	c.do(write("/s/members/newer", "", bastion.Ephemeral()))
	_, err = c.root.Revert(c.ctx, plan)
	is(t, err, nil)
	for path, want := range map[string]error{done: bastion.ErrNotFound, "/s/leader": bastion.ErrNotFound, waiting: nil, "/s/members/new": nil} {
		_, err := c.root.Fetch(c.ctx, path)
		is(t, err, want)
	}
	if f, _ := c.root.Fetch(c.ctx, "/s/config"); f.Data != "good" {
		t.Errorf("the config is %q", f.Data)
	}
	c.wantAt(c.root, "/s/leader", good, "old")
}

func TestNothingIsGuessedAcrossWhatWasTrimmed(t *testing.T) {
	c := startCell(t, 1, replica.Config{HistoryMiB: 4})
	value := func(i int) string { return strings.Repeat(fmt.Sprintf("%04d", i), 8<<10) }
	good := c.do(write("/quiet/f", "good"), write("/busy/f", value(0)), write("/emptied/gone", value(0)))
	c.do(write("/quiet/f", "bad"))
	isKept := func(path string) bool {
		f, err := c.root.ReadAt(c.ctx, path, good)
		if err != nil {
			is(t, err, bastion.ErrMissed)
		} else if f.Data != value(0) {
			t.Fatalf("%s is given as %.40q", path, f.Data)
		}
		return err == nil
	}
	// A file of the history is rewritten only if that frees much of it, so an old event may outlast a flood.
	for floods := 0; floods < 4 && (isKept("/busy/f") || isKept("/emptied/gone")); floods++ {
		for i := range 100 {
			c.do(write("/emptied/gone", value(i)))
		}
		c.do(bastion.OpDelete("/emptied/gone"))
		var last uint64
		for i := 1; i <= 400; i++ {
			last = c.do(write("/busy/f", value(i)), write(fmt.Sprint("/busy/", i%4), value(i)))
		}
		c.do(write("/busy/f", "v"))
		c.wantAt(c.root, "/busy/f", last, value(400))
	}
	c.refusesAt(c.root, "/busy/f", good, bastion.ErrMissed)
	c.refusesAt(c.root, "/emptied/gone", good, bastion.ErrMissed)
	for _, path := range []string{"/busy", "/emptied"} {
		_, err := c.root.PlanRevert(c.ctx, path, good)
		is(t, err, bastion.ErrMissed)
	}
	if !slices.ContainsFunc(c.records(c.root, "/busy/f"), func(r bastion.Record) bool { return r.Kind == bastion.RecordGap }) {
		t.Error("the busy file's history shows no gap")
	}
	c.wantHistory(c.root, "/quiet", "root mkdir /quiet", "root put /quiet/f", "root put /quiet/f")
	c.revert("/quiet", good)
	c.wantAt(c.root, "/quiet/f", c.do(write("/other", "")), "good")
}
