package bastion_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/tallowmere/bastion"
)

// fillPages gives a directory three pages of children, of which the first is called "a-token".
func fillPages(t *testing.T, ctx context.Context, c *bastion.Client, dir string) (names []string) {
	names = []string{"a-token"}
	for i := range 2100 {
		names = append(names, fmt.Sprintf("m%0254d", i))
	}
	for some := range slices.Chunk(names, 128) {
		var ops []bastion.Op
		for _, name := range some {
			ops = append(ops, bastion.OpCreate(dir+"/"+name, nil))
		}
		changed(t, nil)(c.Commit(ctx, ops...))
	}
	return names
}

func TestEntriesAreOneMomentsView(t *testing.T) {
	ctx, c, dir := dial(t)
	want := fillPages(t, ctx, c, dir)
	var got []string
	for e, err := range c.Entries(ctx, dir) {
		is(t, err, nil)
		if got == nil {
			changed(t, nil)(c.Commit(ctx, bastion.OpDelete(dir+"/a-token"), bastion.OpCreate(dir+"/z-token", nil)))
		}
		got = append(got, e.Name)
	}
	equal(t, slices.Equal(got, want), true)
}
