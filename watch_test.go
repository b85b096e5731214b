package bastion_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/tallowmere/bastion"
)

func TestOnEventTellsOfThePresentTheLatestAndTheEnd(t *testing.T) {
	ctx, c, dir := dial(t)
	path := dir + "/f"
	changed(t, nil)(c.Write(ctx, path, []byte("first")))
	w, err := c.Watch(ctx, path)
	if err != nil {
		t.Fatal(err)
	}
	told, ended := make(chan string), make(chan error, 1)
	calls := 0 // unguarded, so that the race detector sees any two at once
	w.OnEvent(func(e bastion.Event, err error) {
		calls++
		if err != nil {
			ended <- err
			close(told)
			return
		}
		if f, err := c.Read(ctx, path); err != nil || f.Generation < e.Version {
			t.Errorf("after version %d a read gave %d, %v", e.Version, f.Generation, err)
		}
		told <- e.File.Data
	})
	await := func(want string) {
		for data := ""; data != want; {
			select {
			case data = <-told:
			case <-ctx.Done():
				t.Fatalf("it was never told of %q", want)
			}
		}
	}
	await("first")
	for _, data := range []string{"a", "b", "c", "d", "e", "last"} { // while the handler is blocked
		changed(t, nil)(c.Write(ctx, path, []byte(data)))
	}
	await("last")
	w.Close()
	if data, more := <-told; more {
		t.Fatalf("it was told of %q after the last", data)
	}
	if err := <-ended; !errors.Is(err, bastion.ErrClosed) || calls < 3 {
		t.Errorf("it ended with %v, after %d calls", err, calls)
	}
}

func TestWatchAllWatchesEveryPathOrNone(t *testing.T) {
	ctx, c, dir := dial(t)
	var paths []string
	for i := range 100 { // more than go at once
		paths = append(paths, fmt.Sprint(dir, "/", i))
	}
	changed(t, nil)(c.Write(ctx, paths[70], []byte("before")))
	watchers, err := c.WatchAll(ctx, paths...)
	is(t, err, nil)
	equal(t, len(watchers), len(paths))
	for i, w := range watchers {
		e := <-w.Events()
		equal(t, e.Path, paths[i])
		equal(t, e.Exists, i == 70)
	}
	changed(t, nil)(c.Write(ctx, paths[99], []byte("after")))
	equal(t, (<-watchers[99].Events()).File.Data, "after")

	changed(t, nil)(c.SetACL(ctx, paths[70], bastion.ACL{}))
	outsider, err := bastion.Dial(ctx, os.Getenv("BASTION_CELL"), bastion.WithPrincipal("outsider", false))
	is(t, err, nil)
	defer outsider.Close()
	watchers, err = outsider.WatchAll(ctx, paths...)
	is(t, err, bastion.ErrPermission)
	equal(t, len(watchers), 0)
	is(t, errOf(c.WatchAll(ctx, paths[0], "relative")), bastion.ErrInvalid)
}
