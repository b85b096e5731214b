package witness

import (
	"compress/gzip"
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
)

// A Config is one witness's part in a run.
type Config struct {
	Cell    string
	Options []bastion.Option
	Clock   *Clock

	Index, Of                int           // it is number Index, from 0, among Of witnesses
	SessionLease, CacheLease time.Duration // as the cell grants them
	Rest                     time.Duration // between a reader's calls; all other work is paced in multiples of it
	Ballast                  int           // bytes written with each entry of the ledger, to turn the log over
	Settle                   time.Duration // how long watchers go on, for all writers to stop
}

type witness struct {
	Config
	journal
	running sync.WaitGroup
}

// Record works against the cell until working ends, which must be at about the
// same time for all witnesses, and writes its record to out.
func Record(working context.Context, config Config, out io.Writer) error {
	w := &witness{Config: config, journal: journal{zipped: gzip.NewWriter(out)}}
	watching, stopWatching := context.WithCancel(context.WithoutCancel(working))
	context.AfterFunc(working, func() { time.AfterFunc(w.Settle, stopWatching) })

	w.shareFiles(working)
	w.keepLedger(working)
	w.churnNames(working)
	w.contendForLocks(working)
	w.signal(working, watching)
	w.running.Wait()
	return w.finish()
}

func (w *witness) finish() error {
	if err := w.Clock.contradiction(); err != nil {
		return err
	}
	w.add(Event{Witness: w.Index, Verb: finishes})
	return w.zipped.Close()
}

// A session is a client whose calls are recorded. One goroutine makes its reads,
// so that it can tell which were cache hits.
type session struct {
	*bastion.Client
	w *witness
}

// runSessions has one session after another do work, each until it returns or the session is lost.
func (w *witness) runSessions(ctx context.Context, work func(context.Context, session)) {
	w.running.Go(func() {
		for rest(ctx, w.Rest) {
			if client, err := bastion.Dial(ctx, w.Cell, w.Options...); err == nil {
				session{client, w}.live(ctx, work)
			}
		}
	})
}

func (s session) live(ctx context.Context, work func(context.Context, session)) {
	ctx, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		defer cancel()
		s.noteRenewals(ctx)
	})
	work(ctx, s)
	cancel()
	renewals.Wait()
	last := closes
	if s.Err() != nil {
		last = expires
	}
	s.do(Event{Verb: last}, func(*Event) error {
		_ = s.Close() // if the cell does not hear, the session expires
		return nil
	})
}

func (s session) noteRenewals(ctx context.Context) {
	for ctx.Err() == nil && s.Err() == nil {
		var changed <-chan struct{}
		s.do(Event{Verb: isRenewed}, func(e *Event) error {
			var left time.Duration
			if _, left, changed = s.Lease(); left > 0 {
				e.Until = e.Began + scale(left, 1-drift)
			}
			return nil
		})
		select {
		case <-changed:
		case <-s.Done():
		case <-ctx.Done():
		}
	}
}

// time makes a call, which fills in what it learns, and returns the event.
func (s session) time(e Event, call func(*Event) error) Event {
	e.Witness, e.Session = s.w.Index, s.ID()
	e.Began, _ = s.w.Clock.now()
	e.Outcome = outcomeOf(call(&e))
	_, e.Ended = s.w.Clock.now()
	return e
}

// do is time, and records the event.
func (s session) do(e Event, call func(*Event) error) Event {
	e = s.time(e, call)
	s.w.add(e)
	return e
}

// rest sleeps for about so many of the configured rests, and reports whether to go on.
func (s session) rest(ctx context.Context, rests int) bool {
	return rest(ctx, rand.N(2*time.Duration(rests)*s.w.Rest))
}

// look records a read of any kind.
func (s session) look(path string, call func(*Event) error) Event {
	// Both leases start together, so with less than this left of one, the other is over.
	lapsedBelow := scale(s.w.SessionLease-s.w.CacheLease, 0.95)
	return s.do(Event{Verb: reads, Path: path}, func(e *Event) error {
		hits := s.Stats().Hits
		_, before, changed := s.Lease()
		err := call(e)
		_, after, unchanged := s.Lease()
		e.Cached = s.Stats().Hits > hits
		e.Lapsed = changed == unchanged && max(before, after) < lapsedBelow
		return err
	})
}

// read records a Read or a Fetch. It soon gives up, so that a client that is cut off goes on trying its cache.
func (s session) read(ctx context.Context, how func(context.Context, string) (bastion.File, error), path string) Event {
	ctx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	return s.look(path, func(e *Event) error {
		f, err := how(ctx, path)
		e.Data, e.Version = f.Data, f.Generation
		return err
	})
}

// change records a commit as the event e.
func (s session) change(ctx context.Context, e Event, ops ...bastion.Op) Event {
	return s.do(e, func(e *Event) (err error) {
		e.Version, err = s.Commit(ctx, ops...)
		return err
	})
}
