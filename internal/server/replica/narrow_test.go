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
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

var errQueueOverflowed = errors.New("the snapshot overflowed the link's queue, which the master's heartbeats share")

// A narrowLink is a router's queue, behind a TCP that sends more until a packet is lost. A receiver at its far end acknowledges each Write.
type narrowLink struct {
	bytesPerSecond   int
	queue, roundTrip time.Duration
	rivalDelay       time.Duration // for which other traffic keeps each Write waiting, from rivalAt on
	rivalAt          time.Time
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
	ackAt := l.emptyAt.Add(l.roundTrip)
	if time.Now().After(l.rivalAt) {
		ackAt = ackAt.Add(l.rivalDelay)
	}
	l.acksAt = append(l.acksAt, ackAt)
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
		c.link.wantToCarry(t, c.files, 1.25)
	}
}

// The link's speed here is the share that TCP would get.
func TestSnapshotIsNotStarvedByAConnectionThatFillsTheQueue(t *testing.T) {
	link := narrowLink{bytesPerSecond: 10_000_000 / 8, queue: time.Hour, rivalDelay: 400 * time.Millisecond}
	link.wantToCarry(t, 150, 1.5)
}

// wantToCarry sends a snapshot of so many files, which may take some times as long as the link needs.
func (l *narrowLink) wantToCarry(t *testing.T, files int, times float64) {
	view := viewOfFiles(t, files)
	synctest.Test(t, func(t *testing.T) {
		r := &Replica{ctx: t.Context(), inputs: newInputQueue(nil)}
		close(r.inputs.ended) // there is no loop to ask, so a snapshot that gets to its end gives errStopped
		began := time.Now()
		l.greeting, l.rivalAt = append([]byte{snapshotAccepted}, make([]byte, 8)...), began.Add(3*time.Second)
		err := r.sendInSegments(t.Context(), l, view, func() (io.ReadWriteCloser, error) { return nil, errQueueOverflowed })
		time.Sleep(time.Until(l.emptyAt))
		least := float64(files*100_000) / float64(l.bytesPerSecond)
		if took := time.Since(began).Seconds(); !errors.Is(err, errStopped) || took > least*times {
			t.Errorf("at %d bytes a second, sending gives %v after %.1f s, and the link needs %.1f", l.bytesPerSecond, err, took, least)
		}
	})
}

// Others' messages have backed up behind the snapshot for a moment, so its probe takes the queue to be theirs.
func TestKnownIssueOneLateProbeLetsASnapshotFillANarrowLinksQueue(t *testing.T) {
	view := viewOfFiles(t, 60)
	synctest.Test(t, func(t *testing.T) {
		r := &Replica{ctx: t.Context(), inputs: newInputQueue(nil)}
		close(r.inputs.ended)
		link := &narrowLink{bytesPerSecond: 1_500_000 / 8, queue: time.Second, emptyAt: time.Now().Add(crowdedDelay)}
		link.greeting = append([]byte{snapshotAccepted}, make([]byte, 8)...)
		err := r.sendInSegments(t.Context(), link, view, func() (io.ReadWriteCloser, error) { return nil, errQueueOverflowed })
		knownbug.Expect(t, func() error {
			if errors.Is(err, errQueueOverflowed) {
				return err
			} else if !errors.Is(err, errStopped) {
				t.Fatal(err)
			}
			return nil
		})
	})
}
