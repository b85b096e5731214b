package replica

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/test/expect"
)

var errQueueOverflowed = errors.New("the snapshot overflowed the link's queue, which the master's heartbeats share")

// A narrowLink is a router's queue, behind a TCP that sends more until a packet is lost. A receiver at its far end acknowledges each Write.
type narrowLink struct {
	bytesPerSecond   int
	queue, roundTrip time.Duration
	emptyAt          time.Time
	greeting         []byte
	acksAt           []time.Time
}

func (l *narrowLink) Write(p []byte) (int, error) {
	wait := max(time.Until(l.emptyAt), 0) + time.Duration(len(p))*time.Second/time.Duration(l.bytesPerSecond)
	if wait > l.queue {
		return 0, errQueueOverflowed
	}
	l.emptyAt = time.Now().Add(wait)
	l.acksAt = append(l.acksAt, l.emptyAt.Add(l.roundTrip))
	return len(p), nil
}

func (l *narrowLink) Read(p []byte) (int, error) {
	if n := copy(p, l.greeting); n > 0 {
		l.greeting = l.greeting[n:]
		return n, nil
	}
	time.Sleep(time.Until(l.acksAt[0]))
	l.acksAt, p[0] = l.acksAt[1:], snapshotTaken
	return 1, nil
}

func (l *narrowLink) Close() error { return nil }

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

// A heartbeat that is dropped is resent too late, and the next master starts the snapshot again.
func TestSnapshotFillsANarrowLinkButNotItsQueue(t *testing.T) {
	for _, c := range []struct {
		files int
		link  narrowLink
	}{
		{15, narrowLink{bytesPerSecond: 10_000_000 / 8, queue: 200 * time.Millisecond}},
		{15, narrowLink{bytesPerSecond: 1_000_000 / 8, queue: 500 * time.Millisecond}},
		{150, narrowLink{bytesPerSecond: 10_000_000 / 8, queue: 200 * time.Millisecond, roundTrip: 80 * time.Millisecond}},
	} {
		view := viewOfFiles(t, c.files)
		synctest.Test(t, func(t *testing.T) {
			r := &Replica{ctx: t.Context(), inputs: newInputQueue(nil)}
			close(r.inputs.ended) // there is no loop to ask, so a snapshot that gets to its end gives errStopped
			c.link.greeting = append([]byte{snapshotAccepted}, make([]byte, 8)...)
			began := time.Now()
			err := r.sendInSegments(t.Context(), &c.link, view, func() (io.ReadWriteCloser, error) { return nil, errQueueOverflowed })
			least := time.Duration(c.files*100_000) * time.Second / time.Duration(c.link.bytesPerSecond)
			if took := time.Since(began); !errors.Is(err, errStopped) || took > least*5/4 {
				t.Errorf("at %d bytes a second, sending gives %v after %v, and the link needs %v", c.link.bytesPerSecond, err, took, least)
			}
		})
	}
}
