package replica

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

var errQueueOverflowed = errors.New("the snapshot overflowed the link's queue, which the master's heartbeats share")

// A narrowLink is a router's queue, behind a TCP that sends more until a packet is lost.
type narrowLink struct {
	bytesPerSecond int
	queue          time.Duration
	emptyAt        time.Time
}

func (l *narrowLink) Write(p []byte) (int, error) {
	wait := max(time.Until(l.emptyAt), 0) + time.Duration(len(p))*time.Second/time.Duration(l.bytesPerSecond)
	if wait > l.queue {
		return 0, errQueueOverflowed
	}
	l.emptyAt = time.Now().Add(wait)
	return len(p), nil
}

// viewOfFiles returns a view of a store that holds so many records of 100 KB.
func viewOfFiles(t *testing.T, count int) *storage.View {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := expect.That(storage.OpenDir(t.TempDir(), storage.Identity{Cell: "cell", Replica: "r1"}, storage.Options{})).OK(t)
	check(dir.Format())
	store := expect.That(dir.OpenStore(0)).OK(t)
	var records []storage.Record
	for i := range count {
		records = append(records, storage.Record{Key: fmt.Append(nil, "file", i), Value: make([]byte, 100_000)})
	}
	check(store.Save(nil, 1, records))
	view := expect.That(store.View()).OK(t)
	t.Cleanup(func() { check(errors.Join(view.Close(), store.Close(), dir.Close())) })
	return view
}

// This shows the cause. A heartbeat that is dropped is resent too late, and the next master starts the snapshot again.
func TestKnownIssueSnapshotOverflowsANarrowLinksQueue(t *testing.T) {
	view := viewOfFiles(t, 15)
	synctest.Test(t, func(t *testing.T) {
		r := &Replica{ctx: t.Context(), inputs: newInputQueue(nil)}
		close(r.inputs.ended) // there is no loop to ask, so a snapshot that gets to its end gives errStopped
		link := &narrowLink{bytesPerSecond: 10_000_000 / 8, queue: 500 * time.Millisecond}
		knownbug.Expect(t, func() error {
			err := r.writeSnapshot(link, view)
			if errors.Is(err, errQueueOverflowed) {
				return err
			}
			if !errors.Is(err, errStopped) {
				t.Fatalf("sending the snapshot gives %v", err)
			}
			return nil
		})
	})
}
