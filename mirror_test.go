package bastion_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/tallowmere/bastion"
)

func TestAMirrorIsNeverOutOfDate(t *testing.T) {
	ctx, c, dir := dial(t)
	m, err := c.Mirror(ctx, dir)
	is(t, err, nil)
	var writers sync.WaitGroup
	for w := range 4 {
		writers.Go(func() {
			path := fmt.Sprint(dir, "/", w)
			for range 10 {
				written, err := c.Write(ctx, path, make([]byte, 140<<10)) // a page has room for only one
				if err == nil {
					err = m.View(ctx, func(tree bastion.Tree) {
						if f, _ := tree.Get(path); f.Generation != written {
							t.Errorf("%s is at %d, after a write at %d", path, f.Generation, written)
						}
					})
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()

	m.LosePlace()
	changed(t, nil)(c.Delete(ctx, dir+"/0"))
	is(t, m.View(ctx, func(tree bastion.Tree) { equal(t, tree.Len(), 4) }), nil)
	m.Close()
	is(t, m.View(ctx, nil), bastion.ErrClosed)
}
