package bastion_test

import (
	"errors"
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
